"""Write the uneven files of one worker, or of all workers of a local cluster.

A file is a random sequence of blocks from a seeded pool, with the events of each block in a new order. Every basket is
then distinct, but the expected outputs of any coverage follow from those of the pool, without reading a file.
"""

import argparse
import os
import uuid
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import awkward as ak
import loky
import numpy as np
import uproot

from benchmarks.uneven.blocks import flatten_collections, sample_pool
from benchmarks.uneven.layout import (
    BLOCK_SIZE,
    Layout,
    add_layout_arguments,
    format_file_name,
    get_worker_root,
)

CODEC_PROBABILITIES = (
    (uproot.LZMA(1), 0.25),
    (uproot.ZSTD(5), 0.4),
    (uproot.ZLIB(1), 0.15),
    (uproot.LZ4(4), 0.15),
    (None, 0.05),
)
CLUSTER_SIZES = (1_000, 10_000, 50_000)
RNTUPLE_FRACTION = 0.2
_TIMESTAMP = 25 << 26 | 1 << 22 | 1 << 17  # 2020-01-01 as a TDatime.


class Encoding(NamedTuple):
    codec: object
    cluster_size: int
    is_rntuple: bool


def _draw_encoding(rng):
    codecs, probabilities = zip(*CODEC_PROBABILITIES, strict=True)
    codec = codecs[rng.choice(len(codecs), p=probabilities)]
    return Encoding(codec, int(rng.choice(CLUSTER_SIZES)), rng.random() < RNTUPLE_FRACTION)


def write_file(layout, file_index, paths):
    """Write a file to each of `paths`. Its bytes are the same on every machine."""
    rng = np.random.default_rng([layout.seed, file_index, 1])
    encoding = _draw_encoding(rng)
    indexes = layout.plan_file(file_index).blocks[:, None] * BLOCK_SIZE + np.arange(BLOCK_SIZE)
    events = ak.to_packed(sample_pool(layout.seed)[rng.permuted(indexes, axis=1).ravel()])
    events["event"] = np.arange(len(events), dtype=np.uint64) + np.uint64(file_index << 32)
    if encoding.is_rntuple:
        events = flatten_collections(events)
    temporary_path = paths[0].with_suffix(".tmp")
    file_uuid = uuid.UUID(bytes=rng.bytes(16))
    with (
        mock.patch.object(uproot._util, "datetime_to_code", lambda _: _TIMESTAMP),
        uproot.recreate(temporary_path, compression=encoding.codec, uuid_function=lambda: file_uuid) as file,
    ):
        create_tree = file.mkrntuple if encoding.is_rntuple else file.mktree
        tree = create_tree("Events", {name: events[name].type.content for name in events.fields})
        for start in range(0, len(events), encoding.cluster_size):
            cluster = ak.to_packed(events[start : start + encoding.cluster_size])
            tree.extend({name: cluster[name] for name in cluster.fields})
    for path in paths:
        os.link(temporary_path, path)
    temporary_path.unlink()


def write_files(layout, root_by_worker, process_count):
    tasks = []
    for file_index in range(layout.file_count):
        roots = [root_by_worker[worker] for worker in layout.plan_file(file_index).workers if worker in root_by_worker]
        if paths := [path for root in roots if not (path := root / format_file_name(file_index)).exists()]:
            tasks.append((layout, file_index, paths))
    for root in root_by_worker.values():
        (root / format_file_name(0)).parent.mkdir(parents=True, exist_ok=True)
    with loky.ProcessPoolExecutor(process_count, env={"OPENBLAS_NUM_THREADS": "1"}) as pool:
        for future in [pool.submit(write_file, *task) for task in tasks]:
            future.result()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a worker's storage root, or the parent of all roots")
    parser.add_argument("--worker-index", type=int, help="workers are numbered site by site; default: all")
    parser.add_argument("--processes", type=int)
    add_layout_arguments(parser)
    arguments = parser.parse_args()
    if arguments.worker_index is None:
        root_by_worker = {index: get_worker_root(arguments.directory, index) for index in range(arguments.workers)}
    else:
        root_by_worker = {arguments.worker_index: arguments.directory}
    write_files(Layout.from_arguments(arguments), root_by_worker, arguments.processes)


if __name__ == "__main__":
    main()
