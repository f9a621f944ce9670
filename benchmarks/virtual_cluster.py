"""One query on the production servers in virtual time, with a cost model for packets, disks and links."""

import asyncio
import contextlib
import functools
import hashlib
from collections import defaultdict
from dataclasses import dataclass
from random import Random
from typing import NamedTuple
from unittest.mock import Mock, patch

from pyroaring import BitMap

from benchmarks.fault_injection import SLOWDOWN_FACTOR
from livehist.deploy.topology import order_submaster_addresses
from livehist.model.chunks import ChunkPlan
from livehist.model.client_messages import GetView, Submit
from livehist.model.codec import encode
from livehist.model.files import FileRecord
from livehist.model.queries import ChunkFailure, Code, FailureKind, QueryOptions, Usage
from livehist.outputs.partial import Partial, warm_up
from livehist.outputs.tree import Outputs
from livehist.worker.executors.interface import PacketResult
from tests.simulation.analysis import compute_checksum, decode_partial, get_nominal_size
from tests.simulation.cluster import ADMIN_TOKEN, PROFILE, Cluster
from tests.simulation.kernel import Clock
from tests.simulation.network import SimulatedNetwork
from tests.simulation.world import Host, World

SITE_COUNT = 6
EVENTS_PER_FILE = 40_000
WAN_LATENCY = 0.02
LAN_LATENCY = 0.0005
LINK_BYTES_PER_SECOND = 125e6
DISK_BYTES_PER_SECOND = 200e6
FILE_SERVICE_BYTES_PER_SECOND = 80e6
REMOTE_ROUND_TRIP_COUNT = 2  # The basket index, then one vectored read.
PACKET_SECONDS = 0.001
HANDOVER_SECONDS_PER_BYTE = 2e-9  # From the executor to its worker, and the merge there.
STARTUP_SECONDS = 5.0
QUERY_TIMEOUT_SECONDS = 3600.0
QUERY_ID = "0" * 16


