"""Conversion between numpy or awkward event columns and plain data."""

import sys
from collections import defaultdict
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np

from livehist.errors import OutputError
from livehist.outputs.arrays.number_types import FlagsByField, classify_numbers, find_common_dtype, merge_flags

_AWKWARD_ITEM_TYPE = "awkward items"
_ROOT_FIELD = "value"


class ColumnData(NamedTuple):
    """`item_type` must be equal in every chunk. `contents` is plain data."""

    item_type: str
    contents: Any
    number_flags: FlagsByField


def is_awkward_array(value: Any) -> bool:
    return "awkward" in sys.modules and isinstance(value, sys.modules["awkward"].Array)


def _iter_numeric_forms(form: dict[str, Any], field: str = _ROOT_FIELD) -> Iterator[tuple[str, dict[str, Any], str]]:
    """Yield the path, the form and the buffer's name of each numeric leaf of an awkward `form`."""
    if form["class"] == "NumpyArray":
        if np.dtype(form["primitive"]).kind in "iufc" and "__array__" not in form["parameters"]:
            yield field + "[]" * len(form["inner_shape"]), form, f"{form['form_key']}-data"
    elif form["class"] == "RecordArray":
        for name, content in zip(form["fields"] or range(len(form["contents"])), form["contents"], strict=True):
            yield from _iter_numeric_forms(content, f"{field}.{name}")
    elif "content" in form:
        yield from _iter_numeric_forms(form["content"], field + "[]" * form["class"].startswith(("List", "Regular")))
    else:
        for content in form.get("contents", ()):
            yield from _iter_numeric_forms(content, field)


def convert_column(array: Any) -> ColumnData:
    if isinstance(array, np.ndarray) and array.ndim:
        is_numeric = array.dtype.kind in "biufc"
        kind = "numbers" if is_numeric else {"U": "strings", "S": "bytes"}.get(array.dtype.kind, array.dtype)
        flags = {_ROOT_FIELD: classify_numbers(np.asarray(np.ma.filled(array, 0)))} if is_numeric else {}
        return ColumnData(f"numpy {kind} of shape {array.shape[1:]}", array, flags)
    if is_awkward_array(array):
        awkward = sys.modules["awkward"]
        form, length, buffers = awkward.to_buffers(awkward.to_packed(awkward.materialize(array)))
        form, flags = form.to_dict(), {}
        for field, _, name in _iter_numeric_forms(form):
            flags[field] = flags.get(field, 0) | classify_numbers(buffers[name])
        return ColumnData(_AWKWARD_ITEM_TYPE, (form, length, buffers), merge_flags({}, flags))
    raise OutputError(f"a column needs a numpy or awkward array with a dimension, not {type(array).__name__}")


def _unify_dtypes(parts: list[Any]) -> None:
    """Give each numeric field of the awkward `parts` one dtype, in place."""
    leaves_by_field = defaultdict(list)
    for form, _, buffers in parts:
        for field, leaf, name in _iter_numeric_forms(form):
            leaves_by_field[field].append((leaf, buffers, name))
    for field, leaves in leaves_by_field.items():
        dtype = find_common_dtype(field, [buffers[name] for _, buffers, name in leaves])
        for leaf, buffers, name in leaves:
            leaf["primitive"], buffers[name] = dtype.name, buffers[name].astype(dtype, copy=False)


def concatenate_arrays(parts: list[Any]) -> Any:
    """Concatenate numpy `parts` without changing a value."""
    if any(map(np.ma.isMaskedArray, parts)):
        values = concatenate_arrays([np.ma.filled(part, np.zeros(1, part.dtype)[0]) for part in parts])
        return np.ma.MaskedArray(values, np.concatenate([np.ma.getmaskarray(part) for part in parts]))
    dtype = find_common_dtype(_ROOT_FIELD, parts) if parts[0].dtype.kind in "biufc" else None
    return np.concatenate(parts, dtype=dtype, casting="unsafe")


def build_column(item_type: str, parts: list[Any]) -> Any:
    """Concatenate `parts`, which are the `contents` of columns, without changing a value."""
    if item_type != _AWKWARD_ITEM_TYPE:
        return concatenate_arrays([part for part in parts if len(part)] or parts)
    import awkward

    parts = [(form, length, buffers) for form, length, buffers in parts if length] or parts[:1]
    _unify_dtypes(parts)
    return awkward.concatenate([awkward.from_buffers(*part) for part in parts])
