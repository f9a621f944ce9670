"""Placeholders for variables that were not shipped. Without them, a default for a computed name would hide that."""

import functools
import sys
import traceback
from collections.abc import Callable
from types import FunctionType, ModuleType
from typing import Any, ClassVar, NoReturn

from livehist.errors import InvalidRequestError
from livehist.shipping.local_modules import is_local_path

_UNARY_OPERATORS = "array bool call contains float format getitem hash index int iter len neg str"
_BINARY_OPERATORS = "add and eq ge gt le lt mod mul ne or pow sub truediv"


def _raise_error(message: str) -> NoReturn:
    raise InvalidRequestError(message)


class WithheldValue:
    """Any use calls `refuse_analysis`, which an executor replaces by one that fails the query even if it is caught."""

    __livehist_shared__ = True
    refuse_analysis: ClassVar[Callable[[str], NoReturn]] = _raise_error
    _name, _type_path = "a module's variable", ("", "")  # For stored queries that lack them.

    def __init__(self, name: str, type_path: tuple[str, str] = _type_path) -> None:
        """`type_path` is from `get_type_path`."""
        self._name, self._type_path = name, type_path

    def __reduce__(self) -> tuple[Any, ...]:
        return WithheldValue, (self._name, self._type_path)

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

    def __repr__(self) -> str:
        return self._refuse_use() if _is_called_by_user() else f"<withheld {self._name}>"

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """`isinstance` reads it, so a search among a module's variables finds the same ones as on the client."""
        if not _is_called_by_user():
            return WithheldValue
        module_name, name = self._type_path
        value_type = getattr(sys.modules.get(module_name), name, None)
        return value_type if isinstance(value_type, type) else self._refuse_use()


def get_type_path(value: Any) -> tuple[str, str]:
    """Unlike the type itself, its name adds no module to a bundle."""
    if type(value) in (FunctionType, ModuleType):
        return "types", f"{type(value).__name__.title()}Type"
    return type(value).__module__, type(value).__qualname__


def _is_called_by_user() -> bool:
    for frame, _ in traceback.walk_stack(sys._getframe(2)):
        if (name := str(frame.f_globals.get("__name__"))).partition(".")[0] not in sys.stdlib_module_names:
            return is_local_path(name, frame.f_code.co_filename)
    return False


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
