"""The leader's CPU time for the derived files of one large skim: `python -m benchmarks.derived_audits`.

The state machine is real, and runs in virtual time against stores that are dicts. The query saves its parts at a steady
rate, 5% of the workers are lost early, and the parts are then combined and published.
"""

import argparse
import functools
import random
import time
from collections import Counter

from tests.unit.derived_fakes import FakeStores, build_type_key

SITES = "abcdef"
LOSS_SECONDS = 20
TIMED_METHODS = ("receive_inventory", "finish_repair", "take_commands", "finish_attempt")


class GrowingStores(FakeStores):
    def _find_references(self):
        references = super()._find_references()["query"]
        return {"query": references._replace(sequence=len(self.saved_files))}


def time_methods(machine):
    """Return the CPU seconds and the number of calls by method, which grow as `machine` is used."""
    seconds, call_counts = Counter(), Counter()

    def call_method(name, method, *arguments):
        start_time, result = time.process_time(), method(*arguments)
        seconds[name] += time.process_time() - start_time
        call_counts[name] += 1
        return result

    for name in TIMED_METHODS:
        setattr(machine, name, functools.partial(call_method, name, getattr(machine, name)))
    return seconds, call_counts


def save_parts(stores, count, rng):
    roots_by_site = {site: [root for root in stores.nodes if root[0] == site] for site in SITES}
    for rank in range(len(stores.saved_files), len(stores.saved_files) + count):
        local, remote = (roots_by_site[site] for site in rng.sample(SITES, 2))
        replicas = " ".join([*rng.sample(local, 2), rng.choice(remote)])
        stores.saved_files.append(stores.write_file(replicas, rank, size=50_000))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--parts", type=int, default=64_000)
    parser.add_argument("--workers", type=int, default=480)
    parser.add_argument("--seconds", type=int, default=160)
    arguments, rng = parser.parse_args(), random.Random(1)
    stores = GrowingStores(" ".join(f"{SITES[index % len(SITES)]}{index}" for index in range(arguments.workers)))
    for root in list(stores.nodes):
        stores.attach_nodes(root, host=root)
    stores.is_running, (seconds, call_counts) = True, time_methods(stores.machine)
    for second in range(arguments.seconds):
        save_parts(stores, arguments.parts // arguments.seconds, rng)
        if second == LOSS_SECONDS:
            stores.detach_nodes(*rng.sample(list(stores.nodes), arguments.workers // 20))
        stores.advance(1)
    print(f"while it runs: {seconds.total():.1f} CPU seconds in {call_counts['receive_inventory']} audits")
    seconds.clear()
    call_counts.clear()
    publication = stores.start_publication(stores.saved_files, [build_type_key(b"int64")] * len(stores.saved_files))
    while not publication.has_ended:
        stores.advance(0.5)
    assert sum(file.entry_count for files in publication.files_by_name.values() for file in files) == 10 * len(
        stores.saved_files
    )
    print(f"publication: {seconds.total():.1f} CPU seconds in {call_counts['receive_inventory']} audits, ", end="")
    print(f"and {stores.now - arguments.seconds:.0f} s of waiting; CPU seconds by method: ", end="")
    print(", ".join(f"{name} {value:.1f}" for name, value in seconds.items()))


if __name__ == "__main__":
    main()
