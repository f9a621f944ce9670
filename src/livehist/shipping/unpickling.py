"""Loads the pickles of `pickling`, and gives their sets the client's order."""

import io
import operator
import pickle
from collections.abc import Iterable, Mapping
from typing import Any, BinaryIO

from livehist.migrations.shipping import translate_name
from livehist.model.ordered_sets import build_ordered_set
from livehist.shipping.pickling import is_plain_member
from livehist.shipping.set_literals import SetLayout, build_constant
from livehist.shipping.set_restoration import restore_set


class AnalysisUnpickler(pickle.Unpickler):
    """`replaced_classes` has the module and name of each class that replaces a pickled one.

    `set_orders` is from `list_set_orders`, and `layouts` from `read_pickled_layouts`.
    """

    def __init__(
        self,
        data: bytes | BinaryIO,
        replaced_classes: Mapping[tuple[str, str], tuple[str, str]] = {},
        set_orders: Mapping[int, list[int]] = {},
        layouts: Mapping[int, SetLayout] = {},
        buffers: Iterable[memoryview] = (),
    ) -> None:
        super().__init__(io.BytesIO(data) if isinstance(data, bytes) else data, buffers=buffers)
        self._replaced_classes, self._set_orders, self._layouts = replaced_classes, set_orders, layouts
        self._sets: dict[int, Any] = {}  # By the ID of the pickled members.
        self._filled_ids: set[int] = set()
        self._unchecked_sets: dict[int, tuple[list[Any], bool]] = {}  # The members, and whether their order counts.

    def load(self) -> Any:
        """Also repair the sets that were built in a cycle, where a member's class may still lack its `__hash__`."""
        values = [super().load()]  # `restore_set` replaces an item of a list, but no local variable.
        while self._unchecked_sets:
            key, (members, is_ordered) = self._unchecked_sets.popitem()
            if set(map(id, value := self._sets[key])) == set(map(id, members)):  # No `__setstate__` has modified it.
                has_order = not is_ordered or all(map(operator.is_, value, members))
                if not (has_order and all(map(value.__contains__, members))):
                    self._sets[key] = restore_set(value, members)
        return values[0]

    def find_class(self, module_name: str, name: str) -> Any:
        return super().find_class(*self._replaced_classes.get((module_name, name)) or translate_name(module_name, name))

    def persistent_load(self, identifier: tuple[Any, ...]) -> object:
        set_type, items, *numbers = identifier  # Format version 4 has added the index, and 5 the count of members.
        if numbers[1:] and len(items) < numbers[1]:  # A member refers to the set, which is filled after the last one.
            return self._sets.setdefault(id(items), set())
        order = self._set_orders.get(numbers[0]) if numbers else None
        if id(items) not in self._filled_ids:
            self._filled_ids.add(id(items))
            members = [items[index] for index in order] if order else list(items)
            if id(items) in self._sets:
                self._sets[id(items)].update(members)
            elif numbers and numbers[0] in self._layouts:
                self._sets[id(items)] = build_constant(members, self._layouts[numbers[0]])
            else:
                self._sets[id(items)] = set_type(members) if order is None else build_ordered_set(set_type, members)
            if numbers[1:] and not all(map(is_plain_member, members)):
                self._unchecked_sets[id(items)] = members, order is not None
        return self._sets[id(items)]
