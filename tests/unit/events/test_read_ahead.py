"""Reads that start before their columns are needed: of paths in threads, and of others into shared memory."""

import asyncio
import contextlib
import functools
import math
import os
import queue
import select
import threading

import awkward as ak
import numpy as np
import pytest
import uproot
import uvloop
from msgspec.structs import replace

from livehist.errors import ReadError
from livehist.events import fetcher, local_reads
from livehist.events.backends import local
from livehist.events.backends.local import LocalFile
from livehist.events.cache.column_cache import ColumnCache
from livehist.events.decoding.kernels import merge_ranges
from livehist.events.files import describe_file
from livehist.events.index.file_index import FileIndex
from livehist.events.reader import EventReader
from livehist.events.sources import open_source
from livehist.executor import read_buffer, sources
from livehist.executor.protocol import FileLocation, ReadRemote, ReadReply, RunSpec, SharedStatus
from livehist.executor.sources import ReadChannel, RunSources
from livehist.file_service.service import FileService
from livehist.model.chunks import Chunk
from livehist.model.files import StorageRoot
from livehist.model.queries import Job, QueryOptions, Usage
from livehist.system.channel import AsyncChannel, BlockingChannel
from livehist.worker.reads import cache_policy, served_roots
from livehist.worker.reads.request_server import RequestServer
from livehist.worker.reads.service import ReadService
from tests.event_files import build_columns, invert_byte, register_file, write_parquet, write_rntuple, write_ttree
from tests.storage_servers import start_https_server, start_xrootd_server
from tests.unit.pool_fixtures import ServiceNetwork

COLUMNS = ak.without_field(build_columns(), "vertex")  # In an RNTuple, uproot reads that.
RANGES = [(0, 300), (300, 1000), (1000, 2000), (2000, 2001), (2001, 2500)]
WRITERS = [write_ttree, functools.partial(write_ttree, compression=uproot.LZMA(1)), write_rntuple, write_parquet]


@pytest.fixture(autouse=True)
def small_batches(monkeypatch):
    monkeypatch.setattr(fetcher, "BATCH_BYTES", 5000)


def check_columns(columns, names=COLUMNS.fields):
    for name in names:
        assert ak.array_equal(columns.read_column(name), COLUMNS[name][columns.start : columns.stop]), name


def scan_file(select_source, file, reader=None):
    """Return the bytes read. Each range is announced before the previous one is decoded."""
    reader, byte_count = reader or EventReader(), 0
    for position, entries in enumerate(RANGES):
        columns = reader.open_chunk(select_source(position), file, *entries)
        if position + 1 < len(RANGES):
            reader.prefetch(select_source(position + 1), file, *RANGES[position + 1])
        check_columns(columns)
        byte_count += columns.bytes_read
    return byte_count


@pytest.mark.parametrize("alignment", [1, 4096])
def test_merged_extents_contain_every_range(alignment):
    generator = np.random.default_rng(1)
    content = generator.bytes(1 << 20)
    ranges = np.column_stack([generator.integers(0, 900_000, 200), generator.integers(1, 3000, 200)]).repeat(2, axis=0)
    extents, positions, size = merge_ranges(ranges, 100, alignment)
    buffer = b"".join(content[offset : offset + size] for offset, size in extents)
    assert len(buffer) == size and not (extents % alignment).any() and (np.diff(extents[:, 0]) > extents[:-1, 1]).all()
    for (offset, size), position in zip(ranges, positions, strict=True):
        assert buffer[position : position + size] == content[offset : offset + size]


@pytest.mark.parametrize("write_file", WRITERS)
@pytest.mark.parametrize("is_direct", [False, True])
def test_path_is_read_once_and_without_python_loops(tmp_path, monkeypatch, write_file, is_direct):
    file = register_file(path := write_file(tmp_path / "a", COLUMNS))
    monkeypatch.setattr(local_reads, "MIN_DENSE_RANGE_BYTES", 0)
    monkeypatch.setattr(local_reads.LocalRead, "_exceeds_page_cache", lambda *_: is_direct)
    with contextlib.closing(open_source(str(path), file, None)) as source:
        if write_file is not write_parquet:
            monkeypatch.delattr(LocalFile, "read_ranges")
        assert scan_file(lambda _: source, file) < 1.25 * file.size


