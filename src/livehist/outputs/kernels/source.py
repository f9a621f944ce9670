"""The source of the kernels. Running this module prints the object code of one group for this CPU.

Only the compiler process imports it. The kernels take raw pointers, and must neither allocate nor raise, because
numba's runtime is absent where they run. `calls` documents and checks their arguments.
"""

# numba supplies the first argument of an intrinsic.
# mypy: disable-error-code="call-arg, var-annotated"

import sys
from typing import Any

import llvmlite.binding as llvm
import numba
import numpy as np
from llvmlite import ir
from numba import types
from numba.cpython.unsafe.numbers import trailing_zeros
from numba.extending import intrinsic, register_jitable

from livehist.outputs.fast_numpy import kernel_source as ufunc_kernels
from livehist.outputs.fills import kernel_source as fill_kernels
from livehist.outputs.kernels.arithmetic import (
    FIRST_EXPONENT_BYTE,
    FRACTION_EXPONENT,
    RAW_PAIR_BYTES,
    RAW_TAG,
    get_layout,
    two_sum,
)
from livehist.outputs.kernels.calls import MAX_BATCHED_PARAMETERS, PARAMETER_TYPES, TILE_LENGTH, get_kernel_group
from livehist.outputs.kernels.intrinsics import cast_bits, load_word, store_word, view_as_float32
from livehist.outputs.kernels.object_code import KernelGroup, create_target_machine

register_jitable(two_sum)
register_jitable(get_layout)


