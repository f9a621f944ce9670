"""Puts fast paths in front of other libraries' functions, under one off switch and only for tested versions."""

import functools
import importlib.metadata
import os
from collections.abc import Callable, Mapping
from contextlib import ExitStack
from typing import Any
from unittest import mock

Function = Callable[..., Any]

SWITCH_VARIABLE = "LIVEHIST_DISABLE_FAST_PATHS"
# The minor releases with which the differential tests pass.
TESTED_VERSIONS = {
    "awkward": ("2.14", "2.15", "2.16"),
    "boost-histogram": ("1.8",),
    "coffea": ("2026.5", "2026.7", "2026.9"),
    "correctionlib": ("2.7", "2.8", "2.9"),
    "hist": ("2.11", "2.12"),
    "numpy": ("2.4",),
    "vector": ("1.8", "1.9"),
}


class UnsupportedInputError(Exception):
    """The input is left to the library's own implementation, which also reports invalid input."""


def check_supported(condition: object) -> None:
    if not condition:
        raise UnsupportedInputError


def is_patching_enabled(*libraries: str) -> bool:
    return not os.environ.get(SWITCH_VARIABLE) and all(
        ".".join(importlib.metadata.version(name).split(".")[:2]) in TESTED_VERSIONS[name] for name in libraries
    )


def add_fallback(fast_path: Function, original: Function) -> Function:
    """Return a function that calls `fast_path`, and then `original` if that raises `UnsupportedInputError`."""

    @functools.wraps(original)
    def dispatch_call(*arguments: Any, **keywords: Any) -> Any:
        try:
            return fast_path(*arguments, **keywords)
        except UnsupportedInputError:
            pass  # Calling `original` here would chain this exception to the ones that it raises.
        return original(*arguments, **keywords)

    return dispatch_call


def replace_attributes(replacement_by_attribute: Mapping[tuple[Any, str], object]) -> ExitStack:
    """Replace each (owner, attribute name), which must exist. Closing the result restores the attributes."""
    restorations = ExitStack()
    for (owner, name), replacement in replacement_by_attribute.items():
        restorations.enter_context(mock.patch.object(owner, name, replacement))
    return restorations


def patch_attributes(fast_path_by_attribute: Mapping[tuple[Any, str], Function]) -> ExitStack:
    """Like `replace_attributes`, with the original function as the fallback of each fast path."""
    return replace_attributes({key: add_fallback(path, getattr(*key)) for key, path in fast_path_by_attribute.items()})
