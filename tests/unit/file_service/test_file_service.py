import asyncio
import contextlib

import psutil
import pytest
import uvloop
from msgspec.structs import replace

from livehist.errors import AuthenticationError, InvalidRequestError, ReadError, RegistrationError, UnavailableError
from livehist.events.files import describe_file
from livehist.events.index.block_ranges import MAX_REQUEST_BYTES, unpack_buffers
from livehist.events.index.file_index import FileIndex, IndexBuilder
from livehist.events.index.planning import plan_prefetch
from livehist.events.index.store import IndexStore, decode_record
from livehist.file_service import remote, scanner, scanner_pool
from livehist.file_service import service as service_module
from livehist.file_service.patterns import make_relative, normalize_pattern
from livehist.file_service.service import FileService
from livehist.file_service.url_scanner import UrlPolicy, UrlScanner
from livehist.model.catalog_messages import (
    EXTERNAL_ROOT,
    DescribeFiles,
    Descriptions,
    FileRequest,
    ReadBlocks,
    ReadRanges,
    ScanDepth,
)
from livehist.model.codec import decode, encode
from livehist.model.derived import DERIVED_ROOT_PREFIX
from livehist.model.files import ColumnPrediction, StorageRoot
from livehist.testing.generator import write_file
from livehist.transport.interface import Request, Response
from tests.access_report import ACCESS_REPORT_HOOK
from tests.storage_servers import start_https_server


class DirectNetwork:
    """Passes every call to one file service."""

    def __init__(self, service):
        self.service = service
        self.user = None

    async def call(self, address, message, payload=(), *, timeout):
        reply = await self.service.handle_request(Request(message, b"".join(payload), self.user))
        return Response(reply.message, b"".join(reply.payload))


@pytest.fixture
def network(tmp_path):
    root = StorageRoot("disk", str(tmp_path / "disk"), str(tmp_path / "index"))
    with contextlib.closing(FileService([root], process_count=1)) as service:
        yield DirectNetwork(service)


@pytest.fixture
def file(tmp_path):
    write_file(tmp_path / "disk/a.root", seed=1, file_index=0, event_count=100)
    record = describe_file(str(tmp_path / "disk/a.root"), "a.root", "Events", str(tmp_path / "index"))
    return replace(record, replicas=("disk",))


def read_ranges(network, file, ranges, root="disk"):
    return asyncio.run(remote.read_remote_ranges(network, "server:1", root, file, ranges))


def test_ranges_are_concatenated(network, file, tmp_path):
    content, ranges = (tmp_path / "disk/a.root").read_bytes(), [(500, 250), (0, 4), (9, 0), (7, 1), (file.size - 5, 5)]
    assert read_ranges(network, file, ranges) == b"".join(content[offset : offset + size] for offset, size in ranges)


def test_read_of_a_derived_file_ends_when_its_probe_times_out(file, monkeypatch):
    class PausedNetwork:
        async def call(self, address, message, payload=(), *, timeout):
            await asyncio.sleep(timeout / 10)
            raise UnavailableError(f"{type(message).__name__} timed out")

    monkeypatch.setattr(remote, "PROBE_INTERVAL", 0)
    with pytest.raises(ReadError, match="ProbeFileService timed out"):
        read_ranges(PausedNetwork(), file, [(0, 1)], root=DERIVED_ROOT_PREFIX + "worker")


def test_index_and_predicted_blocks_take_one_call(network, file, tmp_path):
    def read_index(prediction):
        return asyncio.run(remote.read_remote_index(network, "server:1", "disk", file, prediction))

    names = frozenset({"Muon_pt", "absent"})
    index, *entries = read_index(prediction := ColumnPrediction(names, 0, 20))
    block_ranges = plan_prefetch(decode_record(index, FileIndex), prediction)
    assert len(block_ranges) == 2  # Muon_pt and its counter
    assert entries == [read_ranges(network, file, block_range.ranges) for block_range in block_ranges]
    call = remote.request_read(network, "server:1", ReadBlocks("disk", file), encode(block_ranges))
    assert entries == unpack_buffers(asyncio.run(call))
    assert read_index(ColumnPrediction(names, 0, 101)) == [index]
    with pytest.raises(ReadError, match="unexpected request"):
        read_index(ColumnPrediction(names, 20, 10))


