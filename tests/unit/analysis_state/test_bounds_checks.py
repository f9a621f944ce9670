"""`numba.vectorize` and `numba.guvectorize` functions check their indexes in an executor."""

import pytest

from tests.unit.execution_fixtures import create_project  # noqa: F401


@pytest.mark.parametrize(
    ("load", "target"), [("load_cell", "cpu"), ("load_module", "cpu"), ("load_module", "parallel")]
)
def test_ufunc_raises_for_an_index_out_of_range(project, load, target):
    analysis = getattr(project, load)(f"""
        import numba
        import numpy as np

        TABLE = np.array([1.0, 2.0, 3.0])

        @numba.vectorize(["f8(i8)"], target={target!r})
        def get_value(index):
            return TABLE[index]

        @numba.vectorize
        def get_value_lazily(index):
            return TABLE[index]

        @numba.guvectorize(["(i8, f8[:])"], "()->()", target={target!r})
        def write_value(index, output):
            output[0] = TABLE[index]

        @numba.njit
        def call_ufunc(indexes):
            return get_value(indexes)

        @numba.guvectorize(["(i8[:], f8[:])"], "(n)->(n)", target={target!r})
        def write_values(indexes, output):
            for position, index in enumerate(indexes):
                output[position] = TABLE[index]

        @numba.njit
        def call_generalized_ufunc(indexes):
            output = np.zeros(len(indexes))
            write_values(indexes, output)
            return output

        def process(events):
            results = []
            for function in (get_value, get_value_lazily, write_value, call_ufunc, call_generalized_ufunc):
                for indexes in ([0, -1, 1], [0, 3, 1]):
                    try:
                        results.append(function(np.array(indexes)).sum())
                    except IndexError:
                        results.append(-1.0)
            return results
    """)
    assert project.compute_outputs(analysis, max_events=1) == [6.0, -1.0] * 5
