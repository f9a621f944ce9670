"""Checks that a type accounts for every byte of an entry. uproot would return other values for a type it misreads."""

from typing import Any

import numpy as np
import uproot

from livehist.events.decoding.basket_keys import SerializedEntries
from livehist.events.formats.interface import UnsupportedTypeError

_LONG_STRING_MARKER = 255


class SizeCheckedModel:
    """Stands in for the `model` of an `AsObjects`, which uproot calls with one entry per chunk."""

    def __init__(self, model: Any) -> None:
        self._model = model

    def __getattr__(self, name: str) -> Any:
        return getattr(self._model, name)

    def read(self, chunk: Any, cursor: Any, *arguments: Any) -> Any:
        value = self._model.read(chunk, cursor, *arguments)
        if isinstance(value, uproot.Model) and value.cursor.index > cursor.index:
            cursor = value.cursor  # uproot reads an object without a header through the copy that the object keeps.
        # uproot returns the rest of an entry as an array of numbers without moving the cursor.
        is_remainder = isinstance(value, np.ndarray) and value.nbytes == chunk.stop - cursor.index
        if cursor.index != chunk.stop and not is_remainder:
            raise UnsupportedTypeError(f"uproot read {cursor.index} of the {chunk.stop} bytes of an entry")
        return value


def check_string_sizes(interpretation: Any, part: SerializedEntries) -> None:
    """uproot takes the rest of an entry for its string, whatever size the entry states."""
    if part.offsets is None:
        return
    starts, stops = part.offsets[:-1] + interpretation.header_bytes, part.offsets[1:]
    sizes = part.data.take(starts, mode="clip").astype(np.int64)
    is_long = (sizes == _LONG_STRING_MARKER) | (interpretation.length_bytes == "4")
    starts = starts + (interpretation.length_bytes != "4")
    sizes[is_long] = part.data.take(starts[is_long, None] + np.arange(4), mode="clip").view(">u4").ravel()
    if (starts + 4 * is_long + sizes != stops).any():
        raise UnsupportedTypeError("an entry that is not a single string")