@pytest.mark.parametrize(("is_corrupt", "message"), [(False, None), (True, "changed after registration")])
def test_path_whose_stamp_changes_between_chunks_is_checked_again(tmp_path, is_corrupt, message):
    file, reader = register_file(path := write_ttree(tmp_path / "a", COLUMNS)), EventReader()
    with contextlib.closing(open_source(str(path), file, None)) as source:
        check_columns(reader.open_chunk(source, file, 0, 1000))
        invert_byte(path, 50) if is_corrupt else path.chmod(0o600)
        reader.prefetch(source, file, 1000, 2000)
        with pytest.raises(ReadError, match=message) if is_corrupt else contextlib.nullcontext():
            check_columns(reader.open_chunk(source, file, 1000, 2000))


class Daemon:
    """A read service in another thread, with this process as its executor."""

    def __init__(self, directory, location):
        self.directory, self.loop = directory, uvloop.new_event_loop()
        root = StorageRoot("root", location or str(directory), str(directory.parent / "index"))
        self.servers = {} if location else {"root": "peer"}
        self.network, self.index_directory = ServiceNetwork(FileService([root], 1)), root.index_directory
        self.cache = ColumnCache(1, directory.parent / "columns", 100 << 20)
        self.service = ReadService(
            {"root": root}, self.network, None, 1, self.cache, self.network.service.index_requests.request_index
        )
        self.thread = threading.Thread(target=self.loop.run_forever)
        self.thread.start()
        self.channel = ReadChannel(BlockingChannel(self.call(self.start_server())))

    async def start_server(self):
        channel, self.server = AsyncChannel(), RequestServer()
        self.task = asyncio.create_task(self.server.serve_requests(channel))
        return channel.peer_socket.detach()

    def call(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self.loop).result()

    def add_file(self, write_file=write_ttree):
        os.utime(path := write_file(self.directory / "a", COLUMNS), (1e9, 1e9))
        return replace(describe_file(str(path), "a", "Events", self.index_directory), replicas=("root",))

    @contextlib.contextmanager
    def start_run(self, file, job_id="job"):
        chunks = [Chunk(index, index, "data", file, *entries) for index, entries in enumerate(RANGES)]
        locations = [self.service.locate_file(chunk, self.servers) for chunk in chunks]
        spec = self.service.add_hints(
            RunSpec(Job(job_id, "query", "alice", None, QueryOptions(), {}), chunks, locations)
        )
        self.server.handler = functools.partial(self.service.serve_read, spec, self.servers)
        with contextlib.closing(RunSources(spec, self.channel, SharedStatus())) as sources:
            yield sources.select_source
        self.server.handler = None
        self.service.finish_run(spec, self.servers, frozenset(COLUMNS.fields), Usage(chunk_count=len(chunks)))

    def close(self):
        self.loop.call_soon_threadsafe(self.task.cancel)
        self.call(self.service.close())
        self.loop.call_soon_threadsafe(self.network.service.close)
        self.loop.call_soon_threadsafe(self.loop.stop)
        self.thread.join()
        self.cache.close()


@pytest.fixture
def daemon(request, tmp_path, monkeypatch, require_program):
    """Every job is too large to be cached at its first read."""
    monkeypatch.setattr(cache_policy, "MAX_ADMITTED_BYTES", 0)
    monkeypatch.setattr(served_roots, "SLOW_READ_SECONDS", math.inf)
    with contextlib.ExitStack() as stack:
        if (protocol := getattr(request, "param", "node")) == "node":
            (directory := tmp_path / "data").mkdir()
            location = None
        else:
            server = stack.enter_context(
                start_xrootd_server(require_program)
                if protocol == "xrootd"
                else start_https_server(tmp_path, monkeypatch, require_program)
            )
            directory, location = server.directory, server.url
        yield stack.enter_context(contextlib.closing(Daemon(directory, location)))


@pytest.mark.parametrize("daemon", ["node", "xrootd", "https"], indirect=True)
@pytest.mark.parametrize("write_file", WRITERS)
def test_large_job_caches_nothing_until_a_second_one_reads_the_same(daemon, monkeypatch, write_file):
    file, cached_ranges = daemon.add_file(write_file), []
    save_ranges = daemon.cache.save_ranges
    monkeypatch.setattr(daemon.cache, "save_ranges", lambda *args: cached_ranges.extend(args[1]) or save_ranges(*args))
    with daemon.start_run(file) as select_source:
        assert scan_file(select_source, file) < 1.25 * file.size
    assert len(cached_ranges) <= (write_file is write_parquet)  # Its metadata arrives with the index.
    with daemon.start_run(file, "second") as select_source:
        scan_file(select_source, file)
    assert len(cached_ranges) > 1


