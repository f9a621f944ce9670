"""A skim of 64,000 parts on 480 simulated workers, under faults: `python -m benchmarks.simulated_skim`.

Three masters, etcd and six sub-masters are real processes, behind emulated links of 40 ms. The workers run the
production server, replication and reads of parts, with executors that sleep and stores in memory. A part lists its
source files. Connections use TLS, except those between two workers, which would need too many cores.
5% of the workers stop for good, among them all holders of some parts. Then the leader is killed, and a site is cut off.
With `--no-faults`, the leader is killed only after the publication, and small queries are timed. A last query reads
every published file and checks the rows.
"""

import argparse
import asyncio
import contextlib
import functools
import gc
import itertools
import math
import multiprocessing
import random
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import psutil
import uvloop
import xxhash
from msgspec.structs import replace
from pyroaring import BitMap

import livehist
from benchmarks.datasets import SITES
from benchmarks.reference import check_outputs
from benchmarks.simulated_workers import (
    EVENTS_PER_FILE,
    FleetSettings,
    SyntheticFileService,
    compute_checksum,
    format_file_name,
)
from benchmarks.timing import wait_until
from livehist.deploy.certificates import CertificateAuthority
from livehist.deploy.config import load_config
from livehist.deploy.config_directory import NODE_TLS_FILES
from livehist.deploy.files import raise_file_limit
from livehist.environment.profile import get_profile
from livehist.errors import ReadError, UnavailableError
from livehist.events.index.block_ranges import pack_buffers
from livehist.events.index.file_index import IndexBuilder
from livehist.events.index.store import encode_record
from livehist.executor.protocol import AppendBlock, ReadRemote, RunSpec, SealFile
from livehist.file_service.derived_service import DerivedService
from livehist.file_service.remote import read_remote_index, read_remote_ranges
from livehist.model.catalog_messages import ListFiles, Listing, ReadIndex, ReadRanges
from livehist.model.codec import decode, encode
from livehist.model.derived import DERIVED_ROOT_PREFIX, Encoding, Target, parse_query_id
from livehist.model.files import ColumnPrediction, FileRecord, StorageRoot
from livehist.model.queries import Usage
from livehist.outputs.partial import Partial
from livehist.outputs.tree import Outputs
from livehist.transport.credentials import Credentials, load_node_credentials
from livehist.transport.interface import Reply
from livehist.transport.tcp import TcpNetwork
from livehist.worker.derived.executor_requests import write_parts
from livehist.worker.derived.part_reads import PartReads
from livehist.worker.derived.replication import Replicator
from livehist.worker.derived.run_files import DerivedStorage, RunFiles
from livehist.worker.executors.interface import RunResult
from livehist.worker.reads.friends import FriendReader
from livehist.worker.root_directory import RootDirectory
from livehist.worker.server import WorkerServer
from tests.simulation.timed_executors import TimedExecutors

INPUT, SKIM = "input", "skim"
ROWS_PER_PART = 100
EMPTY_INDEX = IndexBuilder().build_index(b"", "Events")
CUT_SECONDS = TRIAL_SECONDS = 20.0
SILENCE_SECONDS = 30.0
MIN_REPORTED_GAP_SECONDS = 3.0


class MemoryStore:
    """Implements `DerivedStore`. A file is the encoded list of the checksums of its sources, with a nominal size."""

    def __init__(self, name, part_bytes):
        self.root = StorageRoot(DERIVED_ROOT_PREFIX + name, "")
        self.files = {}
        self._part_bytes = part_bytes

    def create_upload(self, user):
        blocks = {}  # Each block of a nominal file is the whole content.

        async def append_block(block):
            blocks[0] = bytes(block)

        async def has_content(file):
            return xxhash.xxh3_128_digest(blocks[0]) in file.revisions

        async def seal_file(name, index):
            self.files[name], count = blocks[0], len(decode(blocks[0], list[int]))
            size, row_count, digest = count * self._part_bytes, count * ROWS_PER_PART, xxhash.xxh3_128_digest(blocks[0])
            return FileRecord(name, index.tree, size, row_count, digest, (0, row_count), (self.root.name,), (digest,))

        return SimpleNamespace(append_block=append_block, has_content=has_content, seal_file=seal_file)

    async def list_files(self, query_id=None):
        return [name for name in self.files if query_id in (None, parse_query_id(name))]

    async def list_corrupt_files(self, files):
        return [file.name for file in files if file.name not in self.files]

    async def delete_files(self, names):
        for name in names:
            self.files.pop(name, None)


