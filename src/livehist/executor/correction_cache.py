"""Parses only the correctionlib corrections that are used, once per executor. See journal/executor-overhead.md.

Analyses keep their corrections in global dicts, which are restored before each chunk, or load them in every call.
The keys here are contents, so no entry becomes stale, and using a value does not change its results.
"""

import functools
import gzip
import io
import operator
import threading
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, suppress
from functools import cached_property
from pathlib import Path
from typing import Any

import msgspec
from cachetools import LRUCache, cached

from livehist.environment.library_patches import (
    UnsupportedInputError,
    check_supported,
    is_patching_enabled,
    patch_attributes,
)

MAX_CACHED_JSON_LENGTH = 256 << 20
MIN_LAZY_JSON_LENGTH = 1 << 20


class _Document(msgspec.Struct):
    """`Raw` keeps the text of numbers, which correctionlib rounds differently from Python."""

    schema_version: int
    corrections: list[msgspec.Raw]
    compound_corrections: list[msgspec.Raw] | None = None


class _Header(msgspec.Struct):
    name: str
    stack: list[str] = []  # The members of a compound correction.


def _parse_text(text: str) -> Any:
    from correctionlib import _core

    return _core.CorrectionSet.from_string(text)


class _LazyCorrectionSet:
    """Has the interface of `correctionlib._core.CorrectionSet`, and parses each correction at its first use."""

    def __init__(self, text: str) -> None:
        document, decode_header = msgspec.json.decode(text, type=_Document), msgspec.json.Decoder(_Header).decode
        self.schema_version = document.schema_version
        self._json_by_name = {decode_header(item).name: item for item in document.corrections}
        self._compound_json = document.compound_corrections or []
        self._stacked_names = {name for item in self._compound_json for name in decode_header(item).stack}
        check_supported(len(self) == len(document.corrections) and self._stacked_names <= self._json_by_name.keys())
        self._empty_set = self._parse_subset([])  # It checks the version, and raises the errors of invalid names.
        self._set_by_name: dict[str, Any] = {}

    def __len__(self) -> int:
        return len(self._json_by_name)

    def __iter__(self) -> Iterator[str]:
        return iter(sorted(self._json_by_name))

    def __getitem__(self, name: Any) -> Any:
        if not isinstance(name, str) or name not in self._json_by_name:
            return self._empty_set[name]
        if name not in self._set_by_name:
            self._set_by_name[name] = self._parse_subset([name])
        return self._set_by_name[name][name]

    @property
    def compound(self) -> Any:
        return self._compound_set.compound

    @cached_property
    def _compound_set(self) -> Any:
        return self._parse_subset(sorted(self._stacked_names), self._compound_json)

    def _parse_subset(self, names: Sequence[str], compound_json: Sequence[msgspec.Raw] = ()) -> Any:
        document = _Document(self.schema_version, [self._json_by_name[name] for name in names], list(compound_json))
        return _parse_text(msgspec.json.encode(document).decode())


@cached(LRUCache(MAX_CACHED_JSON_LENGTH, len), lock=threading.Lock())
def _decompress_text(content: bytes) -> str:
    with gzip.open(io.BytesIO(content), "rt") as file:
        return file.read()


@cached(LRUCache(MAX_CACHED_JSON_LENGTH, operator.itemgetter(1)), lock=threading.Lock())
def _load_set(text: str) -> tuple[Any, int]:
    """Return the set that `text` describes, and its size in the cache."""
    with suppress(UnsupportedInputError, msgspec.DecodeError):  # correctionlib also accepts `Infinity` and `NaN`.
        check_supported(len(text) >= MIN_LAZY_JSON_LENGTH)
        return _LazyCorrectionSet(text), len(text)
    return _parse_text(text), len(text)


@cached(LRUCache(MAX_CACHED_JSON_LENGTH, operator.itemgetter(1)), lock=threading.Lock())
def _index_set(text: str) -> tuple[dict[tuple[str, bool], msgspec.Raw], int]:
    """Return the JSON of each correction, by its name and whether it is a compound one, and their size in the cache."""
    json_by_key: dict[tuple[str, bool], msgspec.Raw] = {}
    with suppress(UnsupportedInputError, msgspec.DecodeError):
        lazy_set = _load_set(text)[0]
        lazy_set = lazy_set if isinstance(lazy_set, _LazyCorrectionSet) else _LazyCorrectionSet(text)
        json_by_key |= {(name, False): item for name, item in lazy_set._json_by_name.items()}
        json_by_key |= {(msgspec.json.decode(item, type=_Header).name, True): item for item in lazy_set._compound_json}
    return json_by_key, len(text)


@cached(LRUCache(MAX_CACHED_JSON_LENGTH, len), lock=threading.Lock())
def _find_json(text: str, name: str, is_compound: bool) -> bytes:
    check_supported(item := _index_set(text)[0].get((name, is_compound)))
    return bytes(item or b"")


def _read_text(filename: Any) -> str:
    check_supported(type(filename) is str and filename.endswith(".json.gz"))
    return _decompress_text(Path(filename).read_bytes())


def _initialize_set(self: Any, data: Any) -> None:
    check_supported(type(data) is str)
    self._data, self._base = data, _load_set(data)[0]


def install_correction_cache() -> ExitStack:
    """Patch correctionlib in this process. Closing the result restores it."""
    if not is_patching_enabled("correctionlib"):
        return ExitStack()
    from correctionlib import highlevel  # correctionlib is optional.

    from livehist.executor.correction_arrays import evaluate_arrays

    paths: dict[Any, Any] = {
        (highlevel.Correction, "evaluate"): functools.partial(evaluate_arrays, _find_json),
        (highlevel.CompoundCorrection, "evaluate"): functools.partial(evaluate_arrays, _find_json),
        (highlevel, "open_auto"): _read_text,
        (highlevel.CorrectionSet, "__init__"): _initialize_set,
        (highlevel.CorrectionSet, "__setstate__"): lambda self, state: _initialize_set(self, state["_data"]),
    }
    return patch_attributes(paths)
