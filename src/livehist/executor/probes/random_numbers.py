"""Refusal of random numbers that depend on earlier calls, since every chunk is a first call.

A single process draws stored numbers, such as the parameters of toys, once; each chunk would draw its own. There, a
generator that the first call creates continues its stream, and a counter gives each call a new seed; each chunk would
get the first call's numbers.
"""

import functools
import operator
import random
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from types import SimpleNamespace
from typing import Any, NamedTuple

import awkward as ak
import numpy as np

from livehist.analysis_state.global_generators import has_used_numba_generators, take_explicit_seeds
from livehist.analysis_state.state_records import MappingRecord, Record, list_changed_keys
from livehist.analysis_state.state_snapshot import StateSnapshot
from livehist.executor.loader import AnalysisLoader
from livehist.executor.probes.prefilled_state import ALL_ENTRIES, ChunkCalls, compute_leaf_digests, describe_entry
from livehist.model.chunks import Chunk
from livehist.model.failures import AnalysisRefusedError
from livehist.shipping.aliases import list_reachable_objects
from livehist.shipping.random_state import GENERATOR_TYPES
from livehist.shipping.value_digests import compute_digest

# The running maximum of random numbers survives the later calls of one probe with a probability of at most a half.
_FIRST_SEED, _OTHER_SEED, *_FURTHER_SEEDS = (bytes([index]) * 16 for index in range(1, 17))
_LATER_SEED, _OTHER_CHUNK_SEED = b"a later chunk...", b"another chunk..."
_MIN_SCREENED_COUNT, _SCREENED_DIVISOR = 500, 64  # The entries of each call of `may_carry_numbers`.
_MAX_DEPTH, _MAX_ITEM_COUNT = 6, 64  # A deeper or larger dict is one value.

# The index of a record, which loading the analysis again keeps, and the keys that lead from it to a value.
_Path = tuple[Any, ...]
RunRange = Callable[[int, int], Any]


class _Entry(NamedTuple):
    """`holder_length` counts as part of the value: a dict that gains keys is a memo of each chunk's numbers."""

    value: Any
    holder_length: int
    set_value: Callable[[Any], object]
    snapshot: StateSnapshot

    def compute_digest(self) -> bytes:
        return compute_digest([self.holder_length, self.value], (), GENERATOR_TYPES, known_objects=self.snapshot)


def _write_item(record: Record, key: Any, value: Any) -> None:
    record.write_contents(value if key is ALL_ENTRIES else record.read_contents() | {key: value})


def _iter_entries(
    path: _Path, value: Any, holder_length: int, set_value: Callable[[Any], object], snapshot: StateSnapshot
) -> Iterator[tuple[_Path, _Entry]]:
    """Split a new dict, or a new instance of the user's class, whose other items later calls may modify."""
    items = value if isinstance(value, dict) else vars(value) if _is_user_instance(value, snapshot) else None
    if not items or len(items) > _MAX_ITEM_COUNT or len(path) > _MAX_DEPTH or value in snapshot:
        yield path, _Entry(value, holder_length, set_value, snapshot)
        return
    for key, item in list(items.items()):
        set_item = functools.partial(operator.setitem, items, key)
        yield from _iter_entries((*path, key), item, len(items), set_item, snapshot)


def _is_user_instance(value: Any, snapshot: StateSnapshot) -> bool:
    is_own_class = snapshot.has_saved(type(value)) or type(value) is SimpleNamespace
    return is_own_class and not isinstance(value, type) and hasattr(value, "__dict__")


def _is_kept(first: _Entry, later: _Entry, is_copy: bool) -> bool:
    if is_copy:
        return first.compute_digest() == later.compute_digest()
    return first.value is later.value and first.holder_length == later.holder_length


