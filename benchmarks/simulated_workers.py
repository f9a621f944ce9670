"""Production worker servers on real sockets, with simulated executors and synthetic files. Many share one process.

File `index` of a data set is on the disk of worker `index % worker_count`. Its name determines its contents.
"""

import asyncio
import contextlib
import functools
import gc
import hashlib
import multiprocessing
import time
from collections import defaultdict, deque
from dataclasses import dataclass, field

import hist
import numpy as np
import uvloop
from pyroaring import BitMap

import livehist
from benchmarks.datasets import SITES
from benchmarks.reference import check_outputs
from benchmarks.timing import wait_until
from benchmarks.workloads import WEIGHT_VARIATION_COUNT
from livehist.deploy.allocator import configure_allocator
from livehist.deploy.config import load_config
from livehist.deploy.files import raise_file_limit
from livehist.environment.profile import get_profile
from livehist.model.catalog_messages import DescribeFiles, Descriptions, FileRequest, ListFiles, Listing
from livehist.model.codec import decode, encode
from livehist.model.control_messages import Directive, Report
from livehist.model.files import FileRecord
from livehist.model.queries import Usage
from livehist.outputs.partial import Partial
from livehist.outputs.tree import Outputs
from livehist.transport.credentials import Credentials
from livehist.transport.interface import Reply
from livehist.transport.tcp import TcpNetwork
from livehist.worker.executors.interface import RunResult
from livehist.worker.server import WorkerServer
from tests.simulation.timed_executors import TimedExecutors

EVENTS_PER_FILE = 40_000
CLUSTER_BOUNDARIES = tuple(range(0, EVENTS_PER_FILE + 1, 4_000))
BYTES_READ_PER_CHUNK = 900_000
LARGE_BIN_COUNT = 25_000
LAG_INTERVAL_SECONDS = 0.01


@dataclass(frozen=True)
class FleetSettings:
    """A chunk takes between 0.5 and 1.5 times `chunk_seconds`.

    `file_counts` overrides `files_per_dataset`. The queries of `large_result_datasets` also return 20 MB of histograms.
    """

    worker_count: int
    slots_per_worker: int
    process_count: int
    files_per_dataset: int
    chunk_seconds: float
    file_counts: dict[str, int] = field(default_factory=dict)
    large_result_datasets: tuple[str, ...] = ()
    chunk_seconds_by_dataset: dict[str, float] = field(default_factory=dict)  # Overrides `chunk_seconds`.
    padding_length: int = 0  # Of an array of arbitrary numbers in every result.

    def list_file_indexes(self, dataset):
        return range(self.file_counts.get(dataset, self.files_per_dataset))


@dataclass
class Samples:
    """`pulls` has (time sent, latency) of each report that followed a packet. Times are from `time.monotonic`.

    `loop_lags` has (time, delay) of a periodic timer, which shows the simulating process's part of a latency.
    `chunk_ends` has (time, file name) of each chunk of a large result.
    """

    pulls: list[tuple[float, float]] = field(default_factory=list)
    loop_lags: list[tuple[float, float]] = field(default_factory=list)
    packet_start_times: list[float] = field(default_factory=list)
    chunk_ends: list[tuple[float, str]] = field(default_factory=list)


def format_file_name(dataset, index):
    return f"store/mc/campaign/{dataset}/NANOAODSIM/{index:06}_{_hash_name(f'{dataset}{index}')[:16].hex()}.root"


def _hash_name(name):
    return hashlib.blake2s(name.encode()).digest()


def compute_checksum(name):
    return int.from_bytes(_hash_name(name)[:5])


@functools.cache
def _build_large_outputs():
    """Return 50 histograms with the size of the typical query's. Their contents are arbitrary and are not checked."""
    weights = np.random.default_rng(0).random(LARGE_BIN_COUNT)
    histogram = hist.Hist.new.Int(0, LARGE_BIN_COUNT).Weight().fill(np.arange(LARGE_BIN_COUNT), weight=weights)
    outputs = Outputs.from_user({"variations": dict.fromkeys(range(WEIGHT_VARIATION_COUNT), histogram)}, 0)
    return Partial.decode(b"".join(Partial(outputs=outputs).encode())).outputs  # Runs share its packed segments.


class SyntheticFileService:
    """A pattern is the name of a data set."""

    def __init__(self, settings, worker_index):
        self.root_names = [f"disk{worker_index}"]
        self._settings = settings
        self._own_files = slice(worker_index, None, settings.worker_count)

    async def handle_request(self, request):
        if isinstance(request.message, ListFiles):
            [dataset] = decode(request.payload, list[str])
            indexes = self._settings.list_file_indexes(dataset)[self._own_files]
            matches = [(0, format_file_name(dataset, index)) for index in indexes]
            return Reply(payload=[encode(Listing(matches, batch_size=128))])
        if isinstance(request.message, DescribeFiles):
            files = [
                FileRecord(name, tree, 2 << 30, EVENTS_PER_FILE, digest[:16], CLUSTER_BOUNDARIES, (), (digest[8:],))
                for name, tree, _ in decode(request.payload, list[FileRequest])
                for digest in [_hash_name(name)]
            ]
            return Reply(payload=[encode(Descriptions(files))])
        return Reply()


