"""Write one worker's share of the scale data sets to its own disk.

"single" has one copy of each file. "replicated" has the same files, each on a second worker at another site too.
"""

import argparse
from pathlib import Path

from livehist.testing.generator import write_file

EVENTS_PER_FILE = 40_000
FILLER_COUNT = 26  # 50 branches in total
SEED = 20


def format_file_name(dataset, file_index):
    return f"{dataset}/events_{file_index:06d}.root"


def parse_file_index(name):
    return int(Path(name).stem.removeprefix("events_"))


def write_scale_file(path, file_index):
    """The jet multiplicity differs between files, so the heavy analysis costs up to three times more on some."""
    mean_jet_count = 2.6 + 1.6 * (file_index * 0.618034 % 1)
    options = {"event_count": EVENTS_PER_FILE, "filler_count": FILLER_COUNT, "mean_jet_count": mean_jet_count}
    write_file(path, seed=SEED, file_index=file_index, **options)


def select_workers(file_index, worker_count, site_count):
    """Return the workers of a file's two replicas. Workers are numbered site by site."""
    site_size = worker_count // site_count
    round_index, primary = divmod(file_index, worker_count)
    site = (primary // site_size + 1 + round_index % (site_count - 1)) % site_count
    return primary, site * site_size + (primary + round_index) % site_size


def write_shard(root, worker_index, worker_count, site_count, file_count, replicated_count):
    for dataset in ("single", "replicated"):
        (root / dataset).mkdir(parents=True, exist_ok=True)
    for index in range(file_count):
        primary, secondary = select_workers(index, worker_count, site_count)
        single, replicated = (root / format_file_name(dataset, index) for dataset in ("single", "replicated"))
        if worker_index == primary and not single.exists():
            write_scale_file(single, index)
        if index < replicated_count and not replicated.exists():
            if worker_index == primary:
                replicated.hardlink_to(single)
            elif worker_index == secondary:
                write_scale_file(replicated, index)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("root", type=Path, help="the worker's storage root")
    parser.add_argument("--worker-index", type=int, required=True)
    parser.add_argument("--workers", type=int, required=True, help="a multiple of --sites")
    parser.add_argument("--sites", type=int, default=6)
    parser.add_argument("--files", type=int, default=20_000)
    parser.add_argument("--replicated-files", type=int, default=0)
    arguments = parser.parse_args()
    counts = (arguments.workers, arguments.sites, arguments.files, arguments.replicated_files)
    write_shard(arguments.root, arguments.worker_index, *counts)


if __name__ == "__main__":
    main()
