"""Writes arrays as RNTuples or TTrees that hadd can merge. See journal/root-export.md."""

import json
import re
import struct
from collections.abc import Collection, Mapping, Sequence
from typing import Any

import awkward as ak
import xxhash

from livehist.export.contents import METADATA_DIRECTORY

_COPY_DIRECTORY = f"{METADATA_DIRECTORY}/mergeable"
_RESERVED_CHARACTER = re.compile(r"[/. \\\x00-\x1f\x7f]")  # The RNTuple specification forbids them in names.
_CHECKSUM = struct.Struct("<Q")
_ELEMENT_COUNT = struct.Struct("<i")
_LOCATOR = struct.Struct("<iQ")  # Size, offset.


def _append_checksum(data: Any) -> bytes:
    return b"".join([data, _CHECKSUM.pack(xxhash.xxh3_64_intdigest(data))])


def _flag_checksums(page_list: bytes, page_locators: list[tuple[int, int]]) -> bytes:
    """Return the envelope `page_list` with negated element counts, and with its own checksum updated."""
    envelope, position = bytearray(page_list[: -_CHECKSUM.size]), 0
    for locator in page_locators:
        position = envelope.index(_LOCATOR.pack(*locator), position)
        (element_count,) = _ELEMENT_COUNT.unpack_from(envelope, position - _ELEMENT_COUNT.size)
        _ELEMENT_COUNT.pack_into(envelope, position - _ELEMENT_COUNT.size, -abs(element_count))
        position += _LOCATOR.size
    return _append_checksum(envelope)


def write_rntuple(file: Any, name: str, clusters: Sequence[Any]) -> None:
    """Write record arrays of one form with page checksums, which uproot omits and without which hadd aborts."""
    ntuple = file.mkrntuple(name, clusters[0].layout.form)
    for cluster in filter(len, clusters):
        _write_cluster(ntuple, file.file.sink, cluster)


def _write_cluster(ntuple: Any, sink: Any, records: Any) -> None:
    """A page's XXH3 follows its data and is not counted by its locator. As in ROOT, equal pages are stored once.

    The page list announces the checksum by a negative element count, which precedes the locator.
    """
    writer, locators = ntuple._cascading, []
    key_by_content: dict[tuple[bytes, int], Any] = {}

    def add_checksummed_blob(sink: Any, data: Any, uncompressed_size: int) -> Any:
        if (key := key_by_content.get(content := (xxhash.xxh3_128_digest(data), uncompressed_size))) is None:
            key = type(writer).add_rblob(writer, sink, _append_checksum(data), uncompressed_size + _CHECKSUM.size)
            key_by_content[content] = key
        locators.append((len(data), key.location + key.allocation))
        return key

    writer.add_rblob = add_checksummed_blob
    ntuple.extend(records)
    *page_locators, (page_list_size, page_list_offset), _footer_locator = locators
    sink.write(page_list_offset, _flag_checksums(sink.read(page_list_offset, page_list_size), page_locators))


def _is_branch_type(item_type: Any) -> bool:
    """Return whether `item_type` is a number, a list of numbers or a fixed-size array of numbers."""
    if isinstance(item_type, ak.types.ListType):
        item_type = item_type.content
    else:
        while isinstance(item_type, ak.types.RegularType) and item_type.size:
            item_type = item_type.content
    return isinstance(item_type, ak.types.NumpyType) and not item_type.parameter("__array__")


def _has_unknown_type(values: Any) -> bool:
    layouts: list[Any] = []
    ak.transform(lambda layout, **_: layouts.append(layout), ak.Array(values), return_value="none")
    return any(layout.is_unknown for layout in layouts)


def _replace_unwritable_type(layout: Any, **_: Any) -> Any:
    """Widen float16, and give a type to lists that are all empty."""
    if layout.is_numpy and layout.dtype == "float16":
        return ak.values_astype(layout, "float32", highlevel=False)
    return layout.to_NumpyArray("float64") if layout.is_unknown else None


def _encode_name(name: str) -> str:
    return _RESERVED_CHARACTER.sub(lambda match: f"%{ord(match[0]):02X}", name)


def _encode_field_names(records: ak.Array) -> ak.Array:
    def encode_node(node: dict[str, Any]) -> dict[str, Any]:
        return node | {"fields": list(map(_encode_name, node["fields"]))} if node.get("fields") else node

    form, length, buffers = ak.to_buffers(records)
    return ak.from_buffers(json.loads(form.to_json(), object_hook=encode_node), length, buffers)


