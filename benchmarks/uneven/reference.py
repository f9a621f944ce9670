"""Compute each analysis's checksum of each block, with stock awkward and hist and without livehist's reader."""

import argparse
import functools
import json
from pathlib import Path

import loky

from benchmarks.uneven.blocks import flatten_collections, sample_pool
from benchmarks.uneven.checksums import compute_checksum
from benchmarks.uneven.edits import build_edited_analysis
from benchmarks.uneven.layout import BLOCK_SIZE, HEAVY_BLOCKS
from livehist.environment.profile import build_profile_environment

DEFAULT_ANALYSES = ("scan", "dimuon", "medium", "regions", "variations", "combinatorics", "typical", "variations_200mb")


def compute_block_checksum(name, seed, block):
    events = flatten_collections(sample_pool(seed)[block * BLOCK_SIZE : (block + 1) * BLOCK_SIZE])
    return compute_checksum(build_edited_analysis(name)(events))


def write_checksums(path, names, seed, process_count):
    with loky.ProcessPoolExecutor(process_count, env=build_profile_environment()) as pool:
        checksums = {
            name: list(pool.map(functools.partial(compute_block_checksum, name, seed), range(HEAVY_BLOCKS.stop)))
            for name in names
        }
    path.write_text(json.dumps(checksums))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="a .json file")
    parser.add_argument("--analyses", nargs="+", default=DEFAULT_ANALYSES)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    write_checksums(arguments.output, arguments.analyses, arguments.seed, arguments.processes)


if __name__ == "__main__":
    main()