class _Probe:
    """Calls on parts of `chunk`. The first is on the half in which the analysis draws numbers."""

    def __init__(self, loader: AnalysisLoader, chunk: Chunk, run_range: RunRange) -> None:
        self._loader, self._run_range = loader, run_range
        middle = (chunk.start + chunk.stop) // 2
        self._half, self._other_half = (chunk.start, middle), (middle, chunk.stop)
        self._overlap = chunk.start + 1, chunk.stop
        if not (self._run_first_call(_FIRST_SEED) and loader.has_drawn_numbers()):
            self._half, self._other_half, self._overlap = self._other_half, self._half, (chunk.start, chunk.stop)

    def find_stored_numbers(self) -> _Path | None:
        """Return an entry that depends on the first call's seed, that later calls use, and that none modifies."""
        if not (first := self._find_constants(_FIRST_SEED)):
            return None
        other = self._find_constants(_OTHER_SEED)
        paths = [path for path in first if path in other and first[path][0] != other[path][0]]
        repeated = self._find_constants(_FIRST_SEED) if paths else {}
        paths = [path for path in paths if path in repeated and repeated[path][0] == first[path][0]]
        if not paths or not self._affects_outputs({path: other[path][1] for path in paths}):
            return None
        for seed in _FURTHER_SEEDS:
            if not (paths := list(filter(self._find_constants(seed).__contains__, paths))):
                return None
        return paths[0]

    def _run_first_call(self, seed: bytes) -> dict[_Path, _Entry]:
        self._loader.reset_state(seed)
        self._run_range(*self._half)
        return _read_entries(self._loader)

    def _run_later_call(self, bounds: tuple[int, int]) -> Any:
        self._loader.reset_streams(_LATER_SEED)
        return self._run_range(*bounds)

    def _find_constants(self, seed: bytes) -> dict[_Path, tuple[bytes, Any]]:
        """Return the digest and value of each entry that a first call with `seed` stores, and later calls keep."""
        entries = self._run_first_call(seed)
        self._run_later_call(self._other_half)
        digests = _digest_kept_entries(self._loader, entries)
        if digests:
            self._run_later_call(self._half)
        return {
            path: (digests[path], later.value)
            for path, later in (_read_entries(self._loader) if digests else {}).items()
            if path in digests and later.compute_digest() == digests[path]
        }

    def _affects_outputs(self, values: Mapping[_Path, Any]) -> bool:
        """The other half may have no selected event. The same events would also find a memo by event number."""
        has_names = all(isinstance(key, str) or key is ALL_ENTRIES for path in values for key in path[1:])
        for bounds in (self._other_half, self._overlap) if has_names else (self._other_half,):
            expected, repeated, probed = (self._compute_later_digests(bounds, items) for items in ({}, {}, values))
            if any(repeated.get(path) == digest != probed.get(path) for path, digest in expected.items()):
                return True
        return False

    def _compute_later_digests(self, bounds: tuple[int, int], values: Mapping[_Path, Any]) -> dict[Any, bytes]:
        entries = self._run_first_call(_FIRST_SEED)
        for path, value in values.items():
            entries[path].set_value(value)
        return compute_leaf_digests(self._run_later_call(bounds))


def _read_entries(loader: AnalysisLoader) -> dict[_Path, _Entry]:
    snapshot, entries = loader.snapshot, dict[_Path, _Entry]()
    changes = snapshot.read_changes()
    for index, record in enumerate(snapshot.origins):
        if record in changes:
            is_mapping = isinstance(record, MappingRecord)
            contents = changes[record] if is_mapping else {ALL_ENTRIES: changes[record]}
            for key in list_changed_keys(record.saved, contents) if is_mapping else contents:
                set_value = functools.partial(_write_item, record, key)
                entries.update(_iter_entries((index, key), contents.get(key), len(contents), set_value, snapshot))
    return entries


def _digest_kept_entries(loader: AnalysisLoader, entries: Mapping[_Path, _Entry]) -> dict[_Path, bytes]:
    """Hash those of `entries` that the last call has not assigned. Others may hold the events, with all columns."""
    return {
        path: later.compute_digest()
        for path, later in _read_entries(loader).items()
        if path in entries and _is_kept(entries[path], later, is_copy=path[1] is ALL_ENTRIES)
    }


