"""A `RecordArray` that reads a field on first use, and whose slices cost nothing per field.

This module and `lazy_events` use awkward's private API, which is why its version is pinned.
"""

from __future__ import annotations

import functools
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, NoReturn

import awkward as ak
from awkward._backends.numpy import NumpyBackend
from awkward._nplikes.shape import unknown_length
from awkward._nplikes.virtual import VirtualNDArray
from awkward.contents import Content, IndexedArray, ListOffsetArray, NumpyArray, RecordArray


def _is_number(form: ak.forms.Form) -> bool:
    return bool(form.is_numpy and not form.inner_shape and not form.parameters)


def _remove_index(layout: Content) -> Content:
    return layout.project() if type(layout) is IndexedArray else layout


def _index_entries(index: ak.index.Index, content: Content) -> Content:
    """Select without copying, as awkward does, so that each conversion to numpy gives a new copy of the values."""
    return content._carry(index, True) if _is_variable_list(content) else IndexedArray.simplified(index, content)


def _is_variable_list(content: Content) -> bool:
    return bool(content.is_list and not content.is_regular)


def _build_virtual_layout(form: ak.forms.Form, length: int, load_layout: Callable[[], Content]) -> Content:
    """Return a layout that calls `load_layout` when its data is needed; at once, unless it holds numbers or lists."""
    nplike = NumpyBackend.instance().nplike
    if _is_number(form):
        return NumpyArray(VirtualNDArray(nplike, (length,), form.primitive, lambda: _remove_index(load_layout()).data))
    if isinstance(form, ak.forms.ListOffsetForm) and not form.parameters and _is_number(form.content):
        load_packed = functools.cache(lambda: load_layout().to_ListOffsetArray64(True))
        offsets = VirtualNDArray(nplike, (length + 1,), "int64", lambda: load_packed().offsets.data)
        values = VirtualNDArray(nplike, (unknown_length,), form.content.primitive, lambda: load_packed().content.data)
        return ListOffsetArray(ak.index.Index64(offsets), NumpyArray(values))
    return load_layout()


class LazyFields(Sequence[Content]):
    """The contents of a `LazyRecord`.

    Indexing reads the field. Iteration, which awkward's generic operations use, yields virtual arrays for the fields
    that are unread, so those operations take time per field but read only what they need. `reject_name` receives a
    name that is not a field, and the names of the fields. `assigned_names` are the fields that the user has set.
    """

    def __init__(
        self,
        reject_name: Callable[[str, Sequence[str]], NoReturn],
        length: int,
        forms: Mapping[str, ak.forms.Form],
        load_field: Callable[[str], Content],
        assigned_names: frozenset[str] = frozenset(),
        loaded: dict[str, Content] | None = None,
    ) -> None:
        self._reject_name = reject_name
        self.length = length
        self.forms = forms
        self.names = list(forms)
        self.assigned_names = assigned_names
        self._load_field = load_field
        self._loaded = loaded or {}

    def __len__(self) -> int:
        return len(self.names)

    def __getitem__(self, index: Any) -> Any:
        return self._all_contents[index] if isinstance(index, slice) else self.get_field(self.names[index])

    def __iter__(self) -> Iterator[Content]:
        return iter(self._all_contents)

    @functools.cached_property
    def _all_contents(self) -> list[Content]:
        # The generators do not refer to `self`: a reference cycle would keep the chunk's columns alive.
        return [
            self._loaded[name]
            if name in self._loaded
            else _build_virtual_layout(form, self.length, functools.partial(self._load_field, name))
            for name, form in self.forms.items()
        ]

    def check_name(self, name: str) -> None:
        if name not in self.forms:
            self._reject_name(name, self.names)

    def get_field(self, name: str) -> Content:
        if name not in self._loaded:
            self.check_name(name)
            self._loaded[name] = self._load_field(name)
        return self._loaded[name]

    def select_entries(self, length: int, select: Callable[[Content], Content]) -> LazyFields:
        return type(self)(
            self._reject_name, length, self.forms, lambda name: select(self.get_field(name)), self.assigned_names
        )

    def replace_loader(self, load_field: Callable[[str], Content]) -> LazyFields:
        return type(self)(self._reject_name, self.length, self.forms, load_field, self.assigned_names)

    def select_fields(self, names: Sequence[str]) -> LazyFields:
        for name in names:
            self.check_name(name)
        forms = {name: self.forms[name] for name in names}
        return FieldsLoadedOnIteration(self._reject_name, self.length, forms, self.get_field, self.assigned_names)

    def add_fields(self, contents: dict[str, Content]) -> LazyFields:
        forms = {**self.forms, **{name: content.form for name, content in contents.items()}}
        assigned_names, loaded = self.assigned_names.union(contents), self._loaded | contents
        return type(self)(self._reject_name, self.length, forms, self._load_field, assigned_names, loaded)

    def remove_field(self, name: str) -> LazyFields:
        forms = {key: form for key, form in self.forms.items() if key != name}
        loaded = {key: content for key, content in self._loaded.items() if key != name}
        return type(self)(self._reject_name, self.length, forms, self._load_field, self.assigned_names, loaded)


