"""The saved contents of one mutable object, which can be compared with it and written back in place.

A record is shallow: it holds references to the objects inside its `owner`, and those have records of their own.
"""

import array
import copy
import decimal
import io
import locale
import operator
import os
import pickle
import random
import sys
import time
import warnings
from abc import ABC, abstractmethod
from collections import OrderedDict, deque
from collections.abc import Callable, Collection, Iterable, Mapping
from types import FunctionType, ModuleType
from typing import Any, ClassVar

import numpy as np

from livehist.environment.pandas_options import get_changed_options, set_changed_options
from livehist.shipping.numba_objects import is_typed_container
from livehist.shipping.pickling import get_context_values
from livehist.shipping.value_digests import compute_digest
from livehist.system.mapped_files import find_original_bytes, list_copied_ranges
from livehist.system.written_pages import PageWatch

COLLECTION_TYPES = (list, set, deque)
BUFFER_TYPES = (bytearray, array.array)
_INTERPRETER_CACHE_NAMES = ("__annotations__", "__annotations_cache__", "__slotnames__")
_MIN_WATCHED_ARRAY_BYTES = 1 << 20
_MISSING = object()


def _are_identical(first: Collection[Any], second: Collection[Any]) -> bool:
    return len(first) == len(second) and all(map(operator.is_, first, second))


def list_changed_keys(before: Mapping[Any, Any], after: Mapping[Any, Any]) -> list[Any]:
    return [key for key in {**before, **after} if before.get(key, _MISSING) is not after.get(key, _MISSING)]


class Record(ABC):
    def __init__(self, owner: Any) -> None:
        self.owner = owner
        self.saved = self.read_contents()

    @abstractmethod
    def read_contents(self) -> Any: ...

    @abstractmethod
    def write_contents(self, contents: Any) -> None: ...

    def has_changed(self) -> bool:
        return bool(self.read_contents() != self.saved)

    def list_children(self) -> Iterable[Any]:
        return ()


class MappingRecord(Record):
    """Its contents are a dict of items or attributes."""

    def has_changed(self) -> bool:
        contents = self.read_contents()
        return not (_are_identical(contents.values(), self.saved.values()) and _are_identical(contents, self.saved))

    def list_children(self) -> Iterable[Any]:
        return [*self.saved, *self.saved.values()]


class DictRecord(MappingRecord):
    """Uses the methods of the built-in base class, since a subclass may override them."""

    def __init__(self, owner: dict[Any, Any]) -> None:
        self._base: Any = OrderedDict if isinstance(owner, OrderedDict) else dict
        super().__init__(owner)

    def read_contents(self) -> dict[Any, Any]:
        return self.owner.copy() if type(self.owner) is dict else dict(self._base.items(self.owner))

    def write_contents(self, contents: dict[Any, Any]) -> None:
        if not _are_identical(self._base.keys(self.owner), contents):
            self._base.clear(self.owner)
        for key, value in contents.items():
            self._base.__setitem__(self.owner, key, value)

    def has_changed(self) -> bool:
        base, owner, saved = self._base, self.owner, self.saved
        return not (_are_identical(base.values(owner), saved.values()) and _are_identical(base.keys(owner), saved))


class SlotRecord(MappingRecord):
    """The attributes that `descriptors` store in an instance, function or closure cell."""

    def __init__(self, owner: object, descriptors: Mapping[str, Any]) -> None:
        self._descriptors = descriptors
        super().__init__(owner)

    def read_contents(self) -> dict[str, Any]:
        contents = {}
        for name, descriptor in self._descriptors.items():
            try:
                contents[name] = descriptor.__get__(self.owner)
            except (AttributeError, ValueError):  # The slot or cell is empty.
                continue
        return contents

    def write_contents(self, contents: dict[str, Any]) -> None:
        for name in list_changed_keys(self.read_contents(), contents):
            if name in contents:
                self._descriptors[name].__set__(self.owner, contents[name])
            else:
                self._descriptors[name].__delete__(self.owner)


class AttributeRecord(MappingRecord):
    """The attributes of a class, module or function."""

    def read_contents(self) -> dict[str, Any]:
        contents: dict[str, Any] = vars(self.owner).copy()
        for name in _INTERPRETER_CACHE_NAMES:
            contents.pop(name, None)
        return contents

    def write_contents(self, contents: dict[str, Any]) -> None:
        base: Any = next(base for base in (type, ModuleType, FunctionType) if isinstance(self.owner, base))
        for name in list_changed_keys(self.read_contents(), contents):
            if name in contents:
                base.__setattr__(self.owner, name, contents[name])
            else:
                base.__delattr__(self.owner, name)