class SleepingExecutors(TimedExecutors):
    def __init__(self, settings, samples):
        super().__init__()
        self._chunk_seconds = defaultdict(lambda: settings.chunk_seconds, settings.chunk_seconds_by_dataset)
        self._large_result_datasets = settings.large_result_datasets
        padding = np.random.default_rng(0).random(settings.padding_length)
        self._extra_outputs = {"padding": padding} if settings.padding_length else {}
        self._samples = samples

    async def compute_result(self, job, run, servers):
        self._samples.packet_start_times.append(time.monotonic())
        while chunk := await self.start_next_chunk(run):
            await run.spend_seconds(
                self._chunk_seconds[chunk.dataset] * (0.5 + chunk.file.fingerprint[-1] / 255), cpu_fraction=1.0
            )
        if not (chunks := run.chunks[: run.started_count]):
            return RunResult()
        checksum = sum(compute_checksum(chunk.file.name) for chunk in chunks)
        outputs = Outputs.from_user({"checksum": checksum, **self._extra_outputs}, 0)
        partial = Partial(BitMap(chunk.index for chunk in chunks), outputs)
        if chunks[0].dataset in self._large_result_datasets:
            await asyncio.to_thread(partial.outputs.merge, _build_large_outputs())
            self._samples.chunk_ends += [(time.monotonic(), chunk.file.name) for chunk in chunks]
        return RunResult(partial, usage=Usage(len(chunks), node_bytes=len(chunks) * BYTES_READ_PER_CHUNK))


class TimedNetwork(TcpNetwork):
    """Times the pulls of `server`, as its network and as the handler in front of it."""

    def __init__(self, credentials, samples):
        super().__init__(credentials)
        self.server = None
        self._samples = samples
        self._unanswered_pulls = deque()

    def send(self, address, message):
        if isinstance(message, Report) and message.job_events and message.job_events[-1].sequence == message.sequence:
            self._unanswered_pulls.append((message.sequence, time.monotonic()))
        super().send(address, message)

    def handle_message(self, message):
        pulls = self._unanswered_pulls
        while pulls and isinstance(message, Directive) and pulls[0][0] <= message.acknowledged_sequence:
            _, sent_at = pulls.popleft()
            self._samples.pulls.append((sent_at, time.monotonic() - sent_at))
        self.server.handle_message(message)

    async def handle_request(self, request):
        return await self.server.handle_request(request)


async def _create_worker(settings, index, submaster, samples):
    network = TimedNetwork(Credentials(cluster_secret=submaster.cluster_secret), samples)
    network.server = WorkerServer(
        name=f"worker{index}",
        site=submaster.site,
        address=await network.listen("127.0.0.1:0", network),
        submaster_addresses=[submaster.address],
        slot_count=settings.slots_per_worker,
        profile=get_profile(),
        network=network,
        file_service=SyntheticFileService(settings, index),
        create_executors=lambda fetch_artifact: SleepingExecutors(settings, samples),
    )
    return network.server


async def _sample_loop_lag(samples):
    while True:
        due_at = time.monotonic() + LAG_INTERVAL_SECONDS
        await asyncio.sleep(LAG_INTERVAL_SECONDS)
        samples.loop_lags.append((due_at, time.monotonic() - due_at))


async def _serve_workers(settings, process_index, submasters, connection):
    """Answer each message on `connection` with the samples since the previous one, until it is closed."""
    samples = Samples()
    _build_large_outputs()  # Imports the libraries before anything is timed.
    async with asyncio.TaskGroup() as group:
        for index in range(process_index, settings.worker_count, settings.process_count):
            server = await _create_worker(settings, index, submasters[index % len(submasters)], samples)
            group.create_task(server.run())
        group.create_task(_sample_loop_lag(samples))
        gc.disable()  # A collection would stall every worker of this process at once.
        while True:
            await asyncio.to_thread(connection.recv)
            connection.send(samples)
            for values in vars(samples).values():
                values.clear()


def _run_workers(*arguments):
    raise_file_limit()
    configure_allocator()
    uvloop.run(_serve_workers(*arguments))


def check_view(view, file_names):
    check_outputs(view.event_count, len(file_names) * EVENTS_PER_FILE)
    check_outputs(view.outputs["checksum"], sum(map(compute_checksum, file_names)))


class Fleet:
    def __init__(self, settings, cluster, connections, pids):
        self.pids = pids
        self.cluster = cluster
        self.client = cluster.connect()
        self._settings = settings
        self._connections = connections

    def is_attached(self):
        sites = self.client.get_cluster_status().sites
        return sum(len(site.slots_by_worker) for site in sites) == self._settings.worker_count

    def submit_query(self, datasets):
        return self.client.submit(len, datasets)  # The simulated executors do not call the analysis.

    def check_result(self, view):
        datasets, list_indexes = [dataset.name for dataset in view.info.datasets], self._settings.list_file_indexes
        check_view(view, [format_file_name(name, index) for name in datasets for index in list_indexes(name)])

    def take_samples(self):
        """Return the samples of all workers since the previous call."""
        total = Samples()
        for connection in self._connections:
            connection.send(None)
            for name, values in vars(connection.recv()).items():
                getattr(total, name).extend(values)
        return total


@contextlib.contextmanager
def start_fleet(settings, master_count, sites=SITES, **cluster_options):
    """Start real masters and sub-masters at `sites`, 40 ms apart, and attach simulated workers to them."""
    context = multiprocessing.get_context("spawn")
    with contextlib.ExitStack() as resources:
        options = {"master_count": master_count, **cluster_options}
        cluster = resources.enter_context(livehist.LocalCluster(dict.fromkeys(sites), 0, **options))
        submasters = [load_config(node.config_path) for node in cluster.nodes if node.role == "submaster"]
        pipes, pids = [context.Pipe() for _ in range(settings.process_count)], []
        for index, (_, child_connection) in enumerate(pipes):
            process = context.Process(target=_run_workers, args=(settings, index, submasters, child_connection))
            with child_connection:
                process.start()
            resources.callback(process.kill)
            pids.append(process.pid)
        fleet = Fleet(settings, cluster, [connection for connection, _ in pipes], pids)
        wait_until(fleet.is_attached)
        yield fleet
