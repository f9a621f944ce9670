"""Queries on the production servers in virtual time, with a cost model for executors, disks and links."""

import asyncio
import contextlib
import functools
import hashlib
import heapq
import itertools
import math
from collections import Counter, defaultdict
from dataclasses import dataclass
from random import Random
from typing import NamedTuple
from unittest.mock import Mock, patch

from msgspec.structs import replace
from pyroaring import BitMap

from benchmarks.fault_injection import SLOWDOWN_FACTOR
from livehist.deploy.topology import order_submaster_addresses
from livehist.errors import InvalidRequestError
from livehist.executor.protocol import CallCost
from livehist.model.chunks import PLAN_VERSION, SPLIT_VERSION, ChunkPlan
from livehist.model.client_messages import ControlQuery, CreateToken, GetView, Submit
from livehist.model.codec import encode
from livehist.model.files import FileRecord
from livehist.model.job_events import WaitReason
from livehist.model.queries import ChunkFailure, Code, FailureKind, QueryOptions, Usage
from livehist.outputs.partial import Partial, warm_up
from livehist.outputs.tree import Outputs
from livehist.scheduling.constants import PREEMPTION_RATIO
from livehist.tasks import get_time
from livehist.worker.executors.interface import RunResult
from livehist.worker.executors.slow_chunks import SlowChunks
from tests.simulation.analysis import compute_checksum, decode_partial, get_nominal_size
from tests.simulation.cluster import ADMIN_TOKEN, PROFILE, Cluster
from tests.simulation.kernel import Clock, resolve_future
from tests.simulation.network import SimulatedNetwork
from tests.simulation.timed_executors import TimedExecutors
from tests.simulation.world import Host, World

SITE_COUNT = 6
EVENTS_PER_FILE = 40_000
WAN_LATENCY = 0.02
LAN_LATENCY = 0.0005
LINK_BYTES_PER_SECOND = 125e6
DISK_BYTES_PER_SECOND = 200e6
FILE_SERVICE_BYTES_PER_SECOND = 80e6  # A transfer occupies the cores of both its workers.
FILE_SERVICE_CALL_SECONDS = 0.002
REMOTE_ROUND_TRIP_COUNT = 6  # The basket index, then one vectored read in TCP slow start.
PACKET_SECONDS = 0.001
HANDOVER_SECONDS_PER_BYTE = 2e-9  # From the executor to its worker, and the merge there.
EXECUTOR_START_SECONDS = 0.07
CHUNK_OVERHEAD_SECONDS = 0.001
CALL_CHECK_SECONDS = 0.25
TIMING_SECONDS = 0.3  # For a second executor to time a chunk's first events.
STARTUP_SECONDS = 5.0
QUERY_TIMEOUT_SECONDS = 3600.0
CONTENDED_CPU_FRACTION = 0.03  # Of an executor, while its daemon transfers bytes.


@dataclass(frozen=True)
class Workload:
    """`cost_sigma` and `speed_sigma` are of log-normal factors per file and per worker.

    The k-th site has a share of the files proportional to `k ** -site_skew`, and likewise the k-th disk of a site.
    The last `slow_worker_count` workers are 20 times slower. A slow disk has a twentieth of the rate that a slot needs.
    `is_round_robin` gives every disk the same number of first replicas. `throttled_fraction` of the workers run at
    `throttled_speed`, and the last site's at `last_site_speed`. With `is_serving_slowed`, a worker's speed also applies
    to its file service, as when its hypervisor takes the time. With `servers_per_site`, the files are on storage
    servers that all workers of a site read, and the last server has `last_server_speed`.
    """

    workers_per_site: int = 10
    file_count: int = 6000
    chunk_seconds: float = 0.1
    bytes_per_chunk: int = 900_000
    result_bytes: int = 0
    replica_fraction: float = 0.25
    site_skew: float = 0.0
    disk_skew: float = 0.0
    cost_sigma: float = 0.0
    speed_sigma: float = 0.0
    slow_worker_count: int = 0
    has_slow_disk: bool = False
    is_round_robin: bool = False
    disk_bytes_per_second: float = DISK_BYTES_PER_SECOND
    throttled_fraction: float = 0.0
    throttled_speed: float = 0.25
    last_site_speed: float = 1.0
    is_serving_slowed: bool = False
    file_service_bytes_per_second: float = FILE_SERVICE_BYTES_PER_SECOND
    servers_per_site: int = 0
    last_server_speed: float = 1.0


