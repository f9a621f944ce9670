"""The cost of failures and stragglers on six sites with three masters: `python -m benchmarks.faults`.

docs/benchmarks-faults.md describes the method and what is emulated. Every final result is checked.
"""

import argparse
import contextlib
import functools
import itertools
import random
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import psutil

import livehist
from benchmarks import fault_injection
from benchmarks.datasets import DEFAULT_DATA_DIRECTORY, SITES, prepare_dataset
from benchmarks.fault_injection import LINK_MBIT_S, SLOWDOWN_FACTOR
from benchmarks.reference import add_outputs, check_outputs, compute_reference
from benchmarks.timing import QUERY_TIMEOUT, run_query, wait_until
from benchmarks.workloads import HeavyAnalysis
from tests.history.faults import kill_nodes, pause_node

WORKER_COUNT_BY_SITE = dict(zip(SITES, (3, 3, 3, 3, 4, 4), strict=True))
WORKER_COUNT = sum(WORKER_COUNT_BY_SITE.values())
FAULTY_SITE = SITES[-1]  # It has no master.
NUMBER_FORMATS = {
    "seconds": ".1f",
    "added seconds": "+.1f",
    "time / ideal": ".2f",
    "adjusted time / ideal": ".2f",
    "view gap": ".1f",
    "extra CPU": "+.1%",
    "adjusted extra CPU": "+.1%",
    "repeated chunks": ".1%",
}