class LibraryAttributeRecord(AttributeRecord):
    """Those attributes of a library's object that are among the `names` in the analysis's code."""

    def __init__(self, owner: object, names: set[str]) -> None:
        self._names, self._namespace = names, vars(owner)
        self._attribute_count = len(self._namespace)
        super().__init__(owner)

    def read_contents(self) -> dict[str, Any]:
        return {name: self._namespace[name] for name in sorted(self._namespace.keys() & self._names)}

    def write_contents(self, contents: dict[str, Any]) -> None:
        modules = {name: value for name, value in self.read_contents().items() if isinstance(value, ModuleType)}
        super().write_contents(modules | contents)  # Only the first import of a submodule binds it.

    def has_changed(self) -> bool:
        if len(self._namespace) != self._attribute_count:
            if super().has_changed():
                return True
            self._attribute_count = len(self._namespace)
        return not all(map(operator.is_, map(self._namespace.get, self.saved), self.saved.values()))


class AddedAttributeRecord(MappingRecord):
    """The public attributes of a library's object beside its `own_names`, whose changes do not affect its results."""

    def __init__(self, owner: object, own_names: Collection[str]) -> None:
        self._own_names = own_names
        super().__init__(owner)

    def read_contents(self) -> dict[str, Any]:
        return {name: item for name, item in vars(self.owner).items() if name[0] != "_" and name not in self._own_names}

    def write_contents(self, contents: dict[str, Any]) -> None:
        for name in self.read_contents():
            del vars(self.owner)[name]
        vars(self.owner).update(contents)


class ContextVariableRecord(MappingRecord):
    def read_contents(self) -> dict[str, Any]:
        return get_context_values(self.owner)

    def write_contents(self, contents: dict[str, Any]) -> None:
        if "value" in contents:
            self.owner.set(contents["value"])
        elif "value" in self.read_contents():
            raise TypeError(f"the context variable {self.owner.name} cannot be unset")


class EnvironmentRecord(MappingRecord):
    def read_contents(self) -> dict[bytes, bytes]:
        return dict(self.owner._data)  # Unlike `os.environ.copy`, this does not decode each variable.

    def write_contents(self, contents: dict[bytes, bytes]) -> None:
        os.environb.clear()
        os.environb.update(contents)
        time.tzset()


class SettingRecord(Record):
    """A setting of the process that is not in a Python object. `owner` is the function that reads it."""

    def __init__(self, get_setting: Callable[[], Any], set_setting: Callable[[Any], object]) -> None:
        self._set_setting = set_setting
        super().__init__(get_setting)

    def read_contents(self) -> Any:
        return self.owner()

    def write_contents(self, contents: Any) -> None:
        self._set_setting(contents)


def _set_warning_filters(filters: list[Any]) -> None:
    warnings.resetwarnings()  # It also invalidates the record of warnings that were shown once.
    warnings.filters[:] = filters  # type: ignore[index]


def create_process_records() -> list[Record]:
    return [
        EnvironmentRecord(os.environ),
        SettingRecord(np.geterr, lambda modes: np.seterr(**modes)),
        SettingRecord(np.geterrcall, np.seterrcall),
        SettingRecord(lambda: list(warnings.filters), _set_warning_filters),
        SettingRecord(lambda: locale.setlocale(locale.LC_ALL), lambda name: locale.setlocale(locale.LC_ALL, name)),
        SettingRecord(np.get_printoptions, lambda options: np.set_printoptions(**options)),
        SettingRecord(get_changed_options, set_changed_options),
        SettingRecord(sys.getrecursionlimit, sys.setrecursionlimit),
        SettingRecord(
            lambda: decimal.getcontext().__reduce__()[1],
            lambda arguments: decimal.setcontext(decimal.Context(*arguments)),
        ),
    ]


class CtypesNumberRecord(Record):
    def read_contents(self) -> Any:
        return self.owner.value

    def write_contents(self, contents: Any) -> None:
        self.owner.value = contents


