"""Omissions and corruption for which the cluster has no evidence."""

import pytest

import livehist
from livehist.errors import ReadError
from livehist.events.backends import local
from livehist.events.files import scan_file
from livehist.model.catalog_messages import ScanDepth
from tests.cluster.test_catalog import copy_file, write_events
from tests.event_files import read_column
from tests.storage_servers import start_https_server
from tests.unit.catalog.test_deferred_hashing import edit_in_place, write_large_file


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a file without a hash has no checksums")
def test_corruption_of_an_unhashed_file_is_detected(tmp_path, monkeypatch):
    monkeypatch.setattr(local, "_encode_stamp", lambda _: b"stamp")
    path = write_large_file(tmp_path / "a.root")
    record, _ = scan_file(str(path), "a.root", "Events", None, ScanDepth.HEADER)
    edit_in_place(path)
    with pytest.raises(ReadError):
        read_column(path, record, "x")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it looks like any other empty directory")
def test_undeclared_mount_point_that_was_never_seen_with_files_fails_a_glob(tmp_path):
    write_events(tmp_path / "disk1/a.root", [1])
    (tmp_path / "disk2").mkdir()
    with pytest.raises(livehist.RegistrationError):
        livehist.run_local(len, f"{tmp_path}/disk*/*.root")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="HTTP has no directory listing")
def test_glob_finds_a_further_file_under_an_http_root_that_mirrors_its_matches(tmp_path, monkeypatch, require_program):
    with start_https_server(tmp_path, monkeypatch, require_program) as server:
        copy_file(write_events(tmp_path / "local/a.root", [1]), server.directory / "a.root")
        write_events(server.directory / "b.root", [2])
        with (
            livehist.LocalCluster({"cern": tmp_path / "local", "fnal": server.url}, workers_per_site=1) as cluster,
            pytest.warns(RuntimeWarning, match="HTTP has no directory listing"),
        ):
            info = cluster.connect().register_dataset("dy", "*.root")
    assert info.file_count == 2
