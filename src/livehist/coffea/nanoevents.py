"""NanoEvents over livehist's reader. This uses coffea's private API, which is why its version has an upper bound.

coffea applies the schema and builds a virtual array for every branch of every chunk. Here the schema is applied once
per distinct set of branches, unless it reads the metadata, and a collection's virtual arrays are built when
the processor first uses it.
"""

import copy
import functools
import json
import re
import urllib.parse
import weakref
from collections import UserDict
from collections.abc import Callable, Iterator, Mapping, MutableMapping, Sequence
from contextlib import suppress
from typing import Any, NamedTuple, NoReturn, Self

import awkward as ak
import cachetools
import msgspec
from coffea.nanoevents import NanoAODSchema, NanoEventsFactory
from coffea.nanoevents.factory import _key_formatter
from coffea.nanoevents.mapping.base import BaseSourceMapping
from coffea.nanoevents.mapping.uproot import CannotBeNanoEvents, _lazify_form
from coffea.nanoevents.schemas import edm4hep
from coffea.nanoevents.util import quote, tuple_to_key

from livehist.derived_files.row_tables import find_counters
from livehist.errors import InvalidRequestError
from livehist.events.columns import ChunkColumns
from livehist.events.forms import describe_computed_field
from livehist.events.lazy_record import FieldsLoadedOnIteration, LazyRecord
from livehist.events.run_sums import COLUMNS_ATTRIBUTE
from livehist.fast_awkward import records
from livehist.fast_awkward.layouts import create_indexed

_ANONYMOUS_PREFIX = "_collection"  # ROOT's RNTuple importer adds these; other fields are projections of them.
_MAX_CACHED_SCHEMA_COUNT = 16
_OFFSETS_KEY = re.compile(r"([^,]+),!load(?:,!counts2offsets)?(?:,!skip)?")
_CONTENT_KEY = re.compile(r"([^,]+),!load,!content(?:,!index)?")
_OPTION_CLASSES = ("BitMaskedArray", "ByteMaskedArray", "IndexedOptionArray", "UnmaskedArray")
_OPTION_PLACEHOLDER = "ListOffsetOption"
_MIN_LAZY_FIELD_COUNT = 50  # Larger records, such as HLT, are built one field at a time.


class _AppliedSchema(NamedTuple):
    schema: Any
    form_by_field: dict[str, ak.forms.Form]
    size_sources_by_branch: dict[str, list[str]]  # See `_map_size_sources`.


def _remove_option_types(form: dict[str, Any]) -> dict[str, Any]:
    """Return the form of the result of `_fill_nulls`, whose offsets have 64 bits."""
    if form["class"] in _OPTION_CLASSES:
        return _remove_option_types(form["content"])
    form = form | {"offsets": "i64"} if "offsets" in form else form
    return form | {"content": _remove_option_types(form["content"])} if "content" in form else form


def _fill_nulls(name: str, layout: ak.contents.Content) -> ak.contents.Content:
    """NanoEvents has no None. As in coffea, a null list is empty and a null floating-point number is NaN."""
    if layout.is_option:
        if (present := layout.project()).length < layout.length:
            is_list = present.is_list and present.parameter("__array__") is None
            if not is_list and not (present.is_numpy and present.dtype.kind == "f"):
                raise ValueError(f"column {name!r} has null values, which NanoEvents cannot represent")
            value = [] if is_list else present.dtype.type("nan")
            present = ak.fill_none(layout, value, axis=0, highlevel=False)
        return _fill_nulls(name, present.to_packed())
    layout = layout.to_ListOffsetArray64() if isinstance(layout, ak.contents.ListOffsetArray) else layout
    return layout.copy(content=_fill_nulls(name, layout.content)) if layout.is_list else layout


def _build_lazy_form(form: dict[str, Any], path: str, title: str) -> dict[str, Any]:
    """Return coffea's form for the branch `path`. `_lazify_form` refuses most option types, so it gets lists."""

    def replace_option(node: dict[str, Any]) -> dict[str, Any]:
        is_option = node.get("class") in _OPTION_CLASSES
        return {"class": _OPTION_PLACEHOLDER, "content": node["content"]} if is_option else node

    def restore_option(node: dict[str, Any]) -> dict[str, Any]:
        if node.get("class") != _OPTION_PLACEHOLDER:
            return node
        return node | {"class": "IndexedOptionArray", "index": "i64", "form_key": node["form_key"] + quote(",!index")}

    if form.get("content", form)["class"] == "NumpyArray" and form["class"] not in _OPTION_CLASSES:
        return dict(_lazify_form(form, f"{path},!load", docstr=title))
    form = _lazify_form(json.loads(json.dumps(form), object_hook=replace_option), f"{path},!load", docstr=title)
    return dict(json.loads(json.dumps(form), object_hook=restore_option))


