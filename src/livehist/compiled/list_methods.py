"""`clear` and `append` for numba's lists that keep the allocation.

numba's own methods shrink it, so a list that is reused for every event would be reallocated twice per event.
"""

from collections import Counter
from typing import Any

from numba.core import cgutils, ir, types
from numba.cpython import listobj


def _clear_list(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
    items = listobj.ListInstance(context, builder, signature.args[0], arguments[0])
    items.size = items.size.type(0)
    items.set_dirty(True)


def _append_item(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
    items = listobj.ListInstance(context, builder, signature.args[0], arguments[0])
    size = items.size
    with builder.if_else(builder.icmp_signed("<", size, items._payload.allocated), likely=True) as (has_space, is_full):
        with has_space:
            items.size = cgutils.increment_index(builder, size)
            items.setitem(size, arguments[1], incref=False)
        with is_full:
            listobj.list_append(context, builder, signature, arguments)


def find_list_method(context: Any, function_type: Any) -> Any:
    """Return the replacement of a bound method of a list whose items have no reference counts, or None."""
    if not isinstance(function_type, types.BoundFunction) or not isinstance(function_type.this, types.List):
        return None
    if context.data_model_manager[function_type.this.dtype].contains_nrt_meminfo():
        return None
    return {"list.append": _append_item, "list.clear": _clear_list}.get(str(function_type.typing_key))


def find_borrowed_receivers(context: Any, block: Any, type_by_name: Any) -> dict[str, str]:
    """Return the list's name by the name of each temporary in `block` that holds one of its replaced methods.

    The list outlives these temporaries, so they need no reference. The two atomic operations on its reference count
    would keep the CPU from overlapping the iterations of a loop.
    """
    use_counts = Counter(variable.name for statement in block.body for variable in statement.list_vars())
    callee_names = {call.func.name for call in block.find_exprs("call") if use_counts[call.func.name] == 2}
    pending: dict[str, str] = {}
    receivers = {}
    for statement in block.find_insts((ir.Assign, ir.Del)):
        name = statement.value if isinstance(statement, ir.Del) else statement.target.name
        if name in pending:
            receivers[name] = pending.pop(name)
        pending = {method: receiver for method, receiver in pending.items() if receiver != name}
        is_callee = name in callee_names and getattr(statement.value, "op", None) == "getattr"
        if is_callee and find_list_method(context, type_by_name[name]):
            pending[name] = statement.value.value.name
    return receivers