@dataclass(frozen=True)
class Workload:
    """`cost_sigma` and `speed_sigma` are of log-normal factors per file and per worker.

    The k-th site has a share of the files proportional to `k ** -site_skew`, and likewise the k-th disk of a site.
    The last `slow_worker_count` workers are 20 times slower. A slow disk has a twentieth of the rate that a slot needs.
    `is_round_robin` gives every disk the same number of first replicas.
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


class Outcome(NamedTuple):
    """`ideal_seconds` is the cost of all files divided by the speed of all workers."""

    seconds: float
    ideal_seconds: float
    first_view_seconds: float
    packet_count: int
    remote_fraction: float


class Model:
    """The scenario of a `World`, and the state of its disks and links."""

    wan_latency = WAN_LATENCY
    memory_limit_bytes = 10**10

    def __init__(self, workload, seed):
        rng = Random(seed)
        self.workload = workload
        self.seed = seed
        self.fault_rates = defaultdict(float)
        self.sites = [f"s{index}" for index in range(SITE_COUNT)]
        self.workers = {
            name: Host(name, "worker", site, Clock(), [name], slot_count=1)
            for site in self.sites
            for name in (f"{site}w{index}" for index in range(workload.workers_per_site))
        }
        self.hosts = [
            *(Host(f"m{index}", "master", self.sites[index], Clock()) for index in range(3)),
            *(Host(site, "submaster", site, Clock()) for site in self.sites),
            *self.workers.values(),
            Host("client", "client", "outside", Clock()),
        ]
        self.files = self._place_files(rng)
        self.cost_by_file = {
            file.name: workload.chunk_seconds * _draw_factor(rng, workload.cost_sigma) for file in self.files
        }
        self.speed_by_worker = {
            name: _draw_factor(rng, workload.speed_sigma)
            / (SLOWDOWN_FACTOR if index < workload.slow_worker_count else 1)
            for index, name in enumerate(reversed(self.workers))
        }
        self.packet_count = 0
        self._disk_rates = dict.fromkeys(self.workers, DISK_BYTES_PER_SECOND)
        if workload.has_slow_disk:
            self._disk_rates[max(self.workers)] = workload.bytes_per_chunk / workload.chunk_seconds / SLOWDOWN_FACTOR
        self._free_times = defaultdict(float)

    async def read_chunk(self, reader, root):
        source = self.workers[root]
        await self._occupy_resource(("disk", root), self._disk_rates[root])
        if source is not reader:
            await self._occupy_resource(("file service", root), FILE_SERVICE_BYTES_PER_SECOND)
            if is_cross_site := source.site != reader.site:
                await self._occupy_resource(("link", source.site, reader.site), LINK_BYTES_PER_SECOND)
            await asyncio.sleep(2 * REMOTE_ROUND_TRIP_COUNT * (WAN_LATENCY if is_cross_site else LAN_LATENCY))

    async def _occupy_resource(self, key, bytes_per_second):
        """Wait until one chunk has passed through a first-in, first-out resource."""
        now = asyncio.get_running_loop().time()
        self._free_times[key] = max(now, self._free_times[key]) + self.workload.bytes_per_chunk / bytes_per_second
        await asyncio.sleep(self._free_times[key] - now)

    def _place_files(self, rng):
        workload, workers = self.workload, list(self.workers.values())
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
            files.append(FileRecord(f"{index}.root", "Events", 1, EVENTS_PER_FILE, b"", (0, EVENTS_PER_FILE), replicas))
        return files


def _draw_factor(rng, sigma):
    """Return a log-normal value with mean 1."""
    return rng.lognormvariate(-(sigma**2) / 2, sigma)


def _sum_checksums(chunks):
    return sum(compute_checksum(QUERY_ID, chunk.file.name, chunk.start, chunk.stop) for chunk in chunks)


class ModelledExecutors:
    """Like a real executor, it reads the next chunk of a packet while it processes the current one."""

    def __init__(self, world, host, *_):
        self._model = world.scenario
        self._host = host

    def set_lease_deadline(self, deadline):
        """Every chunk counts as started when its packet starts, which the worker allows only under a lease."""

    def shorten_packet(self):
        """Packets always run to their end in this model."""

    def list_job_ids(self):
        return []

    def end_jobs(self, job_ids):
        pass

    def release_chunks(self, job_id, chunks):
        return BitMap()

    async def run_packet(self, job, chunks, servers):
        model, host, workload = self._model, self._host, self._model.workload
        model.packet_count += 1
        started_at = busy_until = host.process.time()
        read_seconds = 0.0
        for chunk in chunks:
            [root] = chunk.file.replicas
            if not model.workers[root].process.is_alive:
                return PacketResult(None, failures=[ChunkFailure(chunk.index, FailureKind.READ, "refused", root)])
            await model.read_chunk(host, root)
            read_seconds += max(0.0, host.process.time() - busy_until)
            await asyncio.sleep(busy_until - host.process.time())
            busy_until = host.process.time() + model.cost_by_file[chunk.file.name] / model.speed_by_worker[host.name]
        busy_until += PACKET_SECONDS + workload.result_bytes * HANDOVER_SECONDS_PER_BYTE
        await asyncio.sleep(busy_until - host.process.time())
        outputs = Outputs.from_user({"checksum": _sum_checksums(chunks), workload.result_bytes: 0}, 0)
        seconds, byte_count = host.process.time() - started_at, len(chunks) * workload.bytes_per_chunk
        usage = Usage(len(chunks), slot_seconds=seconds, read_seconds=read_seconds, node_bytes=byte_count)
        return PacketResult(Partial(BitMap(chunk.index for chunk in chunks), outputs), usage=usage)


class ModelledCluster(Cluster):
    def list_submaster_addresses(self, host):
        sites = {site: site for site in self._world.scenario.sites}
        return order_submaster_addresses(sites, host.site, int(host.name.partition("w")[2]))


async def _run_query(world, options, inject_fault):
    model, cluster = world.scenario, ModelledCluster(world, checker=Mock())
    for host in model.hosts:
        cluster.start_host(host)
    await asyncio.sleep(STARTUP_SECONDS)
    [leader] = cluster.list_leaders()
    leader.process.create_task(_add_dataset(leader.server, model.files))
    await asyncio.sleep(1.0)
    if inject_fault is not None:
        await inject_fault(world, cluster)
    task = world.hosts["client"].process.create_task(_watch_query(world, leader.name, options))
    while not task.done():
        if world.kernel.now > QUERY_TIMEOUT_SECONDS:
            raise TimeoutError(f"the query has not ended after {QUERY_TIMEOUT_SECONDS} s")
        await asyncio.sleep(0.1)
    return task.result()


async def _add_dataset(server, files):
    await server.leader.catalog.add_dataset("events", "admin", files)


async def _watch_query(world, address, options):
    model, digest = world.scenario, hashlib.sha256(b"").hexdigest()
    call = functools.partial(SimulatedNetwork(world, world.hosts["client"], ADMIN_TOKEN).call, address, timeout=10)
    submitted_at, sequence, view_times = world.kernel.now, 0, []
    await call(Submit(QUERY_ID, "benchmark", Code(digest), {"events": {}}, options, PROFILE), [encode({digest: b""})])
    while True:
        response = await call(GetView(QUERY_ID, sequence, 2.0))
        if info := getattr(response.message, "info", None):
            sequence = info.sequence
            view_times.append(world.kernel.now - submitted_at)
            if info.status.is_final:
                break
    checksum = decode_partial(response.payload).outputs.to_user().get("checksum")
    if checksum != (expected := _sum_checksums(ChunkPlan({"events": model.files}).chunks)):
        raise AssertionError(f"the query ended as {info.status} with checksum {checksum}, expected {expected}")
    ideal_seconds = sum(model.cost_by_file.values()) / sum(model.speed_by_worker.values())
    remote_fraction = info.usage.remote_bytes / (len(model.files) * model.workload.bytes_per_chunk)
    return Outcome(view_times[-1], ideal_seconds, view_times[0], model.packet_count, remote_fraction)


def simulate_query(workload, seed, speculation=True, inject_fault=None):
    """The query is submitted when the coroutine `inject_fault(world, cluster)` returns."""
    warm_up()
    world = World(Model(workload, seed))
    with (
        patch.object(Partial, "byte_count", property(get_nominal_size)),
        patch("tests.simulation.cluster.SimulatedExecutors", ModelledExecutors),
        contextlib.closing(world.kernel),
    ):
        task = world.loop.create_task(_run_query(world, QueryOptions(speculation=speculation), inject_fault))
        return world.kernel.run_until_complete(task)
