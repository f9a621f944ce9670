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


@livehist.jit
def compute_trigonometric(values):
    return np.array([math.sin(value) for value in values]), np.array([math.cos(value) for value in values])


def test_sine_and_cosine_are_as_accurate_as_glibc():
    magnitudes = [*10 ** np.random.default_rng(2).uniform(-6, 3, 100_000), *np.arange(200) * np.pi / 4, 1e-42, 1e30]
    values = np.outer([1, -1], magnitudes).astype(np.float32).ravel()
    for actual, function in zip(compute_trigonometric(values), (np.sin, np.cos), strict=True):
        expected = function(values.astype(np.float64))
        assert np.max(np.abs((actual - expected) / np.spacing(actual))) < 0.57
        np.testing.assert_array_equal(np.signbit(actual), np.signbit(expected))
    assert np.isnan(compute_trigonometric(np.array([np.inf, -np.inf, np.nan], np.float32))).all()