class CollectionRecord(Record):
    def __init__(self, owner: object) -> None:
        self._base: Any = next(base for base in COLLECTION_TYPES if isinstance(owner, base))
        super().__init__(owner)

    def read_contents(self) -> list[Any]:
        return list(self._base.__iter__(self.owner))

    def write_contents(self, contents: list[Any]) -> None:
        self._base.__init__(self.owner, contents, *([self.owner.maxlen] if self._base is deque else []))

    def has_changed(self) -> bool:
        return not _are_identical(self.read_contents(), self.saved)

    def list_children(self) -> Iterable[Any]:
        return list(self.saved)


class SetRecord(CollectionRecord):
    """The order of a set depends on the size and the history of its table, which refilling it may not reproduce."""

    # The chunks that an earlier version has saved for this query saw sets that were refilled before the first chunk.
    is_refilled: ClassVar[bool] = False

    def __init__(self, owner: set[Any]) -> None:
        super().__init__(owner)
        if self.is_refilled:
            super().write_contents(self.saved)
        self._copy, self._byte_count = set.copy(owner), set.__sizeof__(owner)

    def write_contents(self, contents: list[Any]) -> None:
        super().write_contents(contents)
        if contents is self.saved and not self.has_original_table() and self._copy == self.owner:
            set.__init__(self.owner, self._copy)  # A literal is built in this way.

    def has_original_table(self) -> bool:
        return self.is_refilled or (set.__sizeof__(self.owner) == self._byte_count and not self.has_changed())

    def has_changed(self) -> bool:
        return bool(set.__ne__(set(self.saved), self.owner)) if self.is_refilled else super().has_changed()


class BufferRecord(Record):
    def read_contents(self) -> Any:
        return self.owner[:]

    def write_contents(self, contents: Any) -> None:
        self.owner[:] = contents


class ArrayRecord(Record):
    """Of a large array, it compares only the pages that were written to. One that maps a file is not even copied."""

    _watch: PageWatch | None = None
    _watched: tuple[int, Any] = 0, None  # The address of the values, and the `saved` that they were equal to.
    _mapped: tuple[int, Any] = 0, None  # Likewise, for a `saved` that is the file's content.

    def __init__(self, owner: Any) -> None:
        self.owner = owner
        values = self.get_array()
        if values.flags.c_contiguous and (data := find_original_bytes(values.ctypes.data, values.nbytes)) is not None:
            self.saved = np.ndarray(values.shape, values.dtype, data)
            self._mapped = values.ctypes.data, self.saved
        if self._mapped[1] is None or self.has_changed():
            super().__init__(owner)

    def get_array(self) -> Any:
        return np.asarray(self.owner)

    def read_contents(self) -> Any:
        values = self.get_array()
        if values.dtype.hasobject:
            return values.copy()
        return np.ndarray(
            values.shape, values.dtype, bytearray(np.ascontiguousarray(values).ravel().view(np.uint8).data)
        )

    def write_contents(self, contents: Any) -> None:
        if self.get_array().dtype != contents.dtype:
            self.owner.dtype = contents.dtype
        if self.owner.shape != contents.shape:
            self.owner.resize(contents.shape, refcheck=False)
        self.owner.flags.writeable = True
        self.get_array()[...] = contents

    def has_changed(self) -> bool:
        values = self.get_array()
        if values.shape != self.saved.shape or values.dtype != self.saved.dtype:
            return True
        if values.dtype == object:
            return bool(values.tobytes() != self.saved.tobytes())
        if values.dtype.hasobject:
            return bool(values.tolist() != self.saved.tolist())
        if self._mapped[1] is self.saved:
            address = values.ctypes.data
            if address != self._mapped[0] or not values.flags.c_contiguous:
                return bool(values.tobytes() != self.saved.tobytes())
            return self._has_changed_ranges(values, list_copied_ranges(address, values.nbytes))
        if values.nbytes < _MIN_WATCHED_ARRAY_BYTES or not values.flags.c_contiguous:
            return bool(self.saved.base != values.ravel().view(np.uint8).data)  # A `bytearray` compares with memcmp.
        return self._has_changed_pages(values.ravel().view(np.uint8))

    def _has_changed_ranges(self, values: Any, ranges: Any) -> bool:
        data, saved = (item.ravel().view(np.uint8) for item in (values, self.saved))
        parts = (slice(*bounds) for bounds in (ranges - data.ctypes.data).clip(0, len(data)).tolist())
        return not all(np.array_equal(data[part], saved[part]) for part in parts)

    def _has_changed_pages(self, data: Any) -> bool:
        address = data.ctypes.data
        if self._watch is None or self._watched[0] != address or self._watched[1] is not self.saved:
            self._watch, self._watched = PageWatch(np.array([(address, address + len(data))])), (address, self.saved)
            has_changed = self.saved.base != data.data
        else:
            with self._watch.take_written_ranges() as ranges:
                has_changed = self._has_changed_ranges(data, ranges)
        if has_changed:
            self._watch = None
        return bool(has_changed)

    def list_children(self) -> Iterable[Any]:
        return self.saved.ravel().tolist() if self.saved.dtype.hasobject else ()


