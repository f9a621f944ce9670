"""The state of the client's process, outside the analysis's variables, on which a call of the analysis may depend."""

import ast
import decimal
import hashlib
import os
import pickle
import random
import re
import sys
import warnings
from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from types import FunctionType
from typing import Any

import numpy as np

from livehist.shipping.explicit_settings import ScriptCalls
from livehist.shipping.pickling import list_code_names

_DEFAULT_ERROR_MODES = {"divide": "warn", "over": "warn", "under": "ignore", "invalid": "warn"}
_DEFAULT_PRINT_OPTIONS = {
    "edgeitems": 3,
    "floatmode": "maxprec",
    "infstr": "inf",
    "legacy": False,
    "linewidth": 75,
    "nanstr": "nan",
    "precision": 8,
    "sign": "-",
    "suppress": False,
    "threshold": 1000,
}
_ARGUMENT_NAMES = frozenset({"argv", "parse_args", "parse_intermixed_args", "parse_known_args"})
_SECRET_OPTION = re.compile(r"--?[\w-]*(api.?key|passw|secret|token)", re.IGNORECASE)
_FILE_TIME_NAME = re.compile(rb"(get|st_)[cm]time")


def _list_warning_filters() -> list[tuple[str, str, str, str, int]]:
    """Return those for built-in categories, as arguments of `filterwarnings`."""
    return [
        (action, getattr(message, "pattern", ""), category.__name__, getattr(module, "pattern", module or ""), line)
        for action, message, category, module, line in warnings.filters
        if isinstance(category, type) and category.__module__ == "builtins"
    ]


def encode_call_settings(calls: ScriptCalls) -> str:
    """Return a literal of the settings of numpy, `decimal` and `warnings` that are not the defaults."""
    modes, options, context = np.geterr(), dict(np.get_printoptions()), decimal.getcontext()
    raises_warnings = any(item[0] == "error" for item in warnings.filters)
    settings = {
        "errors": {key: mode for key, mode in modes.items() if mode not in (_DEFAULT_ERROR_MODES[key], "call", "log")},
        "printing": {
            key: options[key]
            for key, default in _DEFAULT_PRINT_OPTIONS.items()
            if type(options[key]) in (bool, int, str) and options[key] != default
        },
        "decimal": {
            key: getattr(context, key)
            for key in ("prec", "rounding")
            if getattr(context, key) != getattr(decimal.DefaultContext, key)
        },
        # A test runner or the option -W also turns warnings into errors, but not for the analysis's sake.
        "warnings": _list_warning_filters()
        if raises_warnings and calls.has_call(warnings, "simplefilter", "filterwarnings")
        else [],
    }
    return repr(changed) if (changed := {name: value for name, value in settings.items() if value}) else ""


@contextmanager
def apply_call_settings(literal: str) -> Iterator[None]:
    """They apply only to the analysis, and not to the merging of its outputs."""
    settings = ast.literal_eval(literal)
    with ExitStack() as stack:
        stack.enter_context(np.errstate(**settings.get("errors", {})))
        stack.enter_context(np.printoptions(**settings.get("printing", {})))
        stack.enter_context(decimal.localcontext(**settings.get("decimal", {})))
        if filters := settings.get("warnings"):
            stack.enter_context(warnings.catch_warnings())
            warnings.resetwarnings()
            for action, message, category, module, line in reversed(filters):
                warnings.filterwarnings(action, message, vars(sys.modules["builtins"])[category], module, line)
        yield


def compute_generator_digests(calls: ScriptCalls) -> dict[str, bytes]:
    """Return a digest of the state of each global generator that the script seeds. Another is random in every run."""
    if calls.has_call_without_arguments("seed"):  # It takes entropy from the operating system.
        return {}
    states: dict[str, Any] = {}
    if calls.has_call(random, "seed"):
        states["random"] = random.getstate()
    if calls.has_call(np.random, "seed") and np.random.mtrand.get_bit_generator().seed_seq is None:
        states["numpy"] = np.random.get_state(legacy=False)
    return {name: hashlib.sha256(pickle.dumps(state, 5)).digest()[:16] for name, state in states.items()}


def list_arguments(functions: Iterable[FunctionType]) -> list[bytes]:
    """Return the command-line arguments if one of `functions` may read them. Credentials are replaced."""
    if not any(_ARGUMENT_NAMES.intersection(list_code_names(function.__code__)) for function in functions):
        return []
    arguments = []
    for previous, text in zip(["", *sys.argv[1:]], sys.argv[1:], strict=False):
        if _SECRET_OPTION.match(previous) and "=" not in previous and not text.startswith("-"):
            text = "withheld"
        elif _SECRET_OPTION.match(text) and "=" in text:
            text = f"{text.partition('=')[0]}=withheld"
        arguments.append(os.fsencode(text))
    return arguments


def read_file_times(paths: Mapping[str, Path], code: Iterable[bytes]) -> dict[bytes, tuple[int, int]]:
    """Return the modification and change time of each file, in nanoseconds, if `code` may ask for them."""
    times = {}
    for name, path in paths.items() if any(map(_FILE_TIME_NAME.search, code)) else ():
        with suppress(OSError):
            times[os.fsencode(name)] = (status := path.stat()).st_mtime_ns, status.st_ctime_ns
    return times
