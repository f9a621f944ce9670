"""The columns of one chunk, each read at most once."""

import threading
from collections.abc import Callable, Hashable, Sequence
from contextlib import AbstractContextManager
from typing import Any, NoReturn, Self

import awkward as ak
import numpy as np
from numpy.typing import NDArray

from livehist.errors import InvalidRequestError, ReadError
from livehist.events.backends.interface import ByteRange
from livehist.events.cache.file_cache import FileCache
from livehist.events.decoding.compression import DECOMPRESSION_ERRORS
from livehist.events.decoding.decoder import ColumnBuffers, Offsets, RangeDecoder
from livehist.events.decoding.formulas import evaluate_formula
from livehist.events.decoding.leaf_lists import decode_leaf_list
from livehist.events.decoding.library_reader import LibraryReader
from livehist.events.fetcher import BlockFetcher
from livehist.events.formats.interface import SourceFile
from livehist.events.formats.parser import open_with_library, translate_errors
from livehist.events.forms import BranchNotFoundError, parse_form
from livehist.events.index.file_index import FileIndex
from livehist.events.index.schema import WILDCARD_NAME, Branch, Layout
from livehist.fast_awkward.layouts import create_layout, create_lists
from livehist.model.codec import Buffer
from livehist.model.files import ColumnPrediction, FileRecord

# What `RangeDecoder` decodes to numpy arrays.
_NUMERIC_LAYOUTS = {Layout.BASKET_FLAT, Layout.BASKET_LIST, Layout.PAGE_FLAT, Layout.PAGE_LIST, Layout.PAGE_COUNTS}


class _ReadGuard:
    def __init__(self) -> None:
        self.error: ReadError | None = None
        self._lock = threading.RLock()

    def __enter__(self) -> None:
        self._lock.acquire()

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        if error is not None and isinstance(error, ReadError):
            self.error = self.error or error
        self._lock.release()


