"""Inner loops of float32 ufuncs, which `outputs.kernels.source` compiles together with its own kernels.

glibc before 2.41 evaluates these functions by fdlibm's method, one value at a time and with unpredictable branches.
The loops use the same coefficients and the same order of IEEE operations, so they give the same bits at any vector
width. Do not rearrange an expression. Values of unusual magnitude are left to the C library.
"""

# numba supplies the first argument of an intrinsic.
# mypy: disable-error-code="call-arg, var-annotated"

from typing import Any

import numpy as np
from numba import types
from numba.extending import register_jitable

from livehist.outputs.kernels.intrinsics import allocate_float32, cast_to_float32_pointer

_BLOCK_LENGTH = 256
_QUARTER, _HALF, _ONE, _TWO, _THREE, _SIX, _NAN = map(np.float32, (0.25, 0.5, 1, 2, 3, 6, np.nan))
_LN2_HIGH, _LN2_LOW, _INVERSE_LN2, _HALF_LN2 = map(np.float32, (0.6931381, 9.058001e-06, 1.442695, 0.3465736))
_PI_HIGH, _PI_LOW = map(np.float32, (3.1415927, -8.742278e-08))
# Coefficients, starting at the highest power.
_EXPM1_SERIES, _LOG1P_SERIES, _ARCTAN_EVEN_SERIES, _ARCTAN_ODD_SERIES = (
    tuple(map(np.float32, series))
    for series in (
        (-2.0109921195e-07, 4.0082177293e-06, -7.9365076090e-05, 1.5873016091e-03, -3.3333335072e-02),
        (0.14798198640, 0.15313838422, 0.18183572590, 0.22222198546, 0.28571429849, 0.40000000596, 0.66666668653),
        (0.016285819933, 0.049768779427, 0.066610731184, 0.090908870101, 0.14285714924, 0.33333334327),
        (-0.036531571299, -0.058335702866, -0.076918758452, -0.11111110449, -0.20000000298),
    )
)

LIBM_NAMES = ("expf", "logf", "sinhf", "coshf", "asinhf", "atanf", "atan2f")
_expf, _logf, _sinhf, _coshf, _asinhf, _atanf, _atan2f = (
    types.ExternalFunction(name, types.float32(*[types.float32] * (2 if name == "atan2f" else 1)))
    for name in LIBM_NAMES
)
_compile_inline: Any = register_jitable(forceinline=True, error_model="numpy")


@_compile_inline
def _evaluate_polynomial(coefficients: Any, x: Any) -> Any:
    total = coefficients[0]
    for coefficient in coefficients[1:]:
        total = coefficient + x * total
    return total


@_compile_inline
def _compute_power_of_two(exponent: Any) -> Any:
    return np.int32((exponent + 127) << 23).view(np.float32)


@_compile_inline
def _compute_expm1(x: Any) -> Any:
    """`x` must be positive and below 15."""
    exponent = np.int32(_INVERSE_LN2 * x + _HALF if x > _HALF_LN2 else _HALF)
    high, low = x - np.float32(exponent) * _LN2_HIGH, np.float32(exponent) * _LN2_LOW
    reduced = high - low
    rounding_error = (high - reduced) - low
    half_square = reduced * (_HALF * reduced)
    series = _ONE + half_square * _evaluate_polynomial(_EXPM1_SERIES, half_square)
    term = _THREE - series * (_HALF * reduced)
    ratio = half_square * ((series - term) / (_SIX - reduced * term))
    correction = (reduced * (ratio - rounding_error) - rounding_error) - half_square
    if exponent == 0:
        return reduced - correction
    if exponent == 1:
        return -_TWO * (correction - (reduced + _HALF)) if reduced < -_QUARTER else _ONE + _TWO * (reduced - correction)
    return ((_ONE - _compute_power_of_two(-exponent)) - (correction - reduced)) * _compute_power_of_two(exponent)


@_compile_inline
def _compute_log1p(x: Any) -> Any:
    """`x` must be positive. Returns NaN if 1 + `x` is almost a power of two, where fdlibm has another formula."""
    total = _ONE + x
    exponent = np.int32((np.float32(total).view(np.int32) - 0x3F3504F7) >> 23)  # The bits of sqrt(1/2), rounded up.
    reduced = total * _compute_power_of_two(-exponent) - _ONE
    if np.float32(x).view(np.int32) < 0x3ED413D7:  # Near sqrt(2) - 1.
        exponent, reduced = np.int32(0), x
    rounding_error = (_ONE - (total - x) if total >= _TWO else x - (total - _ONE)) / total
    half_square, ratio = _HALF * reduced * reduced, reduced / (_TWO + reduced)
    tail = ratio * (half_square + ratio * ratio * _evaluate_polynomial(_LOG1P_SERIES, ratio * ratio))
    if abs(reduced) < np.float32(2**-20):
        return _NAN
    if exponent == 0:
        return reduced - (half_square - tail)
    low = np.float32(exponent) * _LN2_LOW + rounding_error
    return np.float32(exponent) * _LN2_HIGH - ((half_square - (tail + low)) - reduced)


