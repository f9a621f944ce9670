"""`clear` and `append` for numba's lists that keep the allocation.

numba's own methods shrink it, so a list that is reused for every event would be reallocated twice per event.
"""

from typing import Any

from numba.core import cgutils, types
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
