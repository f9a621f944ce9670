import hist
import numpy as np
import pytest

from livehist.cli.live_display import choose_projection
from livehist.cli.plot import Scale, draw_histogram
from livehist.cli.terminal import escape_text, format_quantity
from livehist.outputs.tree import Outputs


def draw_lines(histogram, scale=None, width=54, title="title"):
    return draw_histogram(title, histogram, width, 4, scale or Scale()).plain.splitlines()


def test_bar_heights_are_proportional_and_grow_with_coverage():
    histogram = hist.Hist.new.Reg(4, 0, 4).Double().fill([0, 1, 3, 9], weight=[4, 1, 2, 7])
    lines = draw_lines(histogram)
    assert lines[0] == "title  (overflow 7)"
    assert [line[10::10] for line in lines[1:5]] == ["█   ", "█   ", "█  █", "██ █"]
    assert [line[10] for line in draw_lines(histogram, Scale(covered_fraction=0.5))[1:5]] == list("  ██")


@pytest.mark.parametrize("is_logarithmic", [False, True])
@pytest.mark.parametrize("contents", [[0], [1, -2, np.nan, np.inf, 1e-300, 1e300]])
@pytest.mark.parametrize(
    "axis",
    [
        hist.axis.Regular(1, 0, 1),
        hist.axis.Regular(1001, -1e9, 1e9),
        hist.axis.Regular(30, 0.1, 1000, transform=hist.axis.transform.log),
        hist.axis.Variable([0, 1, 10, np.inf]),
        hist.axis.Integer(-2, 5),
        hist.axis.Boolean(),
        hist.axis.StrCategory(list("abcdefg")),
        hist.axis.StrCategory([], growth=True),
    ],
)
@pytest.mark.filterwarnings("error", "ignore::ResourceWarning")  # Garbage of earlier tests may be collected here.
def test_every_axis_and_content_fits_the_width(axis, contents, is_logarithmic):
    histogram = hist.Hist(axis)
    histogram.view()[:] = np.resize(contents, len(axis))
    assert max(map(len, draw_lines(histogram, Scale(is_logarithmic), width=80))) <= 80


def test_users_text_is_neither_markup_nor_a_control_sequence():
    histogram = hist.Hist.new.Reg(4, 0, 4, label="\x1b[2J").Double()
    lines = draw_lines(histogram, title="[red]x[/]")
    assert (lines[0], lines[-1].strip()) == ("[red]x[/]", r"\x1b[2J")
    assert escape_text("a\r\x9b\nμ") == "a\\r\\x9b\nμ"


def test_quantities_round_into_the_next_prefix():
    assert [format_quantity(value) for value in (0, 0.25, 999.7, 1_234_567)] == ["0", "0.25", "1k", "1.23M"]


def test_projection_selects_the_nominal_category_instead_of_a_sum():
    histogram = hist.Hist.new.StrCat(["up", "nominal"], name="variation").Reg(2, 0, 1).Reg(2, 0, 1, name="y").Double()
    selection, title, _ = choose_projection(Outputs.from_user({"met": histogram}, 0).describe(), None)
    assert (selection.axes, title) == ((1, "keep", "sum"), "met, variation = nominal, summed over y")


def test_projection_keeps_its_histogram_and_category_when_their_order_changes():
    def describe_regions(keys, labels):
        histogram = hist.Hist.new.StrCat(labels, name="region", growth=True).Reg(2, 0, 1).Double()
        return Outputs.from_user(dict.fromkeys(keys, histogram), 0).describe()

    previous = choose_projection(describe_regions(["top"], ["b"]), None)
    projection = choose_projection(describe_regions(["dy", "top"], ["a", "b"]), None, previous)
    assert (projection.selection.axes, projection.title) == ((1, "keep"), "top, region = b")