def _build_base_form(columns: ChunkColumns) -> dict[str, Any]:
    """Describe the branches as coffea's uproot mapping does, leaving out those that NanoEvents cannot represent."""
    forms = {}
    for branch in map(columns.get_branch, columns.branch_names):
        if "," not in branch.path and "!" not in branch.path and not branch.path.startswith(_ANONYMOUS_PREFIX):
            with suppress(CannotBeNanoEvents):
                form = msgspec.json.decode(branch.form)
                form = _remove_option_types(form) if columns.is_parquet_branch(branch.name) else form
                forms[branch.path] = _build_lazy_form(form, branch.path, branch.title)
    return {
        "class": "RecordArray",
        "contents": list(forms.values()),
        "fields": list(forms),
        "parameters": {"__doc__": columns.index.title or "", "metadata": {}},
        "form_key": None,
    }


def _set_description(form: dict[str, Any], text: str) -> dict[str, Any]:
    """Return a copy, since an alias shares its form with its branch."""
    return form | {"parameters": (form.get("parameters") or {}) | {"__doc__": text}}


def _mark_computed_fields(schema: NanoAODSchema, columns: ChunkColumns) -> None:
    for collection, form in zip(schema.form["fields"], schema.form["contents"], strict=True):
        record = form.get("content", form)
        for index, field in enumerate(() if collection in columns.schema else record.get("fields", ())):
            if (name := f"{collection}_{field}") not in columns.schema and name not in schema.rename_items:
                original = schema.alias_items.get(name, "")
                original_field = original.removeprefix(f"{collection}_") if original in columns.schema else ""
                text = describe_computed_field(collection, field, original_field)
                record["contents"][index] = _set_description(record["contents"][index], text)


def _may_differ_in_size(columns: ChunkColumns, name: str, source: str) -> bool:
    """Within one file, that is so if `source` is named like the counter of `name`, but is not declared as such."""
    if name not in columns.file_schema or source not in columns.file_schema:
        return columns.schema is not columns.file_schema
    return source == f"n{name.partition('_')[0]}" and find_counters(columns.file_schema, [name]).get(name) != source


def _iter_size_sources(form: Mapping[str, Any], columns: ChunkColumns, source: str = "") -> Iterator[tuple[str, str]]:
    """Yield each branch that `form` divides by the list sizes of another, with that one, if they may differ."""
    key = urllib.parse.unquote(form.get("form_key") or "")
    name = match[1] if (match := _CONTENT_KEY.fullmatch(key)) else source
    if source and name != source and _may_differ_in_size(columns, name, source):
        yield name, source
    if "content" in form:
        match = _OFFSETS_KEY.fullmatch(key)
        yield from _iter_size_sources(form["content"], columns, match[1] if match else "")
    for content in form.get("contents", ()):
        if source or content["class"] != "NumpyArray":
            yield from _iter_size_sources(content, columns, source)


def _map_size_sources(form: Mapping[str, Any], columns: ChunkColumns) -> dict[str, list[str]]:
    """Return the branches of which one must have a branch's list sizes.

    `ak.num` reads only a counter, so one that no branch declares must fit a list of its collection in the same file.
    """
    schema, pairs = columns.file_schema, dict(_iter_size_sources(form, columns)).items()
    counters = set(find_counters(schema, schema.names).values()) if pairs else set()
    sources_by_branch = {name: [source] for name, source in pairs}
    for name, source in pairs:
        if name in schema and source in schema and source not in counters:
            sources_by_branch.setdefault(source, []).append(name)
    return sources_by_branch


def _get_list_sizes(column: ak.Array) -> ak.Array:
    return column if column.ndim == 1 else ak.num(column)


def _convert_option_type(layout: ak.contents.Content, continuation: Callable[[], Any], **_: Any) -> Any:
    return continuation().to_IndexedOptionArray64() if layout.is_option else None


