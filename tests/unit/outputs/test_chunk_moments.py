import hist
import pytest

from livehist.model.client_messages import OutputSelection
from livehist.model.view import MOMENT_SUMS_KEY
from livehist.outputs.chunk_moments import select_moments
from livehist.outputs.tree import Outputs


@pytest.mark.parametrize(("bin_index", "expected"), [(0, None), (1, 2), (2, None), (-1, None)])
def test_selected_bin_of_a_growing_axis_is_found_by_its_category(bin_index, expected):
    def fill_categories(*categories):
        return {"h": hist.Hist.new.StrCat([], growth=True).Double().fill(categories)}

    outputs = Outputs.from_user(fill_categories("a", "b", "b"), 0)
    moments = Outputs.from_user({MOMENT_SUMS_KEY: fill_categories("b", "b")}, 0)
    selected = select_moments(moments, outputs, [OutputSelection(("h",), (bin_index,))]).to_user()
    assert (selected[MOMENT_SUMS_KEY]["h"].sum() if selected else None) == expected
