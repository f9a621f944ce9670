"""Numba kernels on flat float64 arrays. Importing this module compiles them or loads them from the disk cache.

The kernels release the GIL and trust their offsets. An empty array stands for an absent optional argument.
"""

# numba supplies the first argument of an intrinsic.
# mypy: disable-error-code="call-arg, var-annotated"

from typing import Any

import numba
import numpy as np
from numba import types
from numba.cpython.unsafe.numbers import trailing_zeros
from numba.extending import intrinsic, register_jitable

_FLOATS = types.Array(types.float64, 1, "C")
_BYTES = types.Array(types.uint8, 1, "C")
_INPUT_FLOATS = _FLOATS.copy(readonly=True)
_INPUT_BYTES = _BYTES.copy(readonly=True)
_OFFSETS = types.Array(types.int64, 1, "C")

_TILE_LENGTH = 512
RAW_PAIR_BYTES = 16
_RAW_TAG = 15
_FIRST_EXPONENT_BYTE = 0x3C  # A tag's three exponent bits cover magnitudes from 2**-63 to 2**65.
_FRACTION_EXPONENT = 52 + 55  # The unit of a packed low term is 2**-55 ulp of the high term.


def _compile_kernel(signature: Any) -> Any:
    return numba.njit(signature, nogil=True, cache=True, boundscheck=False)


@register_jitable
def two_sum(left: Any, right: Any) -> Any:
    """Return the rounded sum and its exact rounding error (Knuth), for scalars in a kernel or for numpy arrays."""
    total = left + right
    rounded_right = total - left
    return total, (left - (total - rounded_right)) + (right - rounded_right)


@_compile_kernel(_FLOATS(_FLOATS, _FLOATS, _OFFSETS, _INPUT_FLOATS, _INPUT_FLOATS, _OFFSETS, _OFFSETS, types.int64))
def add_rows(
    high: Any, low: Any, targets: Any, first: Any, second: Any, sources: Any, columns: Any, row_length: int
) -> Any:
    """Add the rows of `first` and `second` at the offsets `sources` to those of (`high`, `low`) at `targets`.

    `columns` has the offsets within a source row, unless rows are contiguous. Returns what two terms cannot hold,
    in the flattened shape (2, row count, `row_length`), or an empty array if that is zero throughout.
    """
    residuals = np.empty(0)
    tile = np.empty(_TILE_LENGTH)
    for start in range(0, row_length, _TILE_LENGTH):
        # Unsigned indexes need no wraparound check, which would prevent vectorization.
        length = np.uint64(min(_TILE_LENGTH, row_length - start))
        for row in range(len(sources)):
            for addend_index in range(2 if len(second) else 1):
                addends = second if addend_index else first
                if len(columns):
                    source = sources[row]
                    for index in range(length):
                        tile[index] = addends[np.uint64(source + columns[np.uint64(start) + index])]
                else:
                    tile_start = np.uint64(sources[row] + start)
                    for index in range(length):
                        tile[index] = addends[tile_start + index]
                target = np.uint64(targets[row] + start)
                residual_count = 0
                for index in range(length):
                    old_high, old_low, addend = high[target + index], low[target + index], tile[index]
                    new_high, error = two_sum(old_high, addend)
                    # A non-finite value stays in the high term, where IEEE addition is independent of order.
                    is_finite = (abs(old_high) < np.inf) & (abs(addend) < np.inf)
                    new_low, residual = two_sum(old_low, error if is_finite else 0.0)
                    has_overflowed = residual != residual
                    high[target + index] = old_high if has_overflowed else new_high
                    low[target + index] = old_low if has_overflowed else new_low
                    tile[index] = addend if has_overflowed else residual
                    residual_count += residual != 0.0
                if residual_count:
                    if not len(residuals):
                        residuals = np.empty(2 * len(sources) * row_length)
                        for position in range(len(residuals)):
                            residuals[position] = 0.0
                    offset = np.uint64((addend_index * len(sources) + row) * row_length + start)
                    for index in range(length):
                        residuals[offset + index] = tile[index]
    return residuals


@_compile_kernel(types.void(_INPUT_FLOATS, _OFFSETS, _OFFSETS, types.int64, _BYTES))
def mark_filled_rows(values: Any, sources: Any, columns: Any, row_length: int, is_filled: Any) -> None:
    """Set `is_filled` for each row that has a non-zero value. Rows are addressed as in `add_rows`."""
    for row in range(len(sources)):
        for index in range(row_length):
            if values[sources[row] + (columns[index] if len(columns) else index)] != 0.0:
                is_filled[row] = 1
                break


