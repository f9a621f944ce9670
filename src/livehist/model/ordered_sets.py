"""Copies of the client's sets that iterate in its order, which depends on its hash secret and on each set's history."""

from collections.abc import Iterator
from typing import Any


class _ClientOrder:
    """Members that a chunk adds follow the client's. Operators and copies give plain sets, with their own order."""

    __slots__ = ()
    _base: Any
    _order: dict[Any, None]

    def __iter__(self: Any) -> Iterator[Any]:
        yield from filter(self.__contains__, self._order)
        yield from (member for member in self._base.__iter__(self) if member not in self._order)

    def __repr__(self) -> str:
        members = f"{{{repr(list(self))[1:-1]}}}"
        return "set()" if members == "{}" else members if self._base is set else f"frozenset({members})"

    def __reduce__(self) -> tuple[Any, ...]:
        return self._base, (list(self),)


class OrderedSet(_ClientOrder, set[Any]):
    __slots__ = ("_order",)
    _base = set


class OrderedFrozenSet(_ClientOrder, frozenset[Any]):
    __slots__ = ("_order",)
    _base = frozenset


def build_ordered_set(set_type: type, members: list[Any]) -> Any:
    """Return a plain `set_type` if that has the order of `members`, and otherwise an instance of a subclass."""
    if list(plain := set_type(members)) == members:
        return plain
    ordered = (OrderedSet if set_type is set else OrderedFrozenSet)(members)
    ordered._order = dict.fromkeys(members)
    return ordered


def get_plain_class(value_class: Any) -> Any:
    """Return the class that `value_class` has in the client."""
    return value_class._base if value_class is OrderedSet or value_class is OrderedFrozenSet else value_class
