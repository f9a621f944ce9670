"""Generated data sets that are kept between benchmark runs."""

import hashlib
import inspect
import tempfile
from pathlib import Path
from typing import NamedTuple

from livehist import EventRange
from livehist.events import generator, generator_sampling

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


def prepare_dataset(data_directory, name, sites, *, filler_count=0, **plan_options):
    """Generate a data set, unless a run with the same options and generator source has completed it."""
    key = repr(
        (sites, filler_count, sorted(plan_options.items()), *map(inspect.getsource, (generator, generator_sampling)))
    )
    directory = Path(data_directory, f"{name}-{hashlib.sha256(key.encode()).hexdigest()[:8]}").resolve()
    roots = {site: directory / site for site in sites}
    if not (marker := directory / "complete").exists():
        print(f"generating {plan_options['file_count']} files in {directory}", flush=True)
        for root in roots.values():
            root.mkdir(parents=True, exist_ok=True)
        generator.generate_dataset(roots, name, filler_count=filler_count, **plan_options)
        marker.touch()
    plans = generator.plan_files(sites, name, **plan_options)
    return Dataset(name, roots, [EventRange(name, plan.name, 0, plan.event_count) for plan in plans])
