"""A line that tells an analysis from others of the same name, for lists of queries."""

import dataclasses
import functools
import inspect
import os
import reprlib
import textwrap
from typing import Any

import xxhash

from livehist.model.queries import Code

MAX_DESCRIPTION_LENGTH = 200


def _list_parts(analysis: Any) -> list[str]:
    if isinstance(analysis, functools.partial):
        return _list_parts(analysis.func) + _list_parameters(analysis.keywords)
    if inspect.ismethod(analysis):
        return _list_parts(analysis.__self__)
    if inspect.isfunction(function := inspect.unwrap(analysis)):
        path = function.__code__.co_filename
        return [f"{os.path.basename(path)}:{function.__code__.co_firstlineno}" if os.path.isfile(path) else "cell"]
    fields = dataclasses.fields(analysis) if dataclasses.is_dataclass(analysis) else ()
    values = {field.name: getattr(analysis, field.name, None) for field in fields if field.repr}
    return [type(analysis).__name__, *_list_parameters(values)]


def _list_parameters(values: dict[str, Any]) -> list[str]:
    representer = reprlib.Repr()
    representer.maxstring = MAX_DESCRIPTION_LENGTH // 2
    return [
        f"{name}={representer.repr(value)}" for name, value in values.items() if isinstance(value, str | int | float)
    ]


def describe_source(analysis: Any, code: Code) -> str:
    """Return a short hash of `code`, where `analysis` is defined, and its scalar parameters."""
    version = xxhash.xxh32_hexdigest("".join(code.digests).encode())[:6]
    return textwrap.shorten(", ".join([f"code {version}", *_list_parts(analysis)]), MAX_DESCRIPTION_LENGTH)
