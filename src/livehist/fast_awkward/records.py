"""Operations on all fields of a record. A record class that builds its fields lazily registers its own versions."""

import functools
from typing import Any

from awkward._parameters import parameters_union
from awkward.contents import IndexedArray, RecordArray
from awkward.index import Index

from livehist.fast_awkward import layouts
from livehist.fast_awkward.indexes import make_cacheable


def _create_record(contents: list[Any], fields: list[str] | None, length: Any, parameters: Any) -> Any:
    return layouts.create_layout(
        RecordArray, parameters, _contents=contents, _fields=fields, _length=length, _length_generator=None
    )


@functools.singledispatch
def index_fields(record: Any, index: Index, parameters: Any) -> Any:
    """Return the records at `index`, with an `IndexedArray` for each field."""
    contents = [layouts.create_indexed(IndexedArray, index, content) for content in record.contents]
    return _create_record(contents, record._fields, index.length, parameters)


@functools.singledispatch
def set_field(record: Any, name: str, content: Any) -> Any:
    """Return a copy of `record` with a new or replaced field."""
    contents = {field: record.content(position) for position, field in enumerate(record.fields)} | {name: content}
    return _create_record(list(contents.values()), list(contents), record.length, record.parameters)


def push_index_into_record(self: Any) -> Any:
    if not (content := self._content).is_record:
        return layouts.project_indexed(self)
    return index_fields(content, make_cacheable(self._index), parameters_union(content._parameters, self._parameters))
