"""Copies of the client's sets that iterate in its order, which depends on its hash secret and on each set's history."""

import itertools
import operator
import random
from collections.abc import Iterator
from typing import Any

_ESCAPE_PROBABILITY = 0.1  # Of moving any member, to leave a local minimum.
MAX_SEARCHED_MEMBER_COUNT = 10_000
_MAX_ATTEMPT_COUNT = 3000
_MAX_INSERTION_COUNT = 300_000  # Of all attempts for one set.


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


def _fill_set(set_type: Any, members: list[Any], reserved_count: int) -> Any:
    """A set reserves its table for the keys of a dict, and otherwise grows in larger steps."""
    if set_type is frozenset:
        return frozenset(dict.fromkeys(members) if reserved_count else members)
    result = set(dict.fromkeys(members[:reserved_count]))
    result.update(members[reserved_count:])
    return result


def _find_insertion(set_type: type, members: list[Any]) -> tuple[list[Any], int] | None:
    """Search an order of insertion that gives a set the order of `members`. One exists if the hashes are equal."""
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


def reorder_set(target: set[Any], members: list[Any]) -> None:
    """Give `target` the order of its `members` in place, if an order of insertion is found."""
    if insertion := _find_insertion(set, members):
        order, reserved_count = insertion
        set.__init__(target, dict.fromkeys(order[:reserved_count]))
        target.update(order[reserved_count:])


def build_ordered_set(set_type: type, members: list[Any]) -> Any:
    """Return a plain `set_type` with the order of `members` or, if none is found, an instance of a subclass."""
    if all(map(operator.is_, plain := set_type(members), members)):
        return plain
    if len(members) <= MAX_SEARCHED_MEMBER_COUNT and (insertion := _find_insertion(set_type, members)):
        return _fill_set(set_type, *insertion)
    ordered = (OrderedSet if set_type is set else OrderedFrozenSet)(members)
    ordered._order = dict.fromkeys(members)
    return ordered


def get_plain_class(value_class: Any) -> Any:
    """Return the class that `value_class` has in the client."""
    return value_class._base if value_class is OrderedSet or value_class is OrderedFrozenSet else value_class
