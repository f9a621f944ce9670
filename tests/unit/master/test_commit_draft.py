import asyncio

import numpy as np
import pytest

from livehist import Column
from livehist.master.queries.commit_draft import MAX_BLOB_COUNT, DraftBuilder, SiteBatch
from livehist.master.queries.total import Total
from livehist.merging.store import ResultStore
from tests.unit.output_samples import create_partial, decode_encoded, encode_partial, transmit_partial


def create_batch(rank, row_count=1):
    return transmit_partial(create_partial({"sum": np.ones(40_000), "ranks": Column(np.full(row_count, rank))}, rank))


async def build_draft(previous, blob_count, ranks):
    builder = DraftBuilder(results := ResultStore(), "query")
    for rank in ranks:
        builder.batches.append(SiteBatch(encode_partial(create_batch(rank)), "site", 10))
        if rank == 2:
            await builder.merge_early()
    total = await Total.from_handle(results, "query", previous)
    await builder.build_draft(
        builder.close(), total, blob_count, is_last=False
    )  # As before the loss of a merge process.
    draft = await builder.build_draft(builder.close(), total, blob_count, is_last=False)
    return draft, await decode_encoded(draft.content)


@pytest.mark.parametrize("new_ranks", [[1], [1, 2, 3]])
@pytest.mark.parametrize(
    ("saved_row_count", "blob_count", "is_checkpoint"), [(1, 1, True), (10**6, 1, False), (10**6, MAX_BLOB_COUNT, True)]
)
def test_batches_are_in_the_total_and_the_blob_once(saved_row_count, blob_count, is_checkpoint, new_ranks):
    previous, all_ranks = create_batch(0, saved_row_count), [0, *new_ranks]
    draft, blob = asyncio.run(build_draft(previous, blob_count, new_ranks))
    assert draft.is_checkpoint == is_checkpoint
    assert draft.event_count_by_site == {"site": 10 * len(new_ranks)}
    for partial, ranks in ((previous, [0]), (draft.total.handle, all_ranks), (blob, all_ranks[not is_checkpoint :])):
        outputs = partial.outputs.to_user()
        assert list(partial.coverage) == ranks
        assert (outputs["sum"] == len(ranks)).all()
        assert np.array_equal(outputs["ranks"], np.repeat(ranks, [1 if rank else saved_row_count for rank in ranks]))
