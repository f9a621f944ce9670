"""The files. All have the same events, so the expected outputs of any coverage follow from one file's."""

import shutil
import uuid
from unittest import mock

import awkward as ak
import numpy as np
import uproot

COLLECTION_COUNT = 40
FIELD_COUNT = 10
MEAN_OBJECT_COUNT = 42
CLUSTER_SIZE = 625  # Events. They take about 30 MB, like a cluster that ROOT writes by default.
MAX_SITE_COUNT = 6
DATASET = "large"
FILES_PER_WORKER = 20_000 / 600
_UUID = uuid.UUID("6c697665-6869-7374-2066-756c6c730000")
_TIMESTAMP = 25 << 26 | 1 << 22 | 1 << 17  # 2020-01-01 as a TDatime.


def generate_collection(cluster_index, collection_index):
    """Return the events' object counts, and a row of float32 values per field. Each value's last byte is 0."""
    rng = np.random.default_rng([cluster_index, collection_index])
    counts = rng.poisson(MEAN_OBJECT_COUNT, CLUSTER_SIZE)
    values = rng.random((FIELD_COUNT, counts.sum()), np.float32)
    values.view(np.uint32)[...] &= 0xFFFFFF00
    return counts, values


def _generate_cluster(cluster_index):
    collections = {}
    for index in range(COLLECTION_COUNT):
        counts, values = generate_collection(cluster_index, index)
        collections[f"C{index:02}"] = ak.unflatten(ak.zip({f"f{i}": row for i, row in enumerate(values)}), counts)
    return collections


def _write_first_source(path, cluster_count):
    """Its bytes are the same on every machine, as those of replicas must be."""
    types = {name: array.type.content for name, array in _generate_cluster(0).items()}
    with (
        mock.patch.object(uproot._util, "datetime_to_code", lambda _: _TIMESTAMP),
        uproot.recreate(path, compression=uproot.ZSTD(1), uuid_function=lambda: _UUID) as file,
    ):
        tree = file.mktree("Events", types, initial_basket_capacity=cluster_count + 1)
        for index in range(cluster_count):
            tree.extend(_generate_cluster(index))


def write_sources(directory, event_count, source_count):
    """Return the paths of `source_count` files that differ only in their UUID. Existing ones are kept."""
    directory.mkdir(parents=True, exist_ok=True)
    paths = [directory / f"events{event_count}-{index}.source" for index in range(source_count)]
    temporary_path = directory / "unfinished.source"
    for index, path in enumerate(paths):
        if path.exists():
            continue
        if index == 0:
            _write_first_source(temporary_path, event_count // CLUSTER_SIZE)
        else:
            shutil.copyfile(paths[0], temporary_path)
            with temporary_path.open("r+b") as file:
                header = file.read(512).replace(_UUID.bytes, uuid.UUID(int=_UUID.int + index).bytes)
                file.seek(0)
                file.write(header)
        temporary_path.rename(path)
    return paths


def count_sites(worker_count):
    return max(count for count in range(1, MAX_SITE_COUNT + 1) if worker_count % count == 0)


def format_file_name(file_index):
    return f"{DATASET}/part{file_index:06}.root"


def parse_file_index(name):
    return int(name.removesuffix(".root")[-6:])


def list_holders(file_index, worker_count, is_spread=False):
    """Return the indexes of the two workers that store a file. Workers are numbered site by site.

    The second replicas of one worker's files are spread over the workers at its position in the other sites, so the
    workers form closed groups of six. With `is_spread`, they also go to the other workers of those sites.
    """
    site_count = count_sites(worker_count)
    position, owner = divmod(file_index, worker_count)
    site_distance = 1 + position % max(1, site_count - 1)
    site_size = worker_count // site_count
    site_index = (owner // site_size + site_distance) % site_count
    return owner, site_index * site_size + (owner + is_spread * (position + position // 5)) % site_size


def link_files(root, sources, worker_index, worker_count, file_count, is_spread=False):
    """Give a worker its names of the data set, as hard links."""
    shutil.rmtree(root / DATASET, ignore_errors=True)
    (root / DATASET).mkdir(parents=True)
    for index in range(file_count):
        if worker_index in list_holders(index, worker_count, is_spread):
            (root / format_file_name(index)).hardlink_to(sources[sum(divmod(index, worker_count)) % len(sources)])
