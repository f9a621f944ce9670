"""Large results in virtual time, with shared links and daemons' CPU time: `python -m benchmarks.virtual_merging`.

The files are those of `benchmarks.uneven`. Bytes are in multiples of the result's size. Every checksum is checked.
"""

import argparse
import asyncio
import itertools
import math
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from random import Random
from typing import NamedTuple
from unittest.mock import patch

from benchmarks.uneven.layout import FILES_PER_WORKER, Layout
from benchmarks.virtual_cluster import Analysis, run_scenario
from benchmarks.virtual_traffic import build_model
from livehist.model.codec import decode
from livehist.model.message import Message
from livehist.model.node_messages import DeliverPartial, GetShard, SumShard
from livehist.submaster.rounds import Round
from tests.simulation.cluster import get_parent
from tests.simulation.network import SLOW_LINK_FACTOR, Call, draw_latency

SLICE_BYTES = 1_000_000  # Transfers that share a resource take turns with slices of this size.
WAN_BYTES_PER_SECOND = 100e6
# These include the time to encode, decode and add the bytes. A worker spends both on the core of its executor.
WORKER_SEND_BYTES_PER_SECOND = 70e6
WORKER_RECEIVE_BYTES_PER_SECOND = 140e6
SERVER_BYTES_PER_SECOND = 300e6  # In each direction.
FAULT_PROGRESS = 0.9
SILENT_WORKER = "s1w1"
RESTART_SECONDS = 1.0
COVERAGE_SECONDS = (3, 4, 8, 16)


class Case(NamedTuple):
    result_bytes: int = 22_000_000
    query_count: int = 1
    seconds_per_event: float = 1.1e-6
    file_count: int | None = None
    inject_fault: object = None
    lost_root: str | None = None  # The query omits the files that have no other replica.
    steal_sigma: float = 0.0  # Of the logarithm of the factor by which other tenants slow a worker down.


def kill_workers(world, cluster):
    """Kill a tenth of the workers, and restart them, since some files have no other replica."""
    for host in world.list_hosts("worker")[::10]:
        host.process.kill()
        world.loop.call_later(RESTART_SECONDS, cluster.start_host, host)


def pause_worker(world, cluster):
    world.hosts[SILENT_WORKER].process.pause()


async def inject_before_final_flush(inject_fault, world, cluster):
    async def wait_and_inject():
        jobs = get_parent(*cluster.list_leaders()).jobs
        while not any(len(job.ledger.claimed) > FAULT_PROGRESS * len(job.ledger.owned) for job in jobs.values()):
            await asyncio.sleep(0.01)
        inject_fault(world, cluster)

    world.loop.create_task(wait_and_inject())


async def throttle_site(world, cluster):
    world.set_condition(("slow link", world.list_hosts("submaster")[-1], *cluster.list_leaders()), 1e6)


CASES = {
    "one": Case(),
    "shared-hosts": Case(steal_sigma=0.3),
    "three": Case(query_count=3),
    "ten": Case(query_count=10),
    "medium": Case(seconds_per_event=12e-6),
    "long": Case(seconds_per_event=40e-6),
    "very-long": Case(seconds_per_event=160e-6),
    "trial": Case(file_count=25),
    "one-file": Case(file_count=1),
    "small": Case(10_000),
    "100kB": Case(100_000),
    "500kB": Case(500_000),
    "3MB": Case(3_000_000),
    "200MB": Case(200_000_000, seconds_per_event=4.5e-6),
    "killed-workers": Case(inject_fault=partial(inject_before_final_flush, kill_workers)),
    "silent-worker": Case(inject_fault=partial(inject_before_final_flush, pause_worker), lost_root=SILENT_WORKER),
    "slow-site": Case(inject_fault=throttle_site),
}


