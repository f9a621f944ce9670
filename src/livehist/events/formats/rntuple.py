"""RNTuple metadata, and the field types that only uproot reads."""

import functools
import itertools
import json
import re
from collections.abc import Sequence
from typing import Any

import awkward as ak
from msgspec.structs import replace

from livehist.events.backends.interface import ByteRange, ReadRanges
from livehist.events.formats.interface import CopyEntries, SourceFile
from livehist.events.formats.rntuple_columns import TypedRNTuple
from livehist.events.index.file_index import IndexBuilder, verify_page
from livehist.events.index.schema import PAGE_CHECKSUM_SIZE, Branch, Conversion, Layout, Stream
from livehist.model.codec import Buffer

_COLUMN_KEY = re.compile(r"column-(\d+)(-cardinality)?")  # uproot's form key for a physical column
_UNINDEXED_TYPES = ("real32trunc", "real32quant", "switch")


def _encode_form(form: ak.forms.Form) -> str:
    return json.dumps(json.loads(form.to_json(), object_hook=_drop_form_key))


def _drop_form_key(node: dict[str, Any]) -> dict[str, Any]:
    return node | {"form_key": None} if isinstance(node.get("form_key"), str) else node


def _find_conversion(stream: Stream, form: ak.forms.NumpyForm) -> Conversion | None:
    return None if stream.dtype == form.primitive else Conversion(form.primitive)


class ParsedRNTuple:
    def __init__(self, ntuple: Any, file: SourceFile) -> None:
        ntuple.__class__ = TypedRNTuple
        ntuple.link_subfields()
        for group in ntuple.footer.cluster_group_records:  # uproot verifies only the header and the footer.
            envelope, _ = ntuple.read_locator(group.page_list_link.locator, group.page_list_link.env_uncomp_size)
            verify_page(memoryview(envelope.raw_data))
        self._ntuple, self._file = ntuple, file
        pages = (page for cluster in ntuple.page_link_list for column in cluster for page in column.pages)
        self._checksummed_ranges = {
            (page.locator.offset, page.locator.num_bytes) for page in pages if page.has_checksum
        }
        self._field_by_name = {field.name: field for field in ntuple.fields}
        self._stream_by_column: dict[int, Stream] = {}

    def fill_index(self, builder: IndexBuilder) -> None:
        entry_counts = (cluster.num_entries for cluster in self._ntuple.cluster_summaries)
        builder.cluster_boundaries = list(itertools.accumulate(entry_counts, initial=0))
        builder.title = self._ntuple.description
        for name, field in self._field_by_name.items():
            try:
                form = field.to_akform()[0].content(name)
            except NotImplementedError:
                form = ak.forms.EmptyForm()
            builder.branches.append(replace(self._describe_field(name, form, builder), title=field.description))
        # Collection sizes are differences of offsets, which need the element counts of one of the collection's lists.
        builder.branches = [
            branch
            if branch.offsets is None or branch.offsets.id in builder.cluster_offsets
            else Branch(branch.name, branch.path, branch.form, title=branch.title)
            for branch in builder.branches
        ]

    def _describe_field(self, name: str, form: ak.forms.Form, builder: IndexBuilder) -> Branch:
        form_json = _encode_form(form)
        if (column := self._find_column(form)) is None or not self._has_element_per_entry(column):
            return Branch(name, name, form_json)
        if form.is_numpy and form.form_key.endswith("-cardinality"):
            return Branch(name, name, form_json, Layout.PAGE_COUNTS, offsets=self._add_stream(column, builder))
        if form.is_numpy:
            values = self._add_stream(column, builder)
            return Branch(name, name, form_json, Layout.PAGE_FLAT, values, conversion=_find_conversion(values, form))
        value_column = self._find_column(form.content)
        if value_column is None or not form.content.is_numpy or form.content.form_key.endswith("-cardinality"):
            return Branch(name, name, form_json)
        offsets, values = self._add_stream(column, builder), self._add_stream(value_column, builder)
        element_counts = (sum(page.num_elements for page in pages) for pages in self._list_pages(value_column))
        builder.cluster_offsets[offsets.id] = list(itertools.accumulate(element_counts, initial=0))
        conversion = _find_conversion(values, form.content)
        return Branch(name, name, form_json, Layout.PAGE_LIST, values, offsets, conversion=conversion)

    def _find_column(self, form: ak.forms.Form) -> int | None:
        """Return the physical column of a number or list, if it has one representation and starts at entry 0."""
        match = _COLUMN_KEY.fullmatch(form.form_key or "")
        if match is None or form.parameters or not isinstance(form, ak.forms.NumpyForm | ak.forms.ListOffsetForm):
            return None
        column = int(match[1])
        is_indexable = (
            self._ntuple.column_records[column].first_element_index == 0
            and self._ntuple.get_field_metadata(column).dtype_str not in _UNINDEXED_TYPES
            and all(column < len(cluster) and not cluster[column].suppressed for cluster in self._ntuple.page_link_list)
            and len({page.has_checksum for pages in self._list_pages(column) for page in pages}) < 2
        )
        return column if is_indexable else None

    def _has_element_per_entry(self, column: int) -> bool:
        clusters = zip(self._ntuple.cluster_summaries, self._list_pages(column), strict=True)
        return all(cluster.num_entries == sum(page.num_elements for page in pages) for cluster, pages in clusters)

    def _list_pages(self, column: int) -> list[list[Any]]:
        """Return the column's pages, grouped by cluster."""
        return [cluster[column].pages for cluster in self._ntuple.page_link_list]

    def _add_stream(self, column: int, builder: IndexBuilder) -> Stream:
        if column not in self._stream_by_column:
            pages = [page for pages in self._list_pages(column) for page in pages if page.num_elements]
            stops = itertools.accumulate(page.num_elements for page in pages)
            has_checksums = all(page.has_checksum for page in pages)
            checksum_size = PAGE_CHECKSUM_SIZE * has_checksums  # It follows the page; the locator does not count it.
            stream_id = builder.add_stream(
                (page.locator.offset, page.locator.num_bytes + checksum_size, stop)
                for page, stop in zip(pages, stops, strict=True)
            )
            metadata = self._ntuple.get_field_metadata(column)
            self._stream_by_column[column] = Stream(
                stream_id,
                metadata.dtype.name,
                metadata.split,
                metadata.zigzag,
                metadata.delta,
                has_checksums,
                is_paged=True,
            )
        return self._stream_by_column[column]

    def _read_verified_ranges(self, read_ranges: ReadRanges, ranges: Sequence[ByteRange]) -> list[Buffer]:
        """uproot reads one page at a time, without the checksum that follows it."""
        ((offset, size),) = ranges
        if (offset, size) not in self._checksummed_ranges:
            return read_ranges(ranges)
        return [verify_page(memoryview(read_ranges([(offset, size + PAGE_CHECKSUM_SIZE)])[0]))]

    def read_clusters(self, path: str, start: int, stop: int) -> CopyEntries:
        read_ranges = self._file.read_ranges
        self._file.read_ranges = functools.partial(self._read_verified_ranges, read_ranges)
        try:
            array = self._field_by_name[path].array(entry_start=start, entry_stop=stop)
        finally:
            self._file.read_ranges = read_ranges
        return lambda first, end: ak.copy(ak.to_packed(array[first:end])).layout
