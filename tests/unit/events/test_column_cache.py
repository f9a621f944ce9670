import asyncio
import contextlib
import shutil
from pathlib import Path
from unittest import mock

import awkward as ak
import numpy as np
import pytest
import uproot
import uvloop
from msgspec.structs import replace

from livehist.errors import InvalidRequestError, ReadError, UnavailableError
from livehist.events.cache import column_cache, transcoding
from livehist.events.cache.column_cache import MIN_CHARGED_BYTES, ColumnCache
from livehist.events.decoding import compression
from livehist.events.decoding.stored_blocks import StoredBlocks
from livehist.events.files import describe_file, scan_file
from livehist.events.index.block_ranges import MAX_REQUEST_BYTES
from livehist.events.reader import EventReader
from livehist.executor.file_reader import TranscodeBlocks
from livehist.executor.protocol import ReadRemote, RunSpec, SharedStatus
from livehist.executor.read_buffer import ReadBuffer
from livehist.executor.sources import RunSources
from livehist.file_service.root_reads import RootReads
from livehist.file_service.service import FileService
from livehist.model.catalog_messages import CheckStamps, ScanDepth
from livehist.model.chunks import Chunk
from livehist.model.codec import encode
from livehist.model.files import StorageRoot
from livehist.model.queries import Job, QueryOptions, Usage
from livehist.transport.interface import Reply
from livehist.worker.reads import cache_policy, idle_queue, served_roots
from livehist.worker.reads.prediction import ColumnPredictor
from livehist.worker.reads.served_roots import MAX_CALLS_PER_SLOT
from livehist.worker.reads.service import (
    MAX_PREFETCHES_PER_SLOT,
    PREFETCH_DEPTH,
    ReadService,
)
from tests.event_files import (
    ENTRY_COUNT,
    build_columns,
    invert_byte,
    write_parquet,
    write_rntuple,
    write_ttree,
)
from tests.unit.pool_fixtures import ServiceNetwork

COLUMNS = build_columns()
NAMES = ["MET_pt", "Muon_pt", "Muon_charge"]
SERVERS = {"remote": "peer"}


def build_job(job_id, user="alice"):
    return Job(job_id, "query", user, None, QueryOptions(), {})


def write_lzma(path, columns):
    return write_ttree(path, columns, uproot.LZMA(1))


def open_cache(slot_count, directory, entry_count):
    cache = ColumnCache(slot_count, directory, entry_count * MIN_CHARGED_BYTES)
    cache._writer.submit(int).result()  # The directory has been scanned.
    return cache


class Worker:
    """A read service, with this process as its executor. One directory is both the root "local" and "remote".

    It has no shared buffer, so the executor requests the byte ranges of what is not cached.
    """

    def __init__(self, directory, runner):
        self.directory, self.runner = directory, runner
        self.root = StorageRoot("local", str(directory), str(directory / "index"))
        self.network = ServiceNetwork(FileService([replace(self.root, name="remote")], 1))
        self.buffer, self.open_buffer = ReadBuffer(self), lambda: None
        self.start()

    def start(self):
        self.cache = open_cache(1, self.directory / "columns", 100)
        self.service = ReadService({"local": self.root}, self.network, None, 1, self.cache)

    def stop(self):
        self.runner.run(self.service.close())
        self.cache.close()

    def add_file(self, write_file, replica, columns=COLUMNS):
        path = write_file(self.directory / "sample", columns)
        return replace(describe_file(str(path), path.name, "Events", self.root.index_directory), replicas=(replica,))

    def call_daemon(self, request):
        return self.runner.run(self.service.serve_read(self.spec, SERVERS, request))

    def check_columns(self, file, job_id="job", expected=COLUMNS, ranges=((0, ENTRY_COUNT),)):
        """Return the number of network calls."""
        chunks = [Chunk(index, index, "data", file, *entries) for index, entries in enumerate(ranges)]
        locations = [self.service.locate_file(item, SERVERS) for item in chunks]
        self.spec = self.service.add_hints(RunSpec(build_job(job_id), chunks, locations))
        reader, self.network.call_count = EventReader(), 0
        with contextlib.closing(RunSources(self.spec, self, SharedStatus())) as sources:
            for position, (start, stop) in enumerate(ranges):
                columns = reader.open_chunk(sources.select_source(position), file, start, stop)
                assert all(ak.array_equal(columns.read_column(name), expected[name][start:stop]) for name in NAMES)
        self.service.predictor.record_names(self.spec.job, reader.predict_names())
        return self.network.call_count


