"""The entries of the client's `functools.cache` and `lru_cache` functions, which a new call may not reproduce."""

import gc
import importlib
import os
import stat
import sys
import tempfile
import threading
import zlib
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np
from cachetools import LRUCache, cached

from livehist.shipping.aliases import SCALAR_TYPES, AliasFinder, build_view_reductions, list_reachable_objects
from livehist.shipping.artifact import ValueSummary
from livehist.shipping.cache_entries import Call, is_plain_argument, list_cache_entries
from livehist.shipping.child_call import call_in_child
from livehist.shipping.expected_import import (
    MAX_TOTAL_VALUE_BYTES,
    MAX_VALUE_BYTES,
    get_library_name,
    get_package_version,
    list_package_names,
)
from livehist.shipping.module_changes import ModuleChanges
from livehist.shipping.module_variables import Variable
from livehist.shipping.pickling import AnalysisPickler, CachedFunction, is_importable, pickle_or_omit
from livehist.shipping.sentinels import find_sentinels, list_sentinel_names
from livehist.shipping.unpickling import AnalysisUnpickler
from livehist.shipping.value_digests import compute_digest
from livehist.shipping.value_summaries import summarize_value

Reductions = dict[int, tuple[Any, ...]]  # By ID.

_MAX_PART_BYTES = 64 << 10
_MAX_UNCOMPRESSED_BYTES = 128 << 20  # Each executor holds a second copy.
_MAX_COMPRESSED_COUNT = 16  # Per result. Each attempt may take 50 ms.
_MAX_CHANGED_BYTES = 64 << 20  # Of the large results that a new call does not reproduce.
_CALL_TIMEOUT_SECONDS = 60
MAX_ENTRY_COUNT = 1000  # Per function. A larger cache is a memo of a computation, not a configuration.


class ClientResult(NamedTuple):
    """`values` holds the result if it could be shipped. With `is_linked`, it shares objects with other shipped state.

    Without `values`, an executor's result must have `summary` or, if that is None, `digest`.
    Stored queries refer to `Call`, and to this module's classes and functions, by their names.
    """

    digest: bytes
    summary: ValueSummary | None
    values: tuple[Any, ...]
    is_linked: bool
    sentinel_names: tuple[str, ...] | None = None


@dataclass(frozen=True)
class OmittedValue:
    """Stands for a part of a result that is large or cannot be pickled. An executor's own part must have `summary`."""

    summary: ValueSummary


@dataclass(frozen=True)
class OmittedTable(OmittedValue):
    """A table that another version of pandas has pickled. An executor's own must have the same text."""

    @staticmethod
    def summarize_table(table: Any) -> ValueSummary:
        return ValueSummary(compute_digest(table.to_csv(float_format="%.12g")) if _is_table(table) else b"", b"")


class ClientCache(NamedTuple):
    function: Any
    results: list[tuple[Call, ClientResult]]


class _Reference(NamedTuple):
    """Unpickles as the result of `find_object(*arguments)`: an object of the executor's own import."""

    find_object: Callable[..., Any]
    arguments: tuple[Any, ...]

    def __reduce__(self) -> tuple[Any, ...]:
        return self.find_object, self.arguments


def _list_cached_functions(value: Any) -> list[Any]:
    """Return those in `value`, such as the one behind a `property`, but not those of a thread's own resources."""
    parts = list_reachable_objects(value, leaf_types=(CachedFunction, threading.local))
    return [part for part in parts if type(part) is CachedFunction]


def _find_cached_function(variable: Variable, name: str | None, index: int) -> Any:
    return [item for item in _list_cached_functions(variable.get_value()) if _get_name(item) == name][index]


def _get_name(function: Any) -> str | None:
    return getattr(function, "__qualname__", None)


def _iter_functions(
    pickler: AnalysisPickler, changes: ModuleChanges, package_names: Collection[str]
) -> Iterator[tuple[Any, Any]]:
    """Yield each of the user's filled caches that the analysis may call, and how to refer to it."""
    references: dict[Any, Any] = {}
    for variable, value in changes.used_values.items():
        name_counts = Counter[str | None]()
        for function in [] if variable in changes.values else _list_cached_functions(value):
            name = _get_name(function)
            references.setdefault(function, _Reference(_find_cached_function, (variable, name, name_counts[name])))
            name_counts[name] += 1
    references |= {value: value for value in pickler.objects.values() if type(value) is CachedFunction}
    for function, reference in references.items():
        is_own = get_library_name(function) in package_names or not is_importable(function)
        if is_own and 0 < function.cache_info().currsize <= MAX_ENTRY_COUNT:
            yield function, reference


def _translate_call(call: Call, pickler: AnalysisPickler, variable_by_id: Mapping[int, Variable]) -> Call | None:
    """Return `call` with references to the values of variables, such as `self`, or None if it cannot be repeated."""

    def translate_value(value: Any) -> Any:
        is_copied = id(value) in pickler.objects or is_plain_argument(value)
        return value if is_copied else _Reference(Variable.get_value, (variable_by_id[id(value)],))

    try:
        keywords = tuple((name, translate_value(value)) for name, value in call.keywords)
        call = Call(tuple(map(translate_value, call.arguments)), keywords)
    except KeyError:
        return None
    return call if pickle_or_omit(call, MAX_VALUE_BYTES) else None


