"""A list of numbers is passed as an array. The operations that mean something else for a list are refused."""

import operator
from typing import Any

from numba.core import errors, types
from numba.extending import lower_cast, models, register_model

from livehist.compiled.emitter import is_integer
from livehist.compiled.operations import COMPARISONS

_TRUTH_TESTS = bool, operator.truth, operator.not_
_ADDITIONS = operator.add, operator.iadd
_MULTIPLICATIONS = operator.mul, operator.imul


class ListArgumentType(types.Array):
    """Read-only, because a write to this copy would be lost."""

    def __init__(self, dtype: Any, layout: Any = "C") -> None:
        super().__init__(dtype, 1, layout, readonly=True, name=f"list argument({dtype}, {layout})")

    @property
    def key(self) -> Any:
        return *super().key, ListArgumentType

    def copy(self, dtype: Any = None, ndim: Any = None, layout: Any = None, readonly: Any = None) -> Any:
        """A slice of a list is a list."""
        array = super().copy(dtype, ndim, layout, readonly)
        return ListArgumentType(array.dtype, array.layout) if array.ndim == 1 and not array.mutable else array

    def unify(self, context: Any, other: Any) -> Any:
        """A variable that may hold a list has the restrictions of one."""
        unified = super().unify(context, other)
        return ListArgumentType(unified.dtype, unified.layout) if isinstance(unified, types.Array) else unified


register_model(ListArgumentType)(models.ArrayModel)


@lower_cast(ListArgumentType, types.Array)
@lower_cast(types.Array, ListArgumentType)
@lower_cast(ListArgumentType, ListArgumentType)
def _lower_conversion(context: Any, builder: Any, from_type: Any, to_type: Any, value: Any) -> Any:
    return value


def convert_numpy_arguments(function: Any, argument_types: Any) -> Any:
    """numpy converts a list to an array, so the result of `np.asarray(items)` has no restrictions."""
    if getattr(getattr(function, "typing_key", None), "__module__", None) != "numpy":
        return argument_types
    return tuple(types.Array.copy(item) if isinstance(item, ListArgumentType) else item for item in argument_types)


def check_list_operation(function: Any, argument_types: Any) -> None:
    others = [item for item in argument_types if not isinstance(item, ListArgumentType)]
    if len(others) == len(argument_types) or any(isinstance(item, types.Array) for item in others):
        return
    function = getattr(function, "typing_key", function)
    has_only_lists = all(isinstance(item, types.List | types.BaseTuple) for item in others)
    if (
        function in (*_TRUTH_TESTS, operator.eq, operator.ne)
        or (function in (*_ADDITIONS, *COMPARISONS) and has_only_lists)
        or (function in _MULTIPLICATIONS and any(map(is_integer, others)))
    ):
        raise errors.TypingError(
            f"`{function.__name__}` differs between a list argument and the array that stands for it; apply it before "
            "the call, test `len(...)`, or pass a tuple or a numpy array"
        )