@pytest.fixture
def worker(tmp_path, monkeypatch):
    monkeypatch.setattr(served_roots, "SLOW_READ_SECONDS", 1e6)
    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        yield (worker := Worker(tmp_path, runner))
        worker.stop()
        worker.network.service.close()


@pytest.mark.parametrize("replica", ["local", "remote"])
def test_lzma_is_decompressed_once_even_across_a_restart(worker, monkeypatch, replica):
    file = worker.add_file(write_lzma, replica)
    monkeypatch.delattr(compression, "_decode_xz")  # Only a reader process can decompress now.
    worker.check_columns(file)
    worker.stop()
    worker.start()
    monkeypatch.delattr("livehist.file_service.reader_pool.ReaderPool.call_reader")
    assert worker.check_columns(file, "next") == (file.replicas == ("remote",))


@pytest.mark.parametrize("replica", ["local", "remote"])
def test_large_job_transcodes_only_what_another_has_read(worker, monkeypatch, replica):
    monkeypatch.setattr(cache_policy, "MAX_SMALL_CHUNK_BYTES", 0)
    monkeypatch.setattr(worker.cache, "save_ranges", save_ranges := mock.Mock(wraps=worker.cache.save_ranges))
    worker.check_columns(file := worker.add_file(write_lzma, replica))
    worker.service.finish_run(worker.spec, SERVERS, frozenset(NAMES), Usage(chunk_count=1, cpu_seconds=1))
    assert not save_ranges.called and worker.service.idle_queue._dispatcher is None
    monkeypatch.delattr(compression, "_decode_xz")
    worker.check_columns(file, "next")


@pytest.fixture
def scan_sample(worker, monkeypatch):
    """Return a function that scans one LZMA file, whose hashing is deferred like that of a large one."""
    monkeypatch.setattr("livehist.events.sources.SMALL_FILE_BYTES", 0)
    path = write_lzma(worker.directory / "sample", COLUMNS)

    def scan_replica(replica, depth):
        file, _ = scan_file(str(path), path.name, "Events", worker.root.index_directory, depth)
        return replace(file, replicas=(replica,))

    return scan_replica


def test_entries_survive_background_hashing(worker, scan_sample, monkeypatch):
    worker.check_columns(unhashed := scan_sample("local", ScanDepth.INDEX))
    hashed = scan_sample("local", ScanDepth.CONTENT)
    assert hashed.revisions != unhashed.revisions
    monkeypatch.delattr("livehist.file_service.reader_pool.ReaderPool.call_reader")
    worker.check_columns(hashed, "next")


def test_entry_from_other_blocks_is_rejected_once_its_file_is_hashed(worker, scan_sample, monkeypatch):
    monkeypatch.setattr(worker.cache, "save_ranges", save_ranges := mock.Mock(wraps=worker.cache.save_ranges))
    worker.check_columns(scan_sample("local", ScanDepth.INDEX))
    file, (block_range, *_), (entry, *_) = save_ranges.call_args.args
    content = transcoding.decode_transcoded(entry)
    other_content = replace(content, checksums=[1] * len(content.checksums), data=memoryview(bytes(64)))
    worker.cache.save_entries({column_cache.compute_key(file, block_range): encode(other_content)})
    save_ranges.reset_mock()
    worker.check_columns(scan_sample("local", ScanDepth.CONTENT), "next")
    assert [call.args[1] for call in save_ranges.call_args_list] == [[block_range]]


def test_unhashed_remote_file_is_transferred_again_but_decompressed_once(worker, scan_sample, monkeypatch):
    worker.check_columns(file := scan_sample("remote", ScanDepth.INDEX))
    monkeypatch.delattr(compression, "_decode_xz")
    monkeypatch.delattr("livehist.file_service.reader_pool.ReaderPool.call_reader")
    assert worker.check_columns(file, "next") == 1 + len(NAMES)
    assert worker.check_columns(scan_sample("remote", ScanDepth.CONTENT), "last") == 1  # For the hashed index.