class SiteNetwork(TcpNetwork):
    """The third byte of a worker's address is the index of its site. `faults.cut_site` is that of the isolated one."""

    def __init__(self, credentials, site_index, faults, first_packet_seconds):
        super().__init__(credentials)
        self._site_index, self._faults, self._first_packet_seconds = site_index, faults, first_packet_seconds
        self._plain_network = TcpNetwork(Credentials(cluster_secret="workers"))
        self._ready_times = {}  # By address: from when, and until when, packets pass without a delay.

    async def listen(self, address, handler):
        address = await super().listen(address, handler)
        await self._plain_network.listen(address.replace("127.1.", "127.2."), handler)
        return address

    async def close(self):
        await self._plain_network.close()
        await super().close()

    async def call(self, address, *arguments, timeout, **options):
        if not address.startswith("127.1."):
            return await super().call(address, *arguments, timeout=timeout, **options)
        start, stop = self._ready_times.get(address, (0, -math.inf))
        if (now := time.monotonic()) > stop:
            start = now + random.uniform(0, self._first_packet_seconds)
        self._ready_times[address] = start, now + SILENCE_SECONDS
        await asyncio.sleep(max(0, start - now))
        if (site_index := int(address.split(".")[2])) != self._site_index:
            if self._faults.cut_site in (site_index, self._site_index):
                await asyncio.sleep(timeout)
                raise UnavailableError(f"{address} has not answered within {timeout:g} s")
            await asyncio.sleep(0.04)
        plain_address = address.replace("127.1.", "127.2.")
        return await self._plain_network.call(plain_address, *arguments, timeout=timeout, **options)


def format_host(worker_index):
    return f"127.1.{worker_index % len(SITES)}.{worker_index // len(SITES) + 1}"


