"""Placeholders for the script's globals that were not shipped, which a default for a computed name would hide."""

import sys
from collections.abc import Callable
from types import FunctionType
from typing import Any, NoReturn

from livehist.errors import InvalidRequestError

_OPERATOR_NAMES = (
    *(
        "array",
        "bool",
        "call",
        "contains",
        "eq",
        "float",
        "format",
        "ge",
        "getitem",
        "gt",
        "index",
        "iter",
        "le",
        "len",
    ),
    *("lt", "ne", "neg", "str"),
    *(prefix + name for name in ("add", "and", "mul", "or", "pow", "sub", "truediv") for prefix in ("", "r")),
)


class UnshippedGlobal:
    __livehist_shared__ = True

    def __init__(self, name: str) -> None:
        self._name = name

    def _refuse_use(self, *_: Any, **__: Any) -> NoReturn:
        raise InvalidRequestError(
            f"the analysis finds {self._name} in globals(), but only the globals that it names are shipped. "
            "Collect such values in a dict or list, or move them and the function to a module"
        )

    def __getattr__(self, name: str) -> NoReturn:
        if name.startswith("_"):
            raise AttributeError(name)
        self._refuse_use()

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """`isinstance` reads it, and would silently skip this global."""
        if sys._getframe(1).f_globals.get(self._name) is self:
            self._refuse_use()
        return UnshippedGlobal


for _name in _OPERATOR_NAMES:
    setattr(UnshippedGlobal, f"__{_name}__", UnshippedGlobal._refuse_use)


def _set_function_state(function: FunctionType, state: tuple[Callable[..., None], Any, list[bytes]]) -> None:
    """Stored queries refer to this function by its name."""
    set_state, function_state, names = state
    set_state(function, function_state)
    for name in map(bytes.decode, names):
        function.__globals__.setdefault(name, UnshippedGlobal(name))


def add_placeholders(function: FunctionType, reduction: tuple[Any, ...]) -> tuple[Any, ...]:
    """Return `reduction` of `function`, extended by a placeholder for each global that no pickled function names."""
    # Not as strings, which would count as names that the code may evaluate.
    names = [name.encode() for name in function.__globals__ if not name.startswith("__")]
    return *reduction[:2], (reduction[5], reduction[2], names), None, None, _set_function_state
