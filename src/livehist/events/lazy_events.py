"""The `events` array that an analysis receives."""

from __future__ import annotations

import inspect
from collections.abc import Callable, Mapping
from typing import Any

import awkward as ak
import numpy as np
from awkward.contents import Content, NumpyArray, RecordArray

from livehist.events.columns import ChunkColumns
from livehist.events.forms import parse_forms
from livehist.events.lazy_record import LazyFields, LazyRecord

RECORD_NAME = "LivehistEvents"

_METADATA_KEY = "livehist.metadata"
_REPR_FIELD_COUNT = 6
_ENTRY_FIELD = "livehist.entry"
_SIGNATURES = {function: inspect.signature(function) for function in (ak.drop_none, ak.with_field, ak.without_field)}


class _ChunkRecord(LazyRecord):
    """Every entry and branch of a chunk. Layouts derived from it are plain `LazyRecord`s."""

    def __init__(self, columns: ChunkColumns) -> None:
        fields = LazyFields(
            columns.reject_name, columns.stop - columns.start, parse_forms(columns.schema), columns.read_layout
        )
        super().__init__(fields, {"__record__": RECORD_NAME})
        self.columns = columns


class Events(ak.Array):
    """An array with one lazily read field per branch. Selections of its entries are `Events` too."""

    _layout: Content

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
        if isinstance(record := _get_record(self._layout), LazyRecord):
            record.lazy_fields.check_name(name)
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

    def __delitem__(self, where: Any) -> None:
        if isinstance(where, str) and isinstance(_get_record(self._layout), LazyRecord):
            self.layout = self._remove_field(where)
        else:
            super().__delitem__(where)

    def _remove_field(self, name: str) -> Content:
        record = _get_record(self._layout)
        return _replace_record(self._layout, LazyRecord(record.lazy_fields.remove_field(name), record.parameters))

    def __awkward_function__(self, function: Any, arrays: object, args: Any, kwargs: Any) -> Any:
        """awkward calls this instead of each `ak.*` function that has `self` as an argument."""
        arguments = _SIGNATURES[function].bind(*args, **kwargs).arguments if function in _SIGNATURES else {}
        if arguments.pop("array", None) is self and isinstance(_get_record(self._layout), LazyRecord):
            if function is ak.with_field and (path := _parse_field_path(arguments.get("where"))):
                return _apply_to_proxy(function, self, path[:-1][:1], **arguments)
            if function is ak.drop_none and arguments.get("axis") in (None, 0):
                return _apply_to_proxy(function, self, _list_optional_fields(self), **arguments)
            if function is ak.without_field and len(arguments) == 1 and isinstance(arguments["where"], str):
                return ak.Array(self._remove_field(arguments["where"]), behavior=self._behavior, attrs=self._attrs)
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


def _get_record(layout: Content) -> Any:
    """Return the layout below the mask or index, if `layout` has one."""
    return layout.content if layout.is_option or layout.is_indexed else layout


def _replace_record(layout: Content, record: Content) -> Content:
    return record if layout.is_record else layout.copy(content=record)


def _list_optional_fields(events: Events) -> list[str]:
    forms = _get_record(events.layout).lazy_fields.forms
    return [name for name, form in forms.items() if _contains_option(form)]


def _contains_option(form: ak.forms.Form) -> bool:
    if form.is_record or form.is_union:
        return any(map(_contains_option, form.contents))
    return bool(form.is_option or (not form.is_leaf and _contains_option(form.content)))


def _apply_to_proxy(
    function: Callable[..., ak.Array], events: Events, names: list[str], highlevel: bool = True, **arguments: Any
) -> Any:
    """Call `function` on the fields `names` and the entry indexes, and take the other fields at the resulting indexes.

    awkward's own implementation would visit every field, and would read every field of masked events.
    """
    record = _get_record(events.layout)
    all_entries = np.arange(record.length)
    contents = [NumpyArray(all_entries), *map(record.content, names)]
    proxy = _replace_record(events.layout, RecordArray(contents, [_ENTRY_FIELD, *names]))
    result = function(ak.Array(proxy, behavior=events.behavior, attrs=events.attrs), **arguments)
    proxy_record = _get_record(result.layout)
    entries = proxy_record.content(_ENTRY_FIELD).to_backend_array()
    if not np.array_equal(entries, all_entries):
        record = record._carry(ak.index.Index64(entries), False)
    fields = record.lazy_fields.add_fields({name: proxy_record.content(name) for name in proxy_record.fields[1:]})
    layout = _replace_record(result.layout, LazyRecord(fields, record.parameters))
    return ak.Array(layout, behavior=result.behavior, attrs=result.attrs) if highlevel else layout


def build_events(columns: ChunkColumns, metadata: Mapping[str, Any]) -> ak.Array:
    return ak.Array(_ChunkRecord(columns), attrs={_METADATA_KEY: dict(metadata)})


def get_chunk_columns(events: object) -> ChunkColumns | None:
    """Return the chunk behind `events`, unless entries were selected or fields were changed."""
    if isinstance(events, ak.Array) and isinstance(events.layout, _ChunkRecord):
        return events.layout.columns
    return None