def test_lost_index_is_rebuilt_once_for_concurrent_readers(network, file, tmp_path, monkeypatch):
    tasks = []

    async def run_task_in_process(pool, task):
        tasks.append(task)
        return scanner.run_task(task)

    async def read_indexes():
        arguments = network, "server:1", "disk", file, ColumnPrediction(frozenset(), 0, 20)
        return await asyncio.gather(*(remote.read_remote_index(*arguments) for _ in range(3)))

    monkeypatch.setattr(scanner_pool.ScannerPool, "run_task", run_task_in_process)
    expected, store = (
        asyncio.run(read_indexes()),
        IndexStore(str(tmp_path / "disk/a.root"), "Events", str(tmp_path / "index")),
    )
    store.save(replace(store.load(), index=memoryview(b"of another version")))
    assert asyncio.run(read_indexes()) == expected
    assert len(tasks) == 1


def test_changed_file_is_not_served(network, file, tmp_path):
    write_file(tmp_path / "disk/a.root", seed=2, file_index=0, event_count=100)
    with pytest.raises(ReadError, match="changed"):
        read_ranges(network, file, [(0, 4)])


def test_only_ranges_of_files_under_the_roots_are_served(network, file, tmp_path):
    (tmp_path / "outside.root").hardlink_to(tmp_path / "disk/a.root")
    for name in ("../outside.root", str(tmp_path / "outside.root")):
        with pytest.raises(ReadError, match="storage root"):
            read_ranges(network, replace(file, name=name), [(0, 4)])
    with pytest.raises(ReadError, match="does not serve"):
        read_ranges(network, file, [(0, 4)], root="")
    with pytest.raises(ReadError, match="exceed its size"):
        read_ranges(network, file, [(file.size, 1)])


