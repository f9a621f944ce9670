"""The plan in a view that an earlier release has pickled."""

import itertools
from typing import Any

import numpy as np
from pyroaring import BitMap

from livehist.model.file_table import FileTable
from livehist.model.partitions import PartitionTypes
from livehist.model.plan_rows import HAS_MOMENTS, DatasetProperties


def convert_pickled_plan(state: dict[str, Any]) -> dict[str, Any]:
    """Such a plan has a list of files, and of each one's data set. Only views use it, so it needs no probes."""
    names, rows = state["_dataset_names"], state["_rows"]
    numbers = np.array(list(map({name: number for number, name in enumerate(names)}.get, state["_datasets"])), int)
    offsets, dataset_numbers = numbers.searchsorted(np.arange(len(names) + 1)), numbers[rows[:, 0]]
    rows[:, 0] -= offsets[dataset_numbers]
    files = state["_files"]
    return {name: state[name] for name in ("dataset_sizes", "all_chunks", "total_event_count", "_rows", "_ranks")} | {
        "shared_files": state.get("shared_files", frozenset()),
        "cut_chunks": BitMap(),
        "_datasets": [DatasetProperties(name, PartitionTypes()) for name in names],
        "_tables": [FileTable.from_ordered_files(files[start:stop]) for start, stop in itertools.pairwise(offsets)],
        "_dataset_numbers": dataset_numbers,
        "_flags": state["_has_moments"] * np.uint8(HAS_MOMENTS),
    }