@pytest.mark.parametrize("replica", ["local", "remote"])
@pytest.mark.parametrize("min_speedup", [0.0, 1e6])
def test_zlib_is_transcoded_in_the_background_if_that_pays(worker, monkeypatch, replica, min_speedup):
    async def transcode_in_this_process(request, payload=(), **options):
        if isinstance(request, TranscodeBlocks):
            return transcoding.transcode_blocks(request.block_ranges, payload, request.requires_speedup)
        return await call_reader(request, payload, **options)

    async def transcode_branches(names):
        worker.service.finish_run(worker.spec, SERVERS, frozenset(names), Usage(chunk_count=1, cpu_seconds=1))
        await worker.service.idle_queue.wait_until_empty()

    def count_decompressions():
        with mock.patch.object(
            StoredBlocks, "decompress_data", autospec=True, side_effect=decompress_data
        ) as decompress:
            worker.check_columns(file)
        return decompress.call_count

    call_reader, decompress_data = worker.service._readers.call_reader, StoredBlocks.decompress_data
    monkeypatch.setattr(worker.service._readers, "call_reader", transcode_in_this_process)
    monkeypatch.setattr(transcoding, "MIN_SPEEDUP", min_speedup)
    file = worker.add_file(lambda path, columns: write_ttree(path, columns, uproot.ZLIB(1)), replica)
    counts = [count_decompressions()]
    worker.runner.run(transcode_branches(NAMES[:1]))
    counts.append(count_decompressions())
    worker.runner.run(transcode_branches(NAMES))
    worker.stop()
    worker.start()
    counts.append(count_decompressions())
    assert (counts[0] == counts[1] == counts[2] > 0) if min_speedup else (counts[0] > counts[1] > counts[2] == 0)


@pytest.mark.parametrize("busy_time_fraction", [0.0, 100.0])
def test_busy_worker_runs_background_tasks_only_within_their_budget(monkeypatch, busy_time_fraction):
    async def check_queue():
        queue, task = idle_queue.IdleQueue(1), mock.AsyncMock()
        with queue.occupy_slot():
            queue.add_task(task)
            await (queue.wait_until_empty() if busy_time_fraction else asyncio.sleep(3 * idle_queue.POLL_SECONDS))
            assert task.await_count == bool(busy_time_fraction)
        await queue.wait_until_empty()
        assert task.await_count == 1

    monkeypatch.setattr(idle_queue, "BUSY_TIME_FRACTION", busy_time_fraction)
    uvloop.run(check_queue())


def test_cached_columns_are_smaller_than_their_lzma_baskets(worker):
    values = np.random.default_rng(1).exponential(30, ak.sum(COLUMNS.nMuon)).astype(np.float16).astype(np.float32)
    columns = ak.with_field(COLUMNS, ak.unflatten(values, COLUMNS.nMuon), "Muon_pt")
    worker.check_columns(worker.add_file(write_lzma, "local", columns), expected=columns)
    worker.stop()
    with uproot.open(worker.directory / "sample") as file:
        basket_bytes = sum(file["Events"][name].compressed_bytes for name in ["nMuon", *NAMES])
    assert sum(path.stat().st_size for path in (worker.directory / "columns").iterdir()) < basket_bytes


def test_file_service_sends_what_its_node_has_transcoded(worker, monkeypatch):
    file = worker.add_file(write_lzma, "local")
    worker.check_columns(file)
    worker.stop()
    worker.network.service.close()
    worker.network.service = FileService([replace(worker.root, name="remote")], 1, column_cache=worker.cache)
    worker.service = ReadService({}, worker.network, None, 1, None)
    monkeypatch.delattr(compression, "_decode_xz")
    assert worker.check_columns(replace(file, replicas=("remote",))) > 0


def test_torn_corrupt_swapped_and_deleted_files_are_replaced(worker):
    file = worker.add_file(write_lzma, "remote")
    worker.check_columns(file)
    worker.stop()
    torn, empty, corrupt, swapped, deleted = (worker.directory / "columns").iterdir()
    torn.write_bytes(torn.read_bytes()[:-100])
    empty.write_bytes(b"")
    invert_byte(corrupt, 100)
    deleted.replace(swapped)
    for expects_calls in (True, False):
        worker.start()
        assert (worker.check_columns(file) > 1) == expects_calls
        worker.stop()