@pytest.mark.parametrize("buffer_bytes", [4096, 40_000])
def test_full_buffer_is_reused_or_bypassed(daemon, monkeypatch, buffer_bytes):
    monkeypatch.setattr(read_buffer, "BUFFER_BYTES", buffer_bytes)
    with daemon.start_run(file := daemon.add_file()) as select_source:
        scan_file(select_source, file)


def test_reads_that_a_run_abandons_do_not_affect_the_next(daemon):
    file, reader = daemon.add_file(), EventReader()
    for _ in range(2):
        with daemon.start_run(file) as select_source:
            scan_file(select_source, file, reader)
            reader.open_chunk(select_source(2), file, 1000, 2000)
            reader.prefetch(select_source(0), file, 0, 300)
        assert not reader.retain_prefetches([(file, 300, 1000)])
        daemon.channel.buffer.abandon_reads()


@pytest.mark.parametrize("is_local", [False, True])
def test_next_run_takes_over_the_reads_of_a_chunk_that_was_cut_off(daemon, monkeypatch, is_local):
    @contextlib.contextmanager
    def start_run():
        local_source = open_source(str(daemon.directory / "a"), file, daemon.index_directory)
        with daemon.start_run(file) as select_source, contextlib.closing(local_source):
            yield (lambda _: local_source) if is_local else select_source

    file, reader = daemon.add_file(), EventReader()
    monkeypatch.setattr(local_reads, "_get_queue", lambda _: queue.SimpleQueue())  # Its file closes before it is read.
    with start_run() as select_source:
        check_columns(reader.open_chunk(select_source(1), file, 0, 1000))
        reader.prefetch(select_source(2), file, 1000, 2000)
    assert reader.retain_prefetches([(file, 1000, 2500)])
    assert reader.retain_prefetches([(file, 1000, 2000), (file, 2000, 2500)])
    with start_run() as select_source:
        monkeypatch.delattr(fetcher.BlockFetcher, "_create_batches")
        monkeypatch.delattr(fetcher.BlockFetcher, "read_ranges")
        monkeypatch.setattr(fetcher.BlockFetcher, "predict_blocks", None)
        check_columns(reader.open_chunk(select_source(2), file, 1000, 2000))


def test_read_of_a_suspended_executor_is_not_late_once_its_bytes_have_arrived(daemon):
    async def serve_read(_request):
        return [bytes(16 << 20)]

    daemon.server.handler = serve_read
    (channel := daemon.channel._channel).send(ReadRemote(0, [(0, 16 << 20)]))
    assert select.select([channel.socket], [], [], 10)[0]
    assert daemon.server.read_requested_at == math.inf
    assert len(channel.receive(ReadReply)[1]) == 16 << 20


@pytest.mark.parametrize("hangs", [False, True])
def test_next_file_is_opened_unless_it_hangs(daemon, monkeypatch, hangs):
    def open_late(*arguments):
        is_released.wait(60 * hangs)
        return open_source(*arguments)

    chunk, is_released = Chunk(0, 0, "data", daemon.add_file(), 0, 1000), threading.Event()
    monkeypatch.setattr(sources, "open_source", open_late)
    monkeypatch.setattr(sources, "NEXT_FILE_TIMEOUT", 0.01 if hangs else 60)
    location = FileLocation(str(daemon.directory / "a"), daemon.index_directory)
    with contextlib.closing(RunSources(RunSpec(None, [chunk], [None]), daemon.channel, SharedStatus())) as run_sources:
        run_sources.select_chunk(0)
        with pytest.raises(ReadError, match="cannot open a within") if hangs else contextlib.nullcontext():
            check_columns(EventReader().open_chunk(run_sources.open_next_chunk(chunk, location), chunk.file, 0, 1000))
    is_released.set()


