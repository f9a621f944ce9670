"""Refusal of an accumulator that already had entries at submission, which every chunk would count again.

Having entries and being modified is not enough: that also describes a memo cache, a reused buffer and a list of
timings. Such state is refused only if the outputs change when it is carried over from one call to the next. A
processor's constructor may have set an attribute, so that is also accepted unless its new value depends on the events.
"""

import math
import numbers
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sized
from contextlib import ExitStack, suppress
from types import FunctionType
from typing import Any, NamedTuple

import boost_histogram
import numpy as np

from livehist.analysis_state import state_records as records
from livehist.analysis_state.lazy_state import LazyVariable, count_assignments, list_lazy_variables, record_reads
from livehist.analysis_state.object_graph import get_attribute_dict
from livehist.analysis_state.state_records import Record
from livehist.analysis_state.state_snapshot import StateOrigin, StateSnapshot
from livehist.executor.loader import AnalysisLoader
from livehist.executor.splitting import discard_printed_text
from livehist.model.failures import AnalysisRefusedError
from livehist.outputs.extrema import Extremum, Max
from livehist.shipping.aliases import SCALAR_TYPES
from livehist.shipping.value_digests import compute_digest

_ACCUMULATOR_TYPES = (boost_histogram.Histogram, Counter, defaultdict)
_MAX_DEPTH = 8
_MAX_TIMESTAMP_AGE_SECONDS = 30 * 86_400
_CONFIRMATION_COUNT = 5  # A rounded timing can differ in one probe by chance.

# A record, and the key of one of its entries or `ALL_ENTRIES`.
_Entry = tuple[Record, Any]
ALL_ENTRIES = object()
_Digests = dict[tuple[Any, ...], bytes]  # By the path of an output.
_KeysByRecord = dict[Record, set[Any]]
_ExtremumKey = tuple[tuple[Any, ...], bool]  # The path of a `Max` or `Min` in the outputs, and whether it is a `Max`.


def _is_timestamp(value: float | np.ndarray) -> Any:
    """A global such as `{"start": time.time()}` differs from every import, but holds nothing from a trial call."""
    return abs(value - int(time.time())) < _MAX_TIMESTAMP_AGE_SECONDS


def _is_scalar_timestamp(value: Any) -> bool:
    return issubclass(type(value), int | float) and bool(_is_timestamp(value))


def _has_entries(value: Any, depth: int = 0) -> bool:
    """Return whether `value` differs from an empty accumulator."""
    if isinstance(value, boost_histogram.Histogram):
        value = np.asarray(value.view(flow=True))
    if isinstance(value, np.ndarray) and value.dtype.hasobject:
        value = value.tolist()
    if isinstance(value, bool | str | bytes) or callable(value) or depth > _MAX_DEPTH:
        return False
    if isinstance(value, numbers.Number):
        return bool(value) and not _is_scalar_timestamp(value)
    if isinstance(value, np.ndarray) and value.dtype == np.float64:
        return bool(value[~_is_timestamp(value)].any())
    if isinstance(value, (np.ndarray, *records.BUFFER_TYPES)):
        return bool(np.asarray(value).ravel().view(np.uint8).any())
    if isinstance(value, (Mapping, tuple, frozenset, *records.COLLECTION_TYPES)):
        return any(_has_entries(item, depth + 1) for item in (value.values() if isinstance(value, Mapping) else value))
    return len(value) > 0 if isinstance(value, Sized) else _has_entries(getattr(value, "__dict__", 0), depth + 1)


def _has_grown(record: Record, snapshot: StateSnapshot) -> bool:
    """Return whether a container has gained items of a type of which it already had some."""
    if isinstance(record, records.CollectionRecord):
        old_counts, new_counts = (Counter(map(_get_kind, items)) for items in (record.saved, record.read_contents()))
        grown_types = new_counts - old_counts
        return any(_get_kind(item) in grown_types and not _is_scalar_timestamp(item) for item in record.saved)
    if not isinstance(record, records.DictRecord) or id(record.owner) in snapshot.attribute_dict_ids:
        return False
    new_types = {_get_kind(value) for key, value in record.read_contents().items() if key not in record.saved}
    return any(_get_kind(value) in new_types and _has_entries(value) for value in record.saved.values())


def _get_kind(value: object) -> type:
    return numbers.Number if isinstance(value, numbers.Number) else type(value)


def _is_prefilled(old: Any, new: Any) -> bool:
    """A string counts only if it was extended, since one that was replaced may be a flag."""
    if isinstance(old, str | bytes):
        return type(new) is type(old) and 0 < len(old) < len(new) and old in (new[: len(old)], new[-len(old) :])
    is_unchanged = isinstance(old, numbers.Number) and type(new) is type(old) and new == old
    return _has_entries(old) and not is_unchanged