@intrinsic
def _call_row(_: Any, table: Any, start: Any) -> Any:
    """Call the function at the address `table[start]` with the integers that follow. It ignores surplus arguments."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        integer = context.get_value_type(types.int64)
        row = builder.gep(arguments[0], [arguments[1]])
        address, *values = (builder.load(builder.gep(row, [integer(i)])) for i in range(MAX_BATCHED_PARAMETERS + 1))
        function_type = ir.FunctionType(integer, [integer] * MAX_BATCHED_PARAMETERS)
        return builder.call(builder.inttoptr(address, function_type.as_pointer()), values)

    return types.int64(table, types.int64), generate_code


def run_calls(table: Any, row_count: int) -> int:
    """Replace the address at the start of each row by the result of its call."""
    for row in range(row_count):
        start = row * (MAX_BATCHED_PARAMETERS + 1)
        table[start] = _call_row(table, start)
    return 0


def add_rows(
    high: Any,
    low: Any,
    low_item_size: int,
    targets: Any,
    first: Any,
    second: Any,
    second_item_size: int,
    sources: Any,
    row_count: int,
    row_length: int,
    columns: Any,
    has_columns: int,
    tile: Any,
    residuals: Any,
    has_residuals: int,
    resumed_step: int,
) -> int:
    """Add one tile per step. Returns -1 when done.

    Without `residuals`, it stops at the first step that leaves a non-zero residual in `tile`, and returns that step.
    The caller then widens `low` or allocates `residuals`, and resumes. The first call has `resumed_step` -1.
    """
    tile_count = (row_length + TILE_LENGTH - 1) // TILE_LENGTH
    addend_count = 2 if second_item_size else 1
    for step in range(max(resumed_step, 0), tile_count * row_count * addend_count):
        position, addend_index = step // addend_count, step % addend_count
        # Interleaved rows share cache lines, so one tile of every row is added before the next.
        row = position % row_count if has_columns else position // tile_count
        start = (position // row_count if has_columns else position % tile_count) * TILE_LENGTH
        length = min(TILE_LENGTH, row_length - start)
        if step != resumed_step:
            location = sources[row], columns, has_columns, start, length
            if addend_index and second_item_size == 4:
                _load_tile(tile, view_as_float32(second), *location)
            else:
                _load_tile(tile, second if addend_index else first, *location)
        if low_item_size == 4:
            residual_count = _add_tile(high, view_as_float32(low), True, targets[row] + start, tile, length)
        else:
            residual_count = _add_tile(high, low, False, targets[row] + start, tile, length)
        if not residual_count:
            continue
        if not has_residuals:
            return step
        for index in range(length):
            residuals[(addend_index * row_count + row) * row_length + start + index] = tile[index]
    return -1


@register_jitable
def _load_tile(tile: Any, values: Any, source: int, columns: Any, has_columns: int, start: int, length: int) -> None:
    if has_columns:
        for index in range(length):
            tile[index] = values[source + columns[start + index]]
    else:
        for index in range(length):
            tile[index] = values[source + start + index]


@register_jitable
def _add_tile(high: Any, low: Any, is_narrow: bool, target: int, tile: Any, length: int) -> int:
    """Replace each addend in `tile` by its residual, and return the number of non-zero residuals.

    The whole addend remains if the sum overflows, or if `low` is float32 and would be rounded.
    """
    residual_count = 0
    for index in range(length):
        old_high, old_low, addend = high[target + index], np.float64(low[target + index]), tile[index]
        new_high, error = two_sum(old_high, addend)
        # A non-finite value stays in the high term, where IEEE addition is independent of order.
        is_finite = (abs(old_high) < np.inf) & (abs(addend) < np.inf)
        new_low, residual = two_sum(old_low, error if is_finite else 0.0)
        is_rejected = (residual != residual) | (is_narrow & (np.float32(new_low) != new_low))
        high[target + index] = old_high if is_rejected else new_high
        low[target + index] = old_low if is_rejected else new_low
        tile[index] = addend if is_rejected else residual
        residual_count += is_rejected | (residual != 0.0)
    return residual_count


def mark_filled_rows(
    values: Any,
    item_size: int,
    sources: Any,
    row_count: int,
    row_length: int,
    columns: Any,
    has_columns: int,
    is_filled: Any,
) -> int:
    for row in range(row_count):
        location = sources[row], row_length, columns, has_columns
        if not is_filled[row]:
            is_filled[row] = (
                _is_filled(values, *location) if item_size == 8 else _is_filled(view_as_float32(values), *location)
            )
    return 0


@register_jitable
def _is_filled(values: Any, source: int, length: int, columns: Any, has_columns: int) -> bool:
    """The inner loops have no exit, so that they vectorize."""
    if length and values[source + (columns[0] if has_columns else 0)] != 0.0:
        return True
    for start in range(0, length, TILE_LENGTH):
        filled_count = 0
        if has_columns:
            for index in range(min(TILE_LENGTH, length - start)):
                filled_count += values[source + columns[start + index]] != 0.0
        else:
            for index in range(min(TILE_LENGTH, length - start)):
                filled_count += values[source + start + index] != 0.0
        if filled_count:
            return True
    return False


@register_jitable
def _pack_pair(high: Any, low: Any) -> Any:
    """Return the tag and the two data words of `high + low`.

    The data are the lower 7 bytes of the rounded sum, then its error as a 7-byte fixed-point fraction, without
    trailing zero bytes. A tag has the sign, 3 bits for the top exponent byte, and 4 bits for the data length.
    A pair that does not fit this form is copied as it is, under `RAW_TAG`.
    """
    total, error = two_sum(high, low)
    bits = cast_bits(total)
    exponent_code = (((bits >> 56) & 0x7F) - FIRST_EXPONENT_BYTE) * (total != 0.0)
    scale = cast_bits(((2 * 1023 + FRACTION_EXPONENT - (bits >> 52)) & 0x7FF) << 52)
    is_in_range = exponent_code & ~7 == 0
    scaled_error = error * scale if is_in_range else 0.0
    fraction: Any = np.int64(scaled_error)
    high_length = (7 - (trailing_zeros(bits | 1 << 48 | (fraction != 0)) >> 3)) * (total != 0.0)
    low_length = 7 - (trailing_zeros(fraction | 1 << 56) >> 3)
    fits = is_in_range & (fraction == scaled_error)
    tag = (bits >> 56) & 0x80 | exponent_code << 4 | (high_length + low_length)
    high_word, low_word = bits >> (56 - 8 * high_length), fraction >> (56 - 8 * low_length)
    return tag if fits else RAW_TAG, high_word if fits else cast_bits(high), low_word if fits else cast_bits(low)


@register_jitable
def _unpack_pair(tag: Any, high_word: Any, low_word: Any) -> Any:
    length = tag & 15
    high_length = min(length, 7)
    top_byte = (tag & 0x80 | ((tag >> 4) & 7) + FIRST_EXPONENT_BYTE) & (-length >> 63)
    bits = top_byte << 56 | (high_word << (56 - 8 * high_length)) & ((1 << 56) - 1)
    fraction = low_word << (56 - 8 * min(length - high_length, 7)) << 8 >> 8
    low = fraction * cast_bits((((bits >> 52) - FRACTION_EXPONENT) & 0x7FF) << 52)
    is_raw = length == RAW_TAG
    return cast_bits(high_word if is_raw else bits), cast_bits(low_word) if is_raw else low


@register_jitable
def _pack_tile(high: Any, low: Any, has_low: bool, start: int, length: int, tags: Any, words: Any) -> None:
    for index in range(length):
        packed = _pack_pair(high[start + index], np.float64(low[start + index]) if has_low else 0.0)
        tags[start + index], words[index], words[TILE_LENGTH + index] = packed


def pack_pairs(high: Any, low: Any, low_item_size: int, count: int, tags: Any, data: Any, end: Any, words: Any) -> int:
    """Append to `data` at the offset `end[0]`, with `RAW_PAIR_BYTES` of padding. Updates and returns that offset.

    Per tile, a vectorized loop computes `words` and a scalar loop appends them.
    """
    position = end[0]
    for start in range(0, count, TILE_LENGTH):
        length = min(TILE_LENGTH, count - start)
        if low_item_size == 4:
            _pack_tile(high, view_as_float32(low), True, start, length, tags, words)
        else:
            _pack_tile(high, low, low_item_size > 0, start, length, tags, words)
        for index in range(length):
            low_offset, size = get_layout(np.int64(tags[start + index]))
            store_word(data, position, words[index])
            store_word(data, position + low_offset, words[TILE_LENGTH + index])
            position += size
    for index in range(RAW_PAIR_BYTES):
        data[position + index] = 0
    end[0] = position + RAW_PAIR_BYTES
    return int(end[0])


def measure_packed_size(tags: Any, count: int) -> int:
    size = RAW_PAIR_BYTES
    for index in range(count):
        size += get_layout(np.int64(tags[index]))[1]
    return size


@register_jitable
def _unpack_tile(high: Any, low: Any, low_item_size: int, start: int, length: int, tags: Any, words: Any) -> int:
    """Return the number of low values that float32 cannot hold."""
    inexact_count = 0
    for index in range(length):
        pair = _unpack_pair(np.int64(tags[start + index]), words[index], words[TILE_LENGTH + index])
        high[start + index] = pair[0]
        if low_item_size:
            low[start + index] = pair[1]
        inexact_count += np.float32(pair[1]) != pair[1]
    return inexact_count


def unpack_pairs(
    high: Any, low: Any, low_item_size: int, count: int, tags: Any, data: Any, words: Any, limit: int
) -> int:
    """Returns the size of the data; or -1 if a pair starts after the offset `limit`, or `low` is too narrow."""
    position = 0
    for start in range(0, count, TILE_LENGTH):
        length = min(TILE_LENGTH, count - start)
        for index in range(length):
            if position > limit:
                return -1
            low_offset, size = get_layout(np.int64(tags[start + index]))
            words[index] = load_word(data, position)
            words[TILE_LENGTH + index] = load_word(data, position + low_offset)
            position += size
        if low_item_size != 4:
            _unpack_tile(high, low, low_item_size, start, length, tags, words)
        elif _unpack_tile(high, view_as_float32(low), low_item_size, start, length, tags, words):
            return -1
    return position


def compile_object_code(group: KernelGroup) -> bytes:
    module = llvm.parse_assembly("")
    for name, codes in PARAMETER_TYPES.items():
        if get_kernel_group(name) is not group:
            continue
        parameters = [
            types.int64 if code == "n" else types.CPointer(numba.from_dtype(np.dtype(code))) for code in codes
        ]
        function = (vars(fill_kernels) | vars(ufunc_kernels) | globals())[name]
        kernel = numba.cfunc(types.int64(*parameters), error_model="numpy")(function)
        module.link_in(llvm.parse_assembly(kernel.inspect_llvm()))
        module.get_function(kernel.native_name).name = name
    for function in module.functions:
        if not function.is_declaration and function.name not in PARAMETER_TYPES:
            function.linkage = "internal"  # Lets the optimizer prove that the wrappers' exception paths are dead.
    target_machine = create_target_machine()
    pass_builder = llvm.create_pass_builder(target_machine, llvm.create_pipeline_tuning_options(speed_level=3))
    pass_builder.getModulePassManager().run(module, pass_builder)
    called_names = {item.name for item in module.functions if item.is_declaration and item.name[:5] != "llvm."}
    if undefined := called_names.difference(ufunc_kernels.LIBM_NAMES):
        raise RuntimeError(f"the kernels call functions of numba's runtime: {undefined}")
    return bytes(target_machine.emit_object(module))


if __name__ == "__main__":
    # numba would spend seconds on importing these optional extensions, which the kernels do not use.
    sys.modules.update(dict.fromkeys(["awkward", "scipy", "vector"]))  # type: ignore[arg-type]
    sys.stdout.buffer.write(compile_object_code(KernelGroup(sys.argv[1])))
