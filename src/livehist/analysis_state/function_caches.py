"""Retention of the results of an analysis's `functools.cache` and `lru_cache` functions between chunks.

A result is saved as the function returns it, before the caller can modify it, and is restored like other state. A
cache gets its initial entries back after a chunk if a hit would not be equivalent to a call from the initial state: if
the call modified state, could read what the chunk had modified or drew random numbers, or if the chunk cleared it.
"""

import functools
import hashlib
import math
import pickle
import sys
import threading
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from typing import Any
from unittest import mock

import numpy as np

from livehist.analysis_state.function_inputs import FunctionInputs
from livehist.analysis_state.global_generators import get_global_state, replace_global_streams
from livehist.analysis_state.import_check import ImportCheck
from livehist.analysis_state.state_records import Record
from livehist.analysis_state.state_snapshot import StateOrigin, StateSnapshot
from livehist.analysis_state.withheld_inputs import WithheldInputGuard
from livehist.environment.library_patches import replace_attributes
from livehist.model.failures import AnalysisRefusedError
from livehist.shipping.aliases import SCALAR_TYPES, list_reachable_objects
from livehist.shipping.cache_entries import Call, is_plain_argument, list_cache_entries
from livehist.shipping.client_caches import ClientCache, ClientResult, OmittedValue
from livehist.shipping.pickling import CachedFunction
from livehist.shipping.random_state import mix_seed
from livehist.shipping.sentinels import list_sentinel_names
from livehist.shipping.value_digests import compute_digest

# Each saved result costs two comparisons of the state. A function with more misses is emptied after every chunk.
MAX_MISS_COUNT_PER_CHUNK = 64
MAX_SAVED_RESULT_COUNT = 256
_FRAME_COUNT_PER_MISS = 6  # They must not count toward the recursion limit of a recursive function.


@dataclass
class _SavedResults:
    """`draw_counts` has the misses of this chunk that drew random numbers, by the seed of their arguments."""

    snapshot: StateSnapshot
    initial_entries: list[tuple[Call, Any]]
    has_many_misses: bool = False
    inputs: list[FunctionInputs] = field(default_factory=list)
    draw_counts: Counter[bytes] = field(default_factory=Counter)
    result_count: int = 0
    chunk_miss_count: int = 0
    is_reusable: bool = True
    is_cleared: bool = False


def _compute_fingerprint(contents: Any) -> object:
    """Return a value that is equal for identical `contents` of a record, as long as both are alive."""
    if isinstance(contents, dict):
        return [*map(id, contents), *map(id, contents.values())]
    if isinstance(contents, list):
        return list(map(id, contents))
    return contents.tobytes() if isinstance(contents, np.ndarray) else contents


def _get_name(function: Any) -> str:
    return f"{function.__module__}.{getattr(function, '__qualname__', 'function')}"


