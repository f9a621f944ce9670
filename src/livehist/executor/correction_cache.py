"""Parses only the correctionlib corrections that are used, once per executor. See journal/executor-overhead.md.

Analyses keep their corrections in global dicts, which are restored before each chunk, or load them in every call.
The keys here are digests of contents, so no entry becomes stale, and using a value does not change its results.
The worker stores the names and the used parts of a large set for its user, so a later query does not read its text.
"""

import functools
import gzip
import hashlib
import mmap
import os
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, suppress
from functools import cached_property
from typing import Any, ClassVar
from unittest import mock

import msgspec
import xxhash
from cachetools import LRUCache

from livehist.cached_steps.step_cache import MAX_ENTRY_BYTES, StepStorage
from livehist.environment.library_patches import (
    UnsupportedInputError,
    add_fallback,
    check_supported,
    is_patching_enabled,
    patch_attributes,
)
from livehist.executor.shipped_files import is_large_shipped_file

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


class _Index(msgspec.Struct):
    schema_version: int
    names: list[str]
    compounds: list[_Header]


def _parse_text(text: str) -> Any:
    from correctionlib import _core

    return _core.CorrectionSet.from_string(text)


class SetSource:
    """The JSON of a correction set: `content` is a string, its bytes, or those of a file with `extension`."""

    storage: ClassVar[tuple[int, StepStorage] | None] = None  # With the ID of the process that may use it.

    def __init__(self, content: Any, extension: str, digest: bytes) -> None:
        self._content, self._extension, self._digest = content, extension, digest
        self.length = int.from_bytes(content[-4:], "little") if extension == "gz" else len(content)
        self._json_by_key: dict[tuple[str, bool], bytes] = {}

    @cached_property
    def _json(self) -> Any:
        return gzip.decompress(self._content) if self._extension == "gz" else self._content

    @cached_property
    def text(self) -> str:
        text = self._json if type(self._json) is str else str(self._json, "utf-8")
        return text.replace("\r\n", "\n").replace("\r", "\n") if self._extension and "\r" in text else text

    @cached_property
    def core_set(self) -> Any:
        with suppress(UnsupportedInputError):
            check_supported(self.length >= MIN_LAZY_JSON_LENGTH)
            index = self._load_entry("index", lambda: msgspec.json.encode(self._parts[0]))
            return _LazyCorrectionSet(msgspec.json.decode(index, type=_Index), self.find_json)
        return _parse_text(self.text)

    @cached_property
    def _parts_or_none(self) -> tuple[_Index, dict[tuple[str, bool], msgspec.Raw]] | None:
        try:
            document = msgspec.json.decode(self._json, type=_Document)
            items, decode_header = document.compound_corrections or [], msgspec.json.Decoder(_Header).decode
            names = [decode_header(item).name for item in document.corrections]
            index = _Index(document.schema_version, names, list(map(decode_header, items)))
        except (msgspec.DecodeError, UnicodeError):  # correctionlib also accepts `Infinity` and `NaN`.
            return None
        keys = [*((name, False) for name in names), *((item.name, True) for item in index.compounds)]
        json_by_key = dict(zip(keys, [*document.corrections, *items], strict=True))
        has_members = all((name, False) in json_by_key for item in index.compounds for name in item.stack)
        return (index, json_by_key) if has_members and len(json_by_key) == len(keys) else None

    @property
    def _parts(self) -> tuple[_Index, dict[tuple[str, bool], msgspec.Raw]]:
        if self._parts_or_none is None:
            raise UnsupportedInputError
        return self._parts_or_none

    def find_json(self, name: str, is_compound: bool) -> bytes:
        if (key := (name, is_compound)) not in self._json_by_key:
            self._json_by_key[key] = self._load_entry(ascii(key), lambda: bytes(self._parts[1].get(key, b"")))
        check_supported(self._json_by_key[key])
        return self._json_by_key[key]

    def _load_entry(self, label: str, compute_content: Callable[[], bytes]) -> bytes:
        """Another thread or a child process may outlast the run, or be ended during a request."""
        pid, storage = self.storage or (0, None)
        is_main = pid == os.getpid() and threading.current_thread() is threading.main_thread()
        if storage is None or not is_main or self.length < MIN_LAZY_JSON_LENGTH:
            return compute_content()
        key = hashlib.sha256(b"correctionlib" + self._digest + label.encode()).digest()
        if not (content := storage.load_entry(key)) and 0 < len(content := compute_content()) <= MAX_ENTRY_BYTES:
            storage.store_entry(key, content)
        return content


