"""The uneven benchmark in virtual time: `python -m benchmarks.virtual_traffic`.

The files and arrivals are those of `benchmarks.uneven`, with the costs that its analyses have on one-core workers.
Every result's checksum is checked.
"""

import argparse
import asyncio
import itertools
import math
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from benchmarks.uneven.arrivals import Arrival, plan_arrivals, plan_datasets
from benchmarks.uneven.layout import BLOCK_SIZE, FILES_PER_WORKER, HEAVY_BLOCKS, Layout, format_file_name
from benchmarks.uneven.traffic import SMALL_TRIAL_FILE_COUNT
from benchmarks.virtual_cluster import Analysis, Model, VirtualClient, run_scenario
from livehist.model.files import FileRecord

ANALYSES = {
    "scan": Analysis(0.25e-6, 10),
    "dimuon": Analysis(0.75e-6, 25),
    "regions": Analysis(0.7e-6, 20),
    "medium": Analysis(1.7e-6, 70),
    "variations": Analysis(1.7e-6, 10, result_bytes=22_000_000),
    "combinatorics": Analysis(2.2e-6, 55, has_file_factors=True),
    "endless": Analysis(1.0, 10),
}
HEAVY_FILE_FACTOR = 30.0
SPEED_RANGE = (0.55, 1.1)  # Processors differ by up to 2x.
ENDLESS_NEIGHBOR = Arrival(0.0, "neighbor", "neighbor", "endless", "whole-5-1")
SLOW_HOLDER_SPEED, SLOW_HOLDER_SERVING_SPEED = 0.15, 0.12
STARVED_SPEED, SILENT_SECONDS, SILENCE_INTERVAL_SECONDS = 0.1, 4.0, 10.0
SHARED_SECONDS = 30.0
# The analysis and the number of simultaneous queries of each user who competes for a share.
BUSY_USERS = [("combinatorics", 1), ("combinatorics", 8), ("medium", 3), ("variations", 3), ("dimuon", 8), ("scan", 4)]


def build_model(layout, slot_count=1):
    model = Model(layout.workers_per_site, layout.seed, slot_count)
    workers, model.divides_chunks = list(model.workers), True
    speeds = np.random.default_rng(layout.seed).uniform(*SPEED_RANGE, len(workers))
    model.speed_by_worker = dict(zip(workers, speeds.tolist(), strict=True))
    for index in range(layout.file_count):
        plan, name = layout.plan_file(index), format_file_name(index)
        count, replicas = len(plan.blocks) * BLOCK_SIZE, tuple(workers[item] for item in plan.workers)
        model.files.append(FileRecord(name, "Events", 1, count, name.encode(), (0, count), replicas))
        model.factor_by_file[name] = HEAVY_FILE_FACTOR if plan.blocks[0] in HEAVY_BLOCKS else 1.0
    return model


async def run_single_queries(client: VirtualClient, arguments, datasets):
    """Each analysis runs three times, like a first version and two edits."""
    cells = []
    for name in ("scan", "medium", "variations", "combinatorics"):
        runs = [await client.run_query(ANALYSES[name], "whole-0-1", user=name) for _ in range(3)]
        cells.append(f"{name} {', '.join(f'{run.seconds:.2f}' for run in runs)} ({runs[0].ideal_seconds:.2f})")
    return "; ".join(cells)


async def run_traffic(client: VirtualClient, arguments, datasets, rate_factor=1.0, neighbors=()):
    async def run_arrival(arrival):
        await asyncio.sleep(arrival.seconds)
        return await client.run_query(ANALYSES[arrival.analysis], arrival.dataset, arrival.user, arrival.cancel_after)

    arrivals = plan_arrivals(client.model.seed, datasets, arguments.rate * rate_factor, arguments.seconds)
    arrivals += [item._replace(cancel_after=arguments.seconds) for item in neighbors]
    runs_by_group, gaps = defaultdict(list), defaultdict(float)
    for arrival, run in zip(arrivals, await asyncio.gather(*map(run_arrival, arrivals)), strict=True):
        if arrival.cancel_after == math.inf:
            runs_by_group["all"].append(run)
            gaps[arrival.analysis] = max(gaps[arrival.analysis], run.max_gap)
            is_small = len(datasets[arrival.dataset]) <= SMALL_TRIAL_FILE_COUNT
            runs_by_group["trials" if is_small else f"{arrival.kind} {arrival.analysis}"].append(run)
    cells = []
    for group in ("trials", "whole scan", "whole medium", "all"):
        median, p95 = np.percentile([run.seconds for run in runs_by_group[group]], [50, 95], method="inverted_cdf")
        cells.append(f"{group} {median:.2f}/{p95:.2f}")
    runs = runs_by_group["all"]
    local_fraction = sum(run.usage.node_bytes for run in runs) / sum(run.byte_count for run in runs)
    mean_seconds = np.mean([run.seconds for run in runs])
    max_gaps = ", ".join(f"{name} {gap:.1f}" for name, gap in sorted(gaps.items()))
    return f"{'; '.join(cells)}; mean {mean_seconds:.2f}; longest gaps: {max_gaps}; {local_fraction:.0%} local"