class Analysis(NamedTuple):
    """With `has_file_factors`, the time also depends on `Model.factor_by_file`."""

    seconds_per_event: float
    bytes_per_event: float
    result_bytes: int = 0
    has_file_factors: bool = False


class Outcome(NamedTuple):
    """`ideal_seconds` is the cost of all files divided by the speed of all workers."""

    seconds: float
    ideal_seconds: float
    first_view_seconds: float
    max_gap: float
    usage: Usage
    times_by_event_count: dict[int, float]

    @property
    def byte_count(self):
        return self.usage.node_bytes + self.usage.site_bytes + self.usage.remote_bytes

    @property
    def remote_fraction(self):
        return self.usage.remote_bytes / self.byte_count


class FileService:
    """Serves one request at a time, in the order of their jobs' priorities. Checks of cached files go first."""

    def __init__(self, host, transfer_seconds_by_worker):
        self._host = host
        self._transfer_seconds_by_worker = transfer_seconds_by_worker
        self._requests = []  # A heap.
        self._request_numbers = itertools.count()
        self._is_busy = False

    def add_request(self, priority, seconds, on_sent=bool, uses_core=True):
        heapq.heappush(self._requests, (-priority, next(self._request_numbers), seconds, on_sent, uses_core))
        if not self._is_busy:
            self._serve_next_request()

    def _serve_next_request(self):
        self._is_busy = bool(self._requests)
        if self._is_busy:
            *_, seconds, on_sent, uses_core = heapq.heappop(self._requests)
            self._transfer_seconds_by_worker[self._host.name] += seconds * uses_core
            self._host.process.call_later(seconds, on_sent)
            self._host.process.call_later(seconds, self._serve_next_request)