class SharedLinkCall(Call):
    """A call whose bytes queue at the sender, on the link between two sites, and at the receiver."""

    def _send_outcome(self, outcome, byte_count):
        message, model = decode(self._message_data, Message), self._world.scenario
        if isinstance(message, GetShard | SumShard) and byte_count:
            byte_count = model.shard_bytes_by_round[message.round_id]
        super()._send_outcome(outcome, byte_count)

    def _transfer_bytes(self, source, target, byte_count, callback):
        if isinstance(decode(self._message_data, Message), DeliverPartial | SumShard):
            self._world.scenario.received_bytes[target] += byte_count
        self._transfer_slice(source, target, byte_count, callback)

    def _transfer_slice(self, source, target, remaining_bytes, callback):
        world, model = self._world, self._world.scenario
        self._progressed_at = self._network.process.time()
        if remaining_bytes < 1000:
            world.loop.call_later(draw_latency(world, source, target), callback)
            return
        byte_count, seconds_by_resource = min(remaining_bytes, SLICE_BYTES), {}
        for host, rate in ((source, WORKER_SEND_BYTES_PER_SECOND), (target, WORKER_RECEIVE_BYTES_PER_SECOND)):
            if host.role == "worker":
                seconds_by_resource[host] = byte_count / rate / model.speed_by_worker[host.name]
                model.transfer_seconds_by_worker[host.name] += byte_count / rate
            else:
                seconds_by_resource[host, host is source] = byte_count / SERVER_BYTES_PER_SECOND
        if source.site != target.site:
            factor = SLOW_LINK_FACTOR if world.has_condition("slow link", source, target) else 1
            seconds_by_resource["link", source.site, target.site] = factor * byte_count / WAN_BYTES_PER_SECOND
        now = world.kernel.now
        delay = max(model.occupy_resource(key, now, seconds) for key, seconds in seconds_by_resource.items()) - now
        world.loop.call_later(delay, self._transfer_slice, source, target, remaining_bytes - byte_count, callback)


def measure_coverage(run, seconds):
    times = run.times_by_event_count
    return max(count for count in times if times[count] <= seconds) / max(times)


def simulate_case(worker_count, name, seed):
    case, build_contribution = CASES[name], Round.build_contribution
    model = build_model(Layout(seed, worker_count, round(worker_count * FILES_PER_WORKER)))
    model.received_bytes, model.shard_bytes_by_round = Counter(), {}
    random = Random(seed)
    model.speed_by_worker = {name: math.exp(-abs(random.gauss(0, case.steal_sigma))) for name in model.workers}
    files = [file for file in model.files if file.replicas != (case.lost_root,)][: case.file_count]
    analysis = Analysis(case.seconds_per_event, 10, case.result_bytes)

    def record_shard_bytes(round_, member):
        model.shard_bytes_by_round[round_.id] = round_.partial_bytes / len(round_.trees)
        return build_contribution(round_, member)

    async def run_queries(client):
        users = [f"user{index}" for index in range(case.query_count)]
        return await asyncio.gather(*(client.run_query(analysis, "events", user) for user in users))

    with (
        patch("tests.simulation.network.Call", SharedLinkCall),
        patch.object(Round, "build_contribution", record_shard_bytes),
    ):
        runs = run_scenario(model, {"events": files}, run_queries, case.inject_fault)
    cells = [f"{sum(run.seconds for run in runs) / len(runs):.2f}", f"{max(run.seconds for run in runs):.2f}"]
    cells += [f"{max(run.first_view_seconds for run in runs):.2f}", f"{max(run.max_gap for run in runs):.1f}"]
    cells.append(", ".join(f"{measure_coverage(runs[0], seconds):.1%}" for seconds in COVERAGE_SECONDS))
    for role in ("submaster", "master"):
        byte_count = max(count for host, count in model.received_bytes.items() if host.role == role)
        cells.append(f"{byte_count / case.result_bytes / len(runs):.1f}")
    return " | ".join([name, str(seed), *cells])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--workers", type=int, default=480)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--processes", type=int, help="the default is one per core")
    arguments = parser.parse_args()
    times = f"mean s | longest s | first view s | longest gap s | shown at {COVERAGE_SECONDS} s"
    print(f"case | seed | {times} | into a sub-master | into the leader")
    with ProcessPoolExecutor(arguments.processes) as pool:
        cases = itertools.product(arguments.cases, arguments.seeds)
        for future in [pool.submit(simulate_case, arguments.workers, *case) for case in cases]:
            print(future.result(), flush=True)
    print("answers correct")


if __name__ == "__main__":
    main()