def may_carry_numbers(loader: AnalysisLoader, chunk: Chunk, run_range: RunRange, has_seeded: bool) -> bool:
    """Return False if two short calls show that the state of the call that has just ended has no random part.

    One keeps that state, and the other starts from the initial one. They must seed and draw alike, and whatever the
    first has kept must be what the second stores. They must seed too if that call `has_seeded`.
    """
    stop = min(chunk.stop, chunk.start + max(_MIN_SCREENED_COUNT, (chunk.stop - chunk.start) // _SCREENED_DIVISOR))

    def observe_call() -> tuple[set[int], list[bytes]]:
        run_range(chunk.start, stop)
        return take_explicit_seeds(), loader.dump_streams()

    with _tolerate_errors(loader):
        entries, generators = _read_entries(loader), _list_new_generators(loader)
        loader.reset_streams(_FIRST_SEED)
        carried_use, digests = observe_call(), _digest_kept_entries(loader, entries)
        if not set(map(id, generators)).isdisjoint(map(id, _list_new_generators(loader))):
            return True
        loader.reset_state(_FIRST_SEED)
        if observe_call() != carried_use or not (carried_use[0] or (not has_seeded and loader.has_drawn_numbers())):
            return True
        fresh_entries = _read_entries(loader)
        is_representative = all(path in fresh_entries for path in entries if len(path) == 2 or path in digests)
        return not (
            is_representative and all(fresh_entries[path].compute_digest() == digests[path] for path in digests)
        )
    return True


@contextmanager
def _tolerate_errors(loader: AnalysisLoader) -> Iterator[None]:
    try:
        with loader.input_guard.forget_refusals():
            yield
    except MemoryError:
        raise
    except Exception:  # The analysis may require more events, or its initial state.
        return


def check_stored_numbers(loader: AnalysisLoader, chunk: Chunk, run_range: RunRange) -> None:
    path = None
    with _tolerate_errors(loader):
        path = _Probe(loader, chunk, run_range).find_stored_numbers()
    if path is not None:
        name = describe_entry(list(loader.snapshot.origins)[path[0]], path[1], loader.snapshot)
        raise AnalysisRefusedError(
            f"its first call stores random numbers in {name}, and later calls use them. Every chunk is a first "
            "call, so each would get other numbers. Draw them in the constructor, at the top level or in a "
            "functools.cache function."
        )


def check_seeds(loader: AnalysisLoader, calls: ChunkCalls) -> None:
    """Check the call that has just ended, by further calls."""
    seeds = take_explicit_seeds()
    if (seeds or has_used_numba_generators()) and _repeats_stream(loader, seeds, calls):
        raise AnalysisRefusedError(
            "it seeds a random generator only in its first call, or from a count of its calls. Every chunk "
            "is a first call, so all would get the same random numbers. Create the generator in the "
            "constructor or at the top level, or create it without a seed."
        )


def _repeats_stream(loader: AnalysisLoader, seeds: set[int], calls: ChunkCalls) -> bool:
    """Return whether a second call would draw other numbers than the first, whose own are those of any chunk."""
    generators = _list_new_generators(loader)
    end_states = loader.dump_streams(generators)
    loader.reset_streams()
    start_states = loader.dump_streams(generators)
    later_seeds = _collect_seeds(calls.run_chunk)
    states = zip(start_states, end_states, loader.dump_streams(generators), strict=False)
    continued_states = {end for start, end, later in list(states)[1:] if later not in (start, end)}
    has_other_seeds = bool(seeds - later_seeds and later_seeds - seeds)
    if continued_states and not has_other_seeds:
        loader.reset_state(_OTHER_CHUNK_SEED)
        _collect_seeds(calls.run_chunk)
        continued_states.intersection_update(loader.dump_streams(_list_new_generators(loader)))
    if not (continued_states or has_other_seeds):
        return False
    first_half, second_half = map(_collect_seeds, calls.iter_half_calls())  # The seed may come from the events.
    return (seeds - later_seeds or seeds) <= second_half or bool(second_half and first_half == second_half)


def _list_new_generators(loader: AnalysisLoader) -> list[Any]:
    return [
        part
        for part in list_reachable_objects(
            loader.list_changed_values(), leaf_types=(ak.Array, ak.Record), leaves=loader.snapshot
        )
        if isinstance(part, GENERATOR_TYPES)
        and not isinstance(part, random.SystemRandom | np.random.SeedSequence)
        and not any(part in snapshot for snapshot in loader.function_caches.list_snapshots())  # Seeded per chunk.
    ]


def _collect_seeds(call: Callable[[], Any]) -> set[int]:
    with suppress(Exception):  # The analysis may require more events, or its initial state.
        call()
    return take_explicit_seeds()