class FunctionCaches:
    """Observes the misses of each cached function that this process creates from now on."""

    __livehist_shared__ = True  # Those functions refer to it.

    def __init__(self, import_check: ImportCheck, guard: WithheldInputGuard) -> None:
        self._import_check, self._guard = import_check, guard
        self._snapshot: StateSnapshot | None = None
        self._seed = 0
        self._results_by_function: dict[Any, _SavedResults] = {}
        self._client_results: dict[Any, dict[Call, ClientResult]] = {}
        self._unverified_calls: dict[Any, set[Call]] = {}  # An import made them without an input of the client.
        self._ordinals: dict[int, int] = {}
        self._changed_records: dict[StateSnapshot, list[Record]] = {}  # By the last call.
        self._inserted_entry: tuple[Any, Any] | None = None  # A function, and the result of its next miss.
        _ObservingFactory.caches = self

    def start_load(self) -> None:
        for function in list(self._results_by_function):
            self._reset_cache(function)
        self._snapshot, self._results_by_function, self._client_results, self._unverified_calls = None, {}, {}, {}
        self._ordinals = {}

    def finish_load(self, caches: list[ClientCache]) -> None:
        """Make the entries that the imports have left agree with the client's `caches`."""
        self._client_results = {cache.function: dict(cache.results) for cache in caches}
        for function in {*self._client_results, *self._unverified_calls, *self._import_check.cached_functions}:
            client_results = self._client_results.setdefault(function, {})
            entries = {
                call: self._select_result(function, call, self._import_check.get_replacement(result))
                for call, result in list_cache_entries(function)
                if call not in self._unverified_calls.get(function, ()) or _has_value(client_results.get(call))
            }
            entries |= {call: item.values[0] for call, item in client_results.items() if item.is_linked}
            self._replace_entries(function, entries.items())

    def start_chunk(self, snapshot: StateSnapshot, seed: int, keeps_cleared: bool) -> None:
        """Restore or reset the caches. Those in `snapshot` are the analysis's.

        With `keeps_cleared`, a cache that the last call has cleared is empty, as changes to its inputs may be kept.
        """
        cleared = [function for function, results in self._results_by_function.items() if results.is_cleared]
        self._snapshot, self._seed = snapshot, seed
        retained = dict(self._results_by_function)
        emptied = [function for function, results in retained.items() if not self._restore_results(function, results)]
        for function in emptied:  # Grows by the functions whose results may hold those of an emptied one.
            if retained.pop(function, None) is not None:
                self._reset_cache(function)
                emptied += [key for key, item in retained.items() if any(function in inputs for inputs in item.inputs)]
        for function in cleared if keeps_cleared else ():
            self.clear_cache(function)

    def invalidate_results(self) -> None:
        """Make the next `start_chunk` give each cache its initial entries."""
        for results in self._results_by_function.values():
            results.is_reusable = False

    def _restore_results(self, function: Any, results: _SavedResults) -> bool:
        results.has_many_misses |= results.chunk_miss_count > MAX_MISS_COUNT_PER_CHUNK
        results.chunk_miss_count = 0
        if not results.is_reusable or results.has_many_misses:
            return False
        results.snapshot.restore_state(self._list_changed_records(results.snapshot))
        has_evicted = results.result_count + len(results.initial_entries) > (function.cache_info().maxsize or math.inf)
        return results.snapshot.problem is None and results.result_count <= MAX_SAVED_RESULT_COUNT and not has_evicted

    def _reset_cache(self, function: Any) -> None:
        results = self._results_by_function[function]
        self._replace_entries(function, results.initial_entries)
        snapshot = self.list_snapshots()[0].create_child()
        self._results_by_function[function] = _SavedResults(snapshot, results.initial_entries, results.has_many_misses)

    def _replace_entries(self, function: Any, entries: Iterable[tuple[Call, Any]]) -> None:
        CachedFunction.cache_clear(function)
        for call, result in entries:
            self._inserted_entry = function, result
            function(*call.arguments, **dict(call.keywords))
        self._inserted_entry = None

    def list_snapshots(self) -> list[StateSnapshot]:
        snapshots = [results.snapshot for results in list(self._results_by_function.values())]
        return [] if self._snapshot is None else [self._snapshot, *snapshots]

    def list_changed_values(self) -> list[Any]:
        """Return what the last call has stored in cached results, and the results whose changes cannot be detected."""
        values: list[Any] = []
        for function, results in list(self._results_by_function.items()):
            snapshot = results.snapshot
            if snapshot.problem:
                values += list_cache_entries(function)
            else:
                values += [record.read_contents() for record in self._list_changed_records(snapshot)]
        return values

    def start_call(self) -> None:
        self._changed_records.clear()

    def _list_changed_records(self, snapshot: StateSnapshot) -> list[Record]:
        """The last call must have ended."""
        if snapshot not in self._changed_records:
            self._changed_records[snapshot] = snapshot.list_changed_records()
        return self._changed_records[snapshot]

    def _find_results(self, function: Any) -> _SavedResults | None:
        """Return None unless `function` is part of the analysis's state."""
        if function not in self._results_by_function:
            snapshots = self.list_snapshots()
            if not any(item.has_saved(function) for item in snapshots):
                return None
            results = _SavedResults(snapshots[0].create_child(), list_cache_entries(function))
            self._results_by_function[function] = results
        return self._results_by_function[function]

    def clear_cache(self, function: Any) -> None:
        if (results := self._find_results(function)) is not None:
            if results.draw_counts:
                raise AnalysisRefusedError(
                    f"it clears the cache of {_get_name(function)}, whose random numbers are the same in every chunk. "
                    "For new numbers in each chunk, call cache_clear() before the function, or remove its cache."
                )
            results.is_reusable, results.is_cleared = False, True
        CachedFunction.cache_clear(function)

    def call_function(self, function: Any, call: Call, compute_result: Callable[[], Any]) -> Any:
        if self._inserted_entry is not None and self._inserted_entry[0] is function:
            return self._inserted_entry[1]
        if (results := self._find_results(function)) is None:
            lookup_count, result = self._guard.tolerated_lookup_count, compute_result()
            if self._guard.tolerated_lookup_count > lookup_count:
                self._unverified_calls.setdefault(function, set()).add(call)
            return result
        if not results.is_cleared and _has_value(self._client_results.get(function, {}).get(call)):
            compute_result = functools.partial(self._guard.call_tolerating_arguments, compute_result)
        results.chunk_miss_count += 1
        is_saved = results.chunk_miss_count <= MAX_MISS_COUNT_PER_CHUNK
        if is_saved and results.is_reusable and not results.has_many_misses:
            return self._save_result(function, call, compute_result, results)
        return self._compute_result(function, call, compute_result, results, is_saved or bool(results.draw_counts))

    def _save_result(self, function: Any, call: Call, compute_result: Callable[[], Any], results: _SavedResults) -> Any:
        before = self._read_changes()
        inputs = self._list_inputs(function, call, results)
        for record in before:
            results.is_reusable &= not any(item.is_affected(record) for item in inputs)
        for callee, saved in list(self._results_by_function.items()):
            if any(callee in item for item in inputs):
                results.is_reusable &= saved.is_reusable and before.keys().isdisjoint(saved.snapshot.origins)
        result = self._compute_result(function, call, compute_result, results, is_observed=True)
        after = self._read_changes()
        results.result_count += 1
        old, new = (list(map(_compute_fingerprint, changes.values())) for changes in (before, after))
        results.is_reusable &= old == new
        return result

    def _list_inputs(self, function: Any, call: Call, results: _SavedResults) -> list[FunctionInputs]:
        assert self._snapshot is not None
        if not results.inputs:
            results.inputs.append(FunctionInputs([function.__wrapped__], self._snapshot))
        if all(type(value) in SCALAR_TYPES for value in call.list_values()):
            return results.inputs[:1]
        results.inputs.append(FunctionInputs([function.__wrapped__, *call.list_values()], self._snapshot))
        return results.inputs[-1:]

    def _read_changes(self) -> dict[Record, Any]:
        changes = (item for snapshot in self.list_snapshots() for item in snapshot.read_changes().items())
        return {record: contents for record, contents in changes if record.owner is not sys.getrecursionlimit}

    def _compute_result(
        self, function: Any, call: Call, compute_result: Callable[[], Any], results: _SavedResults, is_observed: bool
    ) -> Any:
        """With `is_observed`, random numbers are detected, and are those that every other chunk gets for `call`."""
        if not is_observed:
            return self._select_result(function, call, compute_result(), results.is_cleared)
        seed = self._derive_seed(function, call, results)
        with nullcontext() if seed is None else self.replace_streams(seed + bytes(results.draw_counts[seed])):
            random_state = self.dump_random_state()
            result = compute_result()
            has_drawn = random_state != self.dump_random_state()
        result = self._select_result(function, call, result, results.is_cleared)
        generator_count = len(results.snapshot.generator_records)
        results.snapshot.add_values([result], StateOrigin.MODULE)
        has_new_generators = results.snapshot.seed_generators(self._seed, generator_count)
        results.is_reusable &= not (has_drawn or has_new_generators)
        if seed is not None and has_drawn and not has_new_generators:
            results.draw_counts[seed] += 1
        return result

    def _derive_seed(self, function: Any, call: Call, results: _SavedResults) -> bytes | None:
        """Return None unless a single process would make `call` only once for all chunks."""
        values, snapshots, info = call.list_values(), self.list_snapshots(), function.cache_info()
        is_full = info.maxsize is not None and info.currsize >= info.maxsize
        if results.is_cleared or is_full or threading.current_thread() is not threading.main_thread():
            return None
        if not all(is_plain_argument(value) or value in snapshots[0] for value in values):
            return None
        names = [value if is_plain_argument(value) else self._get_ordinal(value) for value in values]
        return compute_digest([_get_name(function), self._get_ordinal(function), names], self._import_check.directories)

    def _get_ordinal(self, value: Any) -> int | None:
        """Return the index of `value` among the state's objects of its class, or cached functions of its name."""
        if id(value) not in self._ordinals and self._snapshot is not None:
            objects = self._snapshot.list_objects(type(value))
            if type(value) is CachedFunction:
                objects = [item for item in objects if _get_name(item) == _get_name(value)]
            self._ordinals |= {id(item): index for index, item in enumerate(objects)}
        return self._ordinals.get(id(value))

    @contextmanager
    def replace_streams(self, label: bytes) -> Iterator[None]:
        """Seed all generators from `label` alone, and continue the chunk's streams afterwards."""
        seed, chunk_seed = hashlib.blake2s(label, digest_size=16).digest(), self._seed
        states = {record: record.read_contents() for record in self._list_generator_records()}
        for record in states:
            record.write_contents(record.saved)
        self._seed = int.from_bytes(seed)
        mix_seed([record.owner for record in states], self._seed)
        try:
            with replace_global_streams(seed):
                yield
        finally:
            self._seed = chunk_seed
            mix_seed([record.owner for record in self._list_generator_records() if record not in states], chunk_seed)
            for record, state in states.items():
                record.write_contents(state)

    def _list_generator_records(self) -> list[Record]:
        return [record for snapshot in self.list_snapshots() for record in snapshot.generator_records]

    def dump_random_state(self) -> bytes:
        return pickle.dumps([get_global_state(), [record.read_contents() for record in self._list_generator_records()]])

    def _select_result(self, function: Any, call: Call, result: Any, is_cleared: bool = False) -> Any:
        """Return the result in the client's cache if it differs from `result`, as after an assignment to an item."""
        check, expected = self._import_check, None if is_cleared else self._client_results.get(function, {}).get(call)
        if expected is None:
            return result
        has_equal_digest = compute_digest([result], check.directories) == expected.digest
        has_equal_sentinels = expected.sentinel_names in (None, list_sentinel_names(result, check.sentinels))
        if has_equal_digest and has_equal_sentinels:
            return result
        summary = expected.summary if has_equal_sentinels else None
        has_summary = summary is not None and check.has_summary(result, summary)
        if not has_summary:
            check.check_hash_independence(f"the cached result of {_get_name(function)}")
        if expected.values:
            if expected.digest:  # The merged result is part of the initial state from now on.
                values = (self._merge_result(function, result, expected.values[0], has_equal_sentinels),)
                expected = self._client_results[function][call] = expected._replace(digest=b"", values=values)
            return expected.values[0]
        if not has_summary:
            raise self._build_refusal(function)
        return result

    def _merge_result(self, function: Any, own: Any, client: Any, keeps_own_parts: bool) -> Any:
        snapshot = self._snapshot
        earlier_changes = set(snapshot.list_changed_records() if snapshot else ())
        result = self._import_check.create_merger().merge_values(own, client) if keeps_own_parts else client
        if any(issubclass(type(part), OmittedValue) for part in list_reachable_objects(result)):
            raise self._build_refusal(function)
        if snapshot is not None:
            generator_count, parts = len(snapshot.generator_records), [result]
            for record in set(snapshot.list_changed_records()) - earlier_changes:
                record.saved = record.read_contents()
                parts += record.list_children()
            snapshot.add_values(parts, StateOrigin.MODULE)
            snapshot.seed_generators(self._seed, generator_count)
        return result

    def _build_refusal(self, function: Any) -> AnalysisRefusedError:
        return self._import_check.build_refusal(f"the cached result of {_get_name(function)}", "call its cache_clear()")


