"""The divisions of simulated chunks into subchunks."""

import functools
from random import Random

from pyroaring import BitMap

from livehist.model.subchunks import PLAN_INDEX_MASK, find_division, get_depth

DIVISION_SEEDS = range(5_000_000, 6_000_000)


@functools.lru_cache(10_000)
def _build_subchunk(plan, index):
    return plan.build_chunks(BitMap([index]))[0]


def get_chunk(query, index):
    return _build_subchunk(query.plan, index) if get_depth(index) else query.plan.chunks[index]


def get_plan_index(index):
    """A subchunk has the costs of its plan's chunk."""
    return index & PLAN_INDEX_MASK


def get_defect(query, index):
    """Outputs of the wrong schema would merge with each other, so only the first subchunk has them."""
    defect = query.defects.get(plan_index := get_plan_index(index))
    return None if defect == "schema" and get_chunk(query, index).start > get_chunk(query, plan_index).start else defect


def list_all_chunks(query, *bitmaps):
    """Return the chunks of `query` after the divisions that have given those in `bitmaps`."""
    division = find_division(query.plan.all_chunks, BitMap().union(BitMap(), *bitmaps))
    return (query.plan.all_chunks - division.divided) | division.subchunks


def draw_depth(world, host, chunk):
    """Divisions by time differ between workers, so two holders of a chunk often disagree."""
    if world.scenario.seed not in DIVISION_SEEDS:
        return 0
    depths = [0] * 12 + [1] if get_depth(chunk.index) else [0, 0, 0, 1, 2]
    depth = Random(f"{host.name} {chunk.index} {world.scenario.seed}").choice(depths)
    return min(depth, chunk.count_possible_halvings())
