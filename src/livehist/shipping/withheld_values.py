"""Placeholders for variables that were not shipped. Without them, a default for a computed name would hide that."""

import functools
import sys
from collections.abc import Callable
from types import FunctionType, ModuleType
from typing import Any, ClassVar, NoReturn

from livehist.errors import InvalidRequestError

_UNARY_OPERATORS = "array bool call contains float format getitem hash index int iter len neg str"
_BINARY_OPERATORS = "add and eq ge gt le lt mod mul ne or pow sub truediv"


def _raise_error(message: str) -> NoReturn:
    raise InvalidRequestError(message)


class WithheldValue:
    """Any use calls `refuse_analysis`, which an executor replaces by one that fails the query even if it is caught."""

    __livehist_shared__ = True
    refuse_analysis: ClassVar[Callable[[str], NoReturn]] = _raise_error
    _name = "a module's variable"  # For stored queries that lack it.

    def __init__(self, name: str) -> None:
        self._name = name

    def __reduce__(self) -> tuple[Any, ...]:
        return WithheldValue, (self._name,)

    def _refuse_use(self, *_: Any, **__: Any) -> NoReturn:
        WithheldValue.refuse_analysis(
            f"it reads {self._name}, which could not be shipped or which its code does not name. Only the variables "
            "that it names are shipped, since others may hold credentials. Name it, or collect such values in a dict."
        )

    __get__ = _refuse_use

    def __getattr__(self, name: str) -> NoReturn:
        if name.startswith("_"):
            raise AttributeError(name)
        self._refuse_use()

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """`isinstance` reads it, and would silently skip this global."""
        if sys._getframe(1).f_globals.get(self._name.rpartition(".")[2]) is self:
            self._refuse_use()
        return WithheldValue


for _name in (*_UNARY_OPERATORS.split(), *_BINARY_OPERATORS.split(), *map("r".__add__, _BINARY_OPERATORS.split())):
    setattr(WithheldValue, f"__{_name}__", WithheldValue._refuse_use)


def _get_global(name: str, module: ModuleType) -> Any:
    if (value := vars(module).get(name, module)) is module:
        raise AttributeError(name)
    return value._refuse_use() if type(value) is WithheldValue else value


def guard_global(module: ModuleType, name: str) -> None:
    """Refuse any read of the attribute `name` while that is withheld, even one that is only compared with None."""
    guard = property(functools.partial(_get_global, name), lambda _, value: vars(module).update({name: value}))
    module.__class__ = type(type(module).__name__, (type(module),), {name: guard})


def _set_function_state(function: FunctionType, state: tuple[Callable[..., None], Any, list[bytes]]) -> None:
    """Stored queries refer to this function by its name."""
    set_state, function_state, names = state
    set_state(function, function_state)
    for name in map(bytes.decode, names):
        function.__globals__.setdefault(name, WithheldValue(name))


def add_placeholders(function: FunctionType, reduction: tuple[Any, ...]) -> tuple[Any, ...]:
    """Return `reduction` of `function`, extended by a placeholder for each global that no pickled function names."""
    # Not as strings, which would count as names that the code may evaluate.
    names = [name.encode() for name in function.__globals__ if not name.startswith("__")]
    return *reduction[:2], (reduction[5], reduction[2], names), None, None, _set_function_state
