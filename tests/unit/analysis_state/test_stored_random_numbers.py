"""Random numbers that a first call stores for later calls are refused, and other state from random numbers is not."""

import pytest

from livehist.errors import QueryFailedError
from tests.unit.execution_fixtures import create_project  # noqa: F401

TEMPLATE = """
import hist, livehist, numpy, random, time
GENERATOR, HISTOGRAM = numpy.random.default_rng(1), hist.Hist.new.Reg(50, 0, 1).Double()
items, table, value = [], {{}}, None
class Toys:
    def __init__(self): self.parameter, self.count = random.random(), 0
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
        ("value = value or Toys(); value.count += 1; return {value.parameter}", "value"),
        ("return {value := value or random.random()} if any(events.x % 10 == 9) else set()", "value"),
        ("return {value := value or random.random()} if any(events.x == 13) else set()", "value"),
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
        "return {table.setdefault(int(x), random.random()) for x in events.x if x % 10 == 9}",
        "value = value or random.random(); table or table.update(a=random.Random(value)); return {table['a'].random()}",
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


def test_each_call_of_the_checks_has_its_own_timeout(project):
    body = "time.sleep(0.3); value = value or random.random(); return {value}"  # The refusal takes about 50 calls.
    with pytest.raises(QueryFailedError, match="stores random numbers"):
        project.compute_outputs(project.load_cell(TEMPLATE.format(body)), chunk_timeout=10)


def test_value_that_every_call_assigns_is_not_inspected(project):
    analysis = project.load_cell("""
        import os, random
        class Events:
            __slots__ = ()
            def __reduce__(self): os._exit(3)
        state = {}
        def process(events):
            state["events"] = Events()
            return {random.random()}
    """)
    assert len(project.compute_outputs(analysis)) == 3