class Model:
    """The scenario of a `World`, and the state of its disks and links."""

    wan_latency = WAN_LATENCY
    memory_limit_bytes = 10**10
    divides_chunks = False
    connection_seconds = 0.0  # Before the first read of one worker from another.
    file_service_bytes_per_second = FILE_SERVICE_BYTES_PER_SECOND

    def __init__(self, workers_per_site, seed, slot_count=1):
        self.seed = seed
        self.slot_count = slot_count
        self.fault_rates = defaultdict(float)
        self.sites = [f"s{index}" for index in range(SITE_COUNT)]
        self.workers = {
            name: Host(name, "worker", site, Clock(), [name], slot_count=slot_count)
            for site in self.sites
            for name in (f"{site}w{index}" for index in range(workers_per_site))
        }
        self.hosts = [
            *(Host(f"m{index}", "master", self.sites[index], Clock()) for index in range(3)),
            *(Host(site, "submaster", site, Clock()) for site in self.sites),
            *self.workers.values(),
            Host("client", "client", "outside", Clock()),
        ]
        self.files = []
        self.factor_by_file = {}
        self.speed_by_worker = dict.fromkeys(self.workers, 1.0)
        self.serving_speed_by_worker = dict.fromkeys(self.workers, 1.0)
        self.disk_rates = dict.fromkeys(self.workers, DISK_BYTES_PER_SECOND)
        self.analysis_by_query = {}
        self.transfer_seconds_by_worker = Counter()
        self.sent_bytes_by_worker = Counter()
        self.slot_seconds_by_user = Counter()
        self.file_services = {
            name: FileService(host, self.transfer_seconds_by_worker) for name, host in self.workers.items()
        }
        self._connection_times = {}
        self._free_times = defaultdict(float)

    def compute_cpu_seconds(self, analysis, chunk):
        factor = self.factor_by_file[chunk.file.name] if analysis.has_file_factors else 1.0
        return (chunk.stop - chunk.start) * analysis.seconds_per_event * factor

    def find_source(self, root):
        """Return the worker that serves `root` to those that cannot read it."""
        return self.workers.get(root) or next(host for host in self.workers.values() if root in host.root_names)

    def start_read(self, reader, root, byte_count, priority):
        """Return a future that is done when the bytes arrive. A read of none only checks a file that is cached."""
        loop, arrival = reader.process, reader.process.create_future()
        time = self.occupy_resource(("disk", root), loop.time(), byte_count / self.disk_rates[root])
        if root in reader.root_names:
            if time <= loop.time():
                arrival.set_result(None)
            loop.call_at(time, resolve_future, arrival, None)
            return arrival
        source = self.find_source(root)
        seconds = FILE_SERVICE_CALL_SECONDS + byte_count / self.file_service_bytes_per_second
        is_cross_site = source.site != reader.site
        delay = 2 * (REMOTE_ROUND_TRIP_COUNT if byte_count else 1) * (WAN_LATENCY if is_cross_site else LAN_LATENCY)
        connected_at = self.open_connection(reader, source.name)

        def receive_bytes():
            self.transfer_seconds_by_worker[reader.name] += seconds / self.serving_speed_by_worker[reader.name]
            link_seconds = is_cross_site * byte_count / LINK_BYTES_PER_SECOND
            link = ("link", source.site, reader.site)
            time = self.occupy_resource(link, loop.time(), link_seconds) if link_seconds else loop.time()
            loop.call_at(time + delay, resolve_future, arrival, None)

        self.sent_bytes_by_worker[source.name] += byte_count
        request = (
            priority if byte_count else math.inf,
            seconds / self.serving_speed_by_worker[source.name],
            receive_bytes,
        )
        loop.call_at(max(time, connected_at), self.file_services[source.name].add_request, *request)
        return arrival

    def open_connection(self, reader, address):
        """Return the time from which `reader` can send requests to the worker `address`."""
        return self._connection_times.setdefault(
            (reader.name, address), reader.process.time() + self.connection_seconds
        )

    def occupy_resource(self, key, time, seconds):
        """Return when a request that arrives at `time` has passed through a first-in, first-out resource."""
        self._free_times[key] = max(time, self._free_times[key]) + seconds
        return self._free_times[key]


def _build_model(workload, seed):
    model, rng = Model(workload.workers_per_site, seed), Random(seed)
    model.file_service_bytes_per_second = workload.file_service_bytes_per_second
    model.files = _place_files(workload, list(model.workers.values()), rng)
    model.factor_by_file = {file.name: _draw_factor(rng, workload.cost_sigma) for file in model.files}
    model.speed_by_worker = {
        name: _draw_factor(rng, workload.speed_sigma) / (SLOWDOWN_FACTOR if index < workload.slow_worker_count else 1)
        for index, name in enumerate(reversed(model.workers))
    }
    for name in rng.sample(list(model.workers), round(workload.throttled_fraction * len(model.workers))):
        model.speed_by_worker[name] *= workload.throttled_speed
    for name in list(model.workers)[-workload.workers_per_site :]:
        model.speed_by_worker[name] *= workload.last_site_speed
    if workload.is_serving_slowed:
        model.serving_speed_by_worker = model.speed_by_worker
    model.disk_rates = dict.fromkeys(model.workers, workload.disk_bytes_per_second)
    if workload.has_slow_disk:
        model.disk_rates[max(model.workers)] = workload.bytes_per_chunk / workload.chunk_seconds / SLOWDOWN_FACTOR
    if workload.servers_per_site:
        _move_files_to_servers(model, workload)
    return model


def _move_files_to_servers(model, workload):
    names = {site: [f"{site}d{index}" for index in range(workload.servers_per_site)] for site in model.sites}
    server_by_worker = {}
    for index, host in enumerate(model.workers.values()):
        host.root_names[:], server_by_worker[host.name] = (
            names[host.site],
            names[host.site][index % workload.servers_per_site],
        )
    model.files = [replace(file, replicas=tuple(map(server_by_worker.get, file.replicas))) for file in model.files]
    model.disk_rates = dict.fromkeys(server_by_worker.values(), workload.disk_bytes_per_second)
    model.disk_rates[max(model.disk_rates)] *= workload.last_server_speed