class FieldsLoadedOnIteration(LazyFields):
    """For fields that are virtual themselves, or that the user has listed and may use as an eager array."""

    @functools.cached_property
    def _all_contents(self) -> list[Content]:
        return [self.get_field(name) for name in self.names]


class LazyRecord(RecordArray):
    _contents: LazyFields

    def __init__(self, contents: LazyFields, parameters: dict[str, Any] | None) -> None:
        # `RecordArray.__init__` would validate, and therefore load, every field.
        self._contents = self.lazy_fields = contents
        self._fields = contents.names
        self._length = contents.length
        self._length_generator = None
        self._init(parameters, NumpyBackend.instance())

    def __reduce__(self) -> tuple[Any, ...]:
        contents = [self.content(name) for name in self._fields]
        return functools.partial(RecordArray, parameters=self._parameters), (contents, self._fields, self._length)

    @property
    def contents(self) -> list[Content]:
        return list(self._contents)

    @property
    def record_type(self) -> ak.types.RecordType:
        field_types = [form.type for form in self._contents.forms.values()]
        return ak.types.RecordType(field_types, self._fields, parameters=self._parameters)

    @functools.cached_property
    def _distinct_forms(self) -> ak.forms.RecordForm:
        """A record with one field per distinct form, which has the same depths as this one."""
        return ak.forms.RecordForm(list({id(form): form for form in self._contents.forms.values()}.values()), None)

    @property
    def minmax_depth(self) -> Any:
        return self._distinct_forms.minmax_depth

    @property
    def branch_depth(self) -> Any:
        return self._distinct_forms.branch_depth

    def content(self, index_or_field: Any) -> Content:
        if isinstance(index_or_field, str):
            return self._contents.get_field(index_or_field)
        return self._contents[index_or_field]

    def _getitem_range(self, start: int, stop: int) -> Content:
        start, stop, _ = slice(start, stop).indices(self._length)
        stop = max(start, stop)
        if stop - start == self._length:
            return self
        contents = self._contents.select_entries(stop - start, lambda content: content._getitem_range(start, stop))
        return LazyRecord(contents, self._parameters)

    def _getitem_fields(self, where: list[Any], only_fields: tuple[str, ...] = ()) -> Content:
        if only_fields or not all(isinstance(name, str) for name in where):
            return super()._getitem_fields(where, only_fields)
        return LazyRecord(self._contents.select_fields(where), None)

    def _carry(self, carry: ak.index.Index, allow_lazy: bool | str) -> Content:
        # The base class copies the index, wraps negative values and checks the upper bound.
        index = super()._carry(carry.to64(), allow_lazy or True).index
        if index.length and index.data.min() < 0:
            raise IndexError(f"index {index.data.min() - self._length} is out of range for {self._length} events")
        select = functools.partial(_index_entries, index) if allow_lazy else lambda item: item._carry(index, False)
        return LazyRecord(self._contents.select_entries(index.length, select), self._parameters)
