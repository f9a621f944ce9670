import numpy as np
import pytest

from livehist import Column
from livehist.master.queries.commit_draft import MAX_BLOB_COUNT, CommitDraft
from livehist.outputs.partial import Partial
from tests.unit.output_samples import create_partial, transmit_partial


def create_batch(rank, row_count=1):
    return transmit_partial(create_partial({"sum": np.ones(40_000), "ranks": Column(np.full(row_count, rank))}, rank))


@pytest.mark.parametrize(
    ("saved_row_count", "blob_count", "is_checkpoint"), [(1, 1, True), (10**6, 1, False), (10**6, MAX_BLOB_COUNT, True)]
)
def test_batches_are_in_the_total_and_the_blob_once(saved_row_count, blob_count, is_checkpoint):
    previous = create_batch(0, saved_row_count)
    draft = CommitDraft(previous, blob_count)
    draft.set_batches([create_batch(rank) for rank in (1, 2, 3)])
    blob = Partial.decode(b"".join(draft.content))
    assert draft.is_checkpoint == is_checkpoint
    for partial, ranks in ((previous, [0]), (draft.total, [0, 1, 2, 3]), (blob, [0, 1, 2, 3][not is_checkpoint :])):
        outputs = partial.outputs.to_user()
        assert list(partial.coverage) == ranks
        assert (outputs["sum"] == len(ranks)).all()
        assert np.array_equal(outputs["ranks"], np.repeat(ranks, [1 if rank else saved_row_count for rank in ranks]))
