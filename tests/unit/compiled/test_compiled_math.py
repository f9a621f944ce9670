"""The float32 hyperbolic functions of compiled code."""

import math

import numpy as np

import livehist


@livehist.jit
def compute_hyperbolic(values):
    return np.array([math.sinh(value) for value in values]), np.array([math.cosh(value) for value in values])


def test_results_equal_the_rounded_float64_results():
    generator = np.random.default_rng(1)
    magnitudes = [*10 ** generator.uniform(-6, 2, 10_000), 0.0, 1e-42, 89.4, 89.5, 1e30, np.inf, np.nan]
    values = np.outer([1, -1], magnitudes).astype(np.float32).ravel()
    for actual, function in zip(compute_hyperbolic(values), (np.sinh, np.cosh), strict=True):
        with np.errstate(over="ignore"):
            expected = function(values.astype(np.float64)).astype(np.float32)
        np.testing.assert_array_equal(actual, expected, strict=True)
        np.testing.assert_array_equal(np.signbit(actual[values == 0]), np.signbit(expected[values == 0]))
