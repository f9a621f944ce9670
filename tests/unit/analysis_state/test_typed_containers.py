"""numba's `Dict` and `List` in the state of an analysis."""

import pytest

from livehist.errors import QueryFailedError
from tests.unit.execution_fixtures import create_project  # noqa: F401

pytestmark = pytest.mark.parametrize("load", ["load_cell", "load_module"])


def test_trial_call_may_have_filled_a_typed_dict(project, load):
    analysis = getattr(project, load)("""
        import numba
        SQUARES = numba.typed.Dict.empty(numba.int64, numba.int64)
        def process(events): return SQUARES.setdefault(len(events), len(events) ** 2)
    """)
    analysis([1])
    assert project.compute_outputs(analysis) == 300


def test_count_of_a_trial_call_in_a_typed_dict_is_refused(project, load):
    analysis = getattr(project, load)("""
        import numba
        COUNTS = numba.typed.Dict.empty(numba.int64, numba.int64)
        def process(events):
            COUNTS[0] = COUNTS.get(0, 0) + len(events)
            return COUNTS[0]
    """)
    assert project.compute_outputs(analysis) == 30
    analysis([1])
    with pytest.raises(QueryFailedError, match="COUNTS, which had entries"):
        project.compute_outputs(analysis)


def test_nested_and_untyped_containers_are_shipped(project, load):
    analysis = getattr(project, load)("""
        import numba, numpy
        TABLES, UNTYPED = numba.typed.Dict(), numba.typed.List()
        def fill_table(): TABLES["mu"] = numba.typed.List([numpy.ones(2)])
        def process(events): return TABLES["mu"][0].sum() + len(UNTYPED) + (fill_table is None)
    """)
    analysis.__globals__["fill_table"]()
    assert project.compute_outputs(analysis) == 6
