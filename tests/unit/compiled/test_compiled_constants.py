"""Compiled code uses the current values of the variables that it embeds, whatever was compiled before."""

import numba
import numpy as np
import pytest
from numba.extending import register_jitable

import livehist
from tests.unit.execution_fixtures import create_project  # noqa: F401

HELPER_ANALYSIS = """
import livehist, numba, numba.extending
CUT = 0
{helper_decorator}
def passes_cut(x): return x >= CUT
{loop_decorator}
def count_events(values):
    count = 0
    for x in values: count += passes_cut(x)
    return count
def process(events):
    global CUT
    CUT = events.metadata["cut"]
    {statement}
    return count_events(events.x.to_numpy())
"""


@pytest.mark.parametrize("loop_decorator", ["@livehist.jit", "@numba.njit", "@numba.njit(cache=True)"])
@pytest.mark.parametrize("helper_decorator", ["@numba.extending.register_jitable", "@numba.njit", "@numba.vectorize"])
def test_query_does_not_get_the_global_of_an_earlier_query(project, helper_decorator, loop_decorator):
    analysis = project.load_module(HELPER_ANALYSIS.format(statement="", **locals()))
    assert [project.compute_outputs(analysis, metadata={"cut": cut}) for cut in (10, 25)] == [20, 5]


def test_caller_of_a_helper_with_an_earlier_global_is_not_stored(project):
    statement = "if events.metadata['is_warmed_up']: CUT = 10; passes_cut(0); CUT = events.metadata['cut']"
    decorators = {"helper_decorator": "@numba.njit", "loop_decorator": "@numba.njit"}
    analysis = project.load_module(HELPER_ANALYSIS.format(statement=statement, **decorators))
    project.compute_outputs(analysis, metadata={"cut": 25, "is_warmed_up": True})
    assert project.compute_outputs(analysis, metadata={"cut": 25, "is_warmed_up": False}) == 5


@pytest.mark.parametrize("decorate", [numba.njit, numba.njit("int64()"), register_jitable])
def test_loop_is_compiled_again_when_a_variable_of_its_numba_helper_changes(decorate):
    cut = 1
    get_cut = decorate(lambda: cut)
    read_cut = livehist.jit(lambda: get_cut())
    assert read_cut() == 1
    cut = 2
    assert read_cut() == 2


@pytest.mark.parametrize("create_table", [lambda: np.ones((3, 2))[:, 0], lambda: np.ones(200_000)])
def test_kernel_does_not_read_the_array_that_it_was_first_compiled_with(create_table):
    def read_factors(table):
        tables = (table,)
        read_factor = livehist.jit(lambda index: table[index] + tables[0][index])
        nominal = read_factor(1)
        table *= 2
        return nominal, read_factor(1)

    assert [read_factors(create_table()) for _ in range(2)] == [(2, 4)] * 2
