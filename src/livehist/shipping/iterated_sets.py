"""Finds the sets whose order an analysis may observe. Their digests omit it, since it differs between processes."""

import dis
import functools
import itertools
from collections import Counter
from collections.abc import Collection
from types import CodeType, ModuleType
from typing import Any

from livehist.shipping.aliases import list_reachable_objects
from livehist.shipping.expected_import import Candidate
from livehist.shipping.local_modules import iter_code_objects
from livehist.shipping.module_variables import is_user_function
from livehist.shipping.pickling import AnalysisPickler


@functools.lru_cache(maxsize=4096)
def _list_uses(outer_code: CodeType) -> frozenset[tuple[str, bool]]:
    """Return each global or attribute that the code names, and whether it is the right operand of `in` there."""
    return frozenset(
        (item.argval, following.opname == "CONTAINS_OP")
        for code in iter_code_objects(outer_code)
        for item, following in itertools.pairwise(dis.get_instructions(code))
        if item.opcode in dis.hasname
    )


def _has_secret_order(value: Any) -> bool:
    is_set = issubclass(type(value), set | frozenset)
    return is_set and len(value) > 1 and not all(isinstance(member, int | float) for member in value)


def find_iterated_set(candidates: list[Candidate], used_values: list[Any]) -> str | None:
    """Name a candidate that holds a set, unless it is one that the code in `used_values` only tests for members."""
    holders = [item for item in candidates if any(map(_has_secret_order, list_reachable_objects(item.value)))]
    module_names = {item.variable.module_name for item in candidates}
    uses = {
        use
        for part in list_reachable_objects(used_values if holders else None)
        if is_user_function(part, module_names)
        for use in _list_uses(part.__code__)
    }
    for variable, *_ in holders:
        name = variable.path.rpartition(".")[2]
        if (name, False) in uses or (name, True) not in uses:
            return str(variable)
    return None


def list_set_orders(pickler: AnalysisPickler, module_names: Collection[str]) -> dict[int, list[int]]:
    """Return, by index in `pickler.sets`, the order of each set that the user's code may iterate.

    An order has indexes into the pickled members. It is empty if those are in the order of the set.
    """
    if not pickler.sets:
        return {}
    member_test_counts, skipped_ids = Counter[int](), set[int]()
    for function in pickler.functions:
        uses = _list_uses(function.__code__)
        names = {name for name, _ in uses if (name, False) not in uses}
        member_test_counts.update(id(function.__globals__.get(name)) for name in names)
        skipped_ids.update(id(item) for code in iter_code_objects(function.__code__) for item in code.co_consts)
    own_names = {"__main__", "argparse", "types", *module_names}
    for value in pickler.objects.values():
        if type(value).__module__ not in own_names and not callable(value) and not isinstance(value, ModuleType):
            skipped_ids.update(map(id, (getattr(value, "__dict__", None) or {}).values()))  # A library's own sets.
    orders = {}
    for index, (value, members) in enumerate(pickler.sets):
        if id(value) not in skipped_ids and pickler.set_reference_counts[id(value)] > member_test_counts[id(value)]:
            index_by_member = {member: position for position, member in enumerate(members)}
            orders[index] = [] if list(value) == members else [index_by_member[member] for member in value]
    return orders
