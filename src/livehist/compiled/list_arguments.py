"""A list of numbers is passed as an array. The operations that mean something else for a list are refused."""

import operator
from typing import Any

from numba.core import errors, types
from numba.extending import lower_cast, models, overload_classmethod, register_model
from numba.np.arrayobj import intrin_alloc

from livehist.compiled.emitter import is_integer
from livehist.compiled.operations import COMPARISONS

_TRUTH_TESTS = bool, operator.truth, operator.not_
_ADDITIONS = operator.add, operator.iadd
_MULTIPLICATIONS = operator.mul, operator.imul


class ListArgumentType(types.Array):
    """The argument itself is read-only, because a write to it would be lost. The result of its `copy` is not."""

    def __init__(self, dtype: Any, layout: Any = "C", mutable: bool = False) -> None:
        name = f"list argument({dtype}, {layout}{', mutable' * mutable})"
        super().__init__(dtype, 1, layout, readonly=not mutable, name=name)

    @property
    def key(self) -> Any:
        return *super().key, ListArgumentType

    def copy(self, dtype: Any = None, ndim: Any = None, layout: Any = None, readonly: Any = None) -> Any:
        """A slice of a list is a list."""
        array = super().copy(dtype, ndim, layout, readonly)
        is_list = array.ndim == 1 and readonly is not False  # Methods such as `astype` ask for a writable array.
        return ListArgumentType(array.dtype, array.layout, array.mutable) if is_list else array

    def unify(self, context: Any, other: Any) -> Any:
        """A variable that may hold a list has the restrictions of one."""
        unified: Any = super().unify(context, other)
        return unified and ListArgumentType(unified.dtype, unified.layout, unified.mutable)


register_model(ListArgumentType)(models.ArrayModel)


@overload_classmethod(ListArgumentType, "_allocate")
def _overload_allocate(cls, size, alignment):  # type: ignore[no-untyped-def]
    """numba does not inherit this method from `types.Array`."""
    return lambda cls, size, alignment: intrin_alloc(size, alignment)  # type: ignore[call-arg]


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


def mark_list_copy(function: Any, signature: Any) -> Any:
    """Return `signature`, with a list as its result if it is that of `items.copy()`."""
    if signature and isinstance(signature.recvr, ListArgumentType) and function.typing_key == "array.copy":
        return signature.replace(return_type=ListArgumentType(signature.recvr.dtype, mutable=True))
    return signature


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
