"""The entries of the client's `functools.cache` and `lru_cache` functions, which a new call may not reproduce."""

import os
from collections import Counter
from collections.abc import Collection, Iterator
from typing import Any, NamedTuple

from livehist.shipping.aliases import AliasFinder, list_reachable_objects
from livehist.shipping.cache_entries import Call, is_plain_argument, list_cache_entries
from livehist.shipping.expected_import import MAX_TOTAL_VALUE_BYTES, MAX_VALUE_BYTES, list_package_names
from livehist.shipping.module_changes import ModuleChanges
from livehist.shipping.module_variables import Variable
from livehist.shipping.pickling import AnalysisPickler, CachedFunction, is_importable
from livehist.shipping.value_digests import compute_digest, compute_structure_digest

MAX_ENTRY_COUNT = 1000  # Per function. A larger cache is a memo of a computation, not a configuration.


class ClientResult(NamedTuple):
    """`values` holds the result if it could be shipped. With `is_linked`, it shares objects with other shipped state.

    Without `values`, an executor's result must have `structure_digest` or, if that is None, `digest`.
    Stored queries refer to this class, `Call` and `ClientCache` by their names.
    """

    digest: bytes
    structure_digest: bytes | None
    values: tuple[Any, ...]
    is_linked: bool


class ClientCache(NamedTuple):
    """`function` is the cached function, or the variable that holds it."""

    function: Any
    results: list[tuple[Call, ClientResult]]


def _iter_functions(pickler: AnalysisPickler, changes: ModuleChanges) -> Iterator[tuple[Any, Any]]:
    """Yield each of the user's cached functions that the analysis may call, and how to refer to it."""
    references = {id(value): (value, variable) for variable, value in changes.used_values.items()}
    references |= {key: (value, value) for key, value in pickler.objects.items()}
    for function, reference in references.values():
        if type(function) is not CachedFunction or not 0 < function.cache_info().currsize <= MAX_ENTRY_COUNT:
            continue
        if not is_importable(function) or function.__module__ in changes.expected_import.module_names:
            yield function, reference


def _pickle_value(value: Any, max_bytes: int) -> bytes:
    try:
        return AnalysisPickler(max_bytes=max_bytes).dump_bytes(value)
    except Exception:
        return b""


def find_client_caches(
    pickler: AnalysisPickler,
    changes: ModuleChanges,
    directories: Collection[str],
    secrets: Collection[bytes],
    has_overrides: bool,
) -> list[ClientCache]:
    """Describe the results that the analysis in `pickler` would get from this process's caches.

    With `has_overrides`, the query declares other variables than this process has, so no result replaces another.
    """
    if not (functions := list(_iter_functions(pickler, changes))):
        return []
    package_names = list_package_names(module_names := changes.expected_import.module_names)
    imported_values = [
        value
        for variable, value in changes.used_values.items()
        if variable not in changes.values and type(value) is not CachedFunction
    ]
    imported_ids = set(map(id, list_reachable_objects(imported_values, leaf_types=(CachedFunction,))))
    entries = [
        (index, call, result)
        for index, (function, _) in enumerate(functions)
        for call, result in list_cache_entries(function)
        if id(result) not in imported_ids  # It is compared as a variable.
        and all(id(item) in pickler.objects or is_plain_argument(item) for item in call.list_values())
        and _pickle_value(call, MAX_VALUE_BYTES)
    ]
    private_texts, free_bytes = (
        [*secrets, *(os.fsencode(item) for item in directories if item != "/")],
        MAX_TOTAL_VALUE_BYTES,
    )
    shipped_parts: dict[int, list[Any]] = {}
    for position, (_, _, result) in enumerate(entries):
        is_pickled = id(result) in pickler.objects
        content = b"" if is_pickled else _pickle_value(result, min(MAX_VALUE_BYTES, free_bytes))
        if is_pickled or (content and not any(text in content for text in private_texts)):
            free_bytes -= len(content)
            parts = [part for part in list_reachable_objects(result) if id(part) not in imported_ids]
            shipped_parts[position] = AliasFinder(parts, [*module_names, "__main__"]).list_objects()
    owner_counts = Counter(id(part) for parts in shipped_parts.values() for part in parts)
    caches = [ClientCache(reference, []) for _, reference in functions]
    for position, (index, call, result) in enumerate(entries):
        parts = shipped_parts.get(position, [])
        is_linked = any(id(part) in pickler.objects or owner_counts[id(part)] > 1 for part in parts)
        description = ClientResult(
            compute_digest([result], directories),
            None if has_overrides else compute_structure_digest(result, directories, package_names),
            (result,) if is_linked or (position in shipped_parts and not has_overrides) else (),
            is_linked,
        )
        caches[index].results.append((call, description))
    return [cache for cache in caches if cache.results]


def get_cached_function(cache: ClientCache) -> Any:
    return cache.function.get_value() if isinstance(cache.function, Variable) else cache.function
