"""The elementwise formulas of `vector`, such as `deltaR` and the sum of two vectors."""

from collections.abc import Callable
from typing import Any

import numpy as np
import vector.backends.awkward
from awkward._broadcasting import intersection_parameters_factory
from awkward.contents import IndexedArray, NumpyArray

from livehist.environment.library_patches import check_supported
from livehist.fast_awkward import arrays, broadcasting, indexes, layouts
from livehist.fast_awkward.indexes import BACKEND
from livehist.fast_awkward.ufuncs import get_numeric_layout

# An index is deduplicated if at most half of a sample of this length is distinct.
DUPLICATE_SAMPLE_LENGTH = 256
BLOCK_LENGTH = 1 << 15  # A formula's inputs and temporary arrays of this length stay in the second-level cache.

_Formula = Callable[[list[Any]], tuple[Any, ...]]


def apply_vector_formula(self: Any, *arguments: Any, **keywords: Any) -> Any:
    """Evaluate `self.func`, which takes a library of functions and coordinates, on the numbers of arrays."""
    check_supported(not keywords and getattr(self.func, "__awkward_transform_allowed__", True))
    sources = [value for value in arguments if type(value) not in (vector.backends.awkward._lib, int, float)]
    check_supported(len(sources) > 1 and all(map(arrays.is_array, sources)))

    def call_formula(buffers: list[Any]) -> tuple[Any, ...]:
        remaining = iter(buffers)
        outputs = self.func(*[next(remaining) if arrays.is_array(value) else value for value in arguments])
        return outputs if isinstance(outputs, tuple) else (outputs,)

    def compute_numbers(items: list[Any], **_: Any) -> Any:
        if _have_repeated_items(items):
            distinct, inverse = indexes.find_distinct(items[0]._index)
            results = compute_numbers([layouts.carry_numbers(item._content, distinct, False) for item in items])
            return tuple(layouts.select_items(result, inverse) for result in results)
        leaves = [item._content if type(item) is IndexedArray and not item._parameters else item for item in items]
        if not all(type(leaf) is NumpyArray for leaf in leaves):
            return None
        if (outputs := _evaluate_blocks(call_formula, items)) is None:
            outputs = call_formula([layouts.remove_index(item).data for item in items])
        (parameters,) = intersection_parameters_factory([leaf._parameters for leaf in leaves], 1)
        return tuple(NumpyArray(output, parameters=parameters, backend=BACKEND) for output in outputs)

    operands = list(map(get_numeric_layout, sources))
    results = broadcasting.broadcast_layouts(operands, compute_numbers, broadcasting.DEFAULT_OPTIONS)
    results = tuple(arrays.wrap_result(result, sources) for result in results)
    return results[0] if len(results) == 1 else results


def _read_block(item: Any, block: slice) -> Any:
    if type(item) is NumpyArray:
        return indexes.get_buffer(item)[block]
    return indexes.gather_values(indexes.get_buffer(item._content), indexes.get_indexes(item._index)[block])


def _evaluate_blocks(formula: _Formula, items: list[Any]) -> tuple[Any, ...] | None:
    """Allocate only the results at full length. Return None for few `items`, and if a result is one of the inputs."""
    length, results = items[0].length, None
    for start in range(0, length if length > 2 * BLOCK_LENGTH else 0, BLOCK_LENGTH):
        block = slice(start, start + BLOCK_LENGTH)
        inputs = [_read_block(item, block) for item in items]
        outputs = formula(inputs)
        if results is None:
            if any(np.may_share_memory(output, value) for output in outputs for value in inputs):
                return None
            results = tuple(np.empty(length, output.dtype) for output in outputs)
        for result, output in zip(results, outputs, strict=True):
            result[block] = output
    return results


def _have_repeated_items(items: list[Any]) -> bool:
    """Return whether `items` are coordinates of particles that each occur often, as in combinations."""
    if not all(
        type(item) is IndexedArray and item._index is items[0]._index and not item._parameters for item in items
    ):
        return False
    sample = items[0]._index.data[:DUPLICATE_SAMPLE_LENGTH].tolist()
    is_repetitive = len(sample) == DUPLICATE_SAMPLE_LENGTH and 2 * len(set(sample)) <= len(sample)
    return is_repetitive and all(type(item._content) is NumpyArray for item in items)


def skip_tracing(array: Any) -> Any:
    """Replaces `vector`'s `_touch`, which has an effect only on type tracers."""
    check_supported(arrays.is_array(array) and array._layout._backend is BACKEND)
    return array