def _fits_tree(columns: Mapping[str, ak.Array]) -> bool:
    """In a TTree, brackets declare an array's size, and a slash separates the parts of a path."""
    return not re.search(r"[\[/]", "".join(columns)) and all(
        _is_branch_type(column.type.content) and (column.ndim == 1 or f"n{field}" not in columns)  # A counter.
        for field, column in columns.items()
    )


class TableWriter:
    """Writes the tables among `output_names` to `file`, a writable uproot directory."""

    def __init__(self, file: Any, output_names: Collection[str]) -> None:
        self._file = file
        self._output_names = output_names
        self._top_names = {_encode_name(name.partition("/")[0]) for name in output_names}
        self._placeholder_names: set[str] = set()
        self.copy_names: list[str] = []

    def write_table(self, name: str, values: Any) -> None:
        """Write one entry per item of `values`. A table without rows or type is omitted: hadd would impose its type."""
        if not len(values) and _has_unknown_type(values):
            return
        records = ak.transform(_replace_unwritable_type, ak.Array(values))
        if not isinstance(records.type.content, ak.types.RecordType):
            records = ak.Array({"values": records})
        columns = dict(zip(records.fields, ak.unzip(records), strict=True))
        # hadd looks for an RNTuple only in the top directory of each input, and ROOT refuses some names in one.
        has_reserved_name = bool(_RESERVED_CHARACTER.search(name + "".join(columns)))
        if has_reserved_name and _fits_tree(columns):
            tree = self._file.mktree(name, {field: column.type.content for field, column in columns.items()})
            if len(records):
                tree.extend(columns)
            types = [f"{field}={ak.without_parameters(column).type.content}" for field, column in columns.items()]
        else:
            self._write_encoded_rntuple(name, _encode_field_names(records))
            types = list(columns)  # hadd compares the types of an RNTuple's fields, but ignores additional fields.
        is_merged_as_copy = name.startswith(f"{_COPY_DIRECTORY}/") or f"{_COPY_DIRECTORY}/{name}" in self._output_names
        if (has_reserved_name or records.fields != ["values"]) and not is_merged_as_copy:
            self._write_type_guards(name, ",".join(sorted(types)), len(records))

    def _write_type_guards(self, name: str, type_text: str, row_count: int) -> None:
        """hadd skips a TTree whose type differs from the first's, but fails for an RNTuple that lacks a first's field.

        The type of `np.array([])` is only a default, and harmless after the first input, so it has a separate guard.
        """
        is_default_type = type_text == "values=float64"
        if row_count or not is_default_type:
            self._write_guard(f"type/{name}", f"{name} needs in every input the fields {type_text}")
        if is_default_type and not row_count:
            self._write_guard(f"dtype/{name}", "present", f"{name} is empty in the first input and needs a dtype")
        elif not is_default_type and _RESERVED_CHARACTER.search(name):
            self._write_guard(f"dtype/{name}", "present")

    def _write_guard(self, name: str, *messages: str) -> None:
        """Write an RNTuple with one row. hadd's error quotes its field names, which are `messages`."""
        fields = {_encode_name(message.replace(" ", "_")): [True] for message in messages}
        write_rntuple(self._file, _encode_name(f"{METADATA_DIRECTORY}/{name}"), [ak.Array(fields)])

    def _write_encoded_rntuple(self, name: str, records: ak.Array) -> None:
        """In place of a nested RNTuple, hadd merges the top directory's object of that name, which must have rows."""
        directory, separator, base_name = name.rpartition("/")
        base_name = _encode_name(base_name)
        table_name = directory + separator + base_name
        if directory:
            self.copy_names.append(copy_name := _encode_name(f"{_COPY_DIRECTORY}/{name}"))
            write_rntuple(self._file, copy_name, [records])
            if base_name in self._top_names:
                self._file[name] = json.dumps({"table": copy_name})
                return
            self._write_placeholder(base_name)
        write_rntuple(self._file, table_name, [records])
        if table_name != name:
            self._file[name] = json.dumps({"table": table_name})

    def _write_placeholder(self, name: str) -> None:
        if name not in self._placeholder_names:
            self._placeholder_names.add(name)
            note = f"after hadd, read the copies whose names begin with {_encode_name(_COPY_DIRECTORY)}"
            write_rntuple(self._file, name, [ak.Array({"note": [note]})])
