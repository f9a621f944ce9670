"""Takes from a value of the client only the parts that differ from the executor's own.

The equal parts keep their identity, their links to other state, and this machine's paths and rounding.
"""

import argparse
import functools
import os
import sys
import tempfile
from collections import Counter, defaultdict, deque
from collections.abc import Collection, Iterable
from pathlib import PurePath
from types import CellType, FunctionType, MethodType, SimpleNamespace
from typing import Any

import numpy as np

from livehist.analysis_state.object_graph import _get_slot_descriptors
from livehist.analysis_state.state_records import SlotRecord
from livehist.outputs.user_instances import is_histogram_class
from livehist.shipping.aliases import SCALAR_TYPES, build_view_reductions
from livehist.shipping.client_caches import OmittedTable, OmittedValue
from livehist.shipping.expected_import import get_library_name
from livehist.shipping.pickling import is_importable
from livehist.shipping.value_digests import compute_digest
from livehist.shipping.value_summaries import are_equal_summaries, summarize_value

_MISSING = object()
_MAX_ROUNDING_ULPS = 1000


def _differs_only_by_rounding(own: Any, client: Any) -> bool:
    if np.shape(own) != np.shape(client):
        return False
    tolerance = min(_MAX_ROUNDING_ULPS * float(np.finfo(np.asarray(own).dtype).eps), 1e-6)
    return bool(np.allclose(own, client, rtol=tolerance, atol=0, equal_nan=True))


def _is_machine_path(own: Any, client: Any) -> bool:
    """Return whether `own` is this machine's form of the path `client`: a temporary one, or one of Python's."""
    if not isinstance(own, str | PurePath):
        return False
    path, temporary_directory = os.path.join(own, ""), f"{tempfile.gettempdir()}/"
    if path.startswith(temporary_directory):  # One that exists has a generated name.
        return os.path.exists(own) or os.path.basename(own) == os.path.basename(client)
    return str(own) in (sys.base_prefix, sys.executable, sys.prefix)


def _record_slots(value: Any) -> SlotRecord:
    value_type: Any = type(value)
    return SlotRecord(value, _get_slot_descriptors(value_type))


def _list_children(value: Any, package_names: Collection[str]) -> list[Any]:
    if isinstance(value, dict):
        return [*value, *value.values()]
    if isinstance(value, list | tuple | deque):
        return list(value)
    if isinstance(value, MethodType):
        return [value.__self__]
    if isinstance(value, functools.partial):
        return [value.func, value.args, value.keywords]
    if isinstance(value, FunctionType):
        is_copied = get_library_name(value) in package_names and not is_importable(value)
        return [value.__closure__, value.__defaults__] if is_copied else []
    is_shipped = get_library_name(type(value)) in package_names and not isinstance(value, type)
    if is_shipped or isinstance(value, CellType | argparse.Namespace | SimpleNamespace):
        return [*_record_slots(value).saved.values(), *getattr(value, "__dict__", {}).values()]
    return []


def list_links(value: Any, package_names: Collection[str]) -> list[int]:
    """Number the mutable objects in `value` as they first occur, and return the number of each occurrence.

    Those of the arrays that share memory follow.
    """
    number_by_id: dict[int, int] = {}
    parts, links, visited_ids = [value], [], set[int]()
    for part in parts:  # Grows by the children.
        is_instance = get_library_name(type(part)) in package_names
        if is_instance or isinstance(part, dict | list | set | deque | np.ndarray) or is_histogram_class(type(part)):
            links.append(number_by_id.setdefault(id(part), len(number_by_id)))
        if type(part) is tuple or id(part) not in visited_ids:  # Equal tuples may or may not be one object.
            visited_ids.add(id(part))
            parts += [child for child in _list_children(part, package_names) if type(child) not in SCALAR_TYPES]
    view_ids = build_view_reductions({id(part): part for part in parts}.values()).keys()
    return links + sorted(number_by_id[key] for key in view_ids)