class SkimWorker(TimedExecutors):
    """The executors, the store and the disk of one worker. It also has the input files of its predecessor."""

    def __init__(self, arguments, index, network):
        super().__init__()
        settings = FleetSettings(arguments.workers, 1, 1, arguments.parts, arguments.chunk_seconds)
        self.store, self.last_replicas, self.chunk_count = MemoryStore(f"worker{index}", arguments.part_bytes), (), 0
        self.root_names = [f"disk{index}", self.store.root.name]
        self._disks = [SyntheticFileService(settings, (index - offset) % arguments.workers) for offset in (0, 1)]
        self._arguments, self._index, self._network = arguments, index, network

    async def serve(self, submaster):
        handler = SimpleNamespace(
            handle_message=lambda message: server.handle_message(message),
            handle_request=lambda request: server.handle_request(request),
        )
        address = await self._network.listen(f"{format_host(self._index)}:0", handler)
        self._directory = RootDirectory(self._network, lambda: server.get_parent_address())
        self._storage = DerivedStorage(self.store, Replicator(address, self._network, self._directory).replicate_file)
        self._friends = FriendReader(self, self.root_names, self._directory)
        call_executor = functools.partial(write_parts, self, self._directory)
        server = WorkerServer(
            name=f"worker{self._index}",
            site=submaster.site,
            address=address,
            submaster_addresses=[submaster.address],
            slot_count=1,
            profile=get_profile(),
            network=self._network,
            file_service=DerivedService(self, self.store, self._network, call_executor),
            create_executors=lambda _: self,
        )
        try:
            await server.run()
        finally:
            await self._network.close()

    async def handle_request(self, request):
        if not isinstance(message := request.message, ReadIndex | ReadRanges):
            replies = [await disk.handle_request(request) for disk in self._disks]
            if not isinstance(message, ListFiles):
                return replies[0]
            first, second = (decode(reply.payload[0], Listing) for reply in replies)
            return Reply(payload=[encode(replace(first, matches=first.matches + second.matches))])
        if message.file.name not in self.store.files:
            raise ReadError(f"cannot read {message.file.name}")
        if isinstance(message, ReadIndex):
            return Reply(payload=pack_buffers([encode_record(EMPTY_INDEX)]))
        return Reply(payload=[self.store.files[message.file.name]])

    async def execute_run(self, job, chunks, servers, run_id, forecast=None, may_hold=False, may_divide=True):
        if run_id >= 0:
            return await super().execute_run(job, chunks, servers, run_id, forecast, may_hold)
        await asyncio.sleep(self._arguments.chunk_seconds)
        self.chunk_count += 1
        return await self._write_part(job, chunks[0], [compute_checksum(chunks[0].file.name)])

    def set_splits(self, job_id, splits):
        """The rows of a simulated chunk do not depend on its splits."""

    async def execute_located_run(self, spec, run_id):
        reads, checksums = PartReads(spec, self._friends.serve_read), []
        try:
            for index, part in enumerate(spec.chunks[0].file.friends):
                await reads.serve_read(ReadRemote(0, friend_index=index))
                (content,) = await reads.serve_read(ReadRemote(0, [(0, part.file.size)], friend_index=index))
                checksums += decode(content, list[int])
        except (ReadError, UnavailableError) as error:
            return RunResult(printed_text=str(error))
        return await self._write_part(spec.job, spec.chunks[0], checksums)

    def locate_file(self, chunk, servers):
        """This and `serve_read` stand in for `ReadService`."""

    async def serve_read(self, spec, servers, request):
        file = spec.chunks[0].file
        if (root := file.replicas[0]) not in servers:
            return [self.store.files[file.name]]
        if request.ranges is None:
            return await read_remote_index(
                self._network, servers[root], root, file, ColumnPrediction(frozenset(), 0, 0)
            )
        return [await read_remote_ranges(self._network, servers[root], root, file, [])]

    async def compute_result(self, job, run, servers):
        files, checksum = RunFiles(self._storage), 0
        try:
            while chunk := await self.start_next_chunk(run):
                if chunk.dataset == SKIM:
                    checksum += sum(await self._read_part(chunk.file)) if chunk.start == 0 else 0
                    continue
                await run.spend_seconds(self._arguments.chunk_seconds, cpu_fraction=1.0)
                self.chunk_count += 1
                await self._start_part(files, job, chunk, [compute_checksum(chunk.file.name)])
        except UnavailableError:
            return RunResult()
        if not (chunks := run.chunks[: run.started_count]):
            return RunResult()
        partial = Partial(BitMap(chunk.index for chunk in chunks), Outputs.from_user({"checksum": checksum}, 0))
        if files.has_pending_files and run.forecast.release_slot():
            run.set_stopped(True)
        result = await files.complete_result(RunResult(partial, usage=Usage(len(chunks))))
        for parts in result.partial.derived.values() if result.partial else ():
            self.last_replicas = parts[0].file.replicas
        return result

    async def _start_part(self, files, job, chunk, checksums):
        spec, target = RunSpec(job, [chunk], [None]), Target("snapshot", SKIM, chunk.dataset)
        await files.serve_write(spec, AppendBlock(encode(checksums)))
        await files.serve_write(spec, SealFile(0, target, "part.root", Encoding(), EMPTY_INDEX))

    async def _write_part(self, job, chunk, checksums):
        await self._start_part(files := RunFiles(self._storage), job, chunk, checksums)
        return await files.complete_result(RunResult(Partial(BitMap([chunk.index]))))

    async def _read_part(self, file):
        if file.name in self.store.files:
            return decode(self.store.files[file.name], list[int])
        for root, addresses in (await self._directory.locate_roots(file.replicas)).items():
            with contextlib.suppress(ReadError):
                return decode(await read_remote_ranges(self._network, addresses[0], root, file, []), list[int])
        raise ReadError(f"no replica of {file.name} is reachable")


async def serve_workers(arguments, process_index, submasters, tls_directory, connection):
    """Answer each (indexes of workers to stop, index of the cut site) with the workers' states."""
    faults, workers, tasks = SimpleNamespace(cut_site=None), {}, {}
    for index in range(process_index, arguments.workers, arguments.processes):
        submaster = submasters[index % len(SITES)]
        files = NODE_TLS_FILES.resolve_paths(lambda name, index=index: str(tls_directory / str(index) / name))
        network = SiteNetwork(load_node_credentials(files), index % len(SITES), faults, arguments.first_packet_seconds)
        workers[index] = SkimWorker(arguments, index, network)
        tasks[index] = asyncio.create_task(workers[index].serve(submaster))
    gc.disable()  # A collection would stall every worker of this process at once.
    while True:
        stopped_indexes, faults.cut_site = await asyncio.to_thread(connection.recv)
        for index in tasks.keys() & stopped_indexes:
            tasks.pop(index).cancel()
        for task in filter(asyncio.Task.done, tasks.values()):
            task.result()
        connection.send({index: (worker.chunk_count, worker.last_replicas) for index, worker in workers.items()})


