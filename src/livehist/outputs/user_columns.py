"""Conversion between numpy or awkward event columns and plain data."""

import sys
from typing import Any

import numpy as np

from livehist.errors import OutputError

_AWKWARD_ITEM_TYPE = "awkward items"


def convert_column(array: Any) -> tuple[str, Any]:
    """Return the item type, which must be equal in every chunk, and the contents of `array` as plain data."""
    if isinstance(array, np.ndarray) and array.ndim:
        kind = "numbers" if array.dtype.kind in "biufc" else "strings" if array.dtype.kind == "U" else array.dtype
        return f"numpy {'bytes' if array.dtype.kind == 'S' else kind} of shape {array.shape[1:]}", array
    if (awkward := sys.modules.get("awkward")) and isinstance(array, awkward.Array):
        form, length, buffers = awkward.to_buffers(awkward.to_packed(awkward.materialize(array)))
        return _AWKWARD_ITEM_TYPE, (form.to_dict(), length, buffers)
    raise OutputError(f"a column needs a numpy or awkward array with a dimension, not {type(array).__name__}")


def build_column(item_type: str, parts: list[Any]) -> Any:
    """Concatenate `parts`. Empty parts are left out, so that `np.array([])` cannot promote integers to floats."""
    if item_type != _AWKWARD_ITEM_TYPE:
        return np.concatenate([part for part in parts if len(part)] or parts[:1])
    import awkward

    filled_parts = [(form, length, buffers) for form, length, buffers in parts if length]
    return awkward.concatenate([awkward.from_buffers(*part) for part in filled_parts or parts[:1]])
