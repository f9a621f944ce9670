"""Seeded NanoAOD-like ROOT files.

With the same library versions, equal arguments give byte-identical files on every machine, so each machine can
write its own part of a data set, replicas included.
"""

import copy
import datetime
import functools
import io
import itertools
import os
import random
import shutil
import struct
import threading
import uuid
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple
from unittest import mock

import awkward as ak
import cachetools
import loky
import numpy as np
import uproot

from livehist.errors import InvalidRequestError
from livehist.testing.generator_sampling import sample_events

# Takes a generator, the first event number and the event count, and returns the branches.
ClusterSampler = Callable[[np.random.Generator, int, int], dict[str, Any]]

TREE_NAME = "Events"
WIDE_FILLER_COUNT = 976  # 1,000 branches in total
DEFAULT_CLUSTER_SIZE = 50_000
DEFAULT_MEAN_JET_COUNT = 3.4
MAX_EVENT_COUNT = 20_000_000  # A file is built in memory.

_CODECS = {
    "zstd": uproot.ZSTD(5),
    "zstd-fast": uproot.ZSTD(1),
    "zlib": uproot.ZLIB(1),
    "lzma": uproot.LZMA(1),
    "lz4": uproot.LZ4(4),
    "none": None,
}
_TIMESTAMP = uproot._util.datetime_to_code(datetime.datetime(2020, 1, 1))
_TEMPLATE_UUID = uuid.UUID(bytes=b"livehist-samples")
_HEADER_SIZE = 512  # Covers the file header and the top directory, which hold the UUID.
_uproot_patch_lock = threading.Lock()


class FilePlan(NamedTuple):
    file_index: int
    name: str
    event_count: int
    mean_jet_count: float
    sites: list[str]


def _check_range(name: str, value: float, minimum: float, maximum: float) -> None:
    if not minimum <= value <= maximum:
        raise InvalidRequestError(f"{name} must be between {minimum} and {maximum}, not {value}")


def _create_codec(compression: str) -> Any:
    """Return an uproot codec that compresses repeated baskets, those of the fillers, only once."""
    if compression not in _CODECS:
        raise InvalidRequestError(f"compression must be one of {', '.join(_CODECS)}, not {compression!r}")
    if (codec := copy.copy(_CODECS[compression])) is not None:
        codec.compress = functools.lru_cache(maxsize=128)(_CODECS[compression].compress)
    return codec


@cachetools.cached(cachetools.LRUCache(4), key=lambda *arguments: str(arguments))
def _create_template(types: dict[str, ak.types.Type], basket_capacity: int) -> tuple[io.BytesIO, Any]:
    """Return an in-memory file with an empty tree. It is cached because `mktree` is quadratic in the branch count."""
    stream = io.BytesIO()
    file = uproot.recreate(stream, uuid_function=lambda: _TEMPLATE_UUID)
    return stream, file.mktree(TREE_NAME, types, initial_basket_capacity=basket_capacity)


def _copy_template(sample_cluster: ClusterSampler, basket_capacity: int) -> tuple[io.BytesIO, Any]:
    branches = sample_cluster(np.random.default_rng(0), 0, 0)
    types = {name: ak.type(values).content for name, values in branches.items()}
    template_stream, template_tree = _create_template(types, basket_capacity)
    stream = io.BytesIO(template_stream.getvalue())
    # `deepcopy` supports neither the sink nor the `Struct` constants that the tree refers to.
    memo: dict[int, Any] = {id(v): v for v in vars(uproot.models.TLeaf).values() if isinstance(v, struct.Struct)}
    memo[id(template_tree.file.sink)] = uproot.sink.file.FileSink(stream)
    return stream, copy.deepcopy(template_tree, memo)


def _get_temporary_path(path: Path) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    return path.with_name(f".{path.name}.{os.getpid()}.tmp")


def write_file(
    path: str | Path,
    *,
    seed: int,
    file_index: int,
    event_count: int,
    filler_count: int = 0,
    cluster_size: int = DEFAULT_CLUSTER_SIZE,
    compression: str = "zstd",
    mean_jet_count: float = DEFAULT_MEAN_JET_COUNT,
) -> None:
    """Atomically write a tree "Events" of 24 + `filler_count` branches, with one basket per `cluster_size` entries.

    The `event` branch is `file_index * 2**32 + entry`, which is unique in a data set.
    """
    _check_range("filler_count", filler_count, 0, 5_000)
    _check_range("mean_jet_count", mean_jet_count, 0, 50)
    sample_cluster = functools.partial(sample_events, filler_count=filler_count, mean_jet_count=mean_jet_count)
    write_tree(path, sample_cluster, seed, file_index, event_count, cluster_size, compression)


def write_tree(
    path: str | Path,
    sample_cluster: ClusterSampler,
    seed: int,
    file_index: int,
    event_count: int,
    cluster_size: int,
    compression: str,
    basket_capacity: int = 10,
) -> None:
    _check_range("seed", seed, 0, 2**64 - 1)
    _check_range("file_index", file_index, 0, 2**31 - 1)
    _check_range("event_count", event_count, 0, MAX_EVENT_COUNT)
    _check_range("cluster_size", cluster_size, 1, MAX_EVENT_COUNT)
    codec = _create_codec(compression)
    with _uproot_patch_lock, mock.patch.object(uproot._util, "datetime_to_code", lambda _: _TIMESTAMP):
        stream, tree = _copy_template(sample_cluster, basket_capacity)
        tree.compression = tree.file.compression = codec
        for start in range(0, event_count, cluster_size):
            rng = np.random.default_rng([seed, file_index, start])
            size = min(cluster_size, event_count - start)
            tree.extend(sample_cluster(rng, (file_index << 32) + start, size))
    with stream.getbuffer() as content:
        file_uuid = uuid.uuid5(_TEMPLATE_UUID, f"{seed} {file_index} {event_count} {len(content)}")
        content[:_HEADER_SIZE] = bytes(content[:_HEADER_SIZE]).replace(_TEMPLATE_UUID.bytes, file_uuid.bytes)
        temporary_path = _get_temporary_path(Path(path))
        temporary_path.write_bytes(content)
    temporary_path.replace(path)