class ValueMerger:
    """A part that has no counterpart in the executor's value may still equal one of the objects `known_values`.

    Without `keeps_paths`, a path of the executor's machine may be the fallback for a file that it lacks.
    """

    def __init__(
        self,
        directories: Collection[str],
        package_names: Collection[str],
        known_values: Iterable[Any],
        keeps_paths: bool,
    ) -> None:
        self._directories, self._package_names = directories, package_names
        self._keeps_paths = keeps_paths
        self._known_instances = {id(value): value for value in known_values if self._is_instance(value)}
        self._instance_by_digest: dict[bytes, Any] | None = None
        self._results: dict[int, tuple[Any, Any]] = {}  # The client's object and its result, by ID of the first.

    def merge_values(self, own: Any, client: Any) -> Any:
        """Return `own` if it is equivalent, and otherwise `client`, modified to hold the equal parts of `own`."""
        if id(client) in self._results:
            return self._results[id(client)][1]
        if type(own) is type(client) and type(own) in SCALAR_TYPES and own == client:
            return client  # Its container stays unmodified.
        if type(client) is OmittedTable:
            return own if client.summary == client.summarize_table(own) else client
        if type(client) is OmittedValue:
            summary = summarize_value(own, self._directories, self._package_names)
            return own if own is not _MISSING and are_equal_summaries(client.summary, summary) else client
        if type(own) is type(client) and self._is_equivalent(own, client):
            result = own
        elif (result := self._find_instance(client)) is _MISSING:
            self._results[id(client)] = client, client  # For a cyclic reference.
            result = self._merge_parts(own if type(own) is type(client) else _MISSING, client)
        if type(client) in SCALAR_TYPES:
            self._results.pop(id(client), None)  # Equal scalars in unrelated places are one object.
        else:
            self._results[id(client)] = client, result
        return result

    def _compute_digest(self, value: Any) -> bytes:
        return compute_digest([value], self._directories)

    def _is_equivalent(self, own: Any, client: Any) -> bool:
        """A value that keeps this machine's rounding still equals what the same expression gives in a chunk."""
        if self._keeps_paths and _is_machine_path(own, client):
            return True
        own_floats: list[Any] = []
        client_floats: list[Any] = []
        own_digest = compute_digest([own], self._directories, floats=own_floats)
        if own_digest != compute_digest([client], self._directories, floats=client_floats):
            return False
        return len(own_floats) == len(client_floats) and all(map(_differs_only_by_rounding, own_floats, client_floats))

    def _is_instance(self, value: Any) -> bool:
        return get_library_name(type(value)) in self._package_names and hasattr(value, "__dict__")

    def _find_instance(self, client: Any) -> Any:
        if not self._is_instance(client):
            return _MISSING
        if self._instance_by_digest is None:
            pairs = [(self._compute_digest(value), value) for value in self._known_instances.values()]
            counts = Counter(key for key, _ in pairs)
            self._instance_by_digest = {key: value for key, value in pairs if counts[key] == 1}
        return self._instance_by_digest.get(self._compute_digest(client), _MISSING)

    def _merge_parts(self, own: Any, client: Any) -> Any:
        has_own = own is not _MISSING
        if type(client) in (dict, defaultdict):
            keys = self._merge_items(list(own) if has_own else [], list(client))
            own_values = [own.get(key, _MISSING) if has_own else _MISSING for key in keys]
            values = list(map(self.merge_values, own_values, list(client.values())))
            client.clear()
            client.update(zip(keys, values, strict=True))
        elif type(client) is list:
            client[:] = self._merge_items(own if has_own else [], client)
        elif type(client) in (tuple, frozenset, set) or (isinstance(client, tuple) and hasattr(client, "_make")):
            return getattr(client, "_make", type(client))(self._merge_items(list(own) if has_own else [], list(client)))
        elif isinstance(client, argparse.Namespace | SimpleNamespace) or self._is_instance(client):
            self._merge_parts(vars(own) if has_own else _MISSING, vars(client))
        elif has_own and isinstance(client, MethodType):
            return MethodType(client.__func__, self.merge_values(own.__self__, client.__self__))
        elif has_own and isinstance(client, FunctionType) and not is_importable(client):
            for own_cell, cell in zip(own.__closure__ or (), client.__closure__ or (), strict=False):
                self._merge_slots(own_cell, cell)
        if has_own and get_library_name(type(client)) in self._package_names:
            self._merge_slots(own, client)
        return client

    def _merge_slots(self, own: Any, client: Any) -> None:
        own_slots, record = _record_slots(own).saved, _record_slots(client)
        items = record.saved.items()
        record.write_contents({name: self.merge_values(own_slots.get(name, _MISSING), item) for name, item in items})

    def _merge_items(self, own: list[Any], client: list[Any]) -> list[Any]:
        """Pair equal items wherever they are, and the others in their order."""
        indexes_by_digest = defaultdict[bytes, deque[int]](deque)
        for index, item in enumerate(own):
            indexes_by_digest[self._compute_digest(item)].append(index)
        candidates = (indexes_by_digest[self._compute_digest(item)] for item in client)
        matches = [queue.popleft() if queue else None for queue in candidates]
        others = (own[index] for index in sorted(set(range(len(own))).difference(matches)))
        counterparts = [next(others, _MISSING) if index is None else own[index] for index in matches]
        return list(map(self.merge_values, counterparts, client))
