"""The kernels for fills, which `outputs.kernels.source` compiles together with its own, under the same rules."""

# numba supplies the first argument of an intrinsic.
# mypy: disable-error-code="call-arg, var-annotated"

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, register_jitable

from livehist.outputs.kernels.calls import MAX_RESIDUAL_COUNT
from livehist.outputs.kernels.intrinsics import prefetch_item, view_as_float32

_BLOCK_LENGTH = 4  # Both count bins.
_PREFETCH_DISTANCE = 48
_MAX_SCAN_LENGTH = 64


def _concatenate_vectors(builder: Any, vectors: list[Any]) -> Any:
    if len(vectors) == 1:
        return vectors[0]
    middle = len(vectors) // 2
    left, right = _concatenate_vectors(builder, vectors[:middle]), _concatenate_vectors(builder, vectors[middle:])
    return _select_lanes(builder, left, right, 0, 2 * left.type.count)


def _select_lanes(builder: Any, left: Any, right: Any, start: int, count: int) -> Any:
    return builder.shuffle_vector(left, right, ir.VectorType(ir.IntType(32), count)(list(range(start, start + count))))


def _emit_two_sum(builder: Any, left: Any, right: Any) -> Any:
    """`kernels.two_sum` for LLVM vectors, for which numba has no type."""
    total = builder.fadd(left, right)
    rounded_right = builder.fsub(total, left)
    left_error = builder.fsub(left, builder.fsub(total, rounded_right))
    return total, builder.fadd(left_error, builder.fsub(right, rounded_right))


@intrinsic(prefer_literal=True)
def _add_block(_: Any, high: Any, low: Any, values: Any, targets: Any, sources: Any, field_count: Any) -> Any:
    """Add `_BLOCK_LENGTH` bins as one vector, or return False and change nothing if the two terms cannot hold a sum.

    A pair of a target and a source that is repeated counts once.
    """
    width = field_count.literal_value

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        def load_bins(array: Any, offsets: Any) -> Any:
            pointer_type = ir.VectorType(array.type.pointee, width).as_pointer()
            offsets = cgutils.unpack_tuple(builder, offsets)
            pointers = [builder.bitcast(builder.gep(array, [offset]), pointer_type) for offset in offsets]
            return pointers, _concatenate_vectors(builder, [builder.load(pointer, align=4) for pointer in pointers])

        high_pointers, old_high = load_bins(arguments[0], arguments[3])
        low_pointers, old_low = load_bins(arguments[1], arguments[3])
        new_high, error = _emit_two_sum(builder, old_high, load_bins(arguments[2], arguments[4])[1])
        wide_low, residual = _emit_two_sum(builder, builder.fpext(old_low, error.type), error)
        new_low = builder.fptrunc(wide_low, old_low.type)
        is_rounded = builder.fcmp_unordered("!=", builder.fpext(new_low, error.type), wide_low)
        is_rejected = builder.or_(is_rounded, builder.fcmp_unordered("!=", residual, error.type(None)))
        is_exact = cgutils.is_null(builder, builder.bitcast(is_rejected, ir.IntType(error.type.count)))
        with builder.if_then(is_exact, likely=True):
            for pointers, vector in ((high_pointers, new_high), (low_pointers, new_low)):
                for index, pointer in enumerate(pointers):
                    builder.store(_select_lanes(builder, vector, vector, index * width, width), pointer, align=4)
        return is_exact

    return types.boolean(high, low, values, targets, sources, field_count), generate_code


def add_scattered(
    high: Any,
    low: Any,
    low_item_size: int,
    values: Any,
    field_count: int,
    outer_targets: Any,
    outer_sources: Any,
    outer_count: int,
    inner_targets: Any,
    inner_sources: Any,
    inner_count: int,
    position: Any,
    targets: Any,
    residuals: Any,
) -> Any:
    """Add one bin per pair of an outer and an inner offset, starting at the two indexes in `position`.

    Returns the number of bins that it has left in `targets` and `residuals`. If these are full, it stops early,
    and `position[0]` remains below `outer_count`.
    """
    loops = outer_targets, outer_sources, outer_count, inner_targets, inner_sources, inner_count
    if low_item_size == 4:
        return _add_bins(high, view_as_float32(low), values, field_count, loops, position, targets, residuals)
    return _add_bins(high, low, values, field_count, loops, position, targets, residuals)


