"""A view that an earlier release has pickled contains a plan without the later attributes."""

import pickle

from livehist.model.chunks import ChunkPlan
from livehist.model.files import FileRecord


def test_plan_of_an_earlier_release_lists_its_chunks():
    plan = ChunkPlan({name: [FileRecord(name, "Events", 1, 10, name.encode(), (0, 10), ("root",))] for name in "ab"})
    expected = plan.build_chunks(plan.all_chunks)
    for name in ("shared_files", "_partition_types", "_empty_file_shares", "_version"):
        delattr(plan, name)
    loaded = pickle.loads(pickle.dumps(plan))
    assert (loaded.chunks, loaded.shared_files) == (expected, frozenset())
