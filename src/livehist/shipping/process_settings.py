"""The state of the client's process, outside the analysis's variables, on which a call of the analysis may depend."""

import ast
import decimal
import enum
import os
import sys
import warnings
from collections.abc import Container, Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np

from livehist.shipping.explicit_settings import ScriptCalls, get_script_namespace
from livehist.shipping.library_settings import is_literal
from livehist.shipping.local_modules import is_local_path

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
_FILE_TIME_NAMES = (b"getctime", b"getmtime", b"st_ctime", b"st_mtime")


class _NamedCategory(type):
    """Matches a warning's class by the names of its bases, which need neither an import nor a pickle."""

    def __subclasscheck__(cls, category: type) -> bool:
        return any(_get_full_name(base) == cls.__name__ for base in category.__mro__)


def _get_full_name(category: type) -> str:
    return f"{category.__module__}.{category.__name__}"


def _list_warning_filters() -> list[tuple[str, str, str, str, int]]:
    """Return the arguments of `filterwarnings`, with the full name of each category."""
    return [
        (action, getattr(message, "pattern", ""), _get_full_name(item), getattr(module, "pattern", module or ""), line)
        for action, message, category, module, line in warnings.filters
        for item in (category if isinstance(category, tuple) else [category])
    ]


def _list_plot_settings() -> dict[str, Any]:
    """Return the changed `rcParams`, except the backend. matplotlib parses the text of those without a literal."""
    if (matplotlib := sys.modules.get("matplotlib")) is None:
        return {}
    values, defaults = dict(dict.items(matplotlib.rcParams)), dict(dict.items(matplotlib.rcParamsDefault))
    changes = {key: value for key, value in values.items() if key != "backend" and value != defaults.get(key)}
    changes = {key: value.value if isinstance(value, enum.Enum) else value for key, value in changes.items()}
    return {
        key: value if is_literal(value) else repr(value)
        for key, value in changes.items()
        if is_literal(value) or key == "axes.prop_cycle"
    }


def encode_call_settings(calls: ScriptCalls, libraries: Container[str]) -> str:
    """Return a literal of the settings of numpy, `decimal`, `warnings` and matplotlib that are not the defaults."""
    modes, options, context = np.geterr(), dict(np.get_printoptions()), decimal.getcontext()
    has_error_filter = any(item[0] == "error" for item in warnings.filters)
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
        "plotting": _list_plot_settings() if "matplotlib" in libraries else {},
        # A test runner or the option -W also turns warnings into errors, but not for the analysis's sake.
        "warnings": _list_warning_filters()
        if has_error_filter and calls.has_call(warnings, "simplefilter", "filterwarnings")
        else [],
    }
    return repr(changed) if (changed := {name: value for name, value in settings.items() if value}) else ""


def raises_warnings(literal: str) -> bool:
    return bool(literal) and "warnings" in ast.literal_eval(literal)


@contextmanager
def _apply_plot_settings(values: Mapping[str, Any]) -> Iterator[None]:
    import matplotlib

    with matplotlib.rc_context():
        for key, value in values.items():
            with suppress(KeyError, ValueError):  # The worker's version of matplotlib lacks the setting.
                matplotlib.rcParams[key] = value  # type: ignore[index]
        yield


@contextmanager
def apply_call_settings(literal: str) -> Iterator[None]:
    """They apply only to the analysis, and not to the merging of its outputs."""
    settings = ast.literal_eval(literal)
    with ExitStack() as stack:
        managers: dict[str, Any] = {"errors": np.errstate, "printing": np.printoptions, "decimal": decimal.localcontext}
        for name in managers.keys() & settings.keys():
            stack.enter_context(managers[name](**settings[name]))
        if "plotting" in settings:
            stack.enter_context(_apply_plot_settings(settings["plotting"]))
        if filters := settings.get("warnings"):
            stack.enter_context(warnings.catch_warnings())
            warnings.resetwarnings()
            for action, message, category, module, line in reversed(filters):
                named_category: Any = _NamedCategory(category, (Warning,), {})
                warnings.filterwarnings(action, message, named_category, module, line)
        yield


def has_arguments() -> bool:
    """Return whether the script has a command line of its own, unlike a notebook or a file of `livehist run`."""
    path = get_script_namespace().get("__file__")
    is_script = path and is_local_path("__main__", str(path)) and "livehist.cli.main" not in sys.modules
    return bool(is_script and sys.argv[1:])


def read_file_times(paths: Mapping[str, Path], code: Iterable[bytes]) -> dict[bytes, tuple[int, int]]:
    """Return the modification and change time of each file, in nanoseconds, if `code` may ask for them."""
    times = {}
    for name, path in paths.items() if any(name in text for text in code for name in _FILE_TIME_NAMES) else ():
        with suppress(OSError):
            times[os.fsencode(name)] = (status := path.stat()).st_mtime_ns, status.st_ctime_ns
    return times
