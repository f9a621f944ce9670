"""The seeded pool of event blocks from which the uneven files are built."""

import functools

import awkward as ak
import numpy as np

from benchmarks.uneven.layout import BLOCK_SIZE, HEAVY_BLOCKS, ORDINARY_BLOCKS
from livehist.testing.generator_sampling import sample_events

MEAN_JET_COUNTS = ((ORDINARY_BLOCKS, 3.4), (HEAVY_BLOCKS, 10.6))  # A heavy event has 30 times as many trijets.


@functools.cache
def sample_pool(seed):
    """Return the events of all blocks. Collections are lists of records."""
    parts = [
        sample_events(np.random.default_rng([seed, blocks.start]), 0, len(blocks) * BLOCK_SIZE, 0, mean_jet_count)
        for blocks, mean_jet_count in MEAN_JET_COUNTS
    ]
    return ak.concatenate([ak.zip(part, depth_limit=1) for part in parts])


def flatten_collections(events):
    """Return `events` with NanoAOD's field names, such as `Jet_pt`."""
    columns = {}
    for name in events.fields:
        fields = events[name].fields
        columns |= {f"{name}_{field}": events[name][field] for field in fields} if fields else {name: events[name]}
    return ak.zip(columns, depth_limit=1)
