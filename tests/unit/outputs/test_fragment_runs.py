import numpy as np
import pytest

from livehist.errors import ProtocolError
from livehist.outputs.nodes.base import FragmentRun
from livehist.outputs.nodes.ranks import RankMap, map_ranks
from livehist.outputs.partial import merge_partials
from livehist.outputs.tree import Outputs
from tests.unit.output_samples import create_partial, transmit_partial


def sum_lists(items_by_rank):
    partials = [create_partial(items, rank) for rank, items in items_by_rank.items()]
    halves = (transmit_partial(merge_partials(half)) for half in (partials[::2], partials[1::2]))
    return transmit_partial(merge_partials(halves))


def test_short_lists_share_fragments_and_keep_their_order():
    ranks = np.random.default_rng(0).permutation(4000).tolist()
    total = sum_lists({rank: [rank, "x" * 300 * (rank % 1000 == 0)] for rank in ranks})
    assert len(total.outputs.root.fragments) < 20
    assert total.outputs.to_user()[::2] == list(range(4000))


def test_size_is_independent_of_the_runs():
    partials = [create_partial([rank], rank) for rank in range(10)]
    expected_size = sum(partial.outputs.root.get_size() for partial in partials)
    assert sum_lists({rank: [rank] for rank in range(10)}).outputs.root.get_size() == expected_size


def test_ranks_within_a_run_are_mapped():
    root = sum_lists({rank: [rank] for rank in range(4)}).outputs.root
    mapped = map_ranks(root, RankMap(np.array([0, 2]), np.array([2, -2])))
    assert len(mapped.fragments) == 1
    assert Outputs(mapped).to_user() == [2, 3, 0, 1]


@pytest.mark.parametrize("removed_count", [1, 10])
def test_truncated_run_is_refused(removed_count):
    [run] = sum_lists({0: [0], 1: [1]}).outputs.root.fragments
    with pytest.raises(ProtocolError, match="run of fragments"):
        list(FragmentRun(0, run.data[:-removed_count]).iter_fragments())