def run_workers(*arguments):
    raise_file_limit()
    uvloop.run(serve_workers(*arguments))


def start_workers(cluster, arguments, resources):
    """Return a function that sends a command to every process, and returns the states of all workers."""
    context = multiprocessing.get_context("spawn")
    submasters = [load_config(node.config_path) for node in cluster.nodes if node.role == "submaster"]
    pipes = [context.Pipe() for _ in range(arguments.processes)]
    authority = CertificateAuthority(cluster.state_directory / "config" / "secrets" / "node.pem")
    tls_directory = cluster.state_directory / "simulated"
    for index in range(arguments.workers):
        authority.issue_certificate(f"worker{index}", [format_host(index)], tls_directory / str(index), NODE_TLS_FILES)
    for index, (_, connection) in enumerate(pipes):
        worker_arguments = arguments, index, submasters, tls_directory, connection
        (process := context.Process(target=run_workers, args=worker_arguments)).start()
        resources.callback(process.kill)

    def command_workers(stopped_indexes=(), cut_site=None):
        for connection, _ in pipes:
            connection.send((set(stopped_indexes), cut_site))
        return {index: state for connection, _ in pipes for index, state in connection.recv().items()}

    return command_workers


def choose_lost_workers(states, worker_count):
    """Return 5% of the workers, with all holders of some parts, but with no two that share an input file."""
    rng, lost = random.Random(1), set()

    def add_workers(indexes):
        if all(
            (index + 1) % worker_count not in lost | indexes and (index - 1) % worker_count not in lost
            for index in indexes
        ):
            lost.update(indexes)

    for _, replicas in states.values():
        if not lost and replicas and all("worker" in root for root in replicas):
            add_workers({int(root.rpartition("worker")[2]) for root in replicas})
    while len(lost) < worker_count // 20:
        add_workers({rng.randrange(worker_count)})
    return lost


def inject_faults(cluster, client, query, command_workers, arguments):
    def wait_for_fraction(fraction):
        while (info := query.get_info()).event_count < fraction * arguments.parts * EVENTS_PER_FILE:
            if info.status.is_final:
                return
            time.sleep(0.5)

    wait_for_fraction(0.15)
    command_workers(choose_lost_workers(command_workers(), arguments.workers))
    wait_for_fraction(0.25)
    cluster.kill_node(leader := find_leader(cluster, client).name)
    wait_for_fraction(0.35)
    sites = {node.site for node in cluster.nodes if node.role == "master" and node.name != leader}
    site = next(site for site in reversed(SITES) if site not in sites)
    cluster.partition_site(site)
    command_workers(cut_site=SITES.index(site))
    time.sleep(CUT_SECONDS)
    cluster.heal_network()
    command_workers()


def find_leader(cluster, client):
    return cluster.get_node(client.get_cluster_status().leader)