def _place_files(workload, workers, rng):
    weights = [
        site_rank**-workload.site_skew * disk_rank**-workload.disk_skew
        for site_rank in range(1, SITE_COUNT + 1)
        for disk_rank in range(1, workload.workers_per_site + 1)
    ]
    files = []
    for index, drawn_worker in enumerate(rng.choices(workers, weights, k=workload.file_count)):
        worker = workers[index % len(workers)] if workload.is_round_robin else drawn_worker
        replicas = (worker.name,)
        if rng.random() < workload.replica_fraction:
            replicas += (rng.choice([other.name for other in workers if other.site != worker.site]),)
        name, boundaries = f"{index}.root", (0, EVENTS_PER_FILE)
        files.append(FileRecord(name, "Events", 1, EVENTS_PER_FILE, name.encode(), boundaries, replicas))
    return files


def _draw_factor(rng, sigma):
    """Return a log-normal value with mean 1."""
    return rng.lognormvariate(-(sigma**2) / 2, sigma)


def _sum_checksums(query_id, chunks):
    return sum(compute_checksum(query_id, chunk.file.name, chunk.start, chunk.stop) for chunk in chunks)


class ModelledExecutors(TimedExecutors):
    """Like a real executor, it reads the next chunk of a run while it processes the current one."""

    def __init__(self, world, host, *_):
        super().__init__()
        self._model = world.scenario
        self._host = host
        self._started_job_ids = set()
        self._arrivals = {}
        self._slow_chunks, self._futile_times = {}, {}  # By job ID, and by user.
        self._cached_columns = {}  # Analyses have no columns in common.

    async def prefetch_chunk(self, job, chunk, servers):
        if job.id in self._started_job_ids:  # Otherwise the columns are unknown.
            await asyncio.shield(self._start_read(job, chunk))

    async def compute_result(self, job, run, servers):
        try:
            run.contention_seconds = 0.0
            result = await self._run_chunks(job, run)
            result.waiting_seconds = {WaitReason.CONTENTION: run.contention_seconds}
            return result
        finally:
            self._model.slot_seconds_by_user[job.user] += run.measure_active_seconds()

    async def _run_chunks(self, job, run):
        model, usage, analysis = self._model, Usage(), self._model.analysis_by_query[job.query_id]
        if job.id not in self._started_job_ids:
            await self._use_core(run, EXECUTOR_START_SECONDS)
            self._started_job_ids.add(job.id)
            usage.startup_seconds = run.measure_active_seconds()
        division = None
        while division is None and (chunk := await self.start_next_chunk(run)):
            [root] = chunk.file.replicas
            if not model.find_source(root).process.is_alive:
                return RunResult(None, failures=[ChunkFailure(chunk.index, FailureKind.READ, "refused", root)])
            if not (arrival := self._start_read(job, chunk)).done():
                run.read_interval, started_seconds = (get_time(), math.inf), run.measure_active_seconds()
                arrival.add_done_callback(lambda _: setattr(run, "read_interval", (0.0, 0.0)))
                await asyncio.shield(arrival)
                usage.read_seconds += run.measure_active_seconds() - started_seconds
                await run.spend_seconds(0.0)
            for following in run.chunks[run.started_count :][:1]:
                self._start_read(job, following)
            division = await self._call_analysis(job, run, chunk, model.compute_cpu_seconds(analysis, chunk))
        if not (chunks := run.chunks[: run.started_count - bool(division)]):
            return RunResult(division=division)
        await self._use_core(run, PACKET_SECONDS + analysis.result_bytes * HANDOVER_SECONDS_PER_BYTE)
        usage.chunk_count = len(chunks)
        usage.node_bytes = round(sum(chunk.stop - chunk.start for chunk in chunks) * analysis.bytes_per_event)
        outputs = Outputs.from_user({"checksum": _sum_checksums(job.query_id, chunks), analysis.result_bytes: 0}, 0)
        return RunResult(Partial(BitMap(chunk.index for chunk in chunks), outputs), usage=usage, division=division)

    async def _call_analysis(self, job, run, chunk, cpu_seconds):
        """Return a division if the workers' rule abandons the call."""

        async def measure_cost(_):
            await asyncio.sleep(TIMING_SECONDS)
            return CallCost(CHUNK_OVERHEAD_SECONDS, cpu_seconds / speed / (chunk.stop - chunk.start), False)

        speed, started_seconds = self._model.speed_by_worker[self._host.name], run.measure_active_seconds()
        rule = self._slow_chunks[job.id] = self._slow_chunks.get(job.id) or SlowChunks(
            job.options, self._model.divides_chunks, job.user, self._futile_times
        )
        division = await rule.check_unstarted_chunk(measure_cost, run.forecast, chunk)
        remaining_seconds = CHUNK_OVERHEAD_SECONDS + cpu_seconds
        while division is None and remaining_seconds > 0:
            seconds = min(remaining_seconds, CALL_CHECK_SECONDS * speed if self._model.divides_chunks else math.inf)
            await self._use_core(run, seconds)
            if (remaining_seconds := remaining_seconds - seconds) > 0:
                call_seconds = run.measure_active_seconds() - started_seconds
                division = rule.check_running_chunk(measure_cost, run.forecast, chunk, call_seconds)
        return division

    def _start_read(self, job, chunk):
        """Return a future that is done when the bytes of `chunk` have arrived, for this job or for an earlier one."""
        if (key := (job.id, chunk.index, root := chunk.file.replicas[0])) not in self._arrivals:
            analysis, started_at = self._model.analysis_by_query[job.query_id], self._host.process.time()
            priority = self._host.server._machine.slots.get_priority(job.id)
            cached, fetch_priority = self._cached_columns.get(
                columns := (analysis, chunk.file.name, chunk.start), (None, 0)
            )
            if cached and not cached.done() and priority > PREEMPTION_RATIO * fetch_priority:
                cached = None
            byte_count = 0 if cached else (chunk.stop - chunk.start) * analysis.bytes_per_event
            arrival = self._model.start_read(self._host, root, byte_count, priority)
            self._arrivals[key] = asyncio.gather(arrival, cached) if cached and not cached.done() else arrival
            if root not in self._host.root_names and not cached:
                self._cached_columns[columns] = arrival, priority
                arrival.add_done_callback(lambda _: self.read_times.record_read(byte_count, get_time() - started_at))
        return self._arrivals[key]

    async def _use_core(self, run, cpu_seconds):
        """The transfers of the worker's daemon meanwhile take the core from `run`."""
        name, transfer_seconds = self._host.name, self._model.transfer_seconds_by_worker
        speed, transfer_seconds[name] = self._model.speed_by_worker[name], 0.0
        await run.spend_seconds(cpu_seconds / speed, 1.0 if speed > 0.5 else speed)  # Below, its core is shared.
        while (seconds := transfer_seconds.pop(name, 0.0) / self._model.slot_count) > 0:
            run.contention_seconds += seconds
            await run.spend_seconds(seconds, CONTENDED_CPU_FRACTION)


