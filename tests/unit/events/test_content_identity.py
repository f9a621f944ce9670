"""A scan identifies the present content of a file, and never forgets a checksum that exposes corruption."""

import itertools
import os
import re
import shutil
import struct
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
import uproot

from livehist.errors import ReadError
from livehist.events.backends import local
from livehist.events.backends.interface import get_backend
from livehist.events.backends.local import LocalFile
from livehist.events.files import scan_file
from livehist.events.identity import have_conflict
from livehist.events.lazy_events import build_events
from livehist.events.run_sums import sum_runs
from livehist.model.catalog_messages import ScanDepth
from tests.event_files import invert_byte, open_chunk, read_column
from tests.storage_servers import start_https_server, start_xrootd_server
from tests.unit.catalog.test_deferred_hashing import check_values, write_large_file

ROOT_FILES = Path(__file__).parents[2] / "root_files"


def write_values(path, value, count=1000):
    with uproot.recreate(path, compression=None) as file:
        file.mktree("Events", {"x": "f8"}).extend({"x": np.full(count, value)})
        file.mktree("Runs", {"genEventSumw": "f8"}).extend({"genEventSumw": np.array([12_345.0])})
    os.utime(path, (1e9, 1e9))
    return path


def corrupt_value(path, value):
    invert_byte(path, path.read_bytes().index(struct.pack(">d", value)))


@pytest.fixture
def scan(tmp_path):
    return lambda location, depth, tree="Events": scan_file(str(location), "a", tree, str(tmp_path / "index"), depth)[0]


@pytest.fixture
def constant_stamp(monkeypatch):
    """An edit then looks like a media error."""
    monkeypatch.setattr(local, "_encode_stamp", lambda _: b"stamp")


def test_verification_keeps_the_checksums_of_a_corrupt_file(tmp_path, scan, constant_stamp):
    record = scan(path := write_values(tmp_path / "a.root", 1.5), ScanDepth.CONTENT)
    corrupt_value(path, 1.5)
    for _ in range(2):
        assert have_conflict(scan(path, ScanDepth.REPEATED_CONTENT).revisions, record.revisions)
        assert scan(path, ScanDepth.HEADER) == scan(path, ScanDepth.CONTENT) == record
        with pytest.raises(ReadError, match="checksum"):
            read_column(path, record, "x", index_directory=str(tmp_path / "index"))


def test_corrupt_runs_tree_is_detected(tmp_path, scan, constant_stamp):
    record = scan(path := write_values(tmp_path / "a.root", 1.5), ScanDepth.CONTENT)
    corrupt_value(path, 12_345.0)
    with (
        open_chunk(path, record, index_directory=str(tmp_path / "index")) as columns,
        pytest.raises(ReadError, match="differ from their checksums"),
    ):
        sum_runs(build_events(columns, {}))


def test_verification_after_chmod_accepts_an_unhashed_file(tmp_path, scan):
    record = scan(path := write_large_file(tmp_path / "a.root"), ScanDepth.HEADER)
    path.chmod(0o444)
    assert not have_conflict(record.revisions, scan(path, ScanDepth.REPEATED_CONTENT).revisions)
    check_values(path, record, str(tmp_path / "index"))


def test_revisions_cover_baskets_in_another_file(tmp_path, scan):
    path, baskets_path = (Path(shutil.copy(ROOT_FILES / f"external{end}.root", tmp_path)) for end in ("", "_baskets"))
    record = scan(path, ScanDepth.CONTENT)
    assert scan(path, ScanDepth.REPEATED_CONTENT) == record
    with uproot.open(path) as file:
        branch = file["Events/external"]
        invert_byte(baskets_path, int(branch.member("fBasketSeek")[0] + branch.member("fBasketBytes")[0] - 1))
    assert have_conflict(scan(path, ScanDepth.REPEATED_CONTENT).revisions, record.revisions)
    assert scan(path, ScanDepth.HEADER) == record
    assert scan(path, ScanDepth.REFRESH).content_key != record.content_key
    with pytest.raises(ReadError, match="changed after registration"):
        read_column(path, record, branch.name, index_directory=str(tmp_path / "index"))


@pytest.mark.parametrize("depth", [ScanDepth.HEADER, ScanDepth.CONTENT])
def test_xrootd_edit_with_the_same_stamp_is_noticed(scan, require_program, depth):
    with start_xrootd_server(require_program) as server:
        record = scan(url := server.url + write_values(server.directory / "a.root", 1.0).name, ScanDepth.CONTENT)
        write_values(server.directory / "a.root", 2.0)
        assert have_conflict(scan(url, depth).revisions, record.revisions)


@pytest.mark.parametrize("count", [1000, 3000])
def test_open_xrootd_file_does_not_hide_its_replacement(require_program, count):
    with start_xrootd_server(require_program) as server:
        url = server.url + write_values(server.directory / "a.root", 1.0).name
        old_handle = get_backend(url).open_file(url)
        expected = write_values(server.directory / "new.root", 2.0, count).read_bytes()
        os.replace(server.directory / "new.root", server.directory / "a.root")
        handle = get_backend(url).open_file(url)
        assert handle.read_ranges([(0, handle.size)]) == [expected]
        old_handle.close()


