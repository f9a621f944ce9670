"""The part of an analysis's state that a function can read, as far as the names in the code show."""

import gc
import sys
from collections.abc import Iterable, Sequence
from types import FunctionType, ModuleType
from typing import Any

from livehist.analysis_state import state_records as records
from livehist.analysis_state.object_graph import is_stateless
from livehist.analysis_state.state_snapshot import StateSnapshot
from livehist.shipping.aliases import SCALAR_TYPES
from livehist.shipping.bytecode import iter_code_objects
from livehist.shipping.module_variables import REFLECTION_NAMES
from livehist.shipping.pickling import CachedFunction


class FunctionInputs:
    """What is reachable from `roots` among the objects in `snapshot`, following only the attributes that code names."""

    def __init__(self, roots: Sequence[Any], snapshot: StateSnapshot) -> None:
        self._snapshot = snapshot
        self._objects: dict[int, Any] = {}
        self._names: set[str] = set()
        self._namespaces: dict[int, Any] = {}
        level: list[Any] = list(roots)
        while level := self._select_new_objects(level) or self._select_new_objects(self._list_named_values()):
            level = [child for item in level for child in self._list_children(item) if self._is_state(child)]

    def __contains__(self, value: object) -> bool:
        return id(value) in self._objects

    def is_affected(self, record: records.Record) -> bool:
        """Return whether the function can see the change of `record`."""
        if isinstance(record, records.EnvironmentRecord):
            return True
        if id(record.owner) in self._namespaces or isinstance(record, records.LibraryAttributeRecord):
            keys = records.list_changed_keys(record.saved, record.read_contents())
            return any(map(self._is_named, keys))
        return record.owner in self

    def _is_named(self, name: Any) -> bool:
        return name in self._names or not REFLECTION_NAMES.isdisjoint(self._names)

    def _is_state(self, value: Any) -> bool:
        """The snapshot omits a function behind a numba function, and a tuple that is new."""
        return value in self._snapshot or type(value) in (FunctionType, tuple)

    def _select_new_objects(self, values: Iterable[Any]) -> list[Any]:
        objects = {id(value): value for value in values if type(value) not in SCALAR_TYPES and value not in self}
        self._objects |= objects
        return list(objects.values())

    def _list_named_values(self) -> list[Any]:
        values = [sys.modules[name] for name in self._names & sys.modules.keys()]  # For an import in the function.
        for owner in self._namespaces.values():
            is_class = isinstance(owner, type)
            items = list((vars(owner) if is_class else owner).items())
            values += [item for name, item in items if self._is_named(name) or (is_class and name.startswith("__"))]
        return list(filter(self._is_state, values))

    def _add_namespace(self, owner: Any) -> None:
        if self._snapshot.has_saved(owner):
            self._namespaces[id(owner)] = owner

    def _list_children(self, value: Any) -> Iterable[Any]:
        value_type: Any = type(value)
        if value_type is FunctionType:
            if not self._snapshot.has_saved(value.__globals__):  # A library's decorator, such as `livehist.jit`.
                return [*(value.__closure__ or ()), getattr(value, "__wrapped__", None)]
            self._add_namespace(value.__globals__)
            for code in iter_code_objects(value.__code__):
                self._names.update(code.co_names, [item for item in code.co_consts if type(item) is str])
            return [value.__closure__, value.__defaults__, value.__kwdefaults__, vars(value)]
        if issubclass(value_type, ModuleType):
            self._add_namespace(vars(value))
            return ()
        if issubclass(value_type, type):
            self._add_namespace(value)
            return value.__bases__  # type: ignore[no-any-return]
        if value_type is CachedFunction:
            return [value.__wrapped__, *gc.get_referents(*gc.get_referents(value)), *gc.get_referents(value)]
        return [getattr(value, "py_func", None)] if is_stateless(value_type) else gc.get_referents(value)
