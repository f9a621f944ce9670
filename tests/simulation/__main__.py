"""Run many seeds in parallel, or replay one with a trace. See docs/internals/simulator.md."""

import argparse
import contextlib
import functools
import gc
import multiprocessing
import os
import pprint
import sys
import time
from collections import Counter

from livehist.outputs.partial import warm_up
from tests.simulation import faults
from tests.simulation.planted_bugs import PLANTED_BUGS
from tests.simulation.runner import run_seed
from tests.simulation.scenario import Scenario

PROGRESS_INTERVAL_SEEDS = 5000


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m tests.simulation", description=__doc__)
    parser.add_argument("--seeds", type=int, default=1000, help="the number of seeds")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--replay", type=int, metavar="SEED", help="run one seed and print its trace")
    parser.add_argument("--plant", choices=PLANTED_BUGS, help="run with this bug")
    parser.add_argument("--step-action", choices=sorted(set(faults.STEP_ACTIONS)), help="the only fault at a step")
    return parser.parse_args()


def replay_seed(seed):
    scenario = Scenario(seed)
    for host in scenario.hosts:
        print(host, host.role, host.root_names, f"{host.slot_count} slots", host.clock)
    settings = {key: value for key, value in vars(scenario).items() if key not in ("_random", "hosts", "datasets")}
    pprint.pprint(settings, width=160, compact=True, sort_dicts=False)
    outcome = run_seed(seed, print)
    print(outcome.error or f"seed {seed} passed")
    return outcome.error is None


def measure_seed(seed):
    started_at = time.process_time()
    outcome = run_seed(seed)
    gc.collect()
    return outcome, time.process_time() - started_at


def run_seeds(seeds, process_count):
    """Forked processes inherit the loaded kernels and any planted bug."""
    print_line = functools.partial(print, flush=True)
    seed_counts, failure_count, cpu_seconds, simulated_seconds = Counter(), 0, 0.0, 0.0
    warm_up()
    gc.freeze()
    with multiprocessing.get_context("fork").Pool(process_count, gc.disable) as pool:
        for count, (outcome, seconds) in enumerate(pool.imap_unordered(measure_seed, seeds, chunksize=4), start=1):
            seed_counts.update(outcome.counts.keys())
            cpu_seconds += seconds
            simulated_seconds += outcome.simulated_seconds
            if outcome.error:
                failure_count += 1
                summary = outcome.error.splitlines()[-1].removeprefix("tests.simulation.kernel.Violation: ")
                print_line(f"seed {outcome.seed} failed: {summary[:300]}")
            if count % PROGRESS_INTERVAL_SEEDS == 0:
                print_line(f"{count} seeds, {failure_count} failures")
    print("Seeds that reached each fault or path:")
    for label, count in sorted(seed_counts.items()):
        print(f"{count:8} {label}")
    print(
        f"{len(seeds) - failure_count} of {len(seeds)} seeds passed; per seed, "
        f"{simulated_seconds / len(seeds):.1f} s simulated in {cpu_seconds / len(seeds):.3f} s of CPU"
    )
    return failure_count == 0


def main():
    arguments = parse_arguments()
    if arguments.step_action:
        faults.STEP_ACTIONS = (arguments.step_action,)
    with PLANTED_BUGS[arguments.plant].plant() if arguments.plant else contextlib.nullcontext():
        if arguments.replay is not None:
            return replay_seed(arguments.replay)
        return run_seeds(range(arguments.first_seed, arguments.first_seed + arguments.seeds), arguments.processes)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
