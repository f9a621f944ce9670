"""Retention of the results of an analysis's `functools.cache` and `lru_cache` functions between chunks.

A result is saved as the function returns it, before the caller can modify it, and is restored like other state. A
cache is emptied after a chunk if a hit would not be equivalent to a call: if the call modified the analysis's state or
drew random numbers.
"""

import functools
import pickle
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any
from unittest import mock

import numpy as np

from livehist.environment.library_patches import replace_attributes
from livehist.executor.global_generators import get_global_state
from livehist.executor.snapshot import Origin, Snapshot
from livehist.shipping.pickling import CachedFunction
from livehist.shipping.random_state import mix_seed

# Each saved result costs two comparisons of the state. A function with more misses is emptied after every chunk.
MAX_MISS_COUNT_PER_CHUNK = 64
MAX_SAVED_RESULT_COUNT = 256


@dataclass
class _SavedResults:
    snapshot: Snapshot
    result_count: int = 0
    chunk_miss_count: int = 0
    is_reusable: bool = True


def _compute_fingerprint(contents: Any) -> object:
    """Return a value that is equal for identical `contents` of a record, as long as both are alive."""
    if isinstance(contents, dict):
        return [*map(id, contents), *map(id, contents.values())]
    if isinstance(contents, list):
        return list(map(id, contents))
    return contents.tobytes() if isinstance(contents, np.ndarray) else contents


class FunctionCaches:
    """Observes the misses of each cached function that this process creates from now on."""

    __livehist_shared__ = True  # Those functions refer to it.

    def __init__(self) -> None:
        self._snapshot: Snapshot | None = None
        self._seed = 0
        self._results_by_function: dict[Any, _SavedResults] = {}
        _ObservingFactory.caches = self

    def start_chunk(self, snapshot: Snapshot, seed: int) -> None:
        """Restore or empty the caches. Those in `snapshot` are the analysis's."""
        for function, results in list(self._results_by_function.items()):
            max_result_count = min(function.cache_info().maxsize or MAX_SAVED_RESULT_COUNT, MAX_SAVED_RESULT_COUNT)
            results.is_reusable &= snapshot is self._snapshot and results.result_count <= max_result_count
            results.snapshot.restore_state(results.snapshot.list_changed_records())
            if results.chunk_miss_count > MAX_MISS_COUNT_PER_CHUNK:
                function.cache_clear()
                results.snapshot = snapshot.create_child()
            elif results.is_reusable and results.snapshot.problem is None:
                results.chunk_miss_count = 0
            else:
                function.cache_clear()
                del self._results_by_function[function]
        self._snapshot, self._seed = snapshot, seed

    def _iter_snapshots(self, root: Snapshot) -> Iterator[Snapshot]:
        yield root
        yield from [results.snapshot for results in self._results_by_function.values()]

    def call_function(self, cached_function: Any, call: Callable[[], Any]) -> Any:
        snapshot = self._snapshot
        if snapshot is None or not any(item.has_saved(cached_function) for item in self._iter_snapshots(snapshot)):
            return call()
        if (results := self._results_by_function.get(cached_function)) is None:
            results = self._results_by_function[cached_function] = _SavedResults(snapshot.create_child())
        results.chunk_miss_count += 1
        if results.chunk_miss_count > MAX_MISS_COUNT_PER_CHUNK:
            return call()
        before, random_state = snapshot.read_changes(), _dump_random_state(snapshot)
        result = call()
        after = snapshot.read_changes()
        generator_count = len(results.snapshot.list_generators())
        results.snapshot.add_values([result], Origin.MODULE)
        results.result_count += 1
        mix_seed(new_generators := results.snapshot.list_generators()[generator_count:], self._seed)
        results.is_reusable &= (
            list(map(_compute_fingerprint, before.values())) == list(map(_compute_fingerprint, after.values()))
            and random_state == _dump_random_state(snapshot)
            and not new_generators
        )
        return result


def _dump_random_state(snapshot: Snapshot) -> bytes:
    return pickle.dumps([get_global_state(), snapshot.read_generator_states()])


class _ObservingFactory:
    """Replaces the class that `functools.lru_cache` instantiates. The cached functions remain of that class."""

    caches: FunctionCaches | None = None

    def __call__(self, function: Callable[..., Any], *options: Any) -> Any:
        if (caches := self.caches) is None:
            return CachedFunction(function, *options)

        def handle_miss(*arguments: Any, **keywords: Any) -> Any:
            return caches.call_function(cached_function, functools.partial(function, *arguments, **keywords))

        cached_function = CachedFunction(handle_miss, *options)
        return cached_function

    def __instancecheck__(self, value: object) -> bool:
        return isinstance(value, CachedFunction)


def install_cache_observer() -> None:
    replace_attributes({(functools, "_lru_cache_wrapper"): _ObservingFactory()})


def verify_cache_observer() -> bool:
    with mock.patch.object(_ObservingFactory, "caches") as caches:
        return functools.cache(list)() is caches.call_function.return_value
