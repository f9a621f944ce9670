"""The outputs that become files at the sites, or selections for later queries."""

import copy
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from livehist.errors import InvalidRequestError, OutputError
from livehist.model.derived import Compression, Encoding, FileFormat, check_target_name
from livehist.model.files import DerivedKind

_ENCODING_FIELDS = msgspec.structs.fields(Encoding)

_table_copiers: list[Callable[["Rows"], Any]] = []


def _convert_records(records: Any) -> Any:
    import awkward as ak

    array = dict(records) if isinstance(records, Mapping) else records
    array = ak.Array(array) if isinstance(array, dict | np.ndarray) and len(array) else array
    if not isinstance(array, ak.Array) or not array.fields:
        raise InvalidRequestError(f"records must be an array with fields or a dict of columns, not {records!r:.200}")
    return copy.copy(array)


@contextmanager
def capture_tables(copy_table: Callable[["Rows"], Any]) -> Iterator[None]:
    """Give each new `Rows` of any thread its table at once, since the analysis may change its arrays later."""
    _table_copiers.append(copy_table)
    try:
        yield
    finally:
        _table_copiers.pop()


class Rows:
    """Records that the executor writes to a file. A view has a `StoredRows` in their place."""

    def __init__(self, kind: DerivedKind, name: str, records: Any, encoding: Encoding, replace: bool) -> None:
        for field in _ENCODING_FIELDS:
            try:
                msgspec.convert(value := getattr(encoding, field.name), field.type)
            except msgspec.ValidationError as error:
                raise InvalidRequestError(f"{field.name}={value!r} is not supported: {error}") from None
        if not isinstance(replace, bool):
            raise InvalidRequestError(f"replace must be True or False, not {replace!r:.200}")
        self.kind = kind
        self.name = name
        self.records = _convert_records(records)
        self.encoding = encoding
        self.replace = replace
        self._table, self._layout = _table_copiers[-1](self) if _table_copiers else None, self.records.layout

    def get_table(self) -> Any:
        """Return what `capture_tables` has copied, if anything. Raise `OutputError` if `records` has been changed."""
        if self.records.layout is not self._layout:
            raise OutputError(f"the records of {self.name!r} were assigned to; change the array before you pass it")
        return self._table


class Snapshot(Rows):
    """Rows for the new data set `dataset`. `records` is an array with fields, or a dict of columns.

    With `replace`, the query may replace a data set of its user that was made from events which it does not cover.
    """

    def __init__(
        self,
        records: Any,
        dataset: str,
        format: FileFormat = "rntuple",
        *,
        tree: str = "Events",
        compression: Compression = "zstd",
        compression_level: int = 1,
        replace: bool = False,
    ) -> None:
        encoding = Encoding(format, tree, compression, compression_level)
        super().__init__("snapshot", check_target_name("dataset", dataset), records, encoding, replace)


class Friend(Rows):
    """One row per event. A later query that is submitted with `friends=[name]` reads the fields as branches.

    `replace` is as for `Snapshot`.
    """

    def __init__(self, records: Any, name: str, *, replace: bool = False) -> None:
        super().__init__("friend", check_target_name("name", name), records, Encoding(), replace)


class EntryList:
    """The events for which `mask` is True. A view has a `SelectedEntries` in its place."""

    def __init__(self, mask: Any) -> None:
        import awkward as ak

        array = ak.Array(mask)
        self.mask: NDArray[Any] = ak.to_numpy(ak.fill_none(array, False)).copy() if array.ndim == 1 else np.empty(0)
        if self.mask.dtype != bool:
            raise InvalidRequestError(f"mask must have one boolean per event, not the type {array.type!s:.200}")