def _find_number(record: Record, number: float | None) -> set[Any]:
    """Return the keys or indexes at which the owner of `record` now has `number`, or a `Max` or `Min` of it."""
    if type(record) is records.ArrayRecord and record.saved.dtype.kind in "iuf":
        return set(map(tuple, np.argwhere(record.get_array() == number)))
    if not isinstance(record, records.MappingRecord) and not isinstance(record.owner, list):
        return set()
    contents = record.read_contents()
    items = contents.items() if isinstance(contents, dict) else enumerate(contents)
    values = ((key, item.value if isinstance(item, Extremum) else item) for key, item in items)
    return {key for key, value in values if isinstance(value, int | float | np.number) and value == number}


def _clear_extremum(record: Record, keys: set[Any], is_maximum: bool) -> float:
    """Write at `keys`, and return, the limit that any number replaces."""
    contents, limit = record.read_contents(), -math.inf if is_maximum else math.inf
    if isinstance(contents, np.ndarray) and contents.dtype.kind != "f":
        limit = np.iinfo(contents.dtype).min if is_maximum else np.iinfo(contents.dtype).max
    for key in keys:
        contents[key] = type(contents[key])(limit) if isinstance(contents[key], Extremum) else limit
    record.write_contents(contents)
    return limit


def _get_entry_key(record: Record, key: Any) -> Any:
    return key if isinstance(record, records.MappingRecord) else ALL_ENTRIES


def _list_prefilled_keys(record: Record, snapshot: StateSnapshot) -> list[Any]:
    if _has_grown(record, snapshot):
        return [ALL_ENTRIES]
    if isinstance(record, records.MappingRecord):
        keys = records.list_changed_keys(record.saved, contents := record.read_contents())
        return [key for key in keys if _is_prefilled(record.saved.get(key), contents.get(key))]
    if isinstance(record, records.CollectionRecord):
        pairs = zip(record.saved, record.read_contents(), strict=False)
        return [ALL_ENTRIES] if any(old is not new and _is_prefilled(old, new) for old, new in pairs) else []
    return [ALL_ENTRIES] if _has_entries(record.saved) else []


def _read_entry(record: Record, key: Any) -> tuple[Any, Any]:
    """Return the saved and the current value."""
    if key is ALL_ENTRIES:
        return record.saved, record.owner
    return record.saved[key], record.read_contents().get(key)


def _is_accumulator(record: Record, key: Any, output_ids: set[int]) -> bool:
    """Return whether a modified attribute is of a type that counts, or holds numbers and is part of the outputs."""
    old, new = _read_entry(record, key)
    return isinstance(record.owner, _ACCUMULATOR_TYPES) or (id(new) in output_ids and _has_entries(old))


def _compute_entry_digest(record: Record, key: Any) -> bytes:
    """A weight of 1.0 that becomes an array with one item per event is no sum, so all such arrays have one digest."""
    old, new = _read_entry(record, key)
    return b"" if isinstance(old, numbers.Number) and isinstance(new, Sized) else compute_digest(new)


def _iter_output_nodes(value: Any, path: tuple[Any, ...] = ()) -> Iterator[tuple[tuple[Any, ...], Any, bool]]:
    """Yield the path of each part of the outputs `value`, the part, and whether it is a leaf."""
    is_leaf = len(path) > _MAX_DEPTH or not isinstance(value, Mapping | list | tuple)
    yield path, value, is_leaf
    if not is_leaf:
        for key, item in value.items() if isinstance(value, Mapping) else enumerate(value):
            yield from _iter_output_nodes(item, (*path, key))


def compute_leaf_digests(outputs: Any) -> _Digests:
    nodes = _iter_output_nodes(outputs)
    return {path: compute_digest(value if is_leaf else len(value)) for path, value, is_leaf in nodes}


def _select_differences(expected: _Digests, repeated: _Digests, probed: _Digests) -> _Digests:
    """Return the items of `expected` that are reproducible, and that the probe has changed."""
    return {path: item for path, item in expected.items() if repeated.get(path) == item != probed.get(path)}


