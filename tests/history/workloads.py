"""The files, and what each user submits. Both workloads place their files as `benchmarks.scale.shards` does."""

import functools
from dataclasses import dataclass
from typing import NamedTuple

from benchmarks.scale import shards
from benchmarks.workloads import HeavyAnalysis, process_light, process_typical
from livehist.testing.generator import write_file
from tests.history.analyses import CombinedAnalysis, process_large, process_signature, process_skim, process_spectrum

REPLICA_COUNT_BY_DIRECTORY = {"single": 1, "replicated": 2}
SMALL_EVENTS_PER_FILE = 2000
SMALL_CHUNK_SIZE = 500
SMALL_FILES_PER_WORKER = 8
# The requests that a user makes during successive queries. "resume" follows once the query has ended.
CONTROL_CYCLE = ((), ("stop", "resume"), (), ("cancel",), ("stop", "resume"), (), ("stop",))


class Dataset(NamedTuple):
    """The files of `directory` with indexes in [first_file, stop_file)."""

    name: str
    directory: str
    first_file: int
    stop_file: int

    def list_file_names(self):
        return [shards.format_file_name(self.directory, index) for index in range(self.first_file, self.stop_file)]


@dataclass(frozen=True)
class User:
    """Submits one query after another, or only one if `is_repeating` is false."""

    name: str
    datasets: list[Dataset]
    functions_by_key: dict
    delay_seconds: float = 0.0
    idle_seconds: float = 0.0
    unavailable_timeout: float = 60.0
    is_repeating: bool = True
    writes_skim: bool = False

    def build_analysis(self, skim_name=None):
        skim = {"skim": functools.partial(process_skim, skim_name)} if self.writes_skim else {}
        return CombinedAnalysis({"signature": process_signature, **self.functions_by_key, **skim}, self.delay_seconds)


@dataclass(frozen=True)
class Workload:
    file_count: int
    events_per_file: int
    chunk_size: int
    users: list[User]


def build_dataset(directory, first_file, stop_file):
    return Dataset(f"history-{directory}-{first_file}-{stop_file}", directory, first_file, stop_file)


def build_small_workload(file_count):
    spectrum, eighth = {"spectrum": process_spectrum}, file_count // 8
    users = [
        User("replicated", [build_dataset("replicated", 0, file_count)], spectrum, 0.05),
        User("large", [build_dataset("replicated", 0, 2 * eighth)], spectrum | {"large": process_large}, 0.1),
        User("single", [build_dataset("single", 0, 4 * eighth)], spectrum, 0.05, unavailable_timeout=2.0),
        User(
            "mixed",
            [build_dataset("single", 0, eighth // 2), build_dataset("replicated", eighth, 2 * eighth)],
            spectrum,
            idle_seconds=1.0,
        ),
        User("skim", [build_dataset("replicated", 0, eighth)], {}, 0.2, idle_seconds=1.0, writes_skim=True),
    ]
    return Workload(file_count, SMALL_EVENTS_PER_FILE, SMALL_CHUNK_SIZE, users)


def build_scale_workload(file_count, heavy_scale_count):
    def select_files(directory, divisor):
        return [build_dataset(directory, 0, max(1, file_count // divisor))]

    light, typical = {"light": process_light}, {"typical": process_typical}
    heavy = typical | {"heavy": HeavyAnalysis(heavy_scale_count)}
    users = [
        User("heavy", select_files("replicated", 1), heavy, is_repeating=False),
        User("typical", select_files("replicated", 20), typical, idle_seconds=10.0),
        User("light", select_files("replicated", 2), light, idle_seconds=20.0),
        User("short", select_files("replicated", 200), light, idle_seconds=2.0),
        User("single", select_files("single", 20), light, idle_seconds=5.0, unavailable_timeout=10.0),
    ]
    return Workload(file_count, shards.EVENTS_PER_FILE, shards.EVENTS_PER_FILE, users)


def write_small_file(path, file_index):
    write_file(path, seed=3, file_index=file_index, event_count=SMALL_EVENTS_PER_FILE, cluster_size=SMALL_CHUNK_SIZE)


def write_small_shard(root, worker_index, worker_count, site_count):
    """Write one worker's files of the small workload. Workers are numbered site by site."""
    for file_index in range(SMALL_FILES_PER_WORKER * worker_count):
        holders = shards.select_workers(file_index, worker_count, site_count)
        for directory, replica_count in REPLICA_COUNT_BY_DIRECTORY.items():
            if worker_index in holders[:replica_count]:
                write_small_file(root / shards.format_file_name(directory, file_index), file_index)