def test_oversized_read_and_read_by_a_user_are_refused(network, file):
    payload = [encode([(0, file.size)] * (MAX_REQUEST_BYTES // file.size + 1))]
    with pytest.raises(InvalidRequestError, match="limited to"):
        asyncio.run(network.call("server:1", ReadRanges("disk", file), payload, timeout=1))
    network.user = "analyst"
    with pytest.raises(AuthenticationError):
        asyncio.run(network.call("server:1", ReadRanges("disk", file), [encode([(0, 4)])], timeout=1))


def test_scanner_is_replaced_after_a_crash_and_ends_when_idle(file, tmp_path, monkeypatch):
    monkeypatch.setattr(scanner_pool, "SCANNER_IDLE_TIMEOUT", 0.01)
    task = scanner_pool.ListTask(StorageRoot("disk", str(tmp_path / "disk")), ["*.root"])
    other_children = set(psutil.Process().children(recursive=True))

    async def wait_for_scanners(count):
        while len(scanners := set(psutil.Process().children(recursive=True)) - other_children) != count:
            await asyncio.sleep(0)
        return scanners

    async def run_tasks():
        pool = scanner_pool.ScannerPool(1)
        first_result = asyncio.create_task(pool.run_task(task))
        (await wait_for_scanners(1)).pop().kill()
        assert "ended with status" in (await first_result).error
        assert (await pool.run_task(task)).listing.matches == [(0, "a.root")]
        await wait_for_scanners(1)  # The fork server.
        pool.close()
        await wait_for_scanners(0)

    asyncio.run(asyncio.wait_for(run_tasks(), 120))


@pytest.mark.parametrize("expected_error", ["ended with status -9", "no result within", None])
def test_killed_or_hung_scanner_fails_only_its_running_task(file, tmp_path, monkeypatch, expected_error):
    monkeypatch.setattr(scanner_pool, "SCANNER_IDLE_TIMEOUT", 120)
    monkeypatch.setattr(scanner_pool, "DESCRIBE_TIMEOUT", 0.1)
    task = scanner_pool.ListTask(StorageRoot("disk", str(tmp_path / "disk")), ["*.root"])
    other_children = set(psutil.Process().children())

    async def run_tasks():
        pool = scanner_pool.ScannerPool(1)
        await pool.run_task(task)
        (fork_server,) = set(psutil.Process().children()) - other_children
        (process,) = fork_server.children()
        process.suspend()
        if expected_error is None:
            process.kill()
        elif expected_error == "no result within":
            result = await pool.run_task(scanner_pool.DescribeTask(task.root, "a.root", "Events", ScanDepth.HEADER))
            assert expected_error in result.error
        else:
            asyncio.get_running_loop().call_later(0.05, process.kill)
            assert expected_error in (await pool.run_task(task)).error
        while process.is_running():
            await asyncio.sleep(0.01)
        assert (await pool.run_task(task)).listing.matches == [(0, "a.root")]
        assert len(fork_server.children()) == 1
        pool.close()
        while fork_server.is_running():
            await asyncio.sleep(0.05)

    uvloop.run(asyncio.wait_for(run_tasks(), 120))


@pytest.mark.parametrize(
    ("pattern", "location", "expected"),
    [
        ("/data/cern/dy/*.root", "/data/cern/", ["dy/*.root"]),
        ("/data/cern2/a.root", "/data/cern", []),
        ("/data/*/a.root", "/data/cern", ["a.root"]),
        ("/**/cern/a.root", "/data/cern", ["**/cern/a.root", "a.root"]),
        ("root://host:1//store/a.root", "root://host:1//store", ["a.root"]),
        ("root://other:1//store/a.root", "root://host:1//store", []),
    ],
)
def test_absolute_pattern_is_made_relative(pattern, location, expected):
    assert make_relative(pattern, location) == expected


@pytest.mark.parametrize("location", ["root://[2001:db8::1]", "root://user@[::1]:1094/", "https://[2001:db8::1]:8443"])
def test_ipv6_host_is_not_a_protocol_chain(location):
    assert make_relative(normalize_pattern(f"{location}/a.root"), location) == ["a.root"]
    with pytest.raises(InvalidRequestError, match="schemes"):
        normalize_pattern(f"{location}/a.root::file:///b.root")


def test_internal_error_is_not_reported_as_a_corrupt_file(network, tmp_path, monkeypatch):
    async def run_task_in_process(pool, task):
        return scanner.run_task(task)

    write_file(tmp_path / "disk/a.root", seed=1, file_index=0, event_count=100)
    monkeypatch.setattr(scanner_pool.ScannerPool, "run_task", run_task_in_process)
    monkeypatch.delattr(IndexBuilder, "build_index")
    with pytest.raises(RegistrationError, match=r"internal error while reading .*AttributeError"):
        asyncio.run(network.call("server:1", DescribeFiles("disk"), [encode([("a.root", "Events")])], timeout=60))


def test_url_is_not_fetched_on_a_kernel_without_isolation(network, tmp_path, monkeypatch, require_program):
    (tmp_path / "sitecustomize.py").write_text("from livehist.system import isolation\nisolation.MECHANISMS.clear()")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with start_https_server(tmp_path, monkeypatch, require_program) as server:
        write_file(server.directory / "a.root", seed=1, file_index=0, event_count=10)
        payload = [encode([(f"{server.url}/a.root", "Events")])]
        with pytest.raises(RegistrationError, match="allow_unconfined_executors"):
            asyncio.run(network.call("server:1", DescribeFiles(EXTERNAL_ROOT), payload, timeout=60))
        assert server.response_sizes == []


def scan_urls(tasks, hidden_paths=()):
    async def run_tasks():
        url_scanner = UrlScanner(1, hidden_paths, [], UrlPolicy.REQUIRE_ISOLATION)
        try:
            return await url_scanner.run_tasks(tasks)
        finally:
            url_scanner.stop_fork_servers()
            await asyncio.sleep(0.2)

    return uvloop.run(run_tasks())


# The scan of "crash" ends its process while the other scans are running.
CRASH_HOOK = """
import os, time
from livehist.file_service import scanner

def describe_url(task):
    time.sleep(0.3 if task.name != "crash" else 0)
    if task.name == "crash":
        print("crashing", flush=True)
        os._exit(7)
    return scanner.TaskResult(error=task.name)

scanner._describe_url = describe_url
"""


def test_crash_among_concurrent_urls_fails_only_its_own_task(tmp_path, monkeypatch, capfd):
    (tmp_path / "sitecustomize.py").write_text(CRASH_HOOK)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    results = scan_urls(
        [scanner_pool.DescribeTask(None, name, "Events", ScanDepth.HEADER) for name in ("a", "crash", "b")]
    )
    assert [result.error for result in results] == ["a", "the scanner process ended with status 7", "b"]
    assert capfd.readouterr().err.count("crashing") == 2


def test_url_is_parsed_without_the_nodes_secrets(tmp_path, monkeypatch, require_program, capfd):
    (tmp_path / "sitecustomize.py").write_text(ACCESS_REPORT_HOOK)
    (tmp_path / "home").mkdir()
    for name in ("home/private", "token", "hidden"):
        (tmp_path / name).write_text(name)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    monkeypatch.setenv("BEARER_TOKEN_FILE", str(tmp_path / "token"))
    monkeypatch.setenv("BEARER_TOKEN", "variable")
    with start_https_server(tmp_path, monkeypatch, require_program) as server:
        write_file(server.directory / "a.root", seed=1, file_index=0, event_count=10)
        task = scanner_pool.DescribeTask(
            root=None, name=f"{server.url}/a.root", tree="Events", depth=ScanDepth.REPEATED_CONTENT
        )
        [result] = scan_urls([task], [str(tmp_path / "hidden")])
    assert result.file.entry_count == 10
    assert "readable secrets: []" in capfd.readouterr().err


async def describe_files(network, names):
    requests = encode([FileRequest(name, "Events") for name in names])
    return decode((await network.call("server:1", DescribeFiles("disk"), [requests], timeout=1)).payload, Descriptions)


def run_scans(network, coroutine):
    async def run_and_close():
        with contextlib.closing(network.service):
            return await coroutine

    return asyncio.run(run_and_close())


def test_repeated_scan_opens_only_the_changed_files(network, tmp_path, monkeypatch):
    async def run_task(task):
        scanned_names.append(task.name)
        return await original_run_task(task)

    async def scan_twice():
        first = await describe_files(network, names)
        write_file(tmp_path / "disk/1.root", seed=2, file_index=1, event_count=50)
        (tmp_path / "disk/2.root").unlink()
        return first, await describe_files(network, names)

    names, scanned_names, original_run_task = ["0.root", "1.root", "2.root"], [], network.service._scanners.run_task
    for index, name in enumerate(names):
        write_file(tmp_path / "disk" / name, seed=1, file_index=index, event_count=100)
    monkeypatch.setattr(network.service._scanners, "run_task", run_task)
    monkeypatch.setattr(service_module, "MAX_DESCRIBE_SECONDS", 600)
    first, second = run_scans(network, scan_twice())
    assert scanned_names == names + names[1:]
    assert second.files[0] == first.files[0]
    assert ([file.entry_count for file in second.files], len(second.problems)) == ([100, 50], 1)


def test_late_scan_postpones_its_other_files(network, file, monkeypatch):
    monkeypatch.setattr(service_module, "MAX_DESCRIBE_SECONDS", 0)
    result = run_scans(network, describe_files(network, ["a.root", "b.root"]))
    assert ([item.name for item in result.files], result.postponed) == (["a.root"], [("b.root", "Events")])


def test_index_under_a_linked_root_is_stored_where_executors_look_for_it(tmp_path):
    write_file(path := tmp_path / "target/a.root", seed=1, file_index=0, event_count=100)
    (tmp_path / "disk").symlink_to("target")
    root = StorageRoot("disk", str(tmp_path / "disk"), str(tmp_path / "index"))
    network = DirectNetwork(FileService([root], process_count=1))
    run_scans(network, describe_files(network, ["a.root"]))
    assert IndexStore(str(path.resolve()), "Events", root.index_directory).load().file_index