@pytest.mark.parametrize("replica", ["local", "remote"])
@pytest.mark.parametrize("change_file", [Path.unlink, lambda path: write_lzma(path, build_columns(2))])
def test_cached_file_that_is_deleted_or_changed_fails_the_next_job(worker, replica, change_file):
    worker.check_columns(file := worker.add_file(write_lzma, replica))
    change_file(worker.directory / file.name)
    with pytest.raises(ReadError):
        worker.check_columns(file, "next")


@pytest.mark.parametrize("replica", ["local", "remote"])
def test_rewritten_file_is_not_served_from_the_cache(worker, replica):
    for columns in (COLUMNS, build_columns(2)):
        worker.check_columns(worker.add_file(write_lzma, replica, columns), expected=columns)


def prefetch_files(worker, files, job_ids):
    """Return the number of network calls."""

    async def prefetch_chunks():
        chunks = [Chunk(index, index, "data", file, 0, ENTRY_COUNT) for index, file in enumerate(files)]
        jobs = list(map(build_job, job_ids))
        await asyncio.gather(*(worker.service.prefetch_chunk(job, item, SERVERS) for job in jobs for item in chunks))

    worker.network.call_count = 0
    worker.runner.run(prefetch_chunks())
    return worker.network.call_count


def add_copies(worker, count):
    write_ttree(worker.directory / "sample", COLUMNS)
    paths = [shutil.copy(worker.directory / "sample", worker.directory / f"copy{index}") for index in range(count)]
    records = (describe_file(str(path), path.name, "Events", worker.root.index_directory) for path in paths)
    return [replace(record, replicas=("remote",)) for record in records]


def test_one_call_checks_all_cached_files_of_a_root(worker):
    files = add_copies(worker, 20)
    assert prefetch_files(worker, files, ["first"]) == 20
    assert sum(prefetch_files(worker, [file], ["second"]) for file in files) == 1
    (worker.directory / files[3].name).unlink()
    assert prefetch_files(worker, files[:1], ["third"]) == 1
    with pytest.raises(ReadError, match="copy3"):
        worker.check_columns(files[3], "third")


@pytest.mark.parametrize(("priority", "expected_count"), [(1.0, 1), (100.0, 2)])
def test_concurrent_jobs_share_a_fetch_unless_one_is_more_urgent(worker, monkeypatch, priority, expected_count):
    monkeypatch.setattr(worker.service, "_get_priority", {"first": 1.0, "a": 1.0, "b": priority}.get)
    prefetch_files(worker, files := add_copies(worker, 1), ["first"])
    worker.service.predictor.record_names(build_job("first"), frozenset(NAMES))
    monkeypatch.setattr(RootReads, "_read_blocks", read_blocks := mock.create_autospec(RootReads._read_blocks))
    read_blocks.side_effect = lambda _, source, file, block_ranges: source.read_blocks(block_ranges)
    prefetch_files(worker, files, "ab")
    assert read_blocks.call_count == expected_count


@pytest.mark.parametrize("is_slow", [False, True])
def test_large_job_caches_small_chunks_of_a_slow_root(worker, monkeypatch, is_slow):
    monkeypatch.setattr(cache_policy, "MAX_ADMITTED_BYTES", 0)
    monkeypatch.setattr(served_roots, "SLOW_READ_SECONDS", -1 if is_slow else 1e6)
    first, second = add_copies(worker, 2)
    worker.check_columns(first, "scan")
    worker.check_columns(second, "scan")
    assert (worker.check_columns(second, "next") == 1) == is_slow


@pytest.mark.parametrize("write_file", [write_ttree, write_lzma])
def test_corrupt_transfer_is_reported_and_not_cached(worker, monkeypatch, write_file):
    file = worker.add_file(write_file, "remote")
    with monkeypatch.context() as patch, pytest.raises(ReadError, match="'MET_pt' of sample is corrupt"):
        patch.setattr(
            RootReads,
            "_read_blocks",
            lambda *arguments: [bytes(block_range.byte_count) for block_range in arguments[-1]],
        )
        worker.check_columns(file)
    worker.check_columns(file)