def _has_value(result: ClientResult | None) -> bool:
    return result is not None and bool(result.values)


class _CacheClearer:
    """Replaces the method `cache_clear` of `function`."""

    __livehist_shared__ = True

    def __init__(self, caches: FunctionCaches, function: Any) -> None:
        self._caches, self._function = caches, function

    def __call__(self) -> None:
        self._caches.clear_cache(self._function)


class _ObservingFactory:
    """Replaces the class that `functools.lru_cache` instantiates. The cached functions remain of that class."""

    caches: FunctionCaches | None = None

    def __call__(self, function: Callable[..., Any], *options: Any) -> Any:
        if (caches := self.caches) is None:
            return CachedFunction(function, *options)

        def handle_miss(*arguments: Any, **keywords: Any) -> Any:
            call = Call(arguments, tuple(keywords.items()))
            sys.setrecursionlimit(sys.getrecursionlimit() + _FRAME_COUNT_PER_MISS)
            try:
                return caches.call_function(cached_function, call, functools.partial(function, *arguments, **keywords))
            finally:
                with suppress(RecursionError):  # This frame is at the limit. The next chunk restores it.
                    sys.setrecursionlimit(sys.getrecursionlimit() - _FRAME_COUNT_PER_MISS)

        cached_function = CachedFunction(handle_miss, *options)
        cached_function.cache_clear = _CacheClearer(caches, cached_function)
        return cached_function

    def __instancecheck__(self, value: object) -> bool:
        return isinstance(value, CachedFunction)


def install_cache_observer() -> None:
    replace_attributes({(functools, "_lru_cache_wrapper"): _ObservingFactory()})


def verify_cache_observer() -> bool:
    with mock.patch.object(_ObservingFactory, "caches") as caches:
        return functools.cache(list)() is caches.call_function.return_value