def plan_files(
    sites: Sequence[str],
    name: str,
    *,
    file_count: int,
    event_count: int,
    seed: int = 1,
    size_spread: float = 0.0,
    jet_spread: float = 0.0,
    placement_skew: float = 0.0,
    replica_fraction: float = 0.0,
) -> list[FilePlan]:
    """Return the size and sites of every file of a data set. `generate_dataset` describes the parameters."""
    _check_range("the number of sites", len(sites), 1, 10_000)
    _check_range("file_count", file_count, 1, 1_000_000)
    _check_range("event_count", event_count, 0, MAX_EVENT_COUNT // 2)
    _check_range("size_spread", size_spread, 0, 1)
    _check_range("jet_spread", jet_spread, 0, 1)
    _check_range("placement_skew", placement_skew, 0, 10)
    _check_range("replica_fraction", replica_fraction, 0, 1)
    sites = sorted(sites)
    shares = list(itertools.accumulate(round(1e6 / (rank + 1) ** placement_skew) for rank in range(len(sites))))
    site_indexes = np.searchsorted(shares, (np.arange(file_count) + 0.5) * shares[-1] / file_count).tolist()
    rng = random.Random(seed)
    plans = []
    for file_index, site_index in enumerate(site_indexes):
        size_factor, jet_factor = (1 + spread * (2 * rng.random() - 1) for spread in (size_spread, jet_spread))
        replica_index = (site_index + 1 + int(rng.random() * (len(sites) - 1))) % len(sites)
        is_replicated = rng.random() < replica_fraction and replica_index != site_index
        plans.append(
            FilePlan(
                file_index,
                f"{name}/events_{file_index:06d}.root",
                max(min(event_count, 1), round(event_count * size_factor)),
                DEFAULT_MEAN_JET_COUNT * jet_factor,
                [sites[site_index], sites[replica_index]] if is_replicated else [sites[site_index]],
            )
        )
    return plans


def _select_shard(
    plans: list[FilePlan], roots: Mapping[str, str | Path | None], shard: tuple[int, int]
) -> list[tuple[FilePlan, list[Path]]]:
    """Assign each site's files to the shards round-robin, and return the paths that `shard` writes."""
    shard_index, shard_count = shard
    _check_range("the shard index", shard_index, 0, shard_count - 1)
    counters = {site: itertools.count() for site in roots}
    selected = []
    for plan in plans:
        shard_roots = [roots[site] for site in plan.sites if next(counters[site]) % shard_count == shard_index]
        if paths := [Path(root, plan.name) for root in shard_roots if root is not None]:
            selected.append((plan, paths))
    return selected


def _write_replicas(task: tuple[FilePlan, list[Path]], **options: Any) -> None:
    plan, (path, *replica_paths) = task
    write_file(
        path, file_index=plan.file_index, event_count=plan.event_count, mean_jet_count=plan.mean_jet_count, **options
    )
    for replica_path in replica_paths:
        shutil.copyfile(path, _get_temporary_path(replica_path)).replace(replica_path)


def generate_dataset(
    roots: Mapping[str, str | Path | None],
    name: str,
    *,
    file_count: int,
    event_count: int,
    filler_count: int = 0,
    seed: int = 1,
    size_spread: float = 0.0,
    jet_spread: float = 0.0,
    placement_skew: float = 0.0,
    replica_fraction: float = 0.0,
    cluster_size: int = DEFAULT_CLUSTER_SIZE,
    compression: str = "zstd",
    shard: tuple[int, int] = (0, 1),
    process_count: int | None = None,
) -> list[str]:
    """Write files under `roots[site]/name/`, and return the logical names of those written.

    A site whose root is None gets its share of the files, which another machine writes. `shard=(i, n)` writes every
    n-th file of each site. A file's event count and mean jet count vary uniformly by the fractions `size_spread` and
    `jet_spread`. The k-th site in alphabetical order gets a share proportional to `k ** -placement_skew`, and
    `replica_fraction` of the files are also at a second site.
    """
    plans = plan_files(
        list(roots),
        name,
        file_count=file_count,
        event_count=event_count,
        seed=seed,
        size_spread=size_spread,
        jet_spread=jet_spread,
        placement_skew=placement_skew,
        replica_fraction=replica_fraction,
    )
    tasks = _select_shard(plans, roots, shard)
    write_replicas = functools.partial(
        _write_replicas, seed=seed, filler_count=filler_count, cluster_size=cluster_size, compression=compression
    )
    if process_count is None:
        # Starting a process costs about as much as writing 400,000 events.
        process_count = min(loky.cpu_count(), len(tasks) * (event_count + 200 * filler_count + 5_000) // 400_000)
    if min(process_count, len(tasks)) <= 1:
        for task in tasks:
            write_replicas(task)
    else:
        # Unlike multiprocessing, loky neither forks a threaded caller nor runs the caller's main module again.
        with loky.ProcessPoolExecutor(min(process_count, len(tasks)), env={"OPENBLAS_NUM_THREADS": "1"}) as pool:
            list(pool.map(write_replicas, tasks))
    return [plan.name for plan, _ in tasks]
