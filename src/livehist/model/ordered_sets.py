"""Copies of the client's sets that iterate in its order, which depends on its hash secret and on each set's history."""

import itertools
import operator
import random
import weakref
from collections.abc import Iterator
from dataclasses import is_dataclass
from typing import Any

_ESCAPE_PROBABILITY = 0.1  # Of moving any member, to leave a local minimum.
MAX_SEARCHED_MEMBER_COUNT = 10_000
_MAX_DEPTH = 8
_MAX_ATTEMPT_COUNT = 3000
_MAX_INSERTION_COUNT = 300_000  # Of all attempts for one set.

_order_by_id: dict[int, list[Any]] = {}  # Of instances of the user's subclasses.


def _iter_in_order(members: Any, order: list[Any]) -> Iterator[Any]:
    """Compare by identity, since a member's hash changes if its class was incomplete when it was inserted."""
    base: Any = set if isinstance(members, set) else frozenset
    member_by_id = {id(member): member for member in base.__iter__(members)}
    ordered_members = [member_by_id.pop(id(member)) for member in order if id(member) in member_by_id]
    return iter([*ordered_members, *member_by_id.values()])


class _ClientOrder:
    """Members that a chunk adds follow the client's. Operators and copies give plain sets, with their own order."""

    __slots__ = ()
    _base: Any
    _order: list[Any]

    def __iter__(self: Any) -> Iterator[Any]:
        return _iter_in_order(self, self._order)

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


def has_address_hash(value: Any, depth: int = 0) -> bool:
    """That of None is one before Python 3.12."""
    value_type: Any = type(value)
    if value_type.__hash__ is object.__hash__:
        return True
    fields = (
        value
        if isinstance(value, tuple | frozenset)
        else vars(value).values()
        if is_dataclass(value) and hasattr(value, "__dict__")
        else ()
    )
    return depth < _MAX_DEPTH and any(has_address_hash(item, depth + 1) for item in fields)


def _fill_set(set_type: Any, members: list[Any], reserved_count: int) -> Any:
    """A set reserves its table for the keys of a dict, and otherwise grows in larger steps."""
    if set_type is frozenset:
        return frozenset(dict.fromkeys(members) if reserved_count else members)
    result = set(dict.fromkeys(members[:reserved_count]))
    result.update(members[reserved_count:])
    return result


def _find_insertion(set_type: type, members: list[Any]) -> tuple[list[Any], int] | None:
    """Search an order of insertion that gives a set the order of `members`. One exists if the hashes are equal."""
    if len(members) > MAX_SEARCHED_MEMBER_COUNT or any(map(has_address_hash, members)):
        return None
    successor_by_id = {id(first): second for first, second in itertools.pairwise(members)}

    def list_misplaced(candidate: Any) -> list[Any]:
        pairs = [pair for pair in itertools.pairwise(candidate) if successor_by_id.get(id(pair[0])) is not pair[1]]
        return list(itertools.chain.from_iterable(pairs))

    counts = [len(members) * share // 6 for share in (6, 0, 4, 3, 2, 1)]
    count_by_size = {_fill_set(set_type, members, count).__sizeof__(): count for count in reversed(counts)}
    states = [(members, list_misplaced(_fill_set(set_type, members, count)), count) for count in count_by_size.values()]
    generator = random.Random(0)
    for attempt in range(min(_MAX_ATTEMPT_COUNT, _MAX_INSERTION_COUNT // len(members)) + len(states)):
        order, misplaced, count = states[attempt % len(states)]
        if not misplaced:
            return order, count
        is_escape = generator.random() < _ESCAPE_PROBABILITY
        moved = generator.choice(order if is_escape else misplaced)
        order = [member for member in order if member is not moved]
        order.insert(generator.choice([0, len(order), generator.randrange(len(order))]), moved)
        if len(new_misplaced := list_misplaced(_fill_set(set_type, order, count))) <= len(misplaced) or is_escape:
            states[attempt % len(states)] = order, new_misplaced, count
    return None


def refill_set(target: set[Any], members: list[Any]) -> bool:
    """Give `target` the order of its `members` in place, or return False if no order of insertion is found."""
    if type(target) is OrderedSet:
        set.__init__(target, members)
        target._order = list(members)
        return True
    order, reserved_count = (insertion := _find_insertion(set, members)) or (members, 0)
    set.__init__(target, dict.fromkeys(order[:reserved_count]))
    set.update(target, order[reserved_count:])
    return insertion is not None


def rebuild_set_subclass(set_class: Any, members: list[Any]) -> Any:
    """Return `set_class(members)` with the order of `members`. Stored queries refer to this function by its name."""
    result, base = set_class(members), set if issubclass(set_class, set) else frozenset
    if len(result) != len(members) or not all(map(result.__contains__, members)):  # Its constructor converts them.
        return result
    if not (all(map(operator.is_, result, members)) or (base is set and refill_set(result, members))):
        _order_by_id[id(result)] = list(members)
        weakref.finalize(result, _order_by_id.pop, id(result))
        set_class.__iter__ = lambda self: _iter_in_order(self, _order_by_id.get(id(self), []))
    return result


def build_ordered_set(set_type: type, members: list[Any]) -> Any:
    """Return a plain `set_type` with the order of `members` or, if none is found, an instance of a subclass."""
    if all(map(operator.is_, plain := set_type(members), members)):
        return plain
    if insertion := _find_insertion(set_type, members):
        return _fill_set(set_type, *insertion)
    ordered = (OrderedSet if set_type is set else OrderedFrozenSet)(members)
    ordered._order = list(members)
    return ordered


def get_plain_class(value_class: Any) -> Any:
    """Return the class that `value_class` has in the client."""
    return value_class._base if value_class is OrderedSet or value_class is OrderedFrozenSet else value_class