def _read_extrema(outputs: Any, depth: int = 0) -> dict[_ExtremumKey, float | None]:
    if isinstance(outputs, Extremum):
        return {((), isinstance(outputs, Max)): outputs.value}
    if not isinstance(outputs, Mapping | tuple):  # Lists are concatenated, so their items are not merged.
        return {}
    if set(map(type, outputs.values() if isinstance(outputs, Mapping) else outputs)).issubset(SCALAR_TYPES):
        return {}  # Avoids a call per key of a large counter.
    items = outputs.items() if isinstance(outputs, Mapping) else enumerate(outputs)
    return {
        ((key, *path), is_maximum): value
        for key, item in (items if depth < _MAX_DEPTH else ())
        for (path, is_maximum), value in _read_extrema(item, depth + 1).items()
    }


def _holds_object(value: Any, target: object) -> bool:
    """Return whether `value` is `target`, or refers to it without a name."""
    if type(value) is tuple and any(item is target for item in value):
        return True
    return value is target or (not isinstance(value, type) and get_attribute_dict(value) is target)


def describe_entry(record: Record, key: Any, snapshot: StateSnapshot, depth: int = 0) -> str:
    """Return an expression such as `totals['dy']` or `processor.cutflow`."""
    for function in (other.owner for other in snapshot.origins if type(other.owner) is FunctionType):
        code = function.__code__
        names = (*code.co_freevars, *reversed(code.co_varnames[: code.co_argcount]))
        values = (*(function.__closure__ or ()), *reversed(function.__defaults__ or ()))
        for name, value in zip(names, values, strict=False):
            if value is record.owner:
                return name
    parents = (
        describe_entry(other, other_key, snapshot, depth + 1)
        for other in snapshot.origins
        if isinstance(other, records.MappingRecord) and depth < _MAX_DEPTH
        for other_key, value in other.saved.items()
        if other_key != "__dict__" and _holds_object(value, record.owner)
    )
    owner_name = next(parents, "")
    if key is ALL_ENTRIES:
        return owner_name or f"a {type(record.owner).__qualname__}"
    if isinstance(record, records.DictRecord) and id(record.owner) not in snapshot.attribute_dict_ids:
        return f"{owner_name}[{key!r}]"
    return f"{owner_name}.{key}".removeprefix(".")


class ChunkCalls(NamedTuple):
    run_chunk: Callable[[], Any]
    reset_state: Callable[[], None]
    iter_half_calls: Callable[[], Iterator[Callable[[], Any]]]  # Each resets the state, and runs one half of the chunk.
    run_range: Callable[[int, int], Any]  # Runs a range of entries, and keeps the state.

    def repeat_call(self) -> Any:
        with discard_printed_text():
            self.reset_state()
            return self.run_chunk()


