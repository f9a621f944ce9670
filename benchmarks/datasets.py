"""Generated data sets that are kept between benchmark runs."""

import hashlib
import itertools
import os
import tempfile
from pathlib import Path
from typing import NamedTuple

from livehist import EventRange
from livehist.testing import generator

DEFAULT_DATA_DIRECTORY = Path(tempfile.gettempdir(), "bench-data")
SITES = ("cern", "desy", "fnal", "in2p3", "infn", "ral")


class Dataset(NamedTuple):
    name: str
    roots: dict[str, Path]
    ranges: list[EventRange]

    @property
    def pattern(self):
        return f"{self.name}/*.root"

    @property
    def event_count(self):
        return sum(item.stop for item in self.ranges)

    def list_paths(self):
        candidates = (root / item.file for item in self.ranges for root in self.roots.values())
        return [path for path in candidates if path.exists()]


def create_links(dataset, link_count):
    """Give each file of a one-site data set `link_count` hard links, and return their names, one pass after another."""
    (root,), names = dataset.roots.values(), []
    for index, item in itertools.product(range(link_count), dataset.ranges):
        names.append(f"link{index}/{item.file}")
        if not (path := root / names[-1]).exists():
            path.parent.mkdir(parents=True, exist_ok=True)
            path.hardlink_to(root / item.file)
    return names


def load_page_cache(dataset):
    buffer = bytearray(1 << 20)
    for path in dataset.list_paths():
        with path.open("rb") as file:
            while file.readinto(buffer):
                pass


def evict_page_cache(path):
    """Drop a file from this machine's page cache. A hypervisor or disk controller may still cache it."""
    with path.open("rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def _compute_key(plans, filler_count, compression, seed):
    """Hash the options, and a sample file that changes with the generator's output."""
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "sample.root")
        generator.write_file(
            path, seed=seed, file_index=0, event_count=100, filler_count=min(filler_count, 40), compression=compression
        )
        return hashlib.sha256(path.read_bytes() + repr((plans, filler_count)).encode()).hexdigest()[:8]


def prepare_dataset(data_directory, name, sites, *, filler_count=0, compression="zstd", **plan_options):
    """Generate a data set, unless an earlier run has completed the same one."""
    plans = generator.plan_files(sites, name, **plan_options)
    key = _compute_key(plans, filler_count, compression, plan_options["seed"])
    directory = Path(data_directory, f"{name}-{key}").resolve()
    roots = {site: directory / site for site in sites}
    if not (marker := directory / "complete").exists():
        print(f"generating {plan_options['file_count']} files in {directory}", flush=True)
        for root in roots.values():
            root.mkdir(parents=True, exist_ok=True)
        generator.generate_dataset(roots, name, filler_count=filler_count, compression=compression, **plan_options)
        marker.touch()
    return Dataset(name, roots, [EventRange(name, plan.name, 0, plan.event_count) for plan in plans])
