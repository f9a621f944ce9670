"""Masked arrays, awkward arrays and pandas tables as plain values. Only executors and clients convert them."""

import sys
from typing import Any

import numpy as np

from livehist.errors import OutputError
from livehist.outputs.conversion.columns import build_column, convert_column, is_awkward_array


def _serialize_frame(frame: Any) -> bytes:
    import pyarrow

    try:
        return bytes(pyarrow.ipc.serialize_pandas(frame))
    except (pyarrow.ArrowException, ValueError, TypeError) as error:
        raise OutputError(f"a pandas object cannot be converted to Arrow: {error}") from None


def split_library_item(value: Any) -> tuple[Any, ...] | None:
    """Return the arguments of `restore_library_item`, or None if `value` has another type."""
    if isinstance(value, np.ma.MaskedArray):
        return "masked", np.asarray(value.filled()), np.ma.getmaskarray(value)
    if is_awkward_array(value):
        return "awkward", *convert_column(value)[:2]
    if (pandas := sys.modules.get("pandas")) and isinstance(value, pandas.DataFrame):
        return "DataFrame", _serialize_frame(value)
    if pandas and isinstance(value, pandas.Series):
        return "Series", _serialize_frame(value.to_frame("values")), value.name
    return None


def restore_library_item(kind: str, *state: Any) -> Any:
    if kind == "masked":
        return np.ma.MaskedArray(*state)
    if kind == "awkward":
        item_type, contents = state
        return build_column(item_type, [contents])
    import pyarrow

    frame = pyarrow.ipc.deserialize_pandas(state[0])
    return frame["values"].rename(state[1]) if kind == "Series" else frame
