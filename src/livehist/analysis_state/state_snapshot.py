"""Detection and reversal of what a chunk changes in the analysis's state. See journal/fresh-analysis.md.

Objects are restored in place, and only if they have changed. They therefore keep their identity and the memory that
they share, and a table that is only read is never copied again.
"""

import enum
import functools
import gc
import itertools
import sys
from collections.abc import Iterable, Iterator
from contextlib import ExitStack
from contextvars import ContextVar
from types import BuiltinMethodType, FunctionType, MethodWrapperType, ModuleType
from typing import Any

import numpy as np

from livehist.analysis_state import object_graph
from livehist.analysis_state import state_records as records
from livehist.analysis_state.container_table import ContainerTable, get_ids, select_rows
from livehist.analysis_state.object_graph import LibraryObjects
from livehist.analysis_state.state_records import Record
from livehist.shipping.aliases import SCALAR_TYPES
from livehist.shipping.bytecode import iter_code_objects
from livehist.shipping.numba_objects import is_typed_container
from livehist.shipping.random_state import mix_seed
from livehist.system.garbage_collection import pause_garbage_collection

# A call of one of these may modify the objects that it holds without counting a reference to them.
_BORROWING_TYPES = (BuiltinMethodType, MethodWrapperType, functools.partial)
_INTERPRETER_GLOBALS = ("__builtins__", "__loader__", "__path__", "__spec__", "__warningregistry__")
_MIN_FULL_COLLECTION_ROW_COUNT = 100_000


class StateOrigin(enum.Enum):
    PACKAGE = enum.auto()  # Created by the import of an installed package, which cannot be repeated.
    MODULE = enum.auto()  # Created in the executor by shipped code.
    CLIENT = enum.auto()  # Pickled by the client.
    INSTANCE = enum.auto()  # Like CLIENT, for the attributes of the analysis itself, which its constructor sets.

    @property
    def is_pickled(self) -> bool:
        return self in (StateOrigin.CLIENT, StateOrigin.INSTANCE)