@register_jitable
def _add_bins(
    high: Any,
    low: Any,
    values: Any,
    field_count: int,
    loops: Any,
    position: Any,
    targets: Any,
    residuals: Any,
) -> int:
    outer_targets, outer_sources, outer_count, inner_targets, inner_sources, inner_count = loops
    count = 0
    outer_lead, inner_lead = _PREFETCH_DISTANCE // inner_count, _PREFETCH_DISTANCE % inner_count
    for outer in range(position[0], outer_count):
        first_target, first_source = outer_targets[outer], outer_sources[outer]
        near_target = outer_targets[min(outer + outer_lead, outer_count - 1)]
        far_target = outer_targets[min(outer + outer_lead + 1, outer_count - 1)]
        for inner in range(position[1], inner_count, _BLOCK_LENGTH):
            later = inner + inner_lead
            later_start, later = (near_target, later) if later < inner_count else (far_target, later - inner_count)
            later_targets = _locate_block(later_start, inner_targets, later, inner_count)
            block_targets = _locate_block(first_target, inner_targets, inner, inner_count)
            sources = _locate_block(first_source, inner_sources, inner, inner_count)
            for index in range(_BLOCK_LENGTH):
                prefetch_item(high, later_targets[index])
                prefetch_item(low, later_targets[index])
                prefetch_item(values, sources[index] + 16)
            if field_count == 2:
                is_added = _add_block(high, low, values, block_targets, sources, 2)
            else:
                is_added = _add_block(high, low, values, block_targets, sources, 1)
            if is_added:
                continue
            for index in range(inner, min(inner + _BLOCK_LENGTH, inner_count)):
                targets[count] = first_target + inner_targets[index]
                for field in range(field_count):
                    residuals[2 * count + field] = values[first_source + inner_sources[index] + field]
                count += 1
            if count + _BLOCK_LENGTH > MAX_RESIDUAL_COUNT:
                position[1] = inner + _BLOCK_LENGTH
                return count
        position[0], position[1] = outer + 1, 0
    return count


@register_jitable
def _locate_block(start: int, offsets: Any, first: int, count: int) -> Any:
    """Return `_BLOCK_LENGTH` offsets. At the end of `offsets`, the last is repeated."""
    second, third, fourth = min(first + 1, count - 1), min(first + 2, count - 1), min(first + 3, count - 1)
    return start + offsets[first], start + offsets[second], start + offsets[third], start + offsets[fourth]


def add_regular_offsets(
    offsets: Any, values: Any, count: int, start_and_span: Any, size: int, underflow: int, overflow: int, stride: int
) -> int:
    """Add index times `stride` to each offset, or set it to -1. Without `overflow`, the last bin has the upper edge."""
    start, span = start_and_span[0], start_and_span[1]
    for entry in range(count):
        fraction = (values[entry] - start) / span
        index = fraction * size if fraction < 1.0 else np.float64(size - ((fraction == 1.0) & (overflow == 0)))
        shifted_index = np.int64(np.int32(-1.0 if fraction < 0.0 else index)) + underflow
        offsets[entry] = _add_offset(offsets[entry], shifted_index, size + underflow + overflow, stride)
    return 0


def add_variable_offsets(
    offsets: Any, values: Any, count: int, edges: Any, size: int, underflow: int, overflow: int, stride: int
) -> int:
    """The same as `add_regular_offsets`. The search ends in a scan, which has no unpredictable branch."""
    for entry in range(count):
        value, first, length = values[entry], np.int64(0), size + 1
        while length > _MAX_SCAN_LENGTH:
            half = length >> 1
            first += 0 if value < edges[first + half] else half
            length -= half
        index = first + length - 1 - np.int64((value == edges[size]) & (overflow == 0))
        for edge in range(first, first + length):
            index -= np.int64(value < edges[edge])
        offsets[entry] = _add_offset(offsets[entry], index + underflow, size + underflow + overflow, stride)
    return 0


@register_jitable
def _add_offset(offset: Any, index: Any, extent: int, stride: int) -> Any:
    return offset + index * stride if (offset >= 0) & (index >= 0) & (index < extent) else -1


def add_weights(sums: Any, field_count: int, positions: Any, weights: Any, count: int) -> int:
    """Add each weight, and with two fields also its square, to the bin at its position, unless that is negative."""
    for entry in range(count):
        position, weight = positions[entry], weights[entry]
        if position < 0:
            continue
        if field_count == 1:
            sums[position] += weight
        else:
            value, variance = sums[2 * position] + weight, sums[2 * position + 1] + weight * weight
            sums[2 * position], sums[2 * position + 1] = value, variance
    return 0