def _is_table(value: Any) -> bool:
    return (pandas := sys.modules.get("pandas")) is not None and type(value) in (pandas.DataFrame, pandas.Series)


def _load_table(content: bytes, pandas_version: str, summary: ValueSummary) -> Any:
    importlib.import_module("pandas")
    is_readable = get_package_version("pandas") == pandas_version
    return AnalysisUnpickler(content).load() if is_readable else OmittedTable(summary)


def _reduce_tables(result: Any) -> Reductions:
    """Only the same version of pandas reads its pickles reliably, and a query may require another."""
    return {
        id(table): (_load_table, (content, get_package_version("pandas"), OmittedTable.summarize_table(table)))
        for table in filter(_is_table, list_reachable_objects(result))
        if (content := pickle_or_omit(table, MAX_VALUE_BYTES))
    }


def _decompress_array(content: bytes, dtype: Any, shape: tuple[int, ...]) -> Any:
    return np.frombuffer(bytearray(zlib.decompress(content)), dtype).reshape(shape)


def _compress_array(array: Any) -> bytes:
    """Return no bytes unless they fit into `MAX_VALUE_BYTES`, as for a buffer of which a trial call used a part."""
    if type(array) is not np.ndarray or array.dtype.kind not in "biufc" or not array.flags.carray:
        return b""
    if array.nbytes > _MAX_UNCOMPRESSED_BYTES:
        return b""
    compressor, content, data = zlib.compressobj(), b"", array.reshape(-1).view(np.uint8)
    for start in range(0, len(data), MAX_VALUE_BYTES):
        if len(content := content + compressor.compress(data[start : start + MAX_VALUE_BYTES].data)) > MAX_VALUE_BYTES:
            return b""
    return content + compressor.flush()


def _list_large_parts(result: Any, package_names: Collection[str]) -> list[Any]:
    """Return the objects of installed packages in `result` that are large or cannot be pickled."""
    parts, level, visited_ids = [], [result], set[int]()
    while level := [item for item in level if type(item) not in SCALAR_TYPES and id(item) not in visited_ids]:
        visited_ids.update(map(id, level))
        items, level = level, []
        for item in items:
            if isinstance(item, dict | list | tuple) or get_library_name(type(item)) in (*package_names, "__main__"):
                level += gc.get_referents(item)
            elif not isinstance(item, type | FunctionType | ModuleType | set | frozenset):
                parts += [] if pickle_or_omit(item, _MAX_PART_BYTES) else [item]
    return parts


def _detach_from_files(directory: str) -> None:
    """Put the client's relative paths and open files out of a child's reach. A call that needs them then fails."""
    os.chdir(directory)
    for descriptor in map(int, os.listdir("/dev/fd")):
        with suppress(OSError):
            if stat.S_ISREG(os.fstat(descriptor).st_mode):
                os.dup2(sys.stdout.fileno(), descriptor)  # The child's is the null device.


@cached(LRUCache(64), key=lambda calls, digests: (tuple(id(item) for item, _ in calls), digests), lock=threading.Lock())
def _check_results(calls: list[tuple[Any, Call]], digests: tuple[bytes, ...]) -> list[bool]:
    """Return for each of `calls` whether its repetition, in a child of this process, has the result in `digests`."""

    def has_equal_result(function: Any, call: Call, digest: bytes) -> bool:
        with suppress(Exception):
            return compute_digest([function.__wrapped__(*call.arguments, **dict(call.keywords))]) == digest
        return False

    def compare_results() -> list[bool]:
        _detach_from_files(directory)
        return [has_equal_result(*item, digest) for item, digest in zip(calls, digests, strict=True)]

    try:
        with tempfile.TemporaryDirectory(prefix="livehist-") as directory:
            return call_in_child(compare_results, directory, _CALL_TIMEOUT_SECONDS)
    except (ChildProcessError, TimeoutError):
        return [False] * len(calls)


def _find_changed_results(entries: list[tuple[Any, Call, Any]]) -> set[int]:
    """Return the IDs of the results in `entries` that could be shipped, and that a new call does not reproduce."""
    if not (entries := [entry for entry in entries if pickle_or_omit(entry[2], _MAX_CHANGED_BYTES)]):
        return set()
    calls, digests = [entry[:2] for entry in entries], tuple(compute_digest([entry[2]]) for entry in entries)
    return {
        id(entry[2]) for entry, is_equal in zip(entries, _check_results(calls, digests), strict=True) if not is_equal
    }


