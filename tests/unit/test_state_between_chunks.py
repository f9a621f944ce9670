"""Seeds, options and large tables carry nothing from one chunk to the next, or the analysis is refused."""

import pytest

from livehist.errors import QueryFailedError
from tests.unit.execution_fixtures import create_project  # noqa: F401


def load_processor(project, initial_value, body):
    source = f"""
        import random, numpy as np
        class process:
            def __init__(self): self.x = {initial_value}
            def __call__(self, events): {body}
    """
    return project.load_cell(source)()


@pytest.mark.parametrize(
    ("initial_value", "body"),
    [
        ("None", "self.x = self.x or np.random.default_rng(42); return {self.x.random()}"),
        ("None", "self.x = self.x or np.random.RandomState(42); return {self.x.random()}"),
        ("{}", "return {self.x.get(1) and self.x[1].random() or self.x.setdefault(1, random.Random(42)).random()}"),
        ("False", "self.x = self.x or not np.random.seed(42); return {np.random.random()}"),
        ("42", "self.x += 1; return {np.random.default_rng(self.x).random()}"),
        ("0", "random.seed(self.x); self.x += len(events); return {random.random()}"),
    ],
)
def test_seed_that_depends_on_earlier_calls_is_refused(project, initial_value, body):
    with pytest.raises(QueryFailedError, match="same random numbers"):
        project.compute_outputs(load_processor(project, initial_value, body))


@pytest.mark.parametrize(
    ("body", "distinct_count"),
    [
        ("self.x = np.random.default_rng(42); return {self.x.random()}", 1),
        ("self.x = self.x or np.random.default_rng(42).random(); return {self.x}", 1),
        ("self.x = self.x or np.random.default_rng(42).random(); return {self.x + random.random()}", 3),
        ("self.x = self.x or np.random.default_rng(); return {self.x.random()}", 3),
        ("self.x = self.x or np.random.default_rng(random.getrandbits(64)); return {self.x.random()}", 3),
        ("self.x = np.random.default_rng(events.x[0]); return {self.x.random()}", 3),
    ],
)
def test_seed_that_gives_the_streams_of_a_single_process_is_accepted(project, body, distinct_count):
    assert len(project.compute_outputs(load_processor(project, "None", body))) == distinct_count


@pytest.mark.parametrize("header", ["import pandas\ndef process(events):", "def process(events):\n import pandas"])
def test_option_of_pandas_is_restored(project, header):
    body = (
        "\n value = pandas.get_option('display.precision'); pandas.set_option('display.precision', 1); return [value]"
    )
    assert project.compute_outputs(project.load_cell(header + body)) == [6, 6, 6]


@pytest.mark.parametrize("statement", ["row['a'] = row.pop('a')", "row['a'] = True", "row['b'][0] = 1.0"])
def test_row_of_a_large_table_is_restored_although_it_still_equals_the_original(project, statement):
    analysis = project.load_module(f"""
        TABLE = [{{"a": 1, "b": [1]}} for _ in range(3000)]
        def process(events):
            text = repr(row := TABLE[7])
            {statement}
            return {{text}}
    """)
    assert project.compute_outputs(analysis) == {"{'a': 1, 'b': [1]}"}
