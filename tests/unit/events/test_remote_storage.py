import contextlib
import itertools
import os
import re
import signal
import subprocess
import threading
import types
import urllib.parse

import awkward as ak
import numpy as np
import pytest
import uproot
import xxhash
from msgspec.structs import replace

from livehist.errors import InvalidRequestError, ReadError
from livehist.events.backends import retries
from livehist.events.backends.byte_ranges import assemble_ranges, coalesce_ranges
from livehist.events.backends.credentials import allow_bearer_token
from livehist.events.backends.interface import get_backend
from livehist.events.lazy_events import build_events
from livehist.events.listing import expand_url, join_location, list_files
from livehist.file_service.scanner import run_task
from livehist.file_service.scanner_pool import DescribeTask, ListTask
from livehist.model.catalog_messages import ScanDepth
from livehist.model.files import StorageRoot
from tests.event_files import (
    build_columns,
    invert_byte,
    open_chunk,
    read_column,
    register_file,
    write_parquet,
    write_rntuple,
    write_ttree,
)
from tests.storage_servers import (
    HttpsServer,
    reserve_port,
    start_https_server,
    start_xrootd_cluster,
    start_xrootd_server,
)

COLUMNS = build_columns()


@pytest.fixture
def https_server(tmp_path, monkeypatch, require_program):
    with start_https_server(tmp_path, monkeypatch, require_program) as server:
        yield server


@pytest.fixture
def xrootd_server(require_program):
    with start_xrootd_server(require_program) as server:
        yield server


@pytest.fixture(params=["https_server", "xrootd_server"])
def server(request):
    return request.getfixturevalue(request.param)


def shorten_timeouts(monkeypatch):
    monkeypatch.setattr(retries, "POLICY", retries.RetryPolicy(base_timeout_seconds=1, backoff_seconds=0.01))
    monkeypatch.setattr(retries, "_outage_deadlines", {})


def publish_file(server, write_file=write_ttree):
    path = write_file(server.directory / "a b.root", COLUMNS)
    os.utime(path, (1e9, 1e9))  # Registration would wait for the second of the last modification to end.
    return path, join_location(server.url, path.name)


@pytest.mark.parametrize("write_file", [write_ttree, write_rntuple, write_parquet])
def test_url_is_a_replica_of_the_local_file(server, write_file):
    path, url = publish_file(server, write_file)
    record = register_file(path)
    with open_chunk(url, record, 900, 1100) as chunk:
        assert build_events(chunk, {}).tolist() == COLUMNS[900:1100].tolist()
    assert register_file(url).fingerprint == record.fingerprint


def test_vectored_read_beyond_the_limits_of_one_request(server):
    generator = np.random.default_rng(1)
    content = generator.bytes(12 << 20)
    (server.directory / "large").write_bytes(content)
    ranges = [(5, 3 << 20), (7, 0), (len(content) - 1, 1), (9, 20), (9, 20), (9, 30), (5, 2 << 20)]
    ranges += [(offset, 100) for offset in generator.integers(0, 11 << 20, 1500).tolist()]
    with contextlib.closing(get_backend(server.url).open_file(join_location(server.url, "large"))) as handle:
        assert handle.read_ranges(ranges) == [content[offset : offset + size] for offset, size in ranges]


def test_missing_file_is_named(server):
    publish_file(server)
    assert list_files(server.url, "a b.root") == ["a b.root"]
    assert list_files(server.url, "absent.root") == []
    with pytest.raises(ReadError, match=r"cannot open .*absent\.root"):
        register_file(join_location(server.url, "absent.root"))


