import numpy as np
import pytest

from livehist import Column
from livehist.client.view_contents import ViewContent
from livehist.master.queries.view_content import encode_view_part, start_view
from livehist.master.queries.view_differences import list_other_ranges
from livehist.model.client_messages import ViewHeader
from livehist.outputs.partial import Partial, merge_partials
from tests.unit.output_samples import create_mixed_output, create_partial


def create_column(generator, rank):
    return {"rows": Column(generator.random(generator.integers(100, 20_000))), "count": 1}


def create_arrays(generator, rank):
    return {f"sample{rank % 20}": {"long": generator.random(40_000), "short": generator.random(3000)}}


def create_everything(generator, rank):
    return create_mixed_output(rank) | {"other": create_column(generator, rank)}


def encode_total(create_output, ranks):
    partials = (create_partial(create_output(np.random.default_rng(rank), rank), rank) for rank in ranks)
    index, buffers = encode_view_part(start_view([merge_partials(partials)], None, 1 << 30), 0)
    return index, b"".join(buffers)


def transmit_view(base_index, base_content, index, content):
    """Return the restored content, and the size of the payload."""
    header = ViewHeader(None, content_id=index.content_id, copies=index.list_copies(base_index))
    payload = b"".join(list_other_ranges(memoryview(content), header.copies))
    content = ViewContent(base_index.content_id, [base_content]).apply_difference(header, [payload])
    return b"".join(content.parts), len(payload)


@pytest.mark.parametrize("create_output", [create_column, create_arrays, create_everything])
@pytest.mark.parametrize("seed", range(3))
def test_watcher_gets_little_more_than_the_new_chunks_whatever_the_merge_order(create_output, seed):
    generator = np.random.default_rng(seed)
    ranks = generator.permutation(42).tolist()
    base = encode_total(create_output, ranks[:40])
    index, content = encode_total(create_output, generator.permutation(ranks).tolist())
    restored, payload_size = transmit_view(*base, index, content)
    assert restored == content
    assert payload_size < 0.15 * len(content)
    assert list(Partial.decode(restored).coverage) == list(range(42))


def test_unrelated_base_gives_the_whole_content():
    index, content = encode_total(create_arrays, [1, 2])
    assert transmit_view(*encode_total(create_column, range(9)), index, content) == (content, len(content))