def test_failed_read_ahead_fails_only_its_chunk(daemon):
    file, reader = daemon.add_file(), EventReader()
    with daemon.start_run(file) as select_source:
        check_columns(reader.open_chunk(select_source(1), file, 0, 1000))
        (daemon.directory / "a").rename(daemon.directory / "b")
        columns = reader.open_chunk(select_source(2), file, 1000, 2000)
        with pytest.raises(ReadError, match="No such file"):
            check_columns(columns)
        assert columns.read_error is not None
        (daemon.directory / "b").rename(daemon.directory / "a")
        check_columns(reader.open_chunk(select_source(4), file, 2000, 2500))


@pytest.mark.filterwarnings("ignore:This process .* is multi-threaded")
@pytest.mark.parametrize("is_local", [False, True])
def test_parent_and_child_read_a_chunk_that_was_opened_before_the_fork(daemon, is_local):
    file, reader = daemon.add_file(), EventReader()
    with (
        daemon.start_run(file) as select_source,
        contextlib.closing(open_source(str(daemon.directory / "a"), file, daemon.index_directory)) as local_source,
    ):
        check_columns(reader.open_chunk(local_source if is_local else select_source(1), file, 0, 1000))
        columns = reader.open_chunk(local_source if is_local else select_source(2), file, 1000, 2000)
        check_columns(columns, COLUMNS.fields[:1])
        if not (pid := os.fork()):
            with contextlib.suppress(BaseException):
                check_columns(columns)
                os._exit(0)
            os._exit(1)
        check_columns(columns)
        check_columns(reader.open_chunk(local_source if is_local else select_source(4), file, 2000, 2500))
        assert os.waitpid(pid, 0)[1] == 0


@pytest.mark.parametrize(("chunk_count", "names", "is_reused"), [(9, "ab", True), (11, "ab", False), (9, "bcd", False)])
def test_reuse_needs_the_same_branches_and_a_scan_that_fits_the_cache(tmp_path, chunk_count, names, is_reused):
    file = replace(register_file(write_ttree(tmp_path / "a", COLUMNS)), replicas=("root",))
    policy, results = cache_policy.CachePolicy(10 << 20, 1), set()
    for job_id, job_names in [("first", "ab"), ("second", names)]:
        for chunk in (Chunk(index, index, "data", file, index, index + 1) for index in range(chunk_count)):
            results.add((job_id, policy.is_reused(job_id, chunk, frozenset(job_names))))
            policy.record_reads(job_id, [chunk], frozenset(job_names), 1 << 20)
    assert results == {("first", False), ("second", is_reused)}


@pytest.mark.parametrize("write_file", [write_ttree, write_rntuple])
def test_whole_clusters_are_planned_without_block_ranges(tmp_path, monkeypatch, write_file):
    file, reader = register_file(path := write_file(tmp_path / "a", COLUMNS)), EventReader()
    names, (_, start, stop, *_) = ["MET_pt", "Muon_pt", "Muon_charge"], file.cluster_boundaries
    with contextlib.closing(open_source(str(path), file, None)) as source:
        check_columns(first := reader.open_chunk(source, file, start, stop), names)
        monkeypatch.delattr(FileIndex, "find_block_ranges")
        second = reader.open_chunk(source, file, start, stop)
        if write_file is write_rntuple:  # Only baskets are also decoded without them.
            monkeypatch.undo()
        check_columns(second, names)
        assert second.bytes_read == first.bytes_read > 0


@pytest.mark.parametrize("name", ["MET_pt", "nMuon", "Muon_pt"])
def test_corrupt_basket_of_predicted_branch_is_named(tmp_path, monkeypatch, name):
    file, reader = register_file(path := write_ttree(tmp_path / "a", COLUMNS)), EventReader()
    names, (_, start, stop, *_) = ["MET_pt", "nMuon", "Muon_pt"], file.cluster_boundaries
    with contextlib.closing(open_source(str(path), file, None)) as source:
        (columns := reader.open_chunk(source, file, 0, start)).read_buffers(names)
        ((offset, size),) = columns.index.find_block_ranges(columns.schema[name].values, start, stop)[0].ranges
        invert_byte(path, offset + size - 2)
        monkeypatch.setattr(local, "_encode_stamp", lambda _: source.handle.stamp)
        with pytest.raises(ReadError, match=f"branch '{name}'.*differs from its checksum"):
            reader.open_chunk(source, file, start, stop).read_buffers(names)
