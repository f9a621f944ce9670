"""Hashes the awkward arrays that a step receives, without reading the columns that it does not use.

Whatever is in memory goes into the step's key. Lazy fields and virtual buffers go into a trace once the step has used
them. A stored result is valid if reading the same ones gives the same digests, since the step would then do the same.
"""

import functools
from typing import Any

import awkward as ak
import numpy as np
import xxhash
from awkward._nplikes.virtual import VirtualNDArray
from awkward.contents import Content

from livehist.events.lazy_record import LazyRecord

Path = tuple[str | int, ...]
Trace = list[tuple[Path, bytes]]

_BUFFER_ATTRIBUTES = ("_data", "_offsets", "_starts", "_stops", "_index", "_mask", "_tags")
_SCALAR_ATTRIBUTES = ("_parameters", "_fields", "_size", "_length", "_valid_when", "_lsb_order")


def _hash_buffer(buffer: Any) -> bytes:
    array = np.ascontiguousarray(buffer.materialize() if isinstance(buffer, VirtualNDArray) else buffer)
    hasher = xxhash.xxh3_128(f"{array.dtype.str} {array.shape}".encode())
    hasher.update(array.reshape(-1).view(np.uint8).data)
    return hasher.digest()


class ArrayInputs:
    def __init__(self) -> None:
        self._eager_buffers: list[tuple[Any, bytes]] = []
        self._virtual_buffers: dict[Path, VirtualNDArray] = {}
        self._records: dict[Path, LazyRecord] = {}
        self._field_digests: dict[Path, bytes] = {}  # In the order of their first use, so parents come first.

    def observe_layout(self, layout: Content, path: Path) -> tuple[bytes, Content]:
        """Return the digest of what `layout` has in memory, and an equal layout that reports the use of the rest."""
        state = vars(layout)
        scalars = [type(layout).__name__, *map(state.get, _SCALAR_ATTRIBUTES)]
        hasher = xxhash.xxh3_128(ascii(scalars).encode())
        if isinstance(layout, LazyRecord):
            return hasher.digest(), self._observe_record(layout, path)
        for name in filter(state.__contains__, _BUFFER_ATTRIBUTES):
            hasher.update(self._observe_buffer(getattr(state[name], "_data", state[name]), (*path, name)))
        contents = [state["_content"]] if "_content" in state else list(state.get("_contents", ()))
        children = [self.observe_layout(content, (*path, index)) for index, content in enumerate(contents)]
        hasher.update(b"".join(digest for digest, _ in children))
        if any(child is not content for (_, child), content in zip(children, contents, strict=True)):
            observed = [child for _, child in children]
            layout = layout.copy(content=observed[0]) if "_content" in state else layout.copy(contents=observed)
        return hasher.digest(), layout

    def build_trace(self) -> Trace:
        buffers = [(path, _hash_buffer(item)) for path, item in self._virtual_buffers.items() if item.is_materialized]
        return [*self._field_digests.items(), *buffers]

    def matches_trace(self, trace: Trace) -> bool:
        """Read the fields and buffers of `trace`, up to the first that differs."""
        return all(self._read_digest(path) == digest for path, digest in trace)

    def has_changed(self) -> bool:
        """Return whether a buffer has been modified in place since it was observed."""
        return any(_hash_buffer(buffer) != digest for buffer, digest in self._eager_buffers)

    def _read_digest(self, path: Path) -> bytes | None:
        if path in self._virtual_buffers:
            return _hash_buffer(self._virtual_buffers[path])
        if path[:-1] in self._records:
            self._records[path[:-1]].content(path[-1])
        return self._field_digests.get(path)

    def _observe_buffer(self, buffer: Any, path: Path) -> bytes:
        if isinstance(buffer, VirtualNDArray) and not buffer.is_materialized:
            self._virtual_buffers[path] = buffer
            return ascii((buffer.dtype, buffer._shape)).encode()
        self._eager_buffers.append((buffer, digest := _hash_buffer(buffer)))
        return digest

    def _observe_record(self, record: LazyRecord, path: Path) -> LazyRecord:
        """The subclass that stands for a whole chunk would give access to its columns without a trace."""

        @functools.cache
        def load_field(name: str) -> Content:
            self._field_digests[*path, name], content = self.observe_layout(record.content(name), (*path, name))
            return content

        record_class = LazyRecord if hasattr(record, "columns") else type(record)
        self._records[path] = record_class(record.lazy_fields.replace_loader(load_field), record._parameters)
        return self._records[path]

    def observe_array(self, array: ak.Array, path: Path) -> tuple[bytes, ak.Array]:
        digest, layout = self.observe_layout(array.layout, path)
        return digest + b"%d" % len(array), ak.Array(layout, behavior=array.behavior, attrs=array._attrs)