class _LazyCorrectionSet:
    """Has the interface of `correctionlib._core.CorrectionSet`, and parses each correction at its first use."""

    def __init__(self, index: _Index, find_json: Callable[[str, bool], bytes]) -> None:
        self.schema_version, self._names, self._compounds = index.schema_version, set(index.names), index.compounds
        self._find_json = find_json
        self._empty_set = self._parse_subset([])  # It checks the version, and raises the errors of invalid names.
        self._set_by_name: dict[str, Any] = {}

    def __len__(self) -> int:
        return len(self._names)

    def __iter__(self) -> Iterator[str]:
        return iter(sorted(self._names))

    def __getitem__(self, name: Any) -> Any:
        if not isinstance(name, str) or name not in self._names:
            return self._empty_set[name]
        if name not in self._set_by_name:
            self._set_by_name[name] = self._parse_subset([name])
        return self._set_by_name[name][name]

    @property
    def compound(self) -> Any:
        return self._compound_set.compound

    @cached_property
    def _compound_set(self) -> Any:
        names = sorted({name for item in self._compounds for name in item.stack})
        return self._parse_subset(names, [item.name for item in self._compounds])

    def _parse_subset(self, names: Sequence[str], compound_names: Sequence[str] = ()) -> Any:
        corrections = [msgspec.Raw(self._find_json(name, False)) for name in names]
        compounds = [msgspec.Raw(self._find_json(name, True)) for name in compound_names]
        return _parse_text(msgspec.json.encode(_Document(self.schema_version, corrections, compounds)).decode())


_sources = LRUCache[bytes, SetSource](
    MAX_CACHED_JSON_LENGTH, lambda item: min(item.length, MAX_CACHED_JSON_LENGTH // 2)
)
_sources_lock = threading.Lock()


def _get_source(content: Any, extension: str = "") -> SetSource:
    digest = extension.encode() + xxhash.xxh3_128_digest(content.encode() if type(content) is str else content)
    with _sources_lock:
        return _sources.setdefault(digest, SetSource(content, extension, digest))


def _initialize_set(self: Any, source: SetSource) -> Any:
    self._source, self._base = source, source.core_set
    return self


def _initialize_from_text(self: Any, data: Any) -> None:
    check_supported(type(data) is str)
    _initialize_set(self, _get_source(data))
    self._data = data


def _read_file(filename: str) -> Any:
    with open(filename, "rb") as file:
        return mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) if is_large_shipped_file(file) else file.read()


def _load_file(set_type: Any, filename: Any) -> Any:
    check_supported(set_type.__module__ == "correctionlib.highlevel" and type(filename) is str)
    check_supported(filename.endswith((".json", ".json.gz")))
    return _initialize_set(object.__new__(set_type), _get_source(_read_file(filename), filename.rpartition(".")[2]))


def _load_bytes(set_type: Any, content: Any) -> Any:
    return _initialize_set(object.__new__(set_type), _get_source(content))


def _get_text(self: Any, name: str) -> str:
    """Stands for `__getattr__`. Only pickling needs the text of a set."""
    if name == "_data" and "_source" in vars(self):
        return str(self._source.text)
    raise AttributeError(f"{type(self).__name__!r} object has no attribute {name!r}")


def _find_json(correction_set: Any, name: str, is_compound: bool) -> bytes:
    source = vars(correction_set).get("_source") or _get_source(correction_set._data)
    return source.find_json(name, is_compound)


def install_correction_cache() -> ExitStack:
    """Patch correctionlib in this process. Closing the result restores it."""
    if not is_patching_enabled("correctionlib"):
        return ExitStack()
    from correctionlib import highlevel  # correctionlib is optional.

    from livehist.executor.correction_arrays import evaluate_arrays

    set_type = highlevel.CorrectionSet
    paths: dict[Any, Any] = {
        (highlevel.Correction, "evaluate"): functools.partial(evaluate_arrays, _find_json),
        (highlevel.CompoundCorrection, "evaluate"): functools.partial(evaluate_arrays, _find_json),
        (set_type, "__init__"): _initialize_from_text,
        (set_type, "__setstate__"): lambda self, state: _initialize_from_text(self, state["_data"]),
    }
    additions: dict[str, Any] = {
        "from_file": classmethod(add_fallback(_load_file, vars(set_type)["from_file"].__func__)),
        "__getattr__": _get_text,
        "__livehist_from_bytes__": classmethod(_load_bytes),
    }
    restorations = patch_attributes(paths)
    restorations.enter_context(mock.patch.multiple(set_type, create=True, **additions))
    return restorations