def _get_word_pointer(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    data = context.make_array(signature.args[0])(context, builder, arguments[0]).data
    return builder.bitcast(builder.gep(data, [arguments[1]]), context.get_value_type(types.int64).as_pointer())


@intrinsic
def _load_word(_: Any, data: Any, position: Any) -> Any:
    """Read an unaligned int64 at the byte offset `position`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.load(_get_word_pointer(context, builder, signature, arguments), align=1)

    return types.int64(data, types.int64), generate_code


@intrinsic
def _store_word(_: Any, data: Any, position: Any, word: Any) -> Any:
    """Write an unaligned int64 at the byte offset `position`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        builder.store(arguments[2], _get_word_pointer(context, builder, signature, arguments), align=1)

    return types.void(data, types.int64, types.int64), generate_code


@_compile_kernel(types.int64(_INPUT_FLOATS, _INPUT_FLOATS, _BYTES, _BYTES))
def pack_pairs(high: Any, low: Any, tags: Any, data: Any) -> int:
    """Write each `high + low` as one tag and up to 16 bytes of `data`. Returns the number of data bytes.

    The data are the lower 7 bytes of the rounded sum, then its error as a 7-byte fixed-point fraction, without
    trailing zero bytes. A tag has the sign, 3 bits for the top exponent byte, and 4 bits for the data length.
    A pair that does not fit this form is copied as it is, under `_RAW_TAG`.
    """
    position = 0
    for index in range(len(high)):
        low_value = low[index] if len(low) else 0.0
        total, error = two_sum(high[index], low_value)
        bits: Any = np.float64(total).view(np.int64)
        exponent_code = (((bits >> 56) & 0x7F) - _FIRST_EXPONENT_BYTE) * (total != 0.0)
        scale_exponent = (2 * 1023 + _FRACTION_EXPONENT - (bits >> 52)) & 0x7FF
        scaled_error = error * np.int64(scale_exponent << 52).view(np.float64)
        if exponent_code & ~7 or np.int64(scaled_error) != scaled_error:
            tags[index] = _RAW_TAG
            _store_word(data, position, np.float64(high[index]).view(np.int64))
            _store_word(data, position + 8, np.float64(low_value).view(np.int64))
            position += RAW_PAIR_BYTES
            continue
        fraction = np.int64(scaled_error)
        high_length = (7 - (trailing_zeros(bits | 1 << 48 | (fraction != 0)) >> 3)) * (total != 0.0)
        low_length = 7 - (trailing_zeros(fraction | 1 << 56) >> 3)
        _store_word(data, position, bits >> (56 - 8 * high_length))
        _store_word(data, position + 7, fraction >> (56 - 8 * low_length))
        tags[index] = (bits >> 56) & 0x80 | exponent_code << 4 | (high_length + low_length)
        position += high_length + low_length
    return position


@_compile_kernel(types.int64(_INPUT_BYTES, _INPUT_BYTES, _FLOATS, _FLOATS))
def unpack_pairs(tags: Any, data: Any, high: Any, low: Any) -> int:
    """Invert `pack_pairs`. Returns the number of bytes consumed, or -1 if `data` is too short.

    `data` ends with `RAW_PAIR_BYTES` of padding, which keeps word loads in bounds.
    """
    position = 0
    for index in range(len(tags)):
        if position + RAW_PAIR_BYTES > len(data):
            return -1
        tag: Any = np.int64(tags[index])
        length = tag & 15
        if length == _RAW_TAG:
            bits = _load_word(data, position)
            low_value = np.int64(_load_word(data, position + 8)).view(np.float64)
            length = RAW_PAIR_BYTES
        else:
            high_length = min(length, 7)
            top_byte = (tag & 0x80 | ((tag >> 4) & 7) + _FIRST_EXPONENT_BYTE) & (-length >> 63)
            bits = top_byte << 56 | (_load_word(data, position) << (56 - 8 * high_length)) & ((1 << 56) - 1)
            fraction = _load_word(data, position + 7) << (56 - 8 * (length - high_length)) << 8 >> 8
            unit_exponent = ((bits >> 52) - _FRACTION_EXPONENT) & 0x7FF
            low_value = fraction * np.int64(unit_exponent << 52).view(np.float64)
        high[index] = np.int64(bits).view(np.float64)
        if len(low):
            low[index] = low_value
        position += length
    return position