@pytest.mark.parametrize("write_file", [write_ttree, write_lzma, write_rntuple, write_parquet])
def test_edited_query_prefetches_a_new_file_in_one_call(worker, write_file):
    worker.check_columns(worker.add_file(write_ttree, "local"), "first")
    chunk = Chunk(0, 0, "data", worker.add_file(write_file, "remote"), 0, ENTRY_COUNT)
    for _ in range(2):
        worker.runner.run(worker.service.prefetch_chunk(build_job("edited"), chunk, SERVERS))
        assert worker.network.call_count == 1
    assert worker.check_columns(chunk.file, "edited") == 0


def test_prefetches_beyond_the_limit_wait(worker):
    async def prefetch_chunks(file):
        is_link_up = asyncio.Event()
        worker.network.fault = is_link_up.wait
        chunks = [Chunk(index, index, "data", replace(file, name=str(index)), 0, 1) for index in range(20)]
        prefetches = asyncio.gather(*(worker.service.prefetch_chunk(build_job("a"), item, SERVERS) for item in chunks))
        await asyncio.sleep(0.1)
        assert worker.network.call_count == MAX_CALLS_PER_SLOT
        assert len(worker.service._prefetches) == MAX_PREFETCHES_PER_SLOT
        is_link_up.set()
        await prefetches

    worker.runner.run(prefetch_chunks(worker.add_file(write_ttree, "remote")))
    assert worker.network.call_count == 20


def test_jobs_that_wait_for_a_server_share_one_check_that_starts_after_their_arrival(worker):
    async def prefetch_chunk(chunk):
        is_link_up = asyncio.Event()
        worker.network.fault, worker.network.call_count, tasks = is_link_up.wait, 0, []
        for name in "abcde":
            tasks.append(asyncio.create_task(worker.service.prefetch_chunk(build_job(name), chunk, SERVERS)))
            await asyncio.sleep(0.02)
        is_link_up.set()
        await asyncio.gather(*tasks)

    worker.check_columns(file := worker.add_file(write_lzma, "remote"))
    worker.runner.run(prefetch_chunk(Chunk(0, 0, "data", file, 0, ENTRY_COUNT)))
    assert worker.network.call_count == 2


