import asyncio

import numpy as np
import pytest

from livehist import Column
from livehist.errors import ProtocolError
from livehist.master.queries.commit_draft import MAX_BLOB_COUNT, DraftBuilder, EarlyDecoder, SiteBatch
from livehist.master.queries.total import Total
from livehist.merging.store import ResultStore
from livehist.merging.transfer import Arrival
from livehist.outputs.partial import Partial
from livehist.tasks import TaskSet
from tests.unit.output_samples import build_encoded, create_partial, decode_encoded, encode_partial, transmit_partial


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


@pytest.mark.parametrize("is_accepted", [True, False])
def test_arriving_batch_is_decoded_for_one_use_unless_it_is_refused(is_accepted):
    async def take_handles(arrival_partial):
        decoder, arrival = EarlyDecoder(ResultStore(), "query"), Arrival(None, arrival_partial)
        decoder.add_arrival(arrival, TaskSet())
        arrival.verdict.set_result(is_accepted)
        await asyncio.sleep(0)
        return [await decoder.take_handle(arrival_partial) for _ in range(2)]

    first, second = asyncio.run(take_handles(encoded := encode_partial(create_batch(1))))
    assert (isinstance(first, Partial), first.coverage, second) == (is_accepted, encoded.coverage, encoded)


def test_malformed_arrival_fails_its_draft():
    async def build_from_arrival():
        results, encoded = ResultStore(), build_encoded([b"malformed"])
        builder = DraftBuilder(results, "query", decoder := EarlyDecoder(results, "query"))
        decoder.add_arrival(Arrival(None, encoded), TaskSet())
        previous = await Total.from_handle(results, "query", Partial())
        await builder.build_draft([SiteBatch(encoded, "site", 10)], previous, 0, is_last=True)

    with pytest.raises(ProtocolError, match="malformed partial"):
        asyncio.run(build_from_arrival())
