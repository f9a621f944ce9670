"""Finds the sets whose order an analysis may observe. Their digests omit it, since it differs between processes."""

import dis
import functools
import itertools
from collections.abc import Iterable
from types import CodeType, FunctionType
from typing import Any

from livehist.shipping.aliases import list_reachable_objects
from livehist.shipping.expected_import import Candidate
from livehist.shipping.local_modules import is_local_path, iter_code_objects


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


def find_iterated_set(candidates: Iterable[Candidate], used_values: list[Any]) -> str | None:
    """Name a candidate that holds a set, unless it is one that the code in `used_values` only tests for members."""
    holders = [item for item in candidates if any(map(_has_secret_order, list_reachable_objects(item.value)))]
    uses = {
        use
        for part in list_reachable_objects(used_values if holders else None)
        if type(part) is FunctionType and is_local_path(part.__module__ or "", part.__code__.co_filename)
        for use in _list_uses(part.__code__)
    }
    for variable, *_ in holders:
        name = variable.path.rpartition(".")[2]
        if (name, False) in uses or (name, True) not in uses:
            return str(variable)
    return None