def test_run_prefetches_its_next_chunks_and_the_start_of_its_next_file(worker, monkeypatch):
    file, indexes = worker.add_file(write_ttree, "remote"), []
    chunks = [Chunk(index, index, "data", replace(file, name=str(index // 10)), 0, 1) for index in range(30)]
    monkeypatch.setattr(worker.service, "_start_prefetch", lambda job, chunk, *_: indexes.append(chunk.index))
    worker.service.prefetch_run(RunSpec(build_job("job"), chunks, [None] * 30), SERVERS, 1)
    assert indexes == [*range(1, 1 + PREFETCH_DEPTH), 10]


def test_later_chunks_take_one_call_each(worker):
    file = worker.add_file(write_ttree, "remote")
    assert worker.check_columns(file, ranges=[(0, 1000), (1000, 2000), (2000, 2500)]) == 1 + len(NAMES) + 2


def test_chunk_in_decoded_baskets_starts_the_next_prefetches(worker, monkeypatch):
    file, names_by_index = worker.add_file(write_ttree, "remote"), {}

    def record_prefetch(job, chunk, *_):
        names_by_index.setdefault(chunk.index, set()).update(worker.service.predictor.predict_names(job))

    monkeypatch.setattr(worker.service, "_start_prefetch", record_prefetch)
    worker.check_columns(file, ranges=[(0, 500), (500, 1000), (1000, 2000)])
    assert names_by_index == {1: set(), 2: set(NAMES)}


@pytest.mark.parametrize("write_file", [write_ttree, write_parquet])
@pytest.mark.parametrize("stop", [100, 1000])
def test_prefetch_limit_counts_only_the_share_of_its_chunk(worker, monkeypatch, write_file, stop):
    monkeypatch.setattr("livehist.events.index.planning.PREFETCH_BYTES_PER_CHUNK", 4000)
    worker.service.predictor.record_names(job := build_job("job"), frozenset(NAMES))
    chunk = Chunk(0, 0, "data", worker.add_file(write_file, "remote"), 0, stop)
    worker.runner.run(worker.service.prefetch_chunk(job, chunk, SERVERS))
    assert (worker.check_columns(chunk.file, ranges=[(0, stop)]) == 0) == (stop == 100)


def test_failed_prefetch_does_not_fail_a_later_read(worker):
    async def fail_call():
        raise UnavailableError("the link is down")

    chunk = Chunk(0, 0, "data", worker.add_file(write_ttree, "remote"), 0, ENTRY_COUNT)
    worker.network.fault = fail_call
    worker.runner.run(worker.service.prefetch_chunk(build_job("job"), chunk, SERVERS))
    worker.network.fault = None
    worker.check_columns(chunk.file)


def test_block_ranges_beyond_the_request_limit_are_read_in_parts(worker, monkeypatch):
    file = worker.add_file(write_lzma, "remote")
    for module in ("events.index.block_ranges", "events.index.planning"):
        monkeypatch.setattr(f"livehist.{module}.MAX_REQUEST_BYTES", 1000)
    assert worker.check_columns(file) > 10


def test_invalid_requests_are_refused(worker):
    worker.check_columns(worker.add_file(write_ttree, "remote"))
    with pytest.raises(ReadError, match="no chunk at position 1"):
        worker.call_daemon(ReadRemote(1))
    with pytest.raises(InvalidRequestError, match="limited to"):
        worker.call_daemon(ReadRemote(0, ranges=[(0, MAX_REQUEST_BYTES + 1)]))


def test_unwritable_directory_is_no_error(worker):
    shutil.rmtree(worker.directory / "columns")
    (worker.directory / "columns").touch()
    file = worker.add_file(write_ttree, "remote")
    worker.check_columns(file)
    assert worker.check_columns(file, "next") == (file.replicas == ("remote",))


def test_least_recently_used_entries_are_evicted(tmp_path, monkeypatch):
    with contextlib.closing(open_cache(0, tmp_path, 3)) as cache:
        cache.save_entries({"a": b"1", "b": b"2", "c": b"3"})
    with contextlib.closing(open_cache(0, tmp_path, 3)) as cache:
        assert cache.load_entry("a") == b"1"
        cache.save_entries({"d": b"4", "e": b"5"})
    assert sorted(path.name for path in tmp_path.iterdir()) == ["a", "d", "e"]
    with contextlib.closing(open_cache(0, tmp_path, 1)):
        assert len(list(tmp_path.iterdir())) == 1
    monkeypatch.setattr(column_cache, "MAX_DISK_FRACTION", 0)
    with contextlib.closing(open_cache(0, tmp_path, 3)):
        assert not list(tmp_path.iterdir())


def test_prediction_prefers_the_job_then_its_user_then_the_majority():
    predictor = ColumnPredictor()
    for index, (user, names) in enumerate([("alice", "az"), ("alice", "bz"), ("alice", "cz"), ("bob", "d")]):
        predictor.record_names(build_job(str(index), user), frozenset(names))
    jobs = build_job("0"), build_job("new"), build_job("new", "carol")
    assert list(map(predictor.predict_names, jobs)) == [set("az"), set("bcz"), set("z")]


def test_executor_that_skips_opening_a_file_gets_no_cached_blocks_that_its_user_may_not_read(worker, monkeypatch):
    async def deny_bob(request):
        if isinstance(request.message, CheckStamps):  # As for a root with users' credentials.
            return Reply()
        if request.message.requester.user == "bob":
            raise ReadError("permission denied")
        return await handle_request(request)

    handle_request, call_daemon = worker.network.service.handle_request, mock.Mock(wraps=worker.call_daemon)
    monkeypatch.setattr(worker.network.service, "handle_request", deny_bob)
    monkeypatch.setattr(worker, "call_daemon", call_daemon)
    worker.check_columns(worker.add_file(write_lzma, "remote"))
    request = next(call.args[0] for call in call_daemon.call_args_list if call.args[0].block_ranges)
    worker.spec = replace(worker.spec, job=build_job("second", "carol"))
    assert all(worker.call_daemon(request))
    worker.spec = replace(worker.spec, job=build_job("third", "bob"))
    with pytest.raises(ReadError, match="permission denied"):
        worker.call_daemon(request)
