"""The `events` array that an analysis receives."""

from __future__ import annotations

import inspect
from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING, Any

import awkward as ak

from livehist.events.lazy_record import LazyFields, LazyRecord

if TYPE_CHECKING:
    from livehist.events.columns import ChunkColumns

RECORD_NAME = "LivehistEvents"

_METADATA_KEY = "livehist.metadata"
_REPR_FIELD_COUNT = 6
_WITH_FIELD_SIGNATURE = inspect.signature(ak.with_field)


class _ChunkRecord(LazyRecord):
    """Every entry and branch of a chunk. Layouts derived from it are plain `LazyRecord`s."""

    def __init__(self, columns: ChunkColumns) -> None:
        fields = LazyFields(columns.file.name, columns.stop - columns.start, columns.schema.forms, columns.read_layout)
        super().__init__(fields, {"__record__": RECORD_NAME})
        self.columns = columns


class Events(ak.Array):
    """An array with one lazily read field per branch. Selections of its entries are `Events` too."""

    _layout: ak.contents.Content

    @property
    def metadata(self) -> Any:
        return self.attrs[_METADATA_KEY]

    @property
    def type(self) -> ak.types.ArrayType:
        if isinstance(self._layout, LazyRecord):
            return ak.types.ArrayType(self._layout.record_type, len(self), self._behavior)
        return super().type

    @property
    def numba_type(self) -> Any:
        """numba needs the buffers of all fields, so this reads them all."""
        if self._numbaview is None:
            self._layout = self._layout.materialize()
        return super().numba_type

    def __getattr__(self, name: str) -> Any:
        # The base class converts every error, including `ReadError`, to an `AttributeError` without close matches.
        if hasattr(type(self), name) or name.startswith("__") or name == "_layout":
            return object.__getattribute__(self, name)
        if isinstance(self._layout, LazyRecord):
            self._layout.lazy_fields.check_name(name)
        elif name not in self._layout.fields:
            return super().__getattr__(name)
        return self[name]

    def __getitem__(self, where: Any) -> Any:
        if isinstance(where, str) and isinstance(self._layout, LazyRecord) and len(self.attrs) == 1:
            return ak.Array(self._layout.content(where), behavior=self._behavior)
        return super().__getitem__(where)

    def __setitem__(self, where: Any, what: Any) -> None:
        if _parse_field_path(where):
            self.layout = ak.with_field(self, what, where, highlevel=False)
        else:
            super().__setitem__(where, what)

    def __awkward_function__(self, function: Any, arrays: object, args: Any, kwargs: Any) -> Any:
        """awkward calls this instead of each `ak.*` function that has `self` as an argument."""
        if function is ak.with_field:
            result = _add_field(**_WITH_FIELD_SIGNATURE.bind(*args, **kwargs).arguments)
            if result is not None:
                return result
        return _call_default_implementation(function.__wrapped__, args, kwargs)

    def _repr(self, limit_cols: int) -> str:
        names = self._layout.fields
        listed = ", ".join(names[:_REPR_FIELD_COUNT] + ["..."] * (len(names) > _REPR_FIELD_COUNT))
        return f"<Events: {len(self)} entries, {len(names)} fields ({listed})>"

    def __str__(self) -> str:
        return repr(self)


ak.behavior["*", RECORD_NAME] = Events


def _call_default_implementation(implementation: Callable[..., Any], args: Any, kwargs: Any) -> Any:
    """An `ak.*` function wraps a generator that yields its array arguments and then returns the result."""
    generator = implementation(*args, **kwargs)
    try:
        while True:
            next(generator)
    except StopIteration as stop:
        return stop.value


def _parse_field_path(where: object) -> list[str]:
    """Return the field names in `where`, or none if it is not a name or a tuple of names."""
    names: list[Any] = list(where) if isinstance(where, tuple | list) else [where]
    return names if all(isinstance(name, str) for name in names) else []


def _add_field(
    array: Any, what: Any, where: Any = None, highlevel: bool = True, behavior: Any = None, attrs: Any = None
) -> Any:
    """Apply `ak.with_field` to the one affected field. Return None if the call affects the other fields too."""
    path = _parse_field_path(where)
    if not (path and isinstance(array, Events) and isinstance(array.layout, LazyRecord)):
        return None
    record, name = array.layout, path[0]
    nested_names = path[:1] if len(path) > 1 else []
    affected = ak.contents.RecordArray([record.content(name) for name in nested_names], nested_names, record.length)
    result = ak.with_field(
        ak.Array(affected, behavior=array.behavior, attrs=array.attrs), what, where, behavior=behavior, attrs=attrs
    )
    if not result.layout.is_record or len(result) != record.length:
        return None
    layout = LazyRecord(record.lazy_fields.add_field(name, result.layout.content(name)), record.parameters)
    return ak.Array(layout, behavior=result.behavior, attrs=result.attrs) if highlevel else layout


def build_events(columns: ChunkColumns, metadata: Mapping[str, Any]) -> ak.Array:
    return ak.Array(_ChunkRecord(columns), attrs={_METADATA_KEY: dict(metadata)})


def get_chunk_columns(events: object) -> ChunkColumns | None:
    """Return the chunk behind `events`, unless entries were selected or fields were changed."""
    if isinstance(events, ak.Array) and isinstance(events.layout, _ChunkRecord):
        return events.layout.columns
    return None