class ChunkColumns:
    """The entries [start, stop) of one file. It adds the name of each branch that it decodes to `used_names`."""

    def __init__(
        self,
        file: FileRecord,
        prediction: ColumnPrediction,
        index: FileIndex,
        fetcher: BlockFetcher,
        cache: FileCache,
        used_names: set[str],
    ) -> None:
        self.file = file
        self.index = index
        self.start = prediction.start
        self.stop = prediction.stop
        self.schema = self.file_schema = index.get_schema()
        self.schema_key: Hashable = index.schema_key
        self.branch_names = self.schema.names
        self.omits_empty_files, self.empty_file_share = False, 1.0  # See `Chunk`.
        self.on_read: Callable[[Sequence[str]], None] | None = None  # Gets the branches that the analysis requests.
        self._fetcher = fetcher
        self._used_names = used_names
        spans = cache.select_spans(file)
        self._decoder = RangeDecoder(index, fetcher, spans, prediction)
        self._library_reader = LibraryReader(file, index, fetcher, cache, spans)
        self._buffers: dict[str, ColumnBuffers] = {}
        self._layouts: dict[str, ak.contents.Content] = {}
        self._index_by_offsets_id: dict[int, ak.index.Index64] = {}
        self._guard = _ReadGuard()

    def __deepcopy__(self, memo: object) -> Self:
        """Arrays refer to their chunk in their `attrs`. A copy of one belongs to the same chunk."""
        return self

    @property
    def read_error(self) -> ReadError | None:
        return self._guard.error

    @property
    def bytes_read(self) -> int:
        """The number of compressed bytes received from the source."""
        return self._fetcher.bytes_read

    @property
    def read_seconds(self) -> float:
        """The time spent waiting for the source. Decoding is included only where the column cache does it."""
        return self._fetcher.read_seconds

    def get_branch(self, name: str) -> Branch:
        return self.schema.find_branch(name) or self.reject_name(name, self.branch_names)

    def list_members(self) -> "list[ChunkColumns]":
        """Return the columns of each of the chunk's files. It has several only with `join_files`."""
        return [self]

    def is_parquet_branch(self, name: str) -> bool:
        return self.index.is_parquet

    def estimate_entry_bytes(self, name: str) -> float:
        return self.index.estimate_entry_bytes(self.get_branch(name))

    def _check_refusal(self, name: str) -> None:
        """Raise `InvalidRequestError` if `name` is a branch, friend's branch or alias that cannot be read."""
        # Libraries probe arrays for attributes with a leading underscore, such as `_repr_html_`.
        key = name if name in self.schema or name.startswith("_") else WILDCARD_NAME
        if key in self.schema and (refusal := self.schema[key].refusal):
            raise InvalidRequestError(f"branch {name!r} of {self.file.name} {refusal}")

    def reject_name(self, name: str, field_names: Sequence[str]) -> NoReturn:
        """Raise the error for a `name` that is not among the `field_names` of an array of this chunk's events."""
        self._check_refusal(name)
        raise BranchNotFoundError(name, self.file.name, field_names)

    def get_form(self, name: str) -> ak.forms.Form:
        """Return the column's form without reading it; an `EmptyForm` if uproot does not know its type."""
        return parse_form(self.get_branch(name).form)

    def open_file(self) -> Any:
        """Return the whole file as an uproot directory or a `ParquetFile`. It is readable until the chunk ends."""

        def read_ranges(ranges: Sequence[ByteRange]) -> list[Buffer]:
            with self.guard_read():
                return self._library_reader.read_ranges(ranges)

        return open_with_library(SourceFile(read_ranges, self.file.size, self.file.name))

    def read_column(self, name: str) -> ak.Array:
        return ak.Array(self.read_layout(name))

    def read_layout(self, name: str) -> ak.contents.Content:
        """Return the column as a packed layout."""
        branch = self.get_branch(name)
        if (layout := self._layouts.get(branch.name)) is None:
            if self.on_read is not None:
                self.on_read([branch.name])
            if branch.layout not in _NUMERIC_LAYOUTS:
                layout = self._read_structured(branch)
            else:
                if branch.name not in self._buffers:
                    self._decode_branches([branch])
                layout = self._build_layout(*self._buffers[branch.name])
            self._layouts[branch.name] = layout
        return layout

    def read_buffers(self, names: Sequence[str]) -> list[ColumnBuffers]:
        """Return (offsets or None, values) for columns of numbers or lists of numbers, with one vectored read."""
        branches = [self.get_branch(name) for name in names]
        if self.on_read is not None:
            self.on_read([branch.name for branch in branches])
        for branch in branches:
            if branch.layout not in _NUMERIC_LAYOUTS and branch.name not in self._buffers:
                self._buffers[branch.name] = self._extract_buffers(branch)
        if pending := {branch.name: branch for branch in branches if branch.name not in self._buffers}:
            self._decode_branches(list(pending.values()))
        return [self._buffers[branch.name] for branch in branches]

    def guard_read(self) -> AbstractContextManager[None]:
        """Serialize reads, and record the first `ReadError` in case user code catches it."""
        return self._guard

    def _decode_branches(self, branches: list[Branch]) -> None:
        with self._guard:
            current_branches = branches
            try:
                self._decoder.fetch_branches(branches)
                for branch in branches:
                    current_branches = [branch]
                    self._buffers[branch.name] = self._decoder.decode_branch(branch)
                    self._used_names.add(branch.name)
            except DECOMPRESSION_ERRORS as error:
                names = " or ".join(repr(branch.name) for branch in current_branches)
                raise ReadError(f"branch {names} of {self.file.name} is corrupt: {error}") from error

    def _build_layout(self, offsets: Offsets | None, values: NDArray[Any]) -> ak.contents.Content:
        layout = create_layout(ak.contents.NumpyArray, None, _data=values)
        if values.ndim > 1:
            layout = layout.to_RegularArray()
        if offsets is None:
            return layout
        # awkward broadcasts lists without comparing their offsets if they have the same `Index` object.
        if (index := self._index_by_offsets_id.get(id(offsets))) is None:
            index = self._index_by_offsets_id[id(offsets)] = ak.index.Index64(offsets)
        return create_lists(index, layout)

    def _read_structured(self, branch: Branch) -> ak.contents.Content:
        """Read a branch whose layout is not in `_NUMERIC_LAYOUTS`."""
        subject = f"branch {branch.name!r} of {self.file.name}"
        if self.start == self.stop:  # uproot gives some branches another type for an empty range.
            return self.get_form(branch.name).length_zero_array()
        self._check_refusal(branch.name)
        if branch.layout is Layout.SPLIT_OBJECT:
            contents = [self.read_layout(name) for _, name in branch.members]
            return ak.contents.RecordArray(contents, [field for field, _ in branch.members], self.stop - self.start)
        if branch.layout is Layout.MASKED:
            values, masks = (self.read_layout(name) for _, name in branch.members)
            is_valid = (masks.data >> branch.mask_bit & 1).astype(np.int8)
            return ak.contents.ByteMaskedArray(ak.index.Index8(is_valid), values, valid_when=True)
        if branch.layout is Layout.FORMULA:
            try:
                return evaluate_formula(branch.expression, self.read_layout)
            except ValueError as error:
                raise InvalidRequestError(f"{subject} is an alias of {branch.expression!r}: {error}") from error
        with self.guard_read(), translate_errors(subject):
            if count := branch.missing_entry_count:  # A fault of this file only, so the query continues with others.
                raise ReadError(f"{subject} lacks {count} of the tree's {self.file.entry_count} entries")
            parts = [] if branch.values is None else self._decoder.extract_entries(branch)
            self._used_names.add(branch.name)
            if branch.layout is Layout.LEAF_LIST:
                return decode_leaf_list(branch.leaves, parts, self.read_layout)
            if branch.layout is Layout.BASKET_OBJECTS:
                layout = ak.to_packed(self._library_reader.deserialize_entries(branch, parts), highlevel=False)
            else:
                layout = self._library_reader.read_branch(branch, self.start, self.stop)
            if len(layout) != self.stop - self.start:
                raise ValueError(f"it has {len(layout)} entries in the range [{self.start}, {self.stop})")
            return layout

    def _extract_buffers(self, branch: Branch) -> ColumnBuffers:
        layout, offsets = _drop_unused_mask(self.read_layout(branch.name)), None
        if isinstance(layout, ak.contents.ListOffsetArray) and layout.parameter("__array__") is None:
            layout, offsets = _drop_unused_mask(layout.content), np.require(layout.offsets.data, np.int64, ("C", "W"))
        if layout.is_regular and (rectangular := layout.maybe_to_NumpyArray()) is not None:
            layout = rectangular
        if not layout.is_numpy:
            raise InvalidRequestError(
                f"branch {branch.name!r} of {self.file.name} has the type {self.get_form(branch.name).type}; "
                "expected numbers or lists of numbers, without missing values"
            )
        return offsets, np.require(layout.data, requirements=("C", "W"))


def _drop_unused_mask(layout: ak.contents.Content) -> ak.contents.Content:
    if layout.is_option and (present := layout.project()).length == layout.length:
        return present.to_packed()
    return layout