class PrefilledStateGuard:
    def __init__(self, loader: AnalysisLoader) -> None:
        self._loader = loader
        self._accepted_extrema: set[_ExtremumKey] = set()
        self._accepted_entries: set[_Entry] = set()
        self._accepted_names: set[str] = set()  # They stay valid if the analysis is loaded again.
        self._lazy_variables: tuple[StateSnapshot | None, list[LazyVariable]] = None, []
        self._read_names: set[str] = set()  # Of the lazy variables.

    def run_analysis(self, calls: ChunkCalls, is_trusted: bool) -> Any:
        """Return the outputs of the chunk, which is run again the first time that it modifies prefilled state.

        With `is_trusted`, only an accumulator is probed, and other state is accepted.
        """
        outputs = self._check_extrema(calls, calls.run_chunk())
        self._check_returned_containers(outputs)
        if name_by_entry := self._find_entries():
            output_ids = {id(value) for _, value, _ in _iter_output_nodes(outputs)}
            others = {entry: name for entry, name in name_by_entry.items() if not _is_accumulator(*entry, output_ids)}
            self._accepted_names.update(others.values() if is_trusted else ())
            with discard_printed_text():
                if not is_trusted and self._accept_settings(others, calls):
                    outputs = calls.repeat_call()
                if names := set(self._find_entries().values()):
                    outputs = self._probe_state(calls, outputs, names)
            self._accepted_names |= names
        return outputs

    def observe_lazy_variables(self, run_chunk: Callable[[], Any]) -> Any:
        """Return the outputs of `run_chunk`. A variable that it does not read needs no probe."""
        with ExitStack() as observations:
            for variable in self._list_lazy_variables():
                observations.enter_context(record_reads(variable, self._loader.snapshot, self._read_names))
            return run_chunk()

    def has_lazy_variables(self) -> bool:
        return any(variable.name in self._read_names for variable in self._list_lazy_variables())

    def check_lazy_variables(self, calls: ChunkCalls, digests: _Digests) -> None:
        """Refuse a variable that the first call sets, if the outputs' `digests` depend on a trial call's value."""
        for index, variable in enumerate(self._list_lazy_variables()):
            if variable.name in self._read_names:
                self._probe_lazy_variable(index, calls, digests)

    def _list_lazy_variables(self) -> list[LazyVariable]:
        """Loading the analysis again replaces its snapshot, but keeps the order of these."""
        if self._lazy_variables[0] is not (snapshot := self._loader.snapshot):
            self._lazy_variables = snapshot, list_lazy_variables(snapshot, self._loader.artifact)
        return self._lazy_variables[1]

    def _probe_lazy_variable(self, index: int, calls: ChunkCalls, expected: _Digests) -> None:
        """A call that sets the variable only on a copy of its owner makes more assignments without its value."""
        for _ in range(_CONFIRMATION_COUNT):
            self._loader.function_caches.invalidate_results()  # A cached result may depend on the variable.
            calls.reset_state()
            variable, snapshot = self._list_lazy_variables()[index], self._loader.snapshot
            variable.record.owner[variable.name] = variable.initial_value
            try:
                with self._loader.input_guard.forget_refusals():
                    first, first_count = self._run_counted_call(variable, calls.run_chunk)
            except Exception:  # The client has to provide the value.
                return
            finally:
                self._loader.function_caches.invalidate_results()
            is_set = variable.record.owner.get(variable.name) is not variable.initial_value
            if first == expected or not (is_set or first_count):
                return
            calls.reset_state()
            repeated, repeated_count = self._run_counted_call(self._list_lazy_variables()[index], calls.run_chunk)
            expected = _select_differences(expected, repeated, first)
            if not expected or not (is_set or first_count > repeated_count):
                return
        raise AnalysisRefusedError(
            f"its first call sets {describe_entry(variable.record, variable.name, snapshot)}, which was already set "
            "at submission, for example by a trial call, and gives other outputs. Submit a new processor, run its "
            "cell again or call importlib.reload on its module. Assign a setting in the script or the constructor."
        )

    def _run_counted_call(self, variable: LazyVariable, run_chunk: Callable[[], Any]) -> tuple[_Digests, int]:
        """Return the digests of the outputs, and the number of assignments to attributes named like `variable`."""
        with count_assignments(variable, self._loader.snapshot) as counts:
            outputs = run_chunk()
        return compute_leaf_digests(outputs), counts[variable.name]

    def _accept_settings(self, name_by_entry: dict[_Entry, str], calls: ChunkCalls) -> bool:
        """Accept the attributes that get one value whatever the events. Return whether that took further calls."""
        origins = self._loader.snapshot.origins
        settings = {
            (name, _compute_entry_digest(*entry))
            for entry, name in name_by_entry.items()
            if origins[entry[0]] is StateOrigin.INSTANCE
        }
        if not settings:
            return False
        for run_half in calls.iter_half_calls():
            with suppress(Exception):  # The analysis may require more events.
                run_half()
            settings &= {(name, _compute_entry_digest(*entry)) for entry, name in self._find_entries().items()}
        self._accepted_names.update(name for name, _ in settings)
        return True

    def _check_extrema(self, calls: ChunkCalls, outputs: Any) -> Any:
        """Refuse a `Max` or `Min` whose value the client left in a variable that a more extreme value would replace.

        Such a value affects the result only if no chunk exceeds it, so one conclusive probe per output suffices.
        """
        for output_key, number in _read_extrema(outputs).items():
            if output_key in self._accepted_extrema or not number or not math.isfinite(number):
                continue
            names: set[str] | None = set()
            if keys_by_record := self._find_client_number(number):
                with discard_printed_text():
                    names = self._probe_extremum(calls.run_chunk, output_key, number, keys_by_record)
                    outputs = calls.repeat_call()
            if names and _read_extrema(outputs).get(output_key) == number:
                raise _build_refusal(names)
            if names is not None:
                self._accepted_extrema.add(output_key)
        return outputs

    def _probe_extremum(
        self, run_chunk: Callable[[], Any], output_key: _ExtremumKey, number: float, keys_by_record: _KeysByRecord
    ) -> set[str] | None:
        """Run the chunk with a limit instead of `number`, and name the variables that then hold the new output.

        Returns None if the output is the limit itself, as it also is for a running extremum and an empty selection.
        """
        self._loader.restore_records(kept_records=())
        limits = []
        try:
            for record, keys in keys_by_record.items():
                keys &= _find_number(record, number)
                limits.append(_clear_extremum(record, keys, is_maximum=output_key[1]))
            new_number = _read_extrema(run_chunk())[output_key]
        except Exception:  # A constant, unlike a running extremum, may have to be finite.
            return set()
        if new_number in limits:
            return None
        return {
            describe_entry(record, _get_entry_key(record, key), self._loader.snapshot)
            for record, keys in keys_by_record.items()
            if new_number != number
            for key in keys & _find_number(record, new_number)
        }

    def _find_client_number(self, number: float) -> _KeysByRecord:
        snapshot, keys_by_record = self._loader.snapshot, {}
        for record, origin in snapshot.origins.items():
            keys = _find_number(record, number)
            if not origin.is_pickled:
                keys = {key for key in keys if (id(record.owner), key) in snapshot.client_bindings}
            if keys:
                keys_by_record[record] = keys
        return keys_by_record

    def _check_returned_containers(self, outputs: Any) -> None:
        """Refuse old entries beside modified ones, such as those of another data set. A probe would not show them."""
        snapshot, changed_records = self._loader.snapshot, self._loader.list_changed_records()
        changed_ids = {id(record.owner) for record in changed_records if snapshot.origins[record].is_pickled}
        if not changed_ids:
            return
        pickled = {id(record.owner): record for record, origin in snapshot.origins.items() if origin.is_pickled}
        nodes = {path: value for path, value, _ in _iter_output_nodes(outputs) if id(value) in pickled}
        changed_paths = [path for path, value in nodes.items() if id(value) in changed_ids]
        accumulator_paths = {path[:length] for path in changed_paths for length in range(len(path) + 1)} & nodes.keys()
        for path, value in nodes.items():
            record = pickled[id(value)]
            if accumulator_paths.isdisjoint(path[:length] for length in range(len(path) + 1)):
                continue
            if _has_grown(record, snapshot) and (
                snapshot.origins[record] is StateOrigin.CLIENT or _has_entries(record.saved)
            ):
                raise _build_refusal({describe_entry(record, ALL_ENTRIES, snapshot)})
            for key, item in record.saved.items() if isinstance(record, records.DictRecord) else ():
                is_unchanged = dict.get(value, key) is item and id(item) not in changed_ids
                if is_unchanged and isinstance(item, numbers.Number | np.ndarray | list | set) and _has_entries(item):
                    raise _build_refusal({describe_entry(record, key, snapshot)})

    def _find_entries(self) -> dict[_Entry, str]:
        """Return the name of each prefilled entry that the last call has modified, unless it has been accepted."""
        snapshot, entries = self._loader.snapshot, set[_Entry]()
        self._accepted_entries = {entry for entry in self._accepted_entries if entry[0] in snapshot.origins}
        for record in self._loader.list_changed_records():
            is_pickled = snapshot.origins[record].is_pickled
            if (is_pickled or snapshot.client_bindings) and (record, ALL_ENTRIES) not in self._accepted_entries:
                keys = _list_prefilled_keys(record, snapshot)
                entries.update(
                    (record, key) for key in keys if is_pickled or (id(record.owner), key) in snapshot.client_bindings
                )
        names = {entry: describe_entry(*entry, snapshot) for entry in entries - self._accepted_entries}
        self._accepted_entries.update(entry for entry, name in names.items() if name in self._accepted_names)
        return {entry: name for entry, name in names.items() if name not in self._accepted_names}

    def _probe_state(self, calls: ChunkCalls, outputs: Any, names: set[str]) -> Any:
        """Return new outputs from the initial state, unless a reproducible output depends on the prefilled state."""
        expected = compute_leaf_digests(outputs)
        for _ in range(_CONFIRMATION_COUNT):
            self._carry_over_entries(list(self._find_entries()))
            try:
                carried = compute_leaf_digests(calls.run_chunk())
            except Exception:  # The analysis cannot run twice on this state, so no trial call has modified it.
                carried = expected
            repeated = compute_leaf_digests(outputs := calls.repeat_call())
            if not (expected := _select_differences(expected, repeated, carried)):
                return outputs
        raise _build_refusal(names)

    def _carry_over_entries(self, entries: list[_Entry]) -> None:
        """Reset all state except `entries`."""
        contents = {record: record.read_contents() for record, key in entries if key is not ALL_ENTRIES}
        self._loader.restore_records(kept_records={record for record, key in entries if key is ALL_ENTRIES})
        for record, values in contents.items():
            carried = {key: values[key] for other, key in entries if other is record and key in values}
            record.write_contents(record.saved | carried)


def _build_refusal(names: set[str]) -> AnalysisRefusedError:
    return AnalysisRefusedError(
        f"it modifies or returns {', '.join(sorted(names))}, which had entries at submission, for example from a "
        "trial call, so every chunk would count them again. Create that state inside the analysis, or empty it before "
        "submitting: run its cell again, or call importlib.reload on its module."
    )
