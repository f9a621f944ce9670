"""Broadcasting through lists, indexes and missing values. Any other node takes awkward's own step."""

import functools
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from awkward import _broadcasting
from awkward._namedaxis import NAMED_AXIS_KEY, NamedAxesWithDims
from awkward.contents import Content, IndexedArray, IndexedOptionArray, NumpyArray

from livehist.environment.library_patches import check_supported
from livehist.fast_awkward import indexes, layouts, missing_values
from livehist.fast_awkward.indexes import BACKEND
from livehist.fast_awkward.missing_values import OPTION_TYPES

Action = Callable[..., tuple[Any, ...] | None]
Options = dict[str, Any]

DEFAULT_OPTIONS: Options = {
    "allow_fast_steps": True,  # The other options are awkward's.
    "allow_records": True,
    "left_broadcast": True,
    "right_broadcast": True,
    "numpy_to_regular": False,
    "regular_to_jagged": False,
    "function_name": None,
    "broadcast_parameters_rule": _broadcasting.BroadcastParameterRule.INTERSECT,
}
# Their actions ignore depth 0, use no context or continuation, and have no effect when they return None.
_SUPPORTED_CALLERS = {
    "awkward._connect.numpy",
    *(f"awkward.operations.ak_{name}" for name in ("broadcast_arrays", "mask", "where", "zip")),
}
_NODE_TYPES = {*layouts.LIST_TYPES, *OPTION_TYPES, IndexedArray}


def broadcast_and_apply(
    inputs: Sequence[Any], action: Action, *, depth_context: Any = None, lateral_context: Any = None, **options: Any
) -> Any:
    check_supported(action.__module__ in _SUPPORTED_CALLERS and not any(depth_context[NAMED_AXIS_KEY].named_axis))
    options = DEFAULT_OPTIONS | options
    check_supported(options["left_broadcast"] and not options["regular_to_jagged"])
    check_supported(options["broadcast_parameters_rule"] in _broadcasting.BROADCAST_RULE_TO_FACTORY_IMPL)
    return broadcast_layouts(inputs, action, options)


def broadcast_layouts(inputs: Sequence[Any], action: Action, options: Options) -> Any:
    """Descend through `inputs`, which are scalars and layouts, until `action` returns a tuple of layouts."""
    contents = [item for item in inputs if isinstance(item, Content)]
    check_supported(all(isinstance(item, (Content, int, float, np.generic)) for item in inputs))
    check_supported(all(content._backend is BACKEND for content in contents))
    check_supported(len({content.length for content in contents}) == 1)
    if len(contents) > 1 and all(content.purelist_isregular for content in contents):
        check_supported(len({content.purelist_depth for content in contents}) == 1)  # Otherwise numpy's rules apply.
    return _apply_step(inputs, action, 1, options)


def apply_step(
    backend: Any,
    inputs: Sequence[Any],
    action: Action,
    depth: int,
    depth_context: Any,
    lateral_context: Any,
    options: Options,
) -> Any:
    check_supported("allow_fast_steps" in options)
    node_types = set()
    for item in inputs:
        if isinstance(item, Content) and not item.is_record:
            node_types.add(node_type := type(item))
            is_supported = item._data.ndim == 1 if type(item) is NumpyArray else node_type in _NODE_TYPES
            check_supported(is_supported and layouts.is_plain(item))
    if (results := action(inputs, depth=depth, backend=BACKEND)) is not None:
        check_supported(all(isinstance(result, Content) for result in results))
        return results
    if IndexedArray in node_types:
        inputs = [item._push_inside_record_or_project() if type(item) is IndexedArray else item for item in inputs]
        return _apply_step(inputs, action, depth, options)
    if not node_types.isdisjoint(OPTION_TYPES):
        check_supported(options["function_name"] != "ak.where")
        return _broadcast_missing_values(inputs, action, depth, options)
    check_supported(not node_types.isdisjoint(layouts.LIST_TYPES))
    return _broadcast_lists(inputs, action, depth, options)


@functools.cache
def _get_contexts(input_count: int) -> Any:
    """Return awkward's depth and lateral contexts, which stay empty without named axes."""
    return ({NAMED_AXIS_KEY: NamedAxesWithDims([{}] * input_count, [None] * input_count)},) * 2


def _apply_step(inputs: Any, action: Action, depth: int, options: Any) -> Any:
    return _broadcasting.apply_step(BACKEND, inputs, action, depth, *_get_contexts(len(inputs)), options)


def _combine_parameters(parameters: list[Any], result_count: int, options: Options) -> Any:
    return _broadcasting.BROADCAST_RULE_TO_FACTORY_IMPL[options["broadcast_parameters_rule"]](parameters, result_count)


def _broadcast_lists(inputs: Sequence[Any], action: Action, depth: int, options: Options) -> Any:
    packed = [layouts.pack_lists(item) if type(item) in layouts.LIST_TYPES else None for item in inputs]
    offsets = next(filter(None, packed))[0]
    items, parameters = [], []
    for item, lists in zip(inputs, packed, strict=True):
        parameters.append(item._parameters if lists else _broadcasting.NO_PARAMETERS)
        if lists:
            layouts.check_equal_offsets(offsets, lists[0])
            item = lists[1]
        elif isinstance(item, Content):
            item = layouts.select_items(item, indexes.compute_parents(offsets))
        items.append(item)
    results = _apply_step(items, action, depth + 1, options)
    parameters = _combine_parameters(parameters, len(results), options)
    return tuple(layouts.create_lists(offsets, *pair) for pair in zip(results, parameters, strict=True))


def _broadcast_missing_values(inputs: Sequence[Any], action: Action, depth: int, options: Options) -> Any:
    index = missing_values.index_valid_items([item for item in inputs if type(item) in OPTION_TYPES])
    items = [missing_values.select_valid_items(item, index) if isinstance(item, Content) else item for item in inputs]
    results = _apply_step(items, action, depth, options)
    parameters = _combine_parameters(list(map(_broadcasting.parameters_of, inputs)), len(results), options)
    pairs = zip(results, parameters, strict=True)
    return tuple(layouts.create_indexed(IndexedOptionArray, index, *pair) for pair in pairs)
