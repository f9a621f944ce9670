"""Summaries of large values ignore rounding, and nothing else."""

import numpy as np
import pandas as pd
import pytest

from livehist.shipping.value_summaries import are_equal_summaries, summarize_value


def are_equal(first, second):
    return are_equal_summaries(*(summarize_value(value, (), ()) for value in (first, second)))


@pytest.mark.parametrize("wrap", [lambda array: {"table": array}, pd.DataFrame])
@pytest.mark.parametrize("dtype", ["f4", "f8"])
def test_only_rounding_is_ignored(wrap, dtype):
    table = np.random.default_rng(1).normal(size=(4, 50_000)).astype(dtype)
    table[0, :4] = 0, np.nan, np.inf, 1e30
    rounded = np.where(np.isfinite(table) & (table != 0), np.nextafter(table, 2 * table), table)
    assert are_equal(wrap(table), wrap(rounded))
    changed = table.copy()
    changed[0, 5] *= 1.01
    for other in (changed, table[[0, 2, 1, 3]], -table, table * np.array(1.001, dtype)):
        assert not are_equal(wrap(table), wrap(other))


def test_rounding_of_small_arrays_is_ignored():
    table = {run: np.full(3, run + 0.5) for run in range(100)}
    assert are_equal(table, {run: np.nextafter(array, np.inf) for run, array in table.items()})
    assert not are_equal(table, table | {7: table[8]})