async def interrupt_messages(world, worker):
    """Repeatedly drop the messages between `worker` and all sub-masters, but not the bytes of its files."""
    while True:
        await asyncio.sleep(SILENCE_INTERVAL_SECONDS / 2)
        for host in world.list_hosts("submaster"):
            for link in itertools.permutations([worker, host]):
                world.set_condition(("partition", *link), SILENT_SECONDS)
        await asyncio.sleep(SILENCE_INTERVAL_SECONDS / 2)


async def run_with_slow_holder(client: VirtualClient, arguments, datasets, is_starved=False):
    """The worker with the most unreplicated files is slow, and so is its file service.

    If it `is_starved`, its daemon knows that, and is often silent for longer than its sub-master's timeout.
    """
    model = client.model
    [(name, _)] = Counter(file.replicas[0] for file in model.files if len(file.replicas) == 1).most_common(1)
    model.speed_by_worker[name], model.serving_speed_by_worker[name] = SLOW_HOLDER_SPEED, SLOW_HOLDER_SERVING_SPEED
    tasks = []
    if is_starved:
        model.speed_by_worker[name] = model.serving_speed_by_worker[name] = STARVED_SPEED
        model.workers[name].cpu_slowdown = 1 / STARVED_SPEED
        tasks.append(asyncio.create_task(interrupt_messages(client.world, model.workers[name])))
    summary = await run_traffic(client, arguments, datasets)
    for task in tasks:
        task.cancel()
    return f"{summary}; the slow worker sent {model.sent_bytes_by_worker[name] / 1e6:.0f} MB"


async def measure_shares(client: VirtualClient, arguments, datasets):
    async def submit_repeatedly(user, analysis):
        while (seconds := deadline - asyncio.get_running_loop().time()) > 0:
            runs.append(await client.run_query(ANALYSES[analysis], "whole-0-1", user, cancel_after=seconds))

    deadline, runs = asyncio.get_running_loop().time() + SHARED_SECONDS, []
    users = {f"{count}x {analysis}": (analysis, count) for analysis, count in BUSY_USERS}
    await asyncio.gather(
        *(submit_repeatedly(user, name) for user, (name, count) in users.items() for _ in range(count))
    )
    seconds = client.model.slot_seconds_by_user
    shares = "; ".join(f"{user} {seconds[user] * len(users) / seconds.total():.2f}" for user in users)
    gaps = ", ".join(f"{gap:.1f}" for gap in sorted((run.max_gap for run in runs), reverse=True)[:5])
    return f"{shares}; {len(runs)} queries; longest gaps: {gaps}"


CASES = {
    "single": run_single_queries,
    "traffic": run_traffic,
    "double-rate": lambda *arguments: run_traffic(*arguments, rate_factor=2.0),
    "endless-neighbor": lambda *arguments: run_traffic(*arguments, neighbors=[ENDLESS_NEIGHBOR]),
    "slow-holder": run_with_slow_holder,
    "starved-holder": lambda *arguments: run_with_slow_holder(*arguments, is_starved=True),
    "shares": measure_shares,
}


def simulate_case(arguments, name, seed):
    layout = Layout(seed, arguments.workers, round(arguments.workers * FILES_PER_WORKER))
    model, datasets = build_model(layout, arguments.slots), plan_datasets(layout, min_replica_count=1)
    model.connection_seconds = arguments.connection_seconds
    files_by_dataset = {key: [model.files[index] for index in indexes] for key, indexes in datasets.items()}
    return run_scenario(model, files_by_dataset, lambda client: CASES[name](client, arguments, datasets))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--workers", type=int, default=60)
    parser.add_argument("--slots", type=int, default=1, help="per worker")
    parser.add_argument("--rate", type=float, default=1.47, help="queries per second")
    parser.add_argument("--seconds", type=float, default=180, help="the interval of the arrivals")
    parser.add_argument("--connection-seconds", type=float, default=0.0, help="before a first read from a worker")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--processes", type=int, help="the default is one per core")
    arguments = parser.parse_args()
    cases = list(itertools.product(arguments.cases, arguments.seeds))
    print("Seconds: first run, edits (CPU time per slot), or median/p95. Shares are multiples of an equal share.")
    with ProcessPoolExecutor(arguments.processes) as pool:
        futures = [pool.submit(simulate_case, arguments, *case) for case in cases]
        for (name, seed), future in zip(cases, futures, strict=True):
            print(f"{name}, seed {seed}: {future.result()}", flush=True)
    print("answers correct")


if __name__ == "__main__":
    main()