class ModelledCluster(Cluster):
    def build_results(self, host):
        """Merges run in threads, since the simulator's delays of calls to processes are arbitrary."""

    def list_submaster_addresses(self, host):
        sites = {site: site for site in self._world.scenario.sites}
        return order_submaster_addresses(sites, host.site, int(host.name.partition("w")[2]))


class VirtualClient:
    def __init__(self, world, address, files_by_dataset):
        self.model = world.scenario
        self.world = world
        self._address = address
        self._plans = {name: ChunkPlan({name: files}) for name, files in files_by_dataset.items()}

    async def run_query(self, analysis, dataset, user="user", cancel_after=math.inf, speculation=True):
        model, kernel, digest = self.model, self.world.kernel, hashlib.sha256(b"").hexdigest()
        await self._connect(ADMIN_TOKEN)(CreateToken(user, token := f"{user:_<40}"))
        call = self._connect(token)
        model.analysis_by_query[query_id := f"{len(model.analysis_by_query):016}"] = analysis
        submitted_at, sequence, times_by_event_count = kernel.now, 0, {0: 0.0}
        versions = {"plan_version": PLAN_VERSION, "split_version": SPLIT_VERSION} if model.divides_chunks else {}
        options = QueryOptions(speculation=speculation, **versions)
        await call(Submit(query_id, "process", Code(digest), {dataset: {}}, options, PROFILE), [encode({digest: b""})])
        while True:
            if (remaining_seconds := submitted_at + cancel_after - kernel.now) <= 0:
                with contextlib.suppress(InvalidRequestError):  # The query may have just ended.
                    await call(ControlQuery(query_id, "cancel"))
            response = await call(GetView(query_id, sequence, min(2.0, max(0.0, remaining_seconds))))
            if info := getattr(response.message, "info", None):
                sequence, seconds = info.sequence, kernel.now - submitted_at
                times_by_event_count.setdefault(info.event_count, seconds)
                if info.status.is_final:
                    break
        chunks, times = self._plans[dataset].chunks, [*times_by_event_count.values(), seconds]
        if cancel_after == math.inf:
            checksum = decode_partial(response.payload).outputs.to_user().get("checksum")
            if checksum != (expected := _sum_checksums(query_id, chunks)):
                raise AssertionError(f"the query ended as {info.status} with checksum {checksum}, expected {expected}")
        cpu_seconds = sum(model.compute_cpu_seconds(analysis, chunk) for chunk in chunks)
        max_gap = max(later - earlier for earlier, later in itertools.pairwise(times))
        speed = model.slot_count * sum(model.speed_by_worker.values())
        return Outcome(seconds, cpu_seconds / speed, times[1], max_gap, info.usage, times_by_event_count)

    def _connect(self, token):
        network = SimulatedNetwork(self.world, self.world.hosts["client"], token)
        return functools.partial(network.call, self._address, timeout=10)


