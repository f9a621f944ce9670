"""Storage roots with `verifies_checksums`, whose files are registered without being hashed."""

import itertools
import os
import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

import pytest

import livehist
from livehist.errors import IncompleteResultError, RegistrationError
from livehist.events.backends import xrootd
from livehist.events.backends.retries import QueueFullError, reports_full_queue
from livehist.events.identity import get_checksum_scope, has_content_revision
from tests.storage_servers import start_https_server, start_xrootd_server
from tests.unit.catalog.test_deferred_hashing import VALUES, edit_in_place, write_large_file


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("checksums")


@pytest.fixture(scope="module")
def web(directory, require_program):
    with pytest.MonkeyPatch.context() as patch, start_https_server(directory, patch, require_program) as server:
        yield server


@pytest.fixture(scope="module")
def grid(require_program):
    with start_xrootd_server(require_program, "xrootd.chksum adler32\n") as server:
        yield server


@pytest.fixture(scope="module")
def client(directory, web, grid):
    (directory / "disk").mkdir()
    roots = [
        {"name": "web", "location": web.url, "verifies_checksums": True, "readers": "all"},
        {"name": "grid", "location": grid.url, "verifies_checksums": True, "readers": "all"},
        {"name": "disk", "location": str(directory / "disk")},
    ]
    roots = [root | {"index_directory": str(directory / "index" / root["name"])} for root in roots]
    with livehist.LocalCluster({"a": None}, 1, node_settings={"worker": {"storage_roots": roots}}) as cluster:
        yield cluster.connect()


def sum_values(client, name):
    return client.submit(lambda events: int(events.x.to_numpy().sum()), name, unavailable_timeout=0).result(120).outputs


def test_replicas_are_compared_by_their_checksums_and_never_hashed(client, web, grid):
    shutil.copy2(write_large_file(web.directory / "a.root"), grid.directory)
    web.response_sizes.clear()
    info = client.register_dataset("a", "a.root")
    (file,) = client.list_files("a")
    assert sum(web.response_sizes) < file.size / 4
    assert get_checksum_scope(file.revisions) and file.replicas == ("grid", "web") and not info.unhashed_file_count
    assert sum_values(client, "a") == VALUES.sum()
    assert client.verify_dataset("a") == []
    assert sum_values(client, "a") == VALUES.sum()
    client.refresh_dataset("a")
    assert file.content_key in client.list_files("a")[0].list_content_keys()


@pytest.mark.parametrize("other_root", ["grid", "disk"])
def test_replicas_that_differ_outside_the_samples_fail(client, directory, web, grid, other_root):
    path = write_large_file(web.directory / (name := f"{other_root}.root"))
    copy_path = shutil.copy2(path, grid.directory if other_root == "grid" else directory / "disk")
    client.register_dataset(other_root, name)
    assert has_content_revision(client.list_files(other_root)[0].revisions) == (other_root == "disk")
    assert sum_values(client, other_root) == VALUES.sum()
    edit_in_place(path.with_name(name) if other_root == "grid" else directory / "disk" / os.path.basename(copy_path))
    with pytest.raises(RegistrationError, match="differs between storage roots"):
        client.register_dataset(other_root, name)


def test_edit_that_keeps_the_stamp_is_refused_until_a_refresh(client, web):
    path = write_large_file(web.directory / "edited.root")
    client.register_dataset("edited", "edited.root")
    assert sum_values(client, "edited") == VALUES.sum()
    edit_in_place(path)
    with pytest.raises(IncompleteResultError, match="another checksum"):
        sum_values(client, "edited")
    client.refresh_dataset("edited")
    assert sum_values(client, "edited") != VALUES.sum()


def test_file_without_a_checksum_fails_by_name(client, web, monkeypatch):
    write_large_file(web.directory / "plain.root")
    monkeypatch.setattr(web, "sends_digest", False)
    with pytest.raises(RegistrationError, match=r"no checksum of .*plain\.root.*verifies_checksums"):
        client.register_dataset("plain", "plain.root")


def test_full_checksum_queue_is_reported_instead_of_awaited(require_program):
    def read_checksum(name):
        reports_full_queue.set(True)
        return xrootd.read_checksum(server.url + name)

    with tempfile.TemporaryDirectory() as name:
        (directory := Path(name)).chmod(0o755)
        program, flag = directory / "checksum.sh", directory / "flag"
        program.write_text(f"#!/bin/sh\nwhile [ -d {directory} ] && [ ! -e {flag} ]; do sleep 0.05; done\necho 1f\n")
        program.chmod(0o755)
        config = f"xrootd.chksum max 1 adler32 {program}\n"  # The queue has three entries.
        with start_xrootd_server(require_program, config) as server, ThreadPoolExecutor(5) as threads:
            for name in "abcde":
                (server.directory / name).touch()
            futures = as_completed([threads.submit(read_checksum, name) for name in "abcde"])
            errors = [type(future.exception()) for future in itertools.islice(futures, 2)]
            flag.touch()
            assert errors == [QueueFullError] * 2
            assert [future.result() for future in futures] == [("adler32", "1f")] * 3
