"""`run_local` replaces a skim while another process does, or while the user interrupts it."""

import fcntl
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

import livehist
from livehist.local import derived
from tests.cluster.test_derived_data import read_rows, write_tree


def write_skim(tmp_path, limit):
    if not (path := tmp_path / "0.root").exists():
        write_tree(path, {"id": np.arange(10)})
    livehist.run_local(
        lambda events: livehist.Snapshot(events[events.id < limit], "skim"), path, derived_directory=tmp_path
    )


def test_check_and_replacement_hold_one_lock(tmp_path, monkeypatch):
    def check_lock(original):
        def call_function(*arguments):
            with (tmp_path / derived.LOCK_FILE_NAME).open("ab") as file, pytest.raises(BlockingIOError):
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            calls.append(original(*arguments))

        return call_function

    calls = []
    for name in ("_check_directory", "_export_dataset"):
        monkeypatch.setattr(derived, name, check_lock(getattr(derived, name)))
    write_skim(tmp_path, 10)
    assert len(calls) == 2


def test_interruption_after_the_first_deletion_leaves_the_new_version(tmp_path, monkeypatch):
    write_skim(tmp_path, 10)
    monkeypatch.setattr(derived, "remove_empty_directories", Mock(side_effect=[KeyboardInterrupt, None]))
    with pytest.raises(KeyboardInterrupt):
        write_skim(tmp_path, 5)
    assert read_rows(list(tmp_path.glob("skim/*.root"))).id.tolist() == list(range(5))


def test_lock_file_of_another_user_stops_no_run(tmp_path, monkeypatch):
    def open_path(path, *arguments, **options):
        if path.name == derived.LOCK_FILE_NAME:
            raise PermissionError(path)
        return original_open(path, *arguments, **options)

    original_open = Path.open
    monkeypatch.setattr(Path, "open", open_path)
    write_skim(tmp_path, 10)
    assert len(read_rows(list(tmp_path.glob("skim/*.root")))) == 10


def test_private_data_set_of_another_user_is_not_checked_for_stale_rows(tmp_path, monkeypatch):
    (path := tmp_path / "private" / derived.LOCAL_MANIFEST_NAME).parent.mkdir()
    path.touch()
    arguments = Mock(user="user"), {}, {"empty": []}, None, tmp_path
    with pytest.raises(livehist.InvalidRequestError, match="cannot read"):
        derived.check_stale_datasets(*arguments)
    monkeypatch.setattr("os.access", lambda *_: False)
    derived.check_stale_datasets(*arguments)