def _pickle_without_large_parts(
    result: Any, max_bytes: int, directories: Collection[str], package_names: Collection[str]
) -> tuple[bytes, Reductions]:
    """Compress the large arrays of `result` if they then fit into `max_bytes`, and summarize its other large parts."""
    parts = _list_large_parts(result, package_names)
    summaries: Reductions = {
        id(part): (OmittedValue, (summarize_value(part, directories, package_names),)) for part in parts
    }
    view_ids = build_view_reductions(list_reachable_objects(result)).keys()
    arrays: Reductions = {
        id(part): (_decompress_array, (compressed, part.dtype, part.shape))
        for part in parts[:_MAX_COMPRESSED_COUNT]
        if id(part) not in view_ids and (compressed := _compress_array(part))
    }
    if content := pickle_or_omit(result, max_bytes, summaries | arrays):
        return content, summaries | arrays
    return pickle_or_omit(result, max_bytes, summaries), summaries


def find_client_caches(
    pickler: AnalysisPickler,
    changes: ModuleChanges,
    directories: Collection[str],
    secrets: Collection[bytes],
    has_overrides: bool,
) -> tuple[list[ClientCache], Reductions]:
    """Describe the results that the analysis in `pickler` would get from this process's caches, and how to pickle them.

    With `has_overrides`, the query declares other variables than this process has, so no result replaces another.
    """
    package_names = list_package_names(module_names := changes.expected_import.module_names)
    if not (functions := list(_iter_functions(pickler, changes, package_names))):
        return [], {}
    variable_by_id = {id(value): variable for variable, value in changes.used_values.items()}
    imported_values = [
        value
        for variable, value in changes.used_values.items()
        if variable not in changes.values and type(value) is not CachedFunction
    ]
    imported_ids = set(map(id, list_reachable_objects(imported_values, leaf_types=(CachedFunction,))))
    entries = [
        (index, call, shipped_call, result)
        for index, (function, _) in enumerate(functions)
        for call, result in list_cache_entries(function)
        if id(result) not in imported_ids  # Otherwise it is compared as a variable.
        if (shipped_call := _translate_call(call, pickler, variable_by_id)) is not None
    ]
    free_bytes, secrets = MAX_TOTAL_VALUE_BYTES, [text for text in secrets if not os.path.isdir(text)]
    shipped_parts: dict[int, list[Any]] = {}
    omissions: dict[int, Reductions] = {}
    free_changed_bytes, changed_ids = _MAX_CHANGED_BYTES, set[int]() if has_overrides else None
    for position, (*_, result) in enumerate(entries):
        is_pickled = id(result) in pickler.objects
        content = b"" if is_pickled else pickle_or_omit(result, min(MAX_VALUE_BYTES, free_bytes))
        if not (is_pickled or content):
            if changed_ids is None:
                later_entries = [entry for entry in entries[position:] if id(entry[3]) not in pickler.objects]
                changed_ids = _find_changed_results(
                    [(functions[item[0]][0], item[1], item[3]) for item in later_entries]
                )
            content = pickle_or_omit(result, free_changed_bytes) if id(result) in changed_ids else b""
            content = b"" if any(text in content for text in secrets) else content
            free_bytes, free_changed_bytes = free_bytes + len(content), free_changed_bytes - len(content)
        if not (is_pickled or content):
            max_bytes = min(MAX_VALUE_BYTES, free_bytes)
            content, omissions[position] = _pickle_without_large_parts(result, max_bytes, directories, package_names)
        if is_pickled or (content and not any(text in content for text in secrets)):
            free_bytes -= len(content)
            has_paths = any(os.fsencode(item) in content for item in directories if item != "/")
            needs_call = has_paths or position in omissions  # It gives the worker's paths, or the omitted parts.
            parts = (
                [] if needs_call else [item for item in list_reachable_objects(result) if id(item) not in imported_ids]
            )
            shipped_parts[position] = AliasFinder(parts, [*module_names, "__main__"]).list_objects()
    owner_counts = Counter(id(part) for parts in shipped_parts.values() for part in parts)
    caches, tables = [ClientCache(reference, []) for _, reference in functions], Reductions()
    named_variables = (
        Variable(item.module_name, item.path) for item in changes.expected_import.variables if item.is_named
    )
    sentinels = find_sentinels({variable: changes.used_values[variable] for variable in named_variables})
    for position, (index, _, call, result) in enumerate(entries):
        parts = shipped_parts.get(position, [])
        is_linked = any(id(part) in pickler.objects or owner_counts[id(part)] > 1 for part in parts)
        description = ClientResult(
            compute_digest([result], directories),
            None if has_overrides else summarize_value(result, directories, package_names),
            (result,) if is_linked or (position in shipped_parts and not has_overrides) else (),
            is_linked,
            list_sentinel_names(result, sentinels),
        )
        tables |= _reduce_tables(result) if description.values and not is_linked else {}
        caches[index].results.append((call, description))
    kept_ids = pickler.objects.keys() | owner_counts.keys()
    reductions = {key: item for items in omissions.values() for key, item in items.items() if key not in kept_ids}
    reductions = {key: item for key, item in tables.items() if key not in pickler.objects} | reductions
    reductions |= {key: (Variable.get_value, (variable,)) for key, variable in sentinels.items()}
    return [cache for cache in caches if cache.results], reductions