def watch_skim(cluster, client, query, arguments):
    """Print the progress and the load of the busiest master. Return the CPU seconds of the masters."""
    masters = [psutil.Process(node.pid) for node in cluster.nodes if node.role == "master"]
    print("masters' process IDs:", *(master.pid for master in masters), flush=True)
    cpu_seconds, start_time, saved_seconds = dict.fromkeys(masters, 0.0), time.monotonic(), None
    initial_seconds, printed_at, previous = (
        {item: sum(item.cpu_times()[:2]) for item in masters},
        0.0,
        dict(cpu_seconds),
    )
    view_times, event_count = [0.0], 0
    while not (info := query.get_info()).status.is_final and time.monotonic() < start_time + arguments.timeout:
        if event_count < (event_count := info.event_count):
            view_times.append(time.monotonic() - start_time)
        time.sleep(0.5)
        for master in masters:
            with contextlib.suppress(psutil.Error):
                cpu_seconds[master] = max(cpu_seconds[master], sum(master.cpu_times()[:2]) - initial_seconds[master])
        seconds, fraction = time.monotonic() - start_time, info.event_count / EVENTS_PER_FILE / arguments.parts
        if fraction == 1 and saved_seconds is None:
            saved_seconds, running_cpu_seconds = seconds, sum(cpu_seconds.values())
        if seconds >= printed_at + 10:
            load = max(cpu_seconds[master] - previous[master] for master in masters) / (seconds - printed_at)
            print(f"{seconds:4.0f} s: {fraction:4.0%} saved, leader {load:4.0%}", flush=True)
            printed_at, previous = seconds, dict(cpu_seconds)
    print(f"{info.status.value} after {time.monotonic() - start_time:.0f} s {info.error or ''}")
    gaps = [(start, stop - start) for start, stop in itertools.pairwise(view_times)]
    long_gaps = (f"{gap:.1f} s at {start:.0f} s" for start, gap in gaps if gap >= MIN_REPORTED_GAP_SECONDS)
    print("gaps between views:", ", ".join(long_gaps) or f"all under {MIN_REPORTED_GAP_SECONDS:g} s")
    if info.status.value != "complete":
        raise SystemExit(f"the skim is not complete; missing: {query.get_view().missing[:3]}")
    if saved_seconds is not None:
        print(
            f"all chunks saved after {saved_seconds:.0f} s; masters' CPU until then {running_cpu_seconds:.0f} s", end=""
        )
        print(f", and afterwards {sum(cpu_seconds.values()) - running_cpu_seconds:.0f} s")


def time_trials_after_failover(cluster, client):
    """Print how long small queries take while a new leader takes its inventory of the stored skim."""
    cluster.kill_node(find_leader(cluster, client).name)
    end_times = [time.monotonic()]
    while end_times[-1] < end_times[0] + TRIAL_SECONDS:
        view = client.submit(len, SKIM, max_events=ROWS_PER_PART).result(60)
        check_outputs(view.event_count, ROWS_PER_PART)
        end_times.append(time.monotonic())
    first, *others = (stop - start for start, stop in itertools.pairwise(end_times))
    print(f"after the failover, a trial took {first:.1f} s, and the slowest of {len(others)} more {max(others):.1f} s")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--workers", type=int, default=480)
    parser.add_argument("--parts", type=int, default=64_000)
    parser.add_argument("--part-bytes", type=int, default=500_000, help="nominal; parts under 2 MiB are combined")
    parser.add_argument("--chunk-seconds", type=float, default=0.6)
    parser.add_argument("--processes", type=int, default=30, help="processes that simulate the workers")
    parser.add_argument("--faults", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--first-packet-seconds", type=float, default=1.0, help="maximum delay to a silent worker")
    parser.add_argument("--directory", help="an empty directory that keeps the nodes' state and logs")
    parser.add_argument("--timeout", type=float, default=300.0)
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    with contextlib.ExitStack() as resources:
        settings = {"master": {"user_quota_bytes": 10**13}}
        options = {"master_count": 3, "node_settings": settings, "tls": True, "state_directory": arguments.directory}
        cluster = livehist.LocalCluster(dict.fromkeys(SITES), 0, **options)
        resources.enter_context(cluster)
        command_workers, client = start_workers(cluster, arguments, resources), cluster.connect()
        wait_until(
            lambda: sum(len(site.slots_by_worker) for site in client.get_cluster_status().sites) == arguments.workers
        )
        client.register_dataset(INPUT, INPUT)
        query, threads = client.submit(len, INPUT), resources.enter_context(ThreadPoolExecutor(1))
        resources.callback(lambda: query.get_info().status.is_final or query.cancel())
        if arguments.faults:
            faults = threads.submit(inject_faults, cluster, client, query, command_workers, arguments)
        watch_skim(cluster, client, query, arguments)
        if arguments.faults:
            faults.result()
        repeated_count = sum(count for count, _ in command_workers().values()) - arguments.parts
        print(f"{repeated_count} chunks ran again; the skim has {client.get_dataset(SKIM).file_count} files")
        if not arguments.faults:
            time_trials_after_failover(cluster, client)
        view = client.submit(len, SKIM).result(arguments.timeout)
        check_outputs(view.event_count, arguments.parts * ROWS_PER_PART)
        names = (format_file_name(INPUT, index) for index in range(arguments.parts))
        check_outputs(view.outputs["checksum"], sum(map(compute_checksum, names)))
    print("answers correct")


if __name__ == "__main__":
    main()
