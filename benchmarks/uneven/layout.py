"""The sizes, contents and replicas of the uneven files. They depend only on the seed and the number of workers."""

from pathlib import Path
from typing import NamedTuple

import numpy as np

SITE_COUNT = 6
SITE_WEIGHTS = 0.55 ** np.arange(SITE_COUNT)  # The first site stores about 12 times as much as the last.
FILES_PER_WORKER = 2_000 / 60
BLOCK_SIZE = 1_000
ORDINARY_BLOCKS = range(200)
HEAVY_BLOCKS = range(200, 220)
MEAN_BLOCKS_PER_FILE = 40
BLOCK_COUNT_RANGE = (2, 400)
HEAVY_FILE_FRACTION = 0.02
REPLICA_COUNT_PROBABILITIES = (0.5, 0.3, 0.2)


class FilePlan(NamedTuple):
    blocks: np.ndarray
    workers: list[int]


class Layout(NamedTuple):
    seed: int
    worker_count: int
    file_count: int

    @classmethod
    def from_arguments(cls, arguments):
        return cls(arguments.seed, arguments.workers, arguments.files or round(arguments.workers * FILES_PER_WORKER))

    @property
    def workers_per_site(self):
        return self.worker_count // SITE_COUNT

    def plan_file(self, file_index):
        rng = np.random.default_rng([self.seed, file_index])
        block_count = round(np.clip(MEAN_BLOCKS_PER_FILE * rng.lognormal(-0.5, 1), *BLOCK_COUNT_RANGE))
        pool = HEAVY_BLOCKS if rng.random() < HEAVY_FILE_FRACTION else ORDINARY_BLOCKS
        replica_count = 1 + rng.choice(3, p=REPLICA_COUNT_PROBABILITIES)
        sites = rng.choice(SITE_COUNT, replica_count, replace=False, p=SITE_WEIGHTS / SITE_WEIGHTS.sum())
        workers = sites * self.workers_per_site + rng.integers(self.workers_per_site, size=replica_count)
        return FilePlan(rng.integers(pool.start, pool.stop, block_count), workers.tolist())


def add_layout_arguments(parser):
    parser.add_argument("--workers", type=int, required=True, help=f"a multiple of {SITE_COUNT}")
    parser.add_argument("--files", type=int, help="default: 2,000 per 60 workers")
    parser.add_argument("--seed", type=int, default=1)


def format_file_name(file_index):
    return f"uneven/events_{file_index:06d}.root"


def parse_file_index(name):
    return int(Path(name).stem.removeprefix("events_"))


def get_worker_root(directory, worker_index):
    return directory / f"worker{worker_index}"