class Testbed:
    """A cluster with one data set that is registered under each of `dataset_names`, and the targets of its faults."""

    def __init__(self, cluster, disks_by_site, dataset, dataset_names):
        self.cluster = cluster
        self.client = cluster.connect()
        self.dataset_names = dataset_names
        self.ranges = [item._replace(dataset=name) for name in sorted(dataset_names) for item in dataset.ranges]
        self.read_bytes_per_slot_second = None
        self._slow_directory = disks_by_site[FAULTY_SITE][0] / dataset.name
        for name in dataset_names:
            self.client.register_dataset(name, dataset.pattern)

    def kill_leader(self):
        return kill_nodes(self.cluster, [self._get_leader()])

    def pause_leader(self):
        return pause_node(self._get_leader())

    def kill_submaster(self):
        return kill_nodes(self.cluster, self._list_faulty_nodes("submaster"))

    def pause_worker(self):
        return pause_node(self._list_faulty_nodes("worker")[0])

    def kill_workers(self):
        return kill_nodes(self.cluster, self._list_faulty_nodes("worker")[: WORKER_COUNT // 10])

    def throttle_site(self):
        return fault_injection.throttle_executors(self._list_faulty_nodes("worker"))

    def throttle_disk(self):
        return fault_injection.throttle_disk(self._slow_directory, self.read_bytes_per_slot_second / SLOWDOWN_FACTOR)

    def throttle_link(self):
        return fault_injection.throttle_link(self.cluster, FAULTY_SITE, self._get_leader().site)

    def is_recovered(self):
        sites = self.client.get_cluster_status().sites
        return {site.name: len(site.slots_by_worker) for site in sites} == WORKER_COUNT_BY_SITE

    def measure_cpu_seconds(self):
        """Return the CPU time of every node and its descendants. A process that has exited counts at its parent."""
        launcher = psutil.Process(self.cluster.get_node(f"submaster-{SITES[0]}").pid).parent()
        seconds = 0.0
        for process in [launcher, *launcher.children(recursive=True)]:
            try:
                seconds += sum(process.cpu_times()[:4])
            except psutil.NoSuchProcess:
                return self.measure_cpu_seconds()
        return seconds

    def count_chunk_starts(self):
        return sum(path.read_bytes().count(b"\n") for path in self.cluster.execution_log_directory.iterdir())

    def _get_leader(self):
        return self.cluster.get_node(self.client.get_cluster_status().leader)

    def _list_faulty_nodes(self, role):
        return [node for node in self.cluster.nodes if (node.role, node.site) == (role, FAULTY_SITE)]


class Scenario(NamedTuple):
    """The fault begins once `start_fraction` of the chunks have started, and lasts until the query has ended."""

    inject_fault: Callable[[Testbed], contextlib.AbstractContextManager]
    start_fraction: float = 0.0
    lost_slot_count: float = 0.0

    def compute_ideal_seconds(self, fault_free_seconds):
        slowdown = WORKER_COUNT / (WORKER_COUNT - self.lost_slot_count)
        return fault_free_seconds * (self.start_fraction + (1 - self.start_fraction) * slowdown)


FAULT_FREE = Scenario(contextlib.nullcontext)
SCENARIOS = {
    "leader-killed": Scenario(Testbed.kill_leader, 0.3),
    "leader-paused": Scenario(Testbed.pause_leader, 0.3),
    "submaster-killed": Scenario(Testbed.kill_submaster, 0.3),
    "worker-paused": Scenario(Testbed.pause_worker, 0.95, 1),
    "workers-killed": Scenario(Testbed.kill_workers, 0.5, WORKER_COUNT // 10),
    "slow-site": Scenario(Testbed.throttle_site, 0.0, WORKER_COUNT_BY_SITE[FAULTY_SITE] * (1 - 1 / SLOWDOWN_FACTOR)),
    "slow-disk": Scenario(Testbed.throttle_disk),
    "slow-link": Scenario(Testbed.throttle_link),
}


class Measurement(NamedTuple):
    """`view_gap_seconds` is the longest wait for a view with more events, from the start of the fault.

    `useful_cpu_seconds` is what the executors spent on one execution of each chunk. It shows the machine's speed.
    """

    seconds: float
    view_gap_seconds: float
    cpu_seconds: float
    useful_cpu_seconds: float
    chunk_start_count: int


def watch_query(query):
    """Return the Unix times at which the coverage grew, the time of the result, and the final view."""
    arrival_time_by_event_count = {0: 0.0}
    for view in query.iter_views(outputs=["cutflow"]):
        if view.event_count:
            check_outputs(view.outputs["cutflow"]["all"], view.event_count)
            arrival_time_by_event_count.setdefault(view.event_count, time.time())
    result = query.result()
    return list(arrival_time_by_event_count.values()), time.time(), result


def measure_query(testbed, analysis, expected_outputs, scenario, speculation=True):
    wait_until(testbed.is_recovered)
    run_query(testbed.client, analysis, testbed.dataset_names[0], fraction=0.2)  # Starts the executors.
    cpu_seconds, chunk_start_count = testbed.measure_cpu_seconds(), testbed.count_chunk_starts()
    submitted_at = time.time()
    query = testbed.client.submit(analysis, testbed.dataset_names, speculation=speculation)
    watcher = ThreadPoolExecutor(1).submit(watch_query, query)
    fault_start_count = chunk_start_count + scenario.start_fraction * len(testbed.ranges)
    wait_until(lambda: testbed.count_chunk_starts() >= fault_start_count, QUERY_TIMEOUT)
    fault_started_at = time.time()
    with scenario.inject_fault(testbed):
        view_times, ended_at, result = watcher.result(QUERY_TIMEOUT)
        cpu_seconds = testbed.measure_cpu_seconds() - cpu_seconds
        chunk_start_count = testbed.count_chunk_starts() - chunk_start_count
    if result.coverage != testbed.ranges:
        raise AssertionError(f"the coverage differs from the data set in {set(result.coverage) ^ set(testbed.ranges)}")
    check_outputs(result.outputs, expected_outputs)
    usage = result.info.usage
    useful_cpu_seconds = usage.cpu_seconds * len(testbed.ranges) / usage.chunk_count
    if scenario is FAULT_FREE:
        byte_count = usage.node_bytes + usage.site_bytes + usage.remote_bytes
        testbed.read_bytes_per_slot_second = byte_count / usage.slot_seconds
    times = [fault_started_at, *(item for item in view_times if item > fault_started_at)]
    view_gap_seconds = max(later - earlier for earlier, later in itertools.pairwise(times))
    return Measurement(ended_at - submitted_at, view_gap_seconds, cpu_seconds, useful_cpu_seconds, chunk_start_count)


def place_files(dataset, directory, seed):
    """Link each file into the disks of two workers at different sites, and return the disks of each site."""
    disks_by_site = {
        site: [directory / site / str(index) for index in range(count)] for site, count in WORKER_COUNT_BY_SITE.items()
    }
    disks = [disk for site_disks in disks_by_site.values() for disk in site_disks]
    for disk in disks:
        (disk / dataset.name).mkdir(parents=True)
    rng = random.Random(seed)
    for path, first in zip(dataset.list_paths(), itertools.cycle(disks)):
        for disk in (first, rng.choice([other for other in disks if other.parent != first.parent])):
            (disk / dataset.name / path.name).hardlink_to(path)
    return disks_by_site


@contextlib.contextmanager
def start_testbed(dataset, arguments):
    fault_injection.enable_disk_emulation()
    with tempfile.TemporaryDirectory(dir=arguments.data_directory) as directory:
        disks_by_site = place_files(dataset, Path(directory), arguments.seed)
        with livehist.LocalCluster(
            dict.fromkeys(SITES),
            WORKER_COUNT_BY_SITE,
            wan_rtt_ms=40,
            wan_mbit_s=LINK_MBIT_S,
            master_count=3,
            worker_roots=disks_by_site,
            execution_log=True,
        ) as cluster:
            yield Testbed(cluster, disks_by_site, dataset, [f"pass{index}" for index in range(arguments.passes)])


def format_range(values, number_format):
    median, low, high = (format(function(values), number_format) for function in (statistics.median, min, max))
    return median if len(values) == 1 else f"{median} ({low} to {high})"


def compute_figures(scenario, run, base, chunk_count):
    """Compare `run` with the fault-free `base`. An adjusted figure removes the change in the machine's speed."""
    slowdown = run.useful_cpu_seconds / base.useful_cpu_seconds
    time_ratio = run.seconds / scenario.compute_ideal_seconds(base.seconds)
    cpu_ratio = run.cpu_seconds / base.cpu_seconds
    return {
        "seconds": run.seconds,
        "added seconds": run.seconds - base.seconds,
        "time / ideal": time_ratio,
        "adjusted time / ideal": time_ratio / slowdown,
        "view gap": run.view_gap_seconds,
        "extra CPU": cpu_ratio - 1,
        "adjusted extra CPU": cpu_ratio / slowdown - 1,
        "repeated chunks": run.chunk_start_count / chunk_count - 1,
    }


def format_row(case, rounds):
    cells = (format_range([item[name] for item in rounds], NUMBER_FORMATS[name]) for name in NUMBER_FORMATS)
    return " | ".join([*case, *cells])


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--data-directory", type=Path, default=DEFAULT_DATA_DIRECTORY, help="reused between runs")
    parser.add_argument("--scenarios", nargs="*", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--speculation", nargs="+", choices=["on", "off"], default=["on", "off"])
    parser.add_argument("--files", type=int, default=400, help="files of 40,000 events on average")
    parser.add_argument("--passes", type=int, default=5, help="how often a query reads each file")
    parser.add_argument("--small-result", action="store_true", help="omit the 20 MB of weight variations")
    parser.add_argument("--seed", type=int, default=1, help="seed of the generated events and their placement")
    parser.add_argument("--repeats", type=int, default=3, help="rounds, each with a fault-free run of its own")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    options = {"event_count": 40_000, "seed": arguments.seed, "size_spread": 0.5, "jet_spread": 0.4}
    dataset = prepare_dataset(arguments.data_directory, "faults", ["source"], file_count=arguments.files, **options)
    analysis = HeavyAnalysis(2, has_large_result=not arguments.small_result)
    outputs_per_pass = compute_reference(analysis, dataset.roots.values(), dataset.ranges)
    expected_outputs = functools.reduce(add_outputs, [outputs_per_pass] * arguments.passes)
    rounds_by_case = defaultdict(list)
    with start_testbed(dataset, arguments) as testbed:
        measure = functools.partial(measure_query, testbed, analysis, expected_outputs)
        print(" | ".join(["fault", "speculation", *NUMBER_FORMATS]))
        measure(FAULT_FREE)  # The first long query of a cluster is slower than the following ones.
        for _ in range(arguments.repeats):
            base = measure(FAULT_FREE)
            for case in [("none", "on"), *itertools.product(arguments.scenarios, arguments.speculation)]:
                name, speculation = case
                scenario = SCENARIOS.get(name, FAULT_FREE)
                run = base if scenario is FAULT_FREE else measure(scenario, speculation == "on")
                rounds_by_case[case].append(compute_figures(scenario, run, base, len(testbed.ranges)))
                print(format_row(case, rounds_by_case[case][-1:]), flush=True)
    if arguments.repeats > 1:
        print(f"\nmedian (range) of {arguments.repeats} rounds")
        for case, rounds in rounds_by_case.items():
            print(format_row(case, rounds))
    print("answers correct")


if __name__ == "__main__":
    main()
