import hist
import numpy as np
import pytest
from hist.chunked import ChunkedHist
from pyroaring import BitMap

from livehist.executor.run_sum import RunSum
from livehist.model.chunks import ChunkPlan
from livehist.model.client_messages import OutputSelection
from livehist.model.files import FileRecord
from livehist.model.queries import QueryInfo, QueryOptions, Status
from livehist.model.view import MOMENT_SUMS_KEY
from livehist.outputs.chunk_moments import build_chunk_moments, select_moments
from livehist.outputs.partial import Partial
from livehist.outputs.tree import Outputs


@pytest.mark.parametrize(("bin_index", "expected"), [(0, None), (1, 2), (2, None), (-1, None)])
def test_selected_bin_of_a_growing_axis_is_found_by_its_category(bin_index, expected):
    def fill_categories(*categories):
        return {"h": hist.Hist.new.StrCat([], growth=True).Double().fill(categories)}

    outputs = Outputs.from_user(fill_categories("a", "b", "b"), 0)
    moments = Outputs.from_user({MOMENT_SUMS_KEY: fill_categories("b", "b")}, 0)
    histogram = select_moments(moments, outputs, [OutputSelection(("h",), (bin_index,))]).to_user()[MOMENT_SUMS_KEY][
        "h"
    ]
    assert (None if histogram is None else histogram.sum()) == expected


@pytest.mark.parametrize("seed", range(8))
def test_selection_has_the_estimates_of_the_whole_histogram(seed):
    rng = np.random.default_rng(seed)
    names = ["data", "dy"][: 1 + seed % 2]
    plan = ChunkPlan({name: [FileRecord(f"{name}.root", "Events", 1, 2000, b"", (0, 2000))] for name in names}, 10)
    total = RunSum(names)
    for chunk in plan.build_chunks(BitMap(rng.choice(len(plan.all_chunks), 40, replace=False).tolist())):
        axes = hist.Hist.new.StrCat([], growth=True).Reg(3, 0, 1).StrCat([], growth=True).Int(0, 1, growth=True)
        histogram = axes.Weight() if seed % 4 < 2 else axes.Double()
        regions, counts = rng.choice(["a", "b", str(rng.integers(9))], 10), rng.integers(-1, 2, 10)
        counts[0] = rng.integers(-1, 2) if chunk.has_moments else rng.integers(-3, 4)
        weights = {"weight": rng.exponential(5)} if seed % 4 < 2 else {}
        histogram.fill(chunk.dataset, rng.normal(rng.random(), 0.1, 10), regions, counts, **weights)
        total.add_chunk(chunk, {("h", 1): [None, histogram]})
    partial = total.finish_partial(None)
    event_count = plan.count_events(partial.coverage)
    info = QueryInfo("", "", "", [], QueryOptions(), 0, 0, plan.total_event_count, Status.STOPPED, 1, event_count)
    whole = partial.build_view(info, plan, {}).scaled_outputs["h", 1][1]
    unscaled = partial.outputs.to_user()["h", 1][1]
    assert whole.sum().variance > 1.2 * (plan.total_event_count / event_count) ** 2 * unscaled.variances().sum()
    for _ in range(20):
        items = [
            "keep",
            *(["keep", "sum", "sum", int(rng.integers(size))][rng.integers(4)] for size in whole.shape[1:]),
        ]
        selections = [OutputSelection(("('h', 1)", 1), tuple(items))]
        moments = select_moments(partial.moments, partial.outputs, selections).round()
        selected = Partial(partial.coverage, partial.outputs.select(selections), {}, moments)
        view = Partial.decode(b"".join(selected.encode())).build_view(info, plan, {})
        expected = whole[{index: sum if item == "sum" else item for index, item in enumerate(items) if item != "keep"}]
        np.testing.assert_allclose(view.scaled_outputs["h", 1][1].variances(flow=True), expected.variances(flow=True))


@pytest.mark.parametrize("container", [lambda item: item, lambda item: [item]])
def test_chunked_histogram_has_the_moments_and_mixed_paths_of_a_histogram(container):
    plan = ChunkPlan({name: [FileRecord(f"{name}.root", "Events", 1, 10, b"", (0, 10))] for name in ("a", "b")}, 10)
    chunk = next(item for item in plan.build_chunks(plan.all_chunks) if item.dataset == "a")
    histogram = hist.Hist.new.StrCat([], growth=True, name="dataset").Reg(1, 0, 1, name="x").Weight().fill("b", [0.5])
    expected = build_chunk_moments({"h": container(histogram)}, chunk, ["a", "b"])
    assert len(expected) == 3
    actual = build_chunk_moments({"h": container(ChunkedHist.from_hist(histogram))}, chunk, ["a", "b"])
    assert repr(actual) == repr(expected)  # The conversion adds axis labels.
