"""What tells a query from others of the same name: the source of its analysis, and its submitter."""

import dataclasses
import functools
import inspect
import os
import reprlib
import secrets
import sys
import textwrap
from typing import Any

import xxhash

from livehist.model.queries import Code, Submitter

MAX_DESCRIPTION_LENGTH = 200

_PROCESS_TOKEN = secrets.token_hex(8)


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


def identify_submitter() -> Submitter:
    """An interactive prompt has no identity, and neither has a cell whose front end sends no cell ID."""
    program: object = None
    run: object = None
    if shell := "IPython" in sys.modules and sys.modules["IPython"].get_ipython():
        request = shell.get_parent() if hasattr(shell, "get_parent") else {}
        program, run = request.get("metadata", {}).get("cellId"), request.get("header", {}).get("msg_id")
    elif hasattr(sys.modules["__main__"], "__file__") and not sys.flags.interactive:
        program = os.getcwd(), sys.argv
    keys = (ascii(key).encode() for key in (program, (_PROCESS_TOKEN, run)))
    return Submitter(*map(xxhash.xxh64_hexdigest, keys)) if program else Submitter()
