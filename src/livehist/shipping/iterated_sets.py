"""Finds the sets whose order an analysis may observe. Their digests omit it, since it differs between processes."""

import dis
import functools
import itertools
import pickle
import sys
from collections import Counter
from collections.abc import Collection, Mapping
from types import CodeType, FunctionType, ModuleType
from typing import Any

import numpy as np

from livehist.model.ordered_sets import MAX_SEARCHED_MEMBER_COUNT, has_address_hash
from livehist.shipping.aliases import list_reachable_objects
from livehist.shipping.bytecode import NAME_OPCODES, iter_code_objects, list_code_names, list_instructions
from livehist.shipping.module_variables import Variable, is_user_function
from livehist.shipping.pickling import AnalysisPickler, CachedFunction, is_plain_member
from livehist.shipping.set_restoration import restore_set

_HASHING_NAMES = frozenset({"frozenset", "hash", "set"})


@functools.lru_cache(maxsize=4096)
def _list_uses(outer_code: CodeType) -> frozenset[tuple[str, bool]]:
    """Return each global or attribute that the code names, and whether that use is independent of its order.

    It is as the right operand of `in`, and as the only argument of `len` or `sorted`.
    """
    uses = set()
    for code in iter_code_objects(outer_code):
        root = callee = None  # The last instruction that is no attribute access, and the one before it.
        for item, following in itertools.pairwise(list_instructions(code)):
            if item.opname != "LOAD_ATTR":
                callee, root = root, item
            is_argument = following.opname in ("CALL", "PRECALL") and following.arg == 1
            is_reduced = (
                is_argument and callee and callee.opname == "LOAD_GLOBAL" and callee.argval in ("len", "sorted")
            )
            if item.opcode in NAME_OPCODES:
                uses.add((item.argval, bool(is_reduced) or following.opname == "CONTAINS_OP"))
    return frozenset(uses)


def has_secret_order(value: Any) -> bool:
    is_set = issubclass(type(value), set | frozenset)
    return is_set and len(value) > 1 and not all(isinstance(member, int | float | np.number) for member in value)


def has_address_order(value: Any) -> bool:
    """Such a set has another order in every process, whatever the hash secret."""
    return has_secret_order(value) and any(map(has_address_hash, value))


def find_iterated_sets(parts: Mapping[Variable, list[Any]], used_values: list[Any]) -> dict[Variable, list[Any]]:
    """Return the sets among each variable's `parts`, unless the code in `used_values` only tests it for members."""
    sets = {key: [part for part in items if issubclass(type(part), set | frozenset)] for key, items in parts.items()}
    sets = {key: items for key, items in sets.items() if any(len(item) > 1 for item in items)}
    names, module_names = {key.path.rpartition(".")[2] for key in sets}, {key.module_name for key in parts}
    uses = {
        use
        for part in list_reachable_objects(used_values if sets else None)
        if is_user_function(part, module_names) and not names.isdisjoint(list_code_names(part.__code__))
        for use in _list_uses(part.__code__)
    }
    tested_names = {name for name in names if (name, True) in uses and (name, False) not in uses}
    return {key: items for key, items in sets.items() if key.path.rpartition(".")[2] not in tested_names}


def may_observe_hashes(functions: list[FunctionType]) -> bool:
    """Return whether one of `functions` calls `hash`, or builds a set."""
    codes = [code for function in functions for code in iter_code_objects(function.__code__)]
    return any(
        _HASHING_NAMES.intersection(code.co_names) or dis.opmap["BUILD_SET"] in code.co_code[::2] for code in codes
    )


def pickle_module_set_orders(values: Mapping[Variable, Any]) -> bytes:
    """Return the members of each set in `values`, by variable, for `reorder_module_sets`.

    An equal set has another order if it was built otherwise. A literal is, once its module is loaded from bytecode.
    """
    orders = {tuple(variable): list(map(list, _list_plain_sets(value))) for variable, value in values.items()}
    return pickle.dumps(orders) if any(orders.values()) else b""


def reorder_module_sets(pickled_orders: bytes) -> None:
    for key, orders in (pickle.loads(pickled_orders) if pickled_orders else {}).items():
        if (variable := Variable(*key)).module_name not in sys.modules:
            continue
        for own, members in zip(_list_plain_sets(variable.get_value()), orders, strict=False):
            if list(own) != members and own == set(members):
                restore_set(own, members)


def _list_plain_sets(value: Any) -> list[Any]:
    sets = (
        part for part in list_reachable_objects(value, leaf_types=(CachedFunction,)) if type(part) in (set, frozenset)
    )
    return [item for item in sets if 1 < len(item) <= MAX_SEARCHED_MEMBER_COUNT and all(map(is_plain_member, item))]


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
            index_by_id = {id(member): position for position, member in enumerate(members)}
            order = [index_by_id[id(member)] for member in value]
            orders[index] = [] if order == sorted(order) else order
    return orders