def test_edit_right_after_registration_is_detected(server):
    path, url = publish_file(server)
    path.touch()
    record = register_file(url)
    with open_chunk(url, record) as chunk:
        invert_byte(path, record.size // 2)
        with pytest.raises(ReadError, match="changed after registration"):
            chunk.read_column("event")
    with pytest.raises(ReadError, match="changed after registration"):
        read_column(url, record, "event")


def test_https_edit_is_detected_without_a_modification_time(https_server):
    https_server.sends_modification_time = False
    path, url = publish_file(https_server)
    record = register_file(url)
    invert_byte(path, record.size // 2)
    with pytest.raises(ReadError, match="changed after registration"):
        read_column(url, record, "event")


def test_https_does_not_download_unused_branches(https_server):
    branches = {"used": np.arange(1000), "unused": np.zeros((1000, 1000))}
    with uproot.recreate(https_server.directory / "a.root", compression=None) as file:
        file.mktree("Events", branches)
    url = f"{https_server.url}/a.root"
    record = register_file(url)
    assert sum(https_server.response_sizes) < 1.25 * record.size
    https_server.response_sizes.clear()
    assert read_column(url, record, "used").tolist() == list(range(1000))
    assert sum(https_server.response_sizes) < record.size / 4


@pytest.mark.parametrize("faults", [[503, 429], ["truncate"], ["hang"], ["redirect"]], ids=str)
def test_https_recovers_from_transient_faults(https_server, monkeypatch, faults):
    _, url = publish_file(https_server)
    with open_chunk(url, register_file(url)) as chunk:
        shorten_timeouts(monkeypatch)
        https_server.faults += faults
        assert ak.array_equal(chunk.read_column("Muon_pt"), COLUMNS.Muon_pt)
    assert not https_server.faults


@pytest.mark.parametrize(
    ("fault", "message"),
    [(500, "3 attempts: HTTP status 500"), ("hang", "timed out"), (403, "status 403"), (200, "range requests")],
)
def test_https_persistent_fault_is_a_read_error(https_server, monkeypatch, fault, message):
    _, url = publish_file(https_server)
    shorten_timeouts(monkeypatch)
    https_server.faults += [fault] * 3
    with pytest.raises(ReadError, match=message):
        register_file(url)


def test_https_certificate_is_verified(https_server, monkeypatch):
    monkeypatch.delenv("SSL_CERT_FILE")
    with pytest.raises(ReadError, match="certificate verify failed"):
        register_file(publish_file(https_server)[1])


def test_https_glob_is_refused(https_server):
    with pytest.raises(InvalidRequestError, match="no directory listing"):
        expand_url(f"{https_server.url}/*.root")


def test_xrootd_glob(xrootd_server):
    (xrootd_server.directory / "dy/2018").mkdir(parents=True)
    for name in ["dy/a.root", "dy/2018/b.root", "dy/notes.txt"]:
        (xrootd_server.directory / name).touch()
    assert list_files(xrootd_server.url, "**/*.root") == ["dy/2018/b.root", "dy/a.root"]
    assert list_files(xrootd_server.url, "absent/*.root") == []


def test_concurrent_xrootd_reads_share_one_open_file(xrootd_server, monkeypatch):
    path, url = publish_file(xrootd_server)
    with contextlib.closing(get_backend(url).open_file(url)) as handle:
        monkeypatch.setattr("livehist.events.backends.xrootd.MAX_ELEMENT_COUNT", 1)
        monkeypatch.delattr("livehist.events.backends.xrootd.File")
        contents = handle.read_ranges([(offset, 10) for offset in range(0, 1000, 10)])
    assert b"".join(contents) == path.read_bytes()[:1000]


def test_xrootd_read_times_out_on_a_paused_server_and_succeeds_after_a_restart(xrootd_server, monkeypatch):
    _, url = publish_file(xrootd_server)
    with open_chunk(url, register_file(url)) as chunk:
        xrootd_server.process.send_signal(signal.SIGSTOP)
        os.waitpid(xrootd_server.process.pid, os.WUNTRACED)
        shorten_timeouts(monkeypatch)
        with pytest.raises(ReadError, match="in 3 attempts"):
            chunk.read_column("Muon_pt")
        monkeypatch.undo()
        xrootd_server.close()
        xrootd_server.start()
        assert ak.array_equal(chunk.read_column("Muon_pt"), COLUMNS.Muon_pt)


def test_glob_at_a_redirector_finds_the_files_of_every_data_server(require_program):
    with start_xrootd_cluster(require_program) as (redirector, first, second):
        for server, name in [(first, "dy/a"), (second, "dy/b"), (first, "dy/c"), (second, "dy/c"), (second, "dy/x/d")]:
            (server.directory / name).parent.mkdir(exist_ok=True)
            (server.directory / name).touch()
        assert list_files(redirector.url, "dy/**", 2) == ["dy/a", "dy/b", "dy/c", "dy/x/d"]
        assert list_files(redirector.url, "absent/*", 2) == []


def test_glob_at_a_redirector_fails_without_one_of_its_data_servers(require_program):
    def list_root(data_server_count):
        return run_task(ListTask(StorageRoot("root", redirector.url, None, data_server_count), ["*"]))

    with start_xrootd_cluster(require_program) as (redirector, first, _):
        (first.directory / "a").touch()
        with pytest.raises(ReadError, match=r"2 connected data servers.*data_server_count"):
            list_files(redirector.url, "*")
        assert list_files(redirector.url, "a") == ["a"]
        assert list_root(2).listing.matches == [(0, "a")]
        assert "data_server_count is 3" in list_root(3).error


@pytest.mark.parametrize("status", [429, 503])
def test_https_waits_as_long_as_the_server_asks(https_server, monkeypatch, status):
    _, url = publish_file(https_server)
    responses, delays = [(status, {"Retry-After": 20}, b"")] * 4, []
    https_server.edit_response = lambda *response: responses.pop() if responses else response
    monkeypatch.setattr(retries, "time", types.SimpleNamespace(monotonic=retries.time.monotonic, sleep=delays.append))
    assert register_file(url).entry_count == len(COLUMNS)
    assert len(delays) == 4 and min(delays) >= 20
    responses.append((status, {"Retry-After": 3600}, b""))
    with pytest.raises(ReadError, match="Retry-After 3600 s"):
        register_file(url)


def test_https_status_200_is_valid_for_the_whole_file(https_server):
    path, url = publish_file(https_server)
    https_server.sends_modification_time = False
    https_server.edit_response = lambda status, headers, body: (
        (200, {}, body) if len(body) == path.stat().st_size else (status, headers, body)
    )
    assert register_file(url) == register_file(path)


@pytest.mark.parametrize("validators", [{"ETag": '"1"'}, {}], ids=str)
def test_https_mirrors_may_differ_in_their_modification_times(https_server, validators):
    path, url = publish_file(https_server)
    dates = itertools.cycle([f"Wed, 01 Jan 2025 00:0{minute}:00 GMT" for minute in range(3)])
    https_server.edit_response = lambda status, headers, body: (
        status,
        headers | validators | {"Last-Modified": next(dates)},
        body,
    )
    assert register_file(url) == register_file(path)
    assert ak.array_equal(read_column(url, register_file(path), "Muon_pt"), COLUMNS.Muon_pt)


@pytest.mark.parametrize("fault", [404, 403, 500, 200, "redirect", "truncate"])
def test_https_errors_have_no_credentials(https_server, monkeypatch, fault):
    shorten_timeouts(monkeypatch)
    url = publish_file(https_server)[1].replace("://", "://user:SECRET@")
    https_server.faults += [fault] * 100
    with pytest.raises(ReadError, match="a%20b") as raised:
        register_file(f"{url}?authz=SECRET")
    assert "SECRET" not in str(raised.value)


def test_url_with_a_stamp_revision_is_read_until_its_stamp_changes(https_server):
    path, url = publish_file(https_server)
    stamp = f"{path.stat().st_size} None Sun, 09 Sep 2001 01:46:40 GMT"
    revision = xxhash.xxh3_64_digest(url.encode()) + xxhash.xxh3_128_digest(stamp.encode())
    record = replace(register_file(path), revisions=(revision,))
    assert ak.array_equal(read_column(url, record, "Muon_pt"), COLUMNS.Muon_pt)
    assert register_file(url) == register_file(path)
    os.utime(path, (1.1e9, 1.1e9))
    with pytest.raises(ReadError, match="changed after registration"):
        read_column(url, record, "Muon_pt")


def test_xrootd_listing_continues_after_entries_without_a_status(xrootd_server):
    names = [f"{index:02}.root" for index in range(50)]
    (xrootd_server.directory / "private").mkdir(mode=0)
    for name in names:
        (xrootd_server.directory / name).touch()
        (xrootd_server.directory / f"{name}.txt").symlink_to("private/notes.txt")
    (xrootd_server.directory / "broken.root").symlink_to("absent")
    assert list_files(xrootd_server.url, "*.root") == [*names, "broken.root"]


@pytest.mark.parametrize("parameters", ["", "?authz=a/*b"])
@pytest.mark.parametrize("pattern", ["dy/[ab].root", "dy/?.root", "d?/*.root"])
def test_xrootd_url_glob_keeps_its_parameters(xrootd_server, pattern, parameters):
    (xrootd_server.directory / "dy").mkdir()
    for name in "ab":
        (xrootd_server.directory / f"dy/{name}.root").touch()
    expected = [f"{xrootd_server.url}dy/{name}.root{parameters}" for name in "ab"]
    assert expand_url(xrootd_server.url + pattern + parameters) == expected


@pytest.mark.parametrize("pattern", ["*/data/*.root", "*/data/a.root", "*/data/nested/*.root"])
def test_broken_xrootd_link_as_a_literal_directory_is_reported(xrootd_server, pattern):
    for name in ("intact/data/nested", "other"):
        (xrootd_server.directory / name).mkdir(parents=True)
    for name in ("intact/data/a.root", "intact/data/nested/a.root"):
        (xrootd_server.directory / name).touch()
    assert len(list_files(xrootd_server.url, pattern)) == 1
    (xrootd_server.directory / "other/data").symlink_to("absent")
    with pytest.raises(ReadError, match=r"other/data/?: it is a broken symbolic link"):
        list_files(xrootd_server.url, pattern)


def test_bearer_token_is_sent_only_under_a_storage_root(https_server, tmp_path, monkeypatch):
    (tmp_path / "token").write_text("DUMMY\n")
    monkeypatch.setenv("BEARER_TOKEN_FILE", str(tmp_path / "token"))
    monkeypatch.setenv("LIVEHIST_BEARER_ROOTS", "")
    allow_bearer_token(f"{https_server.url}/store")
    authorization_by_url = {
        f"{https_server.url}/store/a.root": "Bearer DUMMY",
        f"{https_server.url}/store2/a.root": None,
        f"{https_server.url}/store/%2E%2E/a.root": None,
        https_server.url.replace("://", "://user:p%40ss@") + "/store/a.root": "Basic dXNlcjpwQHNz",
    }
    for url in authorization_by_url:
        get_backend(url).is_file(url)
    assert https_server.authorizations == list(authorization_by_url.values())


def test_refresh_finds_new_content_with_the_same_size_and_time(server):
    path, url = publish_file(server)
    file = run_task(DescribeTask(None, url, "Events", depth=ScanDepth.HEADER)).file
    invert_byte(path, file.size // 2)
    os.utime(path, (1e9, 1e9))
    refreshed = run_task(DescribeTask(None, url, "Events", depth=ScanDepth.REFRESH, known_file=file)).file
    assert refreshed.revisions != file.revisions


def test_each_bearer_token_gets_its_own_xrootd_login(xrootd_server, tmp_path, monkeypatch):
    def list_login_names():
        return re.findall(r"XrootdXeq: (\w+)\..* login", (xrootd_server.directory.parent / "log").read_text())

    _, url = publish_file(xrootd_server)
    monkeypatch.setenv("BEARER_TOKEN_FILE", str(tmp_path / "token"))
    for token in ("first", "first", "renewed"):
        (tmp_path / "token").write_text(token)
        register_file(url)
        assert list_files(xrootd_server.url, "*.root") == ["a b.root"]
    assert len(list_login_names()) == len(set(list_login_names())) == 2


SCATTERED_RANGES = [(offset, 50) for offset in range(0, 300_000, 1000)]


def open_random_file(server, url=None):
    (server.directory / "random").write_bytes(content := np.random.default_rng(1).bytes(400_000))
    url = url or join_location(server.url, "random")
    return get_backend(url).open_file(url), [content[offset : offset + size] for offset, size in SCATTERED_RANGES]


@pytest.mark.parametrize(
    ("edit_ranges", "is_exact"),
    [
        (list, True),
        (reversed, True),
        (lambda ranges: ranges[:-1], False),
        (lambda ranges: [(ranges[0][0], ranges[1][1]), *ranges[2:]], True),
        (lambda ranges: [(ranges[0][0], ranges[-1][1])], False),
        (None, False),
    ],
    ids=["in order", "reversed", "incomplete", "two joined", "all joined", "only the first"],
)
def test_https_requests_many_ranges_at_once_if_the_server_can(https_server, edit_ranges, is_exact):
    https_server.edit_ranges = edit_ranges
    handle, expected = open_random_file(https_server)
    assert handle.read_ranges(SCATTERED_RANGES) == expected
    assert (len(https_server.paths) == 3 and sum(https_server.response_sizes) < 50_000) == is_exact
    https_server.paths.clear()
    assert handle.read_ranges(SCATTERED_RANGES) == expected
    assert edit_ranges or len(https_server.paths) == 1


@pytest.mark.parametrize("status", [200, 400, 416, 500, 501])
def test_https_server_may_refuse_several_ranges(https_server, status):
    https_server.edit_response = lambda *response: response if "Content-Range" in response[1] else (status, {}, b"no")
    handle, expected = open_random_file(https_server)
    assert handle.read_ranges(SCATTERED_RANGES) == expected


def test_https_edit_is_detected_in_a_response_with_several_ranges(https_server):
    handle, _ = open_random_file(https_server)
    os.utime(https_server.directory / "random", (1e9, 1e9))
    with pytest.raises(ReadError, match="changed while"):
        handle.read_ranges(SCATTERED_RANGES)


def test_https_redirection_is_remembered_until_it_expires(https_server):
    https_server.redirect_path = lambda path: path == "/door" and "/random?ticket=1"
    handle, expected = open_random_file(https_server, f"{https_server.url}/door")
    assert handle.read_ranges(SCATTERED_RANGES) == expected
    assert https_server.paths.count("/door") == 1
    https_server.faults.append(403)
    for _ in range(2):
        assert handle.read_ranges(SCATTERED_RANGES[:5]) == expected[:5]
    assert https_server.paths.count("/door") == 2


def test_https_redirection_to_another_origin_never_gets_the_authorization(https_server, tmp_path):
    (tmp_path / "other").mkdir()
    with contextlib.closing(HttpsServer(tmp_path / "other", tmp_path / "server.crt", tmp_path / "server.key")) as door:
        door.redirect_path = lambda path: https_server.url + path
        handle, expected = open_random_file(https_server, door.url.replace("://", "://user:secret@") + "/random")
        assert handle.read_ranges(SCATTERED_RANGES) == expected
    assert len(door.authorizations) == 1 and door.authorizations[0]
    assert https_server.authorizations == [None] * 3


def test_other_spellings_of_a_scheme_read_the_same_file(server):
    path, url = publish_file(server)
    url = url.replace("https:", "davs:").replace("root:", "xroot:")
    assert ak.array_equal(read_column(url, register_file(path), "Muon_pt"), COLUMNS.Muon_pt)


def test_https_trusts_the_authorities_in_x509_cert_dir(https_server, tmp_path, monkeypatch, require_program):
    (tmp_path / "authorities").mkdir()
    (tmp_path / "authorities/server.pem").write_bytes((tmp_path / "server.crt").read_bytes())
    subprocess.run([require_program("openssl"), "rehash", tmp_path / "authorities"], check=True)
    monkeypatch.delenv("SSL_CERT_FILE")
    monkeypatch.setenv("X509_CERT_DIR", str(tmp_path / "authorities"))
    assert register_file(publish_file(https_server)[1]).entry_count == len(COLUMNS)


def test_late_response_counts_and_extends_the_next_deadlines(monkeypatch):
    def send_request(attempt):
        attempts.append(attempt)
        has_retried.wait(60) if not attempt.number else (has_retried.set(), is_finished.wait(60))
        return attempt.number

    monkeypatch.setattr(retries, "POLICY", retries.RetryPolicy(base_timeout_seconds=0.5, backoff_seconds=0.01))
    attempts, has_retried, is_finished = [], threading.Event(), threading.Event()
    assert retries.call_with_retries(send_request, "https://slow.invalid/a.root") == 0
    assert [attempt.timeout for attempt in attempts] == [300, 0.5]
    assert retries._get_response_seconds("slow.invalid") >= 0.5
    is_finished.set()


@pytest.mark.parametrize("working_count", [1, 3])
def test_attempts_continue_while_a_silent_server_is_working(monkeypatch, working_count):
    def is_working():
        checks.append(None)
        if len(checks) == 3:
            is_finished.set()
        return len(checks) <= working_count

    monkeypatch.setattr(retries, "POLICY", retries.RetryPolicy(base_timeout_seconds=0.1, backoff_seconds=0.01))
    checks, is_finished, url = [], threading.Event(), f"root://cache{working_count}.invalid/a.root"
    with contextlib.nullcontext() if working_count == 3 else pytest.raises(ReadError, match="in 4 attempts"):
        assert retries.call_with_retries(lambda _: is_finished.wait(60), url, 0, is_working)
    is_finished.set()


def test_xrootd_redirector_is_asked_for_another_data_server_than_a_hung_one(xrootd_server, monkeypatch):
    from livehist.events.backends import xrootd

    def open_url(file, url, **options):
        urls.append(url)
        return open_file(file, url, **options)

    urls, open_file, (_, url) = [], xrootd.File.open, publish_file(xrootd_server)
    monkeypatch.setattr(xrootd.File, "open", open_url)
    monkeypatch.setattr(xrootd, "_hung_hosts", {})
    for port in (urllib.parse.urlsplit(url).port, reserve_port()):
        xrootd._exclude_hung_servers(url, types.SimpleNamespace(get_property=lambda _, port=port: f"localhost:{port}"))
        get_backend(url).open_file(url).close()
    assert urls == [url, f"{url}?tried=localhost"]


@pytest.mark.parametrize("max_gap", [0, 30])
def test_coalesced_ranges_are_disjoint_and_have_every_byte(max_gap):
    generator = np.random.default_rng(2)
    content = generator.bytes(3000)
    for _ in range(200):
        ranges = [(offset, size) for offset, size in generator.integers(0, [2000, 300], (12, 2)).tolist()]
        requests = coalesce_ranges(ranges, max_gap, 200)
        assert all(0 < size <= 200 for _, size in requests)
        assert all(sum(first) <= second[0] for first, second in itertools.pairwise(requests))
        parts = [(offset, content[offset : offset + size]) for offset, size in requests]
        assert assemble_ranges(requests, parts, ranges) == [content[offset : offset + size] for offset, size in ranges]