class HistogramRecord(ArrayRecord):
    """The bins of a histogram. If an axis has grown, the histogram gets a copy of its original C++ object."""

    def __init__(self, owner: Any) -> None:
        super().__init__(owner)
        self._original = copy.copy(owner._hist) if any(axis.traits.growth for axis in owner.axes) else owner._hist

    def get_array(self) -> Any:
        return np.asarray(self.owner._hist.view(True))

    def write_contents(self, contents: Any) -> None:
        values = self.get_array()
        if (values.shape, values.dtype) != (contents.shape, contents.dtype):
            self.owner._hist = copy.copy(self._original)
            self.owner.axes = self.owner._generate_axes_()
        self.get_array()[...] = contents

    def list_children(self) -> Iterable[Any]:
        return [vars(axis) for axis in self.owner.axes]


class GeneratorRecord(Record):
    """A random generator. It is reseeded for each chunk, so it is restored without a comparison."""

    def read_contents(self) -> Any:
        if isinstance(self.owner, random.Random):
            return self.owner.getstate()
        return self.owner.get_state(legacy=False) if isinstance(self.owner, np.random.RandomState) else self.owner.state

    def write_contents(self, contents: Any) -> None:
        if isinstance(self.owner, np.random.BitGenerator):
            self.owner.state = contents
        elif isinstance(self.owner, np.random.SeedSequence):
            np.random.SeedSequence.__init__(self.owner, **contents)
        else:
            self.owner.__setstate__(contents)

    def list_children(self) -> Iterable[Any]:
        return [getattr(self.owner, name, None) for name in ("_bit_generator", "seed_seq")]


def _copy_typed_items(value: Any) -> Any:
    if not is_typed_container(value):
        return copy.deepcopy(value)
    if isinstance(value, Mapping):
        return {key: _copy_typed_items(item) for key, item in value.items()}
    return list(map(_copy_typed_items, value))


class TypedContainerRecord(Record):
    """A numba `Dict` or `List`. Its contents are copies, since each read of an item creates a new object."""

    def read_contents(self) -> Any:
        return _copy_typed_items(self.owner)

    def write_contents(self, contents: Any) -> None:
        raise TypeError(f"a modified numba {type(self.owner).__qualname__} cannot be restored")

    def has_changed(self) -> bool:
        return compute_digest(self.read_contents()) != compute_digest(self.saved)


class _ReferencePickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO, is_reference: Callable[[Any], bool]) -> None:
        super().__init__(file, protocol=5)
        self._is_reference = is_reference

    def persistent_id(self, value: Any) -> str | None:
        return str(id(value)) if type(value) is not str and self._is_reference(value) else None


class ExtensionRecord(Record):
    """An object whose state is visible only in its pickle. Construction raises if it cannot be pickled.

    Its children are the objects of `child_types` that two pickles both refer to, which excludes temporary copies.
    """

    def __init__(self, owner: object, child_types: tuple[type, ...]) -> None:
        self.owner = owner
        first, second = self._list_objects(child_types), self._list_objects(child_types)
        self._children = {key: value for key, value in first.items() if key in second and value is not owner}
        super().__init__(owner)

    def read_contents(self) -> bytes:
        file = io.BytesIO()
        _ReferencePickler(file, lambda value: id(value) in self._children).dump(self.owner)
        return file.getvalue()

    def write_contents(self, contents: bytes) -> None:
        raise TypeError(f"a modified {type(self.owner).__qualname__} object cannot be restored")

    def list_children(self) -> Iterable[Any]:
        return self._children.values()

    def _list_objects(self, types: tuple[type, ...]) -> dict[int, object]:
        objects: dict[int, object] = {}

        def add_object(value: object) -> bool:
            if is_child := isinstance(value, types) and value is not self.owner:
                objects[id(value)] = value
            return is_child and callable(value)

        _ReferencePickler(io.BytesIO(), add_object).dump(self.owner)
        return objects