async def _run_cluster(world, files_by_dataset, run_client, inject_fault):
    cluster = ModelledCluster(world, checker=Mock())
    for host in world.scenario.hosts:
        cluster.start_host(host)
    await asyncio.sleep(STARTUP_SECONDS)
    [leader] = cluster.list_leaders()
    for name, files in files_by_dataset.items():
        leader.process.create_task(leader.server.leader.catalog.add_dataset(name, "admin", files))
    await asyncio.sleep(STARTUP_SECONDS)
    if inject_fault is not None:
        await inject_fault(world, cluster)
    task = world.hosts["client"].process.create_task(run_client(VirtualClient(world, leader.name, files_by_dataset)))
    while not task.done():
        if world.kernel.now > QUERY_TIMEOUT_SECONDS:
            raise TimeoutError(f"the queries have not ended after {QUERY_TIMEOUT_SECONDS} s")
        await asyncio.sleep(0.1)
    return task.result()


def run_scenario(model, files_by_dataset, run_client, inject_fault=None):
    """Return the result of the coroutine `run_client(client)`, which starts after `inject_fault(world, cluster)`."""

    async def open_connection(network, address):
        model.open_connection(network.host, address)

    warm_up()
    world = World(model)
    with (
        patch.object(Partial, "byte_count", property(get_nominal_size)),
        patch.object(SimulatedNetwork, "open_connection", open_connection),
        patch("tests.simulation.cluster.SimulatedExecutors", ModelledExecutors),
        contextlib.closing(world.kernel),
    ):
        task = world.loop.create_task(_run_cluster(world, files_by_dataset, run_client, inject_fault))
        return world.kernel.run_until_complete(task)


def simulate_query(workload, seed, speculation=True, inject_fault=None):
    model = _build_model(workload, seed)
    rates = (workload.chunk_seconds / EVENTS_PER_FILE, workload.bytes_per_chunk / EVENTS_PER_FILE)
    analysis = Analysis(*rates, workload.result_bytes, has_file_factors=True)
    run_client = functools.partial(
        VirtualClient.run_query, analysis=analysis, dataset="events", speculation=speculation
    )
    return run_scenario(model, {"events": model.files}, run_client, inject_fault)
