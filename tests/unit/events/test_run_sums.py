"""Shares of per-file sums, and the chunks of files without entries."""

import itertools
import math
from fractions import Fraction

import awkward as ak
import numpy as np
import pytest
import uproot

import livehist
from livehist.events.run_sums import compute_share
from livehist.model.chunks import ChunkPlan
from livehist.model.files import FileRecord


@pytest.mark.parametrize("total", [0.0, 0.1, -1234.5678, 1.7e308, 5e-324, 7, -3, 2**62 + 1])
def test_shares_of_any_partition_add_up_exactly(total):
    generator = np.random.default_rng(1)
    for entry_count in (0, 1, 7, 1_000_003):
        boundaries = [0, *sorted(set(generator.integers(0, entry_count + 1, 20).tolist()) - {0, entry_count})]
        ranges = itertools.pairwise([*boundaries, entry_count])
        shares = [compute_share(total, start, stop, entry_count) for start, stop in ranges]
        assert sum(map(Fraction, shares)) == Fraction(total)
        assert {type(share) for share in shares} == {type(total)}


def test_share_of_a_non_finite_sum_is_not_finite():
    assert math.isnan(compute_share(math.nan, 0, 1, 2))


@pytest.mark.parametrize(("limits", "expected_count"), [({}, 20), ({"fraction": 0.5}, 10), ({"sample": 0.1}, 2)])
def test_limits_select_the_same_fraction_of_empty_files(limits, expected_count):
    files = [FileRecord(f"{index:02}", "Events", 1, size, b"", (0, size)) for index, size in enumerate([0, 50] * 20)]
    plan, default_plan = ChunkPlan({"a": files}, empty_files=True, **limits), ChunkPlan({"a": files}, **limits)
    assert len({chunk.file.name for chunk in plan.chunks if chunk.start == chunk.stop}) == expected_count
    assert plan.list_ranges(plan.all_chunks)[:-expected_count] == default_plan.list_ranges(default_plan.all_chunks)


def test_run_with_an_empty_list_and_no_weight_adds_nothing(tmp_path):
    runs = ak.Array({"weight": [10.0, 0.0], "scales": [[1.0, 2.0], []]})
    for name, file_runs in {"merged": runs, "empty": runs[1:]}.items():
        with uproot.recreate(tmp_path / f"{name}.root") as file:
            file.mktree("Events", {"x": np.arange(3)})
            file.mktree("Runs", {field: file_runs[field] for field in runs.fields})
    view = livehist.run_local(lambda events: livehist.sum_runs(events, "scales", weight="weight"), tmp_path / "*.root")
    assert view.outputs.tolist() == [10, 20]
