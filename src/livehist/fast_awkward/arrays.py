"""Conversions between `ak.Array` and layouts, which every operation starts and ends with."""

from collections import ChainMap
from collections.abc import Iterator, Sequence
from typing import Any

import awkward as ak
import numpy as np
from awkward._attrs import Attrs
from awkward._behavior import behavior_of, get_array_class
from awkward._namedaxis import NAMED_AXIS_KEY
from awkward.contents import Content, NumpyArray

from livehist.environment.library_patches import check_supported
from livehist.fast_awkward.indexes import BACKEND, get_buffer

# awkward 2.14 has no class-level defaults for these attributes.
_EMPTY_VIEWS = dict.fromkeys(["_numbaview", "_cpp_type", "_generator", "_lookup"])


class _BehaviorOverlay(ChainMap[Any, Any]):
    def get(self, key: Any, default: Any = None) -> Any:
        local_behavior, global_behavior = self.maps
        return local_behavior[key] if key in local_behavior else global_behavior.get(key, default)


def overlay_behavior(behavior: Any) -> Any:
    return ak.behavior if behavior is None else _BehaviorOverlay(behavior, ak.behavior)


def initialize_array(self: Any, data: Any, *, behavior: Any = None, attrs: Any = None, **options: Any) -> None:
    check_supported(type(self) is ak.Array and isinstance(data, Content) and not options)
    check_supported((behavior is None or type(behavior) is dict) and (attrs is None or type(attrs) in (Attrs, dict)))
    if type(attrs) is Attrs:
        attrs = _create_attrs(attrs._data.copy())
    elif attrs is not None:
        attrs = Attrs(attrs)
    _set_state(self, data, behavior, attrs)


def _create_attrs(data: dict[str, Any]) -> Attrs:
    attrs = object.__new__(Attrs)
    attrs._data = data
    return attrs


def _set_state(array: Any, layout: Any, behavior: Any, attrs: Attrs | None) -> None:
    array.__dict__.update(_EMPTY_VIEWS, _layout=layout, _behavior=behavior, _attrs=attrs)
    if isinstance(docstring := layout.purelist_parameters("__doc__"), str):
        array.__dict__["__doc__"] = docstring
    if layout.purelist_parameters("__record__", "__list__") is not None:
        array_class = get_array_class(layout, behavior)
        object.__setattr__(array, "__class__", array_class)
        if hasattr(array_class, "__awkward_validation__"):
            array.__awkward_validation__()


def wrap_result(layout: Any, sources: Sequence[Any]) -> Any:
    """Return an array with the behaviors and attrs of the arrays `sources`, of which the first has precedence."""
    behavior, attributes = sources[0]._behavior, {}
    for source in reversed(sources):
        if source._attrs is not None:
            attributes.update(source._attrs._data)
    if len(sources) > 1 and any(source._behavior is not behavior for source in sources):
        behavior = behavior_of(*sources)
    array = object.__new__(ak.Array)
    _set_state(array, layout, behavior, _create_attrs(attributes) if attributes else None)
    return array


def is_array(value: Any) -> bool:
    return ak.Array in type(value).__mro__  # `isinstance` is several times slower for an abstract base class.


def get_layout(array: Any) -> Any:
    """Return the layout of an `ak.Array` in main memory without named axes, or of a flat numpy array of numbers."""
    if type(array) is np.ndarray:
        check_supported(array.ndim == 1 and array.dtype.kind in "biuf" and array.dtype.isnative)
        return NumpyArray(array, backend=BACKEND)
    check_supported(is_array(array) and array._layout._backend is BACKEND)
    check_supported(array._attrs is None or NAMED_AXIS_KEY not in array._attrs._data)
    return array._layout


def check_default_options(array: Any, highlevel: bool, behavior: Any, attrs: Any) -> None:
    check_supported(is_array(array) and highlevel is True and behavior is None and attrs is None)


def convert_to_numpy(array: Any, allow_missing: bool) -> Any:
    check_supported(is_array(array) and type(array._layout) is NumpyArray)
    return get_buffer(array._layout)


def iter_numbers(self: Any) -> Iterator[Any]:
    check_supported(type(self._layout) is NumpyArray)
    return (number for number in get_buffer(self._layout))