class StateSnapshot:
    """The saved contents of all objects that are reachable from the added ones, except those of `parent`.

    `problem` describes an object whose changes cannot be detected. `attribute_dict_ids` identifies the dicts that hold
    globals or attributes, and `type_by_dict_id` has the classes of the latter. `client_bindings` has the owner's
    ID and the name of each module variable that the client has assigned.
    """

    def __init__(self, library_objects: LibraryObjects, parent: "StateSnapshot | None" = None) -> None:
        self.origins: dict[Record, StateOrigin] = {}
        self.attribute_dict_ids: set[int] = set()
        self.type_by_dict_id: dict[int, type] = {}
        self.client_bindings: set[tuple[int, object]] = set()
        self.problem: str | None = None
        self._library_objects = library_objects
        self._objects: dict[int, object] = {}  # Holding each object keeps its ID unique.
        self._parent_objects: dict[int, object] = {} if parent is None else parent._objects
        self._library_container_ids: set[int] = set()
        self._tables: dict[ContainerTable, StateOrigin] = {}
        self._owner_ids: dict[int, int] = {}  # See `ContainerTable`.
        self._borrowed_ids: set[int] = set()
        self.generator_records: list[Record] = []
        self._code_strings: set[str] = set()
        self._recorded_library_names: dict[Any, set[str]] = {}  # By module, class or function.

    def __contains__(self, value: object) -> bool:
        return id(value) in self._objects

    def has_saved(self, value: object) -> bool:
        return value in self and value not in self._library_objects

    def create_child(self) -> "StateSnapshot":
        return StateSnapshot(self._library_objects, self)

    def list_objects(self, object_type: type) -> list[Any]:
        """Return the objects of exactly `object_type`, in an order that is the same in every executor."""
        return [value for value in self._objects.values() if type(value) is object_type]

    def seed_generators(self, seed: int, first_index: int = 0) -> bool:
        """Mix `seed` into the generators from `first_index` on, and return whether there are any."""
        mix_seed([record.owner for record in self.generator_records[first_index:]], seed)
        return len(self.generator_records) > first_index

    def add_namespace(self, namespace: dict[str, Any], origin: StateOrigin) -> list[Any]:
        """Save the bindings of the globals `namespace`, and return their values for `add_values`."""
        if namespace in self or namespace in self._library_objects:
            return []
        namespace.setdefault("__warningregistry__", {})  # Otherwise each chunk would repeat its warnings.
        self._objects[id(namespace)] = namespace
        self.attribute_dict_ids.add(id(namespace))
        self.origins[records.DictRecord(namespace)] = origin
        return [value for name, value in namespace.items() if name not in _INTERPRETER_GLOBALS]

    @pause_garbage_collection()
    def add_values(self, values: Iterable[Any], origin: StateOrigin) -> None:
        if rows := self._add_reachable_objects(values, origin):
            # A later collection would write to every row. So many new objects would soon trigger a full one.
            gc.collect(2 if len(rows) >= _MIN_FULL_COLLECTION_ROW_COUNT else 1)
            self._tables[ContainerTable(rows, self._owner_ids)] = origin

    def _add_reachable_objects(self, values: Iterable[Any], origin: StateOrigin) -> list[Any]:
        """Return the rows for a `ContainerTable`, whose contents are not saved yet."""
        all_rows: list[Any] = []
        while level := self._select_new_objects(values, origin):
            children: list[Iterable[Any]] = []
            if rows := select_rows(level):
                children.append(gc.get_referents(*rows))
                is_other = ~np.isin(get_ids(level), get_ids(rows)) if len(rows) < len(level) else ()
                level = list(itertools.compress(level, is_other))
                all_rows += rows
            children += [self._add_object(value, origin) for value in level]
            values = itertools.chain.from_iterable(children)
        return all_rows

    def add_library_attributes(self, modules: Iterable[ModuleType]) -> None:
        """Save what the analysis's code names in `modules`, and in the library modules and classes that it holds."""
        owners = [*modules, *self._recorded_library_names]
        all_names = self._code_strings.difference(_INTERPRETER_GLOBALS)  # Large, so the owners share it unmodified.
        for owner in owners:  # Grows by the named submodules, classes and functions.
            recorded_names = self._recorded_library_names.get(owner, set())
            self._recorded_library_names[owner] = all_names
            if len(recorded_names) < len(all_names):  # `_code_strings` only grows.
                names = all_names - recorded_names if recorded_names else all_names
                self.origins[record := records.LibraryAttributeRecord(owner, names)] = StateOrigin.PACKAGE
                self._add_library_containers(record.list_children())
                self.add_values(record.list_children(), StateOrigin.PACKAGE)
                owners += filter(self._is_library_namespace, record.list_children())

    def list_changed_records(self) -> list[Record]:
        with ExitStack() as watches:  # Comparing a record counts references to its items, which may be a table's rows.
            all_ranges = [watches.enter_context(table.watch.take_written_ranges()) for table in self._tables]
            for (table, origin), ranges in zip(self._tables.items(), all_ranges, strict=True):
                self.origins |= dict.fromkeys(table.extract_changed_rows(ranges, self._borrowed_ids), origin)
            return [record for record in self.origins if record.has_changed()]

    def read_changes(self) -> dict[Record, Any]:
        return {record: record.read_contents() for record in self.list_changed_records()}

    def restore_state(self, changed_records: Iterable[Record]) -> None:
        """Undo the changes. A change that cannot be undone sets `problem`."""
        for record in (*changed_records, *self.generator_records):
            try:
                if self.origins.get(record) is StateOrigin.PACKAGE and self._has_new_resource(record):
                    record.saved = record.read_contents()
                else:
                    record.write_contents(record.saved)
                if isinstance(record, records.SetRecord) and not record.has_original_table():
                    record.saved = record.read_contents()
                    if self.origins.get(record) is not StateOrigin.PACKAGE:
                        self.problem = "the order of a modified set cannot be restored"
            except Exception as error:
                self.problem = str(error)

    def _has_new_resource(self, record: Record) -> bool:
        """Return whether a package has stored a thread, connection or the like, which a reset would leak."""
        child = self.create_child()
        child.add_values([record.read_contents()], StateOrigin.MODULE)
        return child.problem is not None and not isinstance(record, records.LibraryAttributeRecord)

    def _is_library_namespace(self, value: Any) -> bool:
        if type(value) is FunctionType:
            return value in self._library_objects
        if issubclass(type(value), type):
            value = None if value.__module__ == "__main__" else sys.modules.get(value.__module__)
        return issubclass(type(value), ModuleType) and vars(value) in self._library_objects

    def _add_library_containers(self, values: Iterable[Any]) -> None:
        """Save those of `values`, which the analysis names or holds, that are containers like `ak.behavior`."""
        for value in filter(object_graph.is_restorable_container, values):
            if value in self._library_objects and id(value) not in self._library_container_ids:
                self._library_container_ids.add(id(value))
                children = self._add_object(value, StateOrigin.PACKAGE)
                self.add_values(itertools.filterfalse(callable, children), StateOrigin.PACKAGE)

    def _select_new_objects(self, values: Iterable[Any], origin: StateOrigin) -> list[Any]:
        values = [value for value in values if type(value) not in SCALAR_TYPES]
        objects = dict(zip(get_ids(values).tolist(), values, strict=True))
        for known_objects in (self._objects, self._parent_objects):
            for key in objects.keys() & known_objects.keys():
                del objects[key]
        self._objects |= objects
        for key in self._library_objects.select_ids(objects.keys()):
            if not issubclass(type(objects[key]), type | ModuleType | FunctionType):
                value = objects.pop(key)
                if origin is not StateOrigin.PACKAGE:
                    self._add_library_containers([value])
        return list(objects.values())

    def _add_object(self, value: Any, origin: StateOrigin) -> list[Any]:
        """Save the contents of `value`, and return the objects that it refers to."""
        value_type: type = type(value)
        if origin is not StateOrigin.PACKAGE and (own_names := object_graph.find_own_attribute_names(value_type)):
            self.origins[record := records.AddedAttributeRecord(value, own_names)] = origin
            return list(record.list_children())
        if object_graph.is_stateless(value_type) or object_graph.is_closed_file(value):
            return []
        if origin is StateOrigin.INSTANCE and issubclass(value_type, FunctionType | ModuleType | type):
            self.add_values(self._add_object(value, StateOrigin.CLIENT), StateOrigin.CLIENT)
            return []
        if self._is_library_namespace(value):
            if origin is not StateOrigin.PACKAGE:
                self._recorded_library_names.setdefault(value, set())
            return []
        if issubclass(value_type, ModuleType):
            return self.add_namespace(vars(value), origin)
        if issubclass(value_type, enum.EnumType):
            return list(value)
        if issubclass(value_type, type):
            self.origins[records.AttributeRecord(value)] = origin
            return [value_type, *value.__bases__, *vars(value).values()]
        children: list[Any] = []
        if value_type is FunctionType:
            children += self.add_namespace(value.__globals__, origin)
            if origin is StateOrigin.PACKAGE:  # A package has thousands of functions, and a record each would be slow.
                return [*children, value.__closure__, value.__defaults__, value.__kwdefaults__, vars(value)]
            if value.__globals__ not in self._library_objects:
                for code in iter_code_objects(value.__code__):
                    self._code_strings.update(code.co_names, [item for item in code.co_consts if type(item) is str])
        try:
            children += self._add_instance(value, origin)
        except Exception as error:
            if origin is not StateOrigin.PACKAGE:
                self.problem = f"changes to a {value_type.__qualname__} object cannot be detected: {error}"
        return children

    def _add_instance(self, value: Any, origin: StateOrigin) -> Iterator[Any]:
        if type(value) is ContextVar and origin is not StateOrigin.PACKAGE:
            self.origins[variable_record := records.ContextVariableRecord(value)] = origin
            yield from variable_record.list_children()
            return
        if origin.is_pickled and is_typed_container(value):  # It may hold the counts of a trial call.
            self.origins[records.TypedContainerRecord(value)] = origin
            return
        if object_graph.is_extension_object(value):
            if origin is not StateOrigin.PACKAGE:
                self.origins[extension := records.ExtensionRecord(value, object_graph.EXTENSION_CHILD_TYPES)] = origin
                yield from extension.list_children()
            return
        yield from object_graph.iter_referents(value)
        if type(value) in _BORROWING_TYPES:
            held_values = [getattr(value, "__self__", None), *getattr(value, "args", ())]
            self._borrowed_ids.update(id(item) for item in held_values if type(item) in (dict, list))
        if (attributes := object_graph.get_attribute_dict(value)) is not None:
            self.attribute_dict_ids.add(id(attributes))
            self.type_by_dict_id[id(attributes)], self._owner_ids[id(attributes)] = type(value), id(value)
            self._borrowed_ids.update([id(attributes)] if attributes in self else [])
            yield attributes
        for record in object_graph.iter_records(value):
            yield from record.list_children()
            if isinstance(record, records.GeneratorRecord):
                self.generator_records.append(record)
            else:
                self.origins[record] = origin
