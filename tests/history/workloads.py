"""The files, and what each user submits."""

import functools
import math
from dataclasses import dataclass, field
from typing import NamedTuple

from livehist.testing.generator import write_file
from tests.history import analyses
from tests.history.analyses import process_large, process_spectrum
from tests.history.records import format_file_name

REPLICA_COUNT_BY_DIRECTORY = {"single": 1, "replicated": 2}
SMALL_EVENTS_PER_FILE = 2000
SMALL_CHUNK_SIZE = 500
SMALL_FILES_PER_WORKER = 8
LONG_FILES_PER_WORKER = 30
HUNGRY_CHUNK_BYTES = 3_000_000_000  # An executor of a 4 GiB worker has 2.5 GiB.
# The requests that a user makes during successive queries. "resume" follows once the query has ended.
CONTROL_CYCLE = ((), ("stop", "resume"), (), ("cancel",), ("stop", "resume"), (), ("stop",))


class Dataset(NamedTuple):
    """The files of `directory` with indexes in [first_file, stop_file)."""

    name: str
    directory: str
    first_file: int
    stop_file: int

    def list_file_names(self):
        return [format_file_name(self.directory, index) for index in range(self.first_file, self.stop_file)]


@dataclass(frozen=True)
class User:
    """Submits one query after another, or only one if `is_repeating` is false.

    With `arrival_seconds`, queries instead arrive at random with that mean interval, whether or not others have ended.
    `costs` are arguments of `CombinedAnalysis`. Without `has_chunk_size`, each file is one chunk, which may be divided.
    """

    name: str
    datasets: list[Dataset]
    functions_by_key: dict
    delay_seconds: float = 0.0
    idle_seconds: float = 0.0
    unavailable_timeout: float = 60.0
    is_repeating: bool = True
    writes_skim: bool = False
    writes_friend: bool = False
    arrival_seconds: float | None = None
    sample: float | None = None
    slow_seconds: float = math.inf
    costs: dict = field(default_factory=dict)
    has_chunk_size: bool = True

    def build_analysis(self, derived_name=None, submitted_at=0.0):
        functions_by_key = {"signature": analyses.process_signature, **self.functions_by_key}
        if self.writes_skim:
            functions_by_key["skim"] = functools.partial(analyses.process_skim, derived_name)
        if self.writes_friend:
            functions_by_key["friend"] = functools.partial(analyses.process_friend, derived_name)
        slow_until = submitted_at + self.slow_seconds
        return analyses.CombinedAnalysis(functions_by_key, self.delay_seconds, slow_until=slow_until, **self.costs)


@dataclass(frozen=True)
class Workload:
    file_count: int
    events_per_file: int
    chunk_size: int
    users: list[User]
    has_deadline: bool = False
    published_dataset: Dataset | None = None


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


def build_dividing_user():
    """A whole file takes 12 s."""
    dataset, costs = build_dataset("replicated", 0, 3), {"seconds_per_event": 12 / SMALL_EVENTS_PER_FILE}
    return User("divided", [dataset], {"spectrum": process_spectrum}, costs=costs, has_chunk_size=False)


def build_long_workload(worker_count, seconds, hungry_chunk_bytes=HUNGRY_CHUNK_BYTES, uses_cpu=True):
    """One query with a 20 MB result keeps `worker_count` slots busy for `seconds`, beside open traffic."""
    file_count = LONG_FILES_PER_WORKER * worker_count

    def select_files(directory, divisor):
        return [build_dataset(directory, 0, max(4, file_count // divisor))]

    spectrum = {"spectrum": process_spectrum}
    large = spectrum | {"large": process_large}
    chunk_seconds = seconds * SMALL_CHUNK_SIZE / (LONG_FILES_PER_WORKER * SMALL_EVENTS_PER_FILE)
    long_options = {"costs": {"cpu_seconds": chunk_seconds}} if uses_cpu else {"delay_seconds": chunk_seconds}
    long_options |= {"slow_seconds": seconds, "is_repeating": False, "unavailable_timeout": 45.0}
    hungry_costs = {"bytes_per_event": hungry_chunk_bytes // SMALL_CHUNK_SIZE}
    users = [
        User("long", select_files("replicated", 1), large, **long_options),
        User("large", select_files("replicated", 10), large, arrival_seconds=40.0),
        User("wide", select_files("replicated", 4), spectrum, arrival_seconds=20.0),
        User("sample", select_files("replicated", 4), spectrum, arrival_seconds=20.0, sample=0.25),
        User("short", select_files("replicated", 150), spectrum, arrival_seconds=2.0),
        User("single", select_files("single", 30), spectrum, arrival_seconds=15.0, unavailable_timeout=10.0),
        User("skim", select_files("replicated", 100), {}, 0.2, arrival_seconds=25.0, writes_skim=True),
        User("friend", select_files("replicated", 100), {}, 0.2, arrival_seconds=25.0, writes_friend=True),
        User("hungry", select_files("replicated", 600), {}, arrival_seconds=60.0, costs=hungry_costs),
    ]
    return Workload(file_count, SMALL_EVENTS_PER_FILE, SMALL_CHUNK_SIZE, users, True, *select_files("replicated", 600))


def select_workers(file_index, worker_count, site_count):
    """Return the workers of a file's two replicas, which are at different sites. Workers are numbered site by site."""
    site_size = worker_count // site_count
    round_index, primary = divmod(file_index, worker_count)
    site = (primary // site_size + 1 + round_index % (site_count - 1)) % site_count
    return primary, site * site_size + (primary + round_index) % site_size


def write_small_file(path, file_index):
    write_file(path, seed=3, file_index=file_index, event_count=SMALL_EVENTS_PER_FILE, cluster_size=SMALL_CHUNK_SIZE)


def write_small_shard(root, worker_index, worker_count, site_count, files_per_worker=SMALL_FILES_PER_WORKER):
    """Write one worker's files."""
    for file_index in range(files_per_worker * worker_count):
        holders = select_workers(file_index, worker_count, site_count)
        for directory, replica_count in REPLICA_COUNT_BY_DIRECTORY.items():
            if worker_index in holders[:replica_count]:
                write_small_file(root / format_file_name(directory, file_index), file_index)
