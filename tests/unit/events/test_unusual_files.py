"""A file that cannot be read is reported with its true cause, and does not affect other files."""

import time

import numpy as np
import pytest
import uproot

import livehist
from livehist.errors import ReadError
from livehist.events.backends import retries


def write_tree(path):
    with uproot.recreate(path, compression=None) as file:
        file.mktree("Events", {"x": "f8", "energie": "f8"}).extend({"x": np.ones(2), "energie": np.zeros(2)})
    return path


def test_branch_name_in_latin1_is_read(tmp_path):
    path = write_tree(tmp_path / "a.root")
    path.write_bytes(path.read_bytes().replace(b"energie", "énergie".encode("latin-1")))
    assert livehist.run_local(lambda events: events.tolist(), path).outputs == [{"x": 1.0, "énergie": 0.0}] * 2


def test_problem_of_a_possibly_intact_file_is_not_skipped():
    from livehist.coffea.errors import classify_problem

    assert not issubclass(classify_problem("a.root: the scanner process ended with status -9"), OSError)


def test_unclosed_file_is_reported_as_such(tmp_path):
    path = write_tree(tmp_path / "a.root")
    with uproot.open(path) as file:
        start, seek_keys = file.file.fBEGIN + file.file.fNbytesName, file.fSeekKeys.to_bytes(4, "big")
    content = path.read_bytes()
    path.write_bytes(content[:start] + content[start:].replace(seek_keys, bytes(4), 1))
    with pytest.raises(livehist.RegistrationError, match="was not closed"):
        livehist.run_local(len, path)


def test_error_response_for_one_file_leaves_the_others_their_attempts(monkeypatch):
    def send_request(attempt):
        if failures.pop():
            raise retries.ServerError("HTTP status 500")
        return "content"

    monkeypatch.setattr(time, "sleep", lambda _: None)
    failures = [False, True, True, True, True]
    with pytest.raises(ReadError, match="in 3 attempts"):
        retries.call_with_retries(send_request, "https://errors.invalid/bad.root")
    assert retries.call_with_retries(send_request, "https://errors.invalid/good.root") == "content"


def test_server_that_fails_every_file_gets_one_attempt_for_each(monkeypatch):
    def send_request(attempt):
        raise retries.ServerError("HTTP status 502")

    monkeypatch.setattr(time, "sleep", lambda _: None)
    for index, attempt_count in enumerate([3, 3, 3, 1, 1]):
        with pytest.raises(ReadError, match=f"in {attempt_count} attempts"):
            retries.call_with_retries(send_request, f"https://gateway.invalid/{index}.root")