class _MetadataProbe(UserDict[str, Any]):
    """Empty metadata that a schema may add to. Any other use calls `report_read`."""

    def __init__(self, report_read: Callable[[], None]) -> None:
        self._report_read = report_read
        self.added_items: dict[str, Any] = {}

    def __getattribute__(self, name: str) -> Any:
        if name == "data":  # Every method of `UserDict` uses it.
            self._report_read()
            return self.added_items
        return super().__getattribute__(name)

    def __setitem__(self, key: str, value: Any) -> None:
        self.added_items[key] = value


def _needs_type_names(schema_class: Any) -> bool:
    schema_class = getattr(schema_class, "_schema", schema_class)  # That of a `_FilteredSchema`.
    modules = (base.__module__ for base in getattr(schema_class, "__mro__", ()))
    return not {"coffea.nanoevents.schemas.edm4hep", "coffea.nanoevents.schemas.fcc"}.isdisjoint(modules)


def _read_type_names(columns: ChunkColumns) -> dict[str, Any]:
    """Return the C++ types of the branches and of podio's collections, which the basket index lacks."""
    tree = columns.open_file()[columns.file.tree]
    read_collection_types = getattr(edm4hep, "podio_collection_types", lambda _: None)  # Older releases lack it.
    return {"typenames": tree.typenames(), "podio_collection_types": read_collection_types(tree)}


def _apply_schema(columns: ChunkColumns, schema_class: Any, metadata: MutableMapping[str, Any]) -> _AppliedSchema:
    base_form = _build_base_form(columns) | (_read_type_names(columns) if _needs_type_names(schema_class) else {})
    base_form["parameters"]["metadata"] = metadata
    schema = schema_class(base_form)
    if isinstance(probe := schema.form["parameters"].get("metadata"), _MetadataProbe):
        schema.form["parameters"]["metadata"] = probe.added_items
    if isinstance(schema, NanoAODSchema):
        _mark_computed_fields(schema, columns)
    forms = map(ak.forms.from_dict, schema.form["contents"])
    size_sources = _map_size_sources(schema.form, columns)
    return _AppliedSchema(schema, dict(zip(schema.form["fields"], forms, strict=True)), size_sources)


@cachetools.cached(
    cachetools.LRUCache(_MAX_CACHED_SCHEMA_COUNT),
    key=lambda columns, schema_class: (
        (columns.schema_key, columns.index.title, schema_class),
        _needs_type_names(schema_class) and columns.file.content_key,
    ),
)
def _apply_shared_schema(columns: ChunkColumns, schema_class: Any) -> _AppliedSchema | None:
    """Return None if the schema needs the metadata, which differs between chunks."""
    reads: list[None] = []
    with suppress(Exception):  # If the cause is not the lack of metadata, the caller's attempt raises it again.
        applied = _apply_schema(columns, schema_class, _MetadataProbe(lambda: reads.append(None)))
        return None if reads else applied
    return None


class _ColumnMapping(BaseSourceMapping):
    """Evaluates coffea's form keys, such as "nMuon,!load,!counts2offsets", on a chunk's columns."""

    def __init__(
        self, columns: ChunkColumns, access_log: list[Any], size_sources_by_branch: Mapping[str, list[str]]
    ) -> None:
        super().__init__(None, columns.start, columns.stop, cache={}, access_log=access_log, virtual=True)
        self._columns = columns
        self._size_sources_by_branch = size_sources_by_branch

    @classmethod
    def _extract_base_form(cls, source: ChunkColumns) -> dict[str, Any]:
        return _build_base_form(source)

    def _column_source(self, uuid: str, path_in_source: str) -> ChunkColumns:
        return self._columns

    def get_column_handle(self, columnsource: ChunkColumns, name: str, allow_missing: bool) -> str:
        return name

    def extract_column(self, columnhandle: str, start: int, stop: int, allow_missing: bool, **_: Any) -> ak.Array:
        column = self._read_column(columnhandle)
        sources = self._size_sources_by_branch.get(columnhandle)
        if sources and all(ak.any(_get_list_sizes(column) != _get_list_sizes(self._read_column(s))) for s in sources):
            raise InvalidRequestError(
                f"the schema puts {columnhandle!r} in one collection with {sources[0]!r}, but their list sizes differ "
                f"in {self._columns.file.name} or its friends; write the field that was added under another name"
            )
        return column

    def _read_column(self, name: str) -> ak.Array:
        column = self._columns.read_column(name)
        if self._columns.is_parquet_branch(name):
            return ak.Array(_fill_nulls(name, column.layout))
        has_option_type = any(map(self._columns.get_branch(name).form.__contains__, _OPTION_CLASSES))
        return ak.transform(_convert_option_type, column) if has_option_type else column

    def __len__(self) -> int:
        return self._columns.stop - self._columns.start

    def __iter__(self) -> Iterator[str]:
        raise TypeError("form keys are programs, and cannot be enumerated")


