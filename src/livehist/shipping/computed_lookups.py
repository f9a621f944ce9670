"""The script's globals and classes that an analysis finds without naming them, and that a pickle therefore lacks."""

import functools
from collections.abc import Collection, Iterable
from types import CodeType, FunctionType
from typing import Any

from livehist.errors import InvalidRequestError
from livehist.shipping.bytecode import iter_code_objects, list_code_names, list_instructions
from livehist.shipping.local_modules import is_local_module


@functools.lru_cache(maxsize=8192)
def _list_code_strings(outer_code: CodeType) -> list[str]:
    constants = (item for code in iter_code_objects(outer_code) for item in code.co_consts)
    constants = (part for item in constants for part in (item if type(item) in (frozenset, tuple) else [item]))
    return [item for item in constants if type(item) is str and item.strip("_")]


def list_string_constants(function: FunctionType) -> list[str]:
    return [item for item in _list_code_strings(function.__code__) if item != function.__doc__]


def select_affixed_names(texts: list[str], names: Iterable[str]) -> set[str]:
    """Return those of `names` that have a prefix such as "cut_", or a suffix such as "_up", among `texts`."""
    prefixes = tuple(text for text in texts if text.endswith("_"))
    suffixes = tuple(text for text in texts if text.startswith("_"))
    names = names if prefixes or suffixes else ()
    return {name for name in names if name.startswith(prefixes) or name.endswith(suffixes)}


def check_script_lookups(functions: Iterable[FunctionType]) -> None:
    """An executor's `__main__` is its own, so it has none of the script's globals."""
    for function in functions:
        codes = iter_code_objects(function.__code__) if "modules" in list_code_names(function.__code__) else ()
        instructions = [item for code in codes for item in list_instructions(code)]
        for first, second, _, use in zip(*(instructions[offset:] for offset in range(4)), strict=False):
            name = function.__globals__.get("__name__") if second.argval == "__name__" else second.argval
            is_special = type(use.argval) is str and use.argval in ("__file__", "__name__", "__package__", "__spec__")
            if first.argval == "modules" and name == "__main__" and not is_special:
                raise InvalidRequestError(
                    f"the analysis was refused: {function.__qualname__} takes the script from sys.modules, which "
                    "has another on the workers. Use a dict, or move the function and those globals to a module"
                )


def _is_user_class(value: Any) -> bool:
    return issubclass(type(value), type) and (value.__module__ == "__main__" or is_local_module(value.__module__))


def list_subclasses(
    functions: Iterable[FunctionType], values: Iterable[Any], module_names: Collection[str]
) -> list[type]:
    """Return the descendants of the user's classes in `values` that no import creates, if `functions` ask for any."""
    if not any("__subclasses__" in list_code_names(function.__code__) for function in functions):
        return []
    classes, subclasses = list(filter(_is_user_class, values)), dict[type, None]()
    for base in classes:  # Grows by the subclasses.
        classes += (new_classes := [item for item in type.__subclasses__(base) if item not in subclasses])
        subclasses |= dict.fromkeys(new_classes)
    return [item for item in subclasses if _is_user_class(item) and item.__module__ not in module_names]
