"""Random numbers that a first call stores for later calls are refused, and other state from random numbers is not."""

import pytest

from livehist.errors import QueryFailedError
from tests.unit.execution_fixtures import create_project  # noqa: F401

TEMPLATE = """
import hist, livehist, numpy, random, time
GENERATOR, HISTOGRAM = numpy.random.default_rng(1), hist.Hist.new.Reg(50, 0, 1).Double()
items, table, value = [], {{}}, None
def process(events):
    global value
    start = events.metadata["entrystart"]
    {}
"""


@pytest.mark.parametrize("load", ["load_cell", "load_module"])
@pytest.mark.parametrize(
    ("body", "name"),
    [
        ("items or items.append(random.random()); return set(items)", "items"),
        ("value = value or GENERATOR.random(); return {value}", "value"),
        ("return table.setdefault('dy', numpy.random.normal(size=3)) * len(events)", r"table\['dy'\]"),
        ("value = value or numpy.random.default_rng().random(); return HISTOGRAM.fill(value)", "value"),
    ],
)
def test_numbers_that_the_first_call_stores_are_refused(project, load, body, name):
    with pytest.raises(QueryFailedError, match=f"stores random numbers in {name},"):
        project.compute_outputs(getattr(project, load)(TEMPLATE.format(body)))


@pytest.mark.parametrize(
    "body",
    [
        "value = value or numpy.random.default_rng(); return {value.random()}",
        "return {table.setdefault(start, random.random())}",
        "value = max(value or 0, random.random()); return {value}",
        "value = value or time.time_ns(); return {(value, random.random())}",
        "value = value or random.random(); return {start}",
        "items.append(random.random()) if start % 10 == 0 else None; return set(items)",
        "value = value or numpy.random.default_rng(2).random(); return {value + random.random()}",
    ],
)
def test_other_state_from_random_numbers_is_accepted(project, body):
    assert len(project.compute_outputs(project.load_cell(TEMPLATE.format(body)))) == 3


def test_checks_do_not_change_the_numbers_of_a_chunk(project):
    expected = project.compute_outputs(project.load_cell(TEMPLATE.format("return [random.random()]")))
    body = "items.append(random.random()); return items"
    assert project.compute_outputs(project.load_cell(TEMPLATE.format(body))) == expected