class _NanoRecord(LazyRecord):
    # The base class would read every field of a selected record, such as all of HLT for `events[mask].HLT.IsoMu24`.
    _carry = ak.contents.RecordArray._carry


def _reject_field(name: str, names: Sequence[str]) -> NoReturn:
    raise ak.errors.FieldNotFoundError(f"no field {name!r} in record with {len(names)} fields")


def _build_record(
    forms: Mapping[str, Any], parameters: Any, reject_name: Any, mapping: _ColumnMapping, buffer_key: Any
) -> _NanoRecord:
    @functools.cache  # The records that `set_field` derives share the virtual arrays, and so the data.
    def build_field(name: str) -> Any:
        if (form := forms[name]).is_record and len(form.contents) >= _MIN_LAZY_FIELD_COUNT:
            field_forms = dict(zip(form.fields, form.contents, strict=True))
            return _build_record(field_forms, form.parameters, _reject_field, mapping, buffer_key)
        byte_order = ak._util.native_byteorder
        return ak.from_buffers(form, len(mapping), mapping, buffer_key, byteorder=byte_order, highlevel=False)

    return _NanoRecord(FieldsLoadedOnIteration(reject_name, len(mapping), forms, build_field), parameters)


@records.set_field.register
def _set_field(record: _NanoRecord, name: str, content: ak.contents.Content) -> _NanoRecord:
    return _NanoRecord(record.lazy_fields.add_fields({name: content}), record.parameters)


@records.index_fields.register
def _index_fields(record: _NanoRecord, index: ak.index.Index, parameters: Any) -> _NanoRecord:
    select = functools.partial(create_indexed, ak.contents.IndexedArray, index)
    return _NanoRecord(record.lazy_fields.select_entries(len(index), select), parameters)


class _Factory(NanoEventsFactory):
    """coffea resolves cross-references, such as `muon.matched_jet`, through `events.attrs["@events_factory"]`."""

    def __init__(
        self, columns: ChunkColumns, schema_class: Any, metadata: Mapping[str, Any], access_log: list[Any]
    ) -> None:
        schema, self._form_by_field, size_sources = _apply_shared_schema(columns, schema_class) or _apply_schema(
            columns, schema_class, dict(metadata)
        )
        key = tuple_to_key((columns.file.fingerprint.hex(), columns.file.tree, f"{columns.start}-{columns.stop}"))
        super().__init__(schema, _ColumnMapping(columns, access_log, size_sources), key, mode="virtual")
        self._columns = columns
        parameters = schema.form["parameters"]
        self._parameters = parameters | {"metadata": {**metadata, **copy.deepcopy(parameters.get("metadata", {}))}}

    def __deepcopy__(self, memo: object) -> Self:
        """A copy of an array resolves its cross-references in the same events."""
        return self

    @functools.cached_property
    def file_handle(self) -> Any:
        return self._columns.open_file()

    def events(self) -> ak.Array:
        if (events := self._events()) is not None:
            return events
        mapping = self._mapping
        buffer_key = functools.partial(_key_formatter, self._partition_key)

        layout = _build_record(self._form_by_field, self._parameters, self._columns.reject_name, mapping, buffer_key)
        attributes = {"@events_factory": self, "@form": self._schema.form, "@buffer_key": buffer_key}
        events = ak.Array(
            layout, behavior=self._schema.behavior(), attrs=attributes | {COLUMNS_ATTRIBUTE: self._columns}
        )
        self._events: Any = weakref.ref(events)
        return events


def build_nanoevents(
    columns: ChunkColumns, schema_class: Any, metadata: Mapping[str, Any], access_log: list[Any]
) -> ak.Array:
    """coffea appends an item to `access_log` for each buffer that is read."""
    return _Factory(columns, schema_class, metadata, access_log).events()
