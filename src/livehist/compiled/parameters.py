"""Type checks for the scalar arguments of `fill`, `evaluate` and `FourVector` in compiled code."""

import inspect
from collections.abc import Sequence
from typing import Any, NamedTuple

from numba.core import errors, types
from numba.core.typing.templates import signature

from livehist.compiled.emitter import get_plain_type

_ACCEPTED_TYPES: dict[str, tuple[type, ...]] = {
    "float": (types.Float, types.Integer, types.Boolean),
    "integer": (types.Integer, types.Boolean),
    "string": (types.UnicodeType,),
}
_STORED_TYPES = {"float": types.float64, "integer": types.int64, "string": types.unicode_type}


class Parameter(NamedTuple):
    name: str
    kind: str  # "float", "integer" or "string"

    @property
    def stored_type(self) -> Any:
        return _STORED_TYPES[self.kind]

    def check_argument(self, function_name: str, argument_type: Any) -> None:
        if not isinstance(get_plain_type(argument_type), _ACCEPTED_TYPES[self.kind]):
            raise errors.TypingError(
                f"argument {self.name} of {function_name} must be one {self.kind}, not {argument_type}"
            )


def format_parameters(parameters: Sequence[Parameter]) -> str:
    return ", ".join(f"{name!r}: {kind}" for name, kind in parameters)


def create_signature(result_type: Any, positional: Sequence[Any], keywords: dict[str, Any]) -> Any:
    """Return a signature for which numba passes the keyword arguments in the order of `keywords`."""
    names = [*(f"_{index}" for index in range(len(positional))), *keywords]
    python_parameters = [inspect.Parameter(name, inspect.Parameter.POSITIONAL_OR_KEYWORD) for name in names]
    return signature(result_type, *positional, *keywords.values()).replace(pysig=inspect.Signature(python_parameters))


def bind_parameters(
    function_name: str, parameters: Sequence[Parameter], positional: Sequence[Any], keywords: Any, hint: str = ""
) -> tuple[list[Any], dict[str, Any]]:
    """Check the types of a call's arguments. Return those to convert them to, in the order of `parameters`."""
    keyword_types = {parameter.name: parameter.stored_type for parameter in parameters[len(positional) :]}
    if len(positional) + len(keywords) != len(parameters) or set(keyword_types) != set(keywords):
        names = ", ".join(parameter.name for parameter in parameters)
        raise errors.TypingError(f"{function_name} takes the arguments ({names}){hint}")
    for parameter, argument_type in zip(parameters, [*positional, *map(keywords.get, keyword_types)], strict=True):
        parameter.check_argument(function_name, argument_type)
    return [parameter.stored_type for parameter in parameters[: len(positional)]], keyword_types
