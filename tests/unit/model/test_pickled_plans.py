"""A view that an earlier release has pickled contains a plan with lists of files."""

import pickle

import numpy as np
from pyroaring import BitMap

from livehist.model.chunks import ChunkPlan
from livehist.model.files import FileRecord

FILES = [FileRecord(name, "Events", 1, 10, name.encode(), (0, 10), ("root",)) for name in "abc"]


def test_plan_of_an_earlier_release_lists_its_ranges():
    plan = ChunkPlan.__new__(ChunkPlan)
    vars(plan).update(
        _dataset_names=["dy", "empty", "tt"],
        _files=FILES,
        _datasets=["dy", "tt", "tt"],
        _rows=np.array([[2, 0, 4, 4], [0, 0, 10, 10], [1, 0, 10, 10]]),
        _ranks=np.array([2, 0, 1]),
        _has_moments=np.array([True, True, False]),
        dataset_sizes={"dy": 10, "empty": 0, "tt": 20},
        all_chunks=BitMap(range(3)),
        total_event_count=24,
    )
    loaded = pickle.loads(pickle.dumps(plan))
    assert loaded.list_ranges(loaded.all_chunks) == [("dy", "a", 0, 10), ("tt", "b", 0, 10), ("tt", "c", 0, 4)]
    assert [(chunk.dataset, chunk.has_moments) for chunk in loaded.chunks] == [
        ("tt", True),
        ("dy", True),
        ("tt", False),
    ]
    assert loaded.shared_files == frozenset()


def test_pickled_plan_has_the_same_chunks():
    plan = ChunkPlan({"dy": FILES[:2], "tt": FILES[1:]}, chunk_size=4, max_events=15)
    assert pickle.loads(pickle.dumps(plan)).chunks == plan.chunks