@_compile_inline
def _compute_arctan(x: Any) -> Any:
    """`x` must be positive. `high` + `low` is the angle of the nearest of 0, 1/2, 1, 3/2 and infinity."""
    numerator, denominator, high, low = x, _ONE, np.float32(0), np.float32(0)
    if x >= np.float32(7 / 16):
        numerator, denominator = _TWO * x - _ONE, _TWO + x
        high, low = np.float32(0.46364760399), np.float32(5.0121582440e-09)
    if x >= np.float32(11 / 16):
        numerator, denominator = x - _ONE, x + _ONE
        high, low = np.float32(0.78539812565), np.float32(3.7748947079e-08)
    if x >= np.float32(19 / 16):
        numerator, denominator = x - np.float32(1.5), _ONE + np.float32(1.5) * x
        high, low = np.float32(0.98279368877), np.float32(3.4473217170e-08)
    if x >= np.float32(39 / 16):
        numerator, denominator = -_ONE, x
        high, low = np.float32(1.5707962513), np.float32(7.5497894159e-08)
    reduced = numerator / denominator
    square = reduced * reduced
    fourth_power = square * square
    even_terms = square * _evaluate_polynomial(_ARCTAN_EVEN_SERIES, fourth_power)
    odd_terms = fourth_power * _evaluate_polynomial(_ARCTAN_ODD_SERIES, fourth_power)
    return high - ((reduced * (even_terms + odd_terms) - low) - reduced)


@_compile_inline
def _write_sinh(results: Any, values: Any, _: Any, count: int) -> None:
    for index in range(count):
        x = abs(values[index])
        growth = _compute_expm1(x)
        doubled = _TWO * growth - growth * growth / (growth + _ONE) if x < _ONE else growth + growth / (growth + _ONE)
        results[index] = np.copysign(_HALF * doubled, values[index])


@_compile_inline
def _write_cosh(results: Any, values: Any, _: Any, count: int) -> None:
    for index in range(count):
        results[index] = _expf(abs(values[index]))
    for index in range(count):
        x, power = abs(values[index]), results[index]
        growth = _compute_expm1(x)
        is_small = x < _HALF_LN2
        results[index] = (
            _ONE + growth * growth / (_TWO * (_ONE + growth)) if is_small else _HALF * power + _HALF / power
        )


@_compile_inline
def _write_arcsinh(results: Any, values: Any, _: Any, count: int) -> None:
    for index in range(count):
        x = abs(values[index])
        results[index] = _TWO * x + _ONE / (np.sqrt(x * x + _ONE) + x)
    for index in range(count):
        results[index] = _logf(results[index])
    for index in range(count):
        x, logarithm = abs(values[index]), results[index]
        magnitude = logarithm if x > _TWO else _compute_log1p(x + x * x / (_ONE + np.sqrt(_ONE + x * x)))
        results[index] = np.copysign(magnitude, values[index])


@_compile_inline
def _write_arctan(results: Any, values: Any, _: Any, count: int) -> None:
    for index in range(count):
        results[index] = np.copysign(_compute_arctan(abs(values[index])), values[index])


@_compile_inline
def _write_arctan2(results: Any, y: Any, x: Any, count: int) -> None:
    for index in range(count):
        ratio = abs(y[index] / x[index])
        limited_ratio = min(max(ratio, np.float32(2**-20)), np.float32(2**20))  # Its powers must not underflow.
        angle = _compute_arctan(limited_ratio)
        results[index] = np.copysign(_PI_HIGH - (angle - _PI_LOW) if x[index] < 0 else angle, y[index])
        if ratio != limited_ratio:
            results[index] = _NAN


def _build_loop(write_block: Any, compute_scalar: Any, max_magnitude: float, input_count: int = 1) -> Any:
    """Return a `PyUFuncGenericFunction`. It calls `compute_scalar` for unusual inputs, and where a block has NaN."""
    min_bits, max_bits = np.array([2**-12, max_magnitude], np.float32).view(np.int32)

    @_compile_inline
    def is_supported(value: Any) -> Any:
        bits = np.float32(abs(value)).view(np.int32)  # A comparison with NaN would set a flag that numpy reports.
        return (bits >= min_bits) & (bits < max_bits)

    def run_loop(addresses: Any, lengths: Any, strides: Any, _: Any) -> int:
        first_block, last_block = allocate_float32(_BLOCK_LENGTH), allocate_float32(_BLOCK_LENGTH)
        results = allocate_float32(_BLOCK_LENGTH)
        first_step, last_step, output_step = strides[0] >> 2, strides[input_count - 1] >> 2, strides[input_count] >> 2
        # In `reduce` and `accumulate`, each output is the next input.
        block_length = 1 if addresses[input_count] == addresses[0] + strides[0] else _BLOCK_LENGTH
        for start in range(0, lengths[0], block_length):
            count, is_complete = min(block_length, lengths[0] - start), True
            first = cast_to_float32_pointer(addresses[0] + 4 * start * first_step)
            last = cast_to_float32_pointer(addresses[input_count - 1] + 4 * start * last_step)
            for index in range(count):
                left, right = first[index * first_step], last[index * last_step]
                is_usual = is_supported(left) & is_supported(right)
                first_block[index], last_block[index] = (left, right) if is_usual else (_ONE, _ONE)
                is_complete &= is_usual
            write_block(results, first_block, last_block, count)
            for index in range(count):
                is_complete &= not np.isnan(results[index])
            for index in range(0 if is_complete else count):
                left, right = first[index * first_step], last[index * last_step]
                if np.isnan(results[index]) or not (is_supported(left) & is_supported(right)):
                    results[index] = compute_scalar(*(left, right)[:input_count])
            output = cast_to_float32_pointer(addresses[input_count] + 4 * start * output_step)
            for index in range(count):
                output[index * output_step] = results[index]
        return 0

    return run_loop


run_sinh = _build_loop(_write_sinh, _sinhf, 15)
run_cosh = _build_loop(_write_cosh, _coshf, 15)
run_arcsinh = _build_loop(_write_arcsinh, _asinhf, 2**12)
run_arctan = _build_loop(_write_arctan, _atanf, 2**20)
run_arctan2 = _build_loop(_write_arctan2, _atan2f, 2**24, input_count=2)