def test_registered_content_is_read_while_another_client_keeps_the_replaced_file(scan, require_program):
    with start_xrootd_server(require_program) as server:
        from XRootD.client import File

        record = scan(url := server.url + write_values(server.directory / "a.root", 1.0).name, ScanDepth.CONTENT)
        with File() as other_client:
            other_client.open(url)
            os.replace(
                shutil.copy2(server.directory / "a.root", server.directory / "copy"), server.directory / "a.root"
            )
            assert read_column(url, record, "x").tolist() == [1.0] * 1000


def test_glob_at_an_xrootd_proxy_is_refused(require_program):
    with start_xrootd_server(require_program) as origin:
        config = f"ofs.osslib libXrdPss.so\npss.origin {origin.url.split('/')[2]}\n"
        with start_xrootd_server(require_program, config) as proxy, pytest.raises(ReadError, match="it is a proxy"):
            get_backend(proxy.url).list_directory(proxy.url, None)


def test_open_file_at_a_proxy_does_not_hide_its_replacement(require_program):
    with start_xrootd_server(require_program) as origin:
        config = f"ofs.osslib libXrdPss.so\npss.origin {origin.url.split('/')[2]}\n"
        with start_xrootd_server(require_program, config) as proxy:
            url = proxy.url + write_values(origin.directory / "a.root", 1.0).name
            old_handle = get_backend(url).open_file(url)
            expected = write_values(origin.directory / "b.root", 2.0).read_bytes()
            os.utime(origin.directory / "b.root", (2e9, 2e9))
            os.replace(origin.directory / "b.root", origin.directory / "a.root")
            assert read_whole_file(url) == expected
            old_handle.close()


def test_file_behind_a_cache_is_not_taken_for_replaced(require_program):
    with start_xrootd_server(require_program) as origin:
        expected = write_values(origin.directory / "a.root", 1.0).read_bytes()
        with start_xrootd_server(require_program) as cache:
            cache.close()
            cache.directory.chmod(0o777)
            config_path = cache.directory.parent / "xrootd.cfg"
            config_path.write_text(
                config_path.read_text().replace(" r/o", "")
                + f"ofs.osslib libXrdPss.so\npss.cachelib libXrdPfc.so\npss.origin {origin.url.split('/')[2]}\n"
                + "pfc.ram 1g\npfc.diskusage 0.98 0.99\n"
            )
            cache.start()
            for _ in ("cold", "warm"):
                assert read_whole_file(f"{cache.url}a.root") == expected


@pytest.fixture
def server(tmp_path, monkeypatch, require_program):
    with start_https_server(tmp_path, monkeypatch, require_program) as server:
        write_values(server.directory / "a.root", 1.0)
        yield server


def read_whole_file(url):
    handle = get_backend(url).open_file(url)
    return b"".join(handle.read_ranges([(0, 5000)]) + handle.read_ranges([(5000, handle.size - 5000)]))


@pytest.mark.parametrize("header", ["ETag", "Last-Modified"])
def test_file_is_read_from_one_of_its_mirrors(server, header):
    mirror_indexes = itertools.cycle(range(3))

    def answer_as_next_mirror(status, headers, body):
        index = next(mirror_indexes)
        return status, headers | {header: f"Wed, 01 Jan 2025 00:0{index}:00 GMT"}, bytes(len(body)) if index else body

    server.edit_response = answer_as_next_mirror
    assert read_whole_file(f"{server.url}/a.root") == (server.directory / "a.root").read_bytes()


def test_shorter_partial_response_is_continued(server):
    def limit_response(status, headers, body):
        first, _, size = map(int, re.findall(r"\d+", headers["Content-Range"]))
        return status, headers | {"Content-Range": f"bytes {first}-{first + len(body[:999]) - 1}/{size}"}, body[:999]

    server.edit_response = limit_response
    assert read_whole_file(f"{server.url}/a.root") == (server.directory / "a.root").read_bytes()


def test_direct_reads_give_the_revision_and_checksums_of_buffered_ones(tmp_path, monkeypatch):
    with uproot.recreate(path := tmp_path / "a.root", compression=None) as file:
        file.mktree("Events", {"x": np.arange(1_500_000), "y": np.arange(1_500_000) % 7})
    expected = scan_file(str(path), "a.root", "Events", str(tmp_path / "buffered"), ScanDepth.CONTENT)
    monkeypatch.setattr("livehist.events.identity.MAX_NEWLY_CACHED_BYTES", 0)
    monkeypatch.setattr(LocalFile, "is_cached", lambda *_: False)
    with mock.patch.object(LocalFile, "read_directly", autospec=True, side_effect=LocalFile.read_directly) as read:
        assert scan_file(str(path), "a.root", "Events", str(tmp_path / "direct"), ScanDepth.CONTENT) == expected
    assert read.call_count > 3
