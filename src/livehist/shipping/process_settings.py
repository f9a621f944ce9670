"""The state of the client's process, outside the analysis's variables, on which a call of the analysis may depend."""

import ast
import decimal
import itertools
import os
import re
import sys
import warnings
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any, cast

import numpy as np

from livehist.shipping.explicit_settings import ScriptCalls, get_script_namespace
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
_FILE_TIME_NAME = re.compile(rb"(get|st_)[cm]time")
_MANAGER_BY_NAME: dict[str, Any] = {"errors": np.errstate, "printing": np.printoptions, "decimal": decimal.localcontext}
# It ignores every warning. Its pattern distinguishes it from a filter that the import adds.
_IMPORT_FILTER = ("ignore", "(livehist)?", "builtins.Warning", "", 0)

# The arguments of `filterwarnings`, with the full name of the category.
_Filter = tuple[str, str, str, str, int]


class _NamedCategory(type):
    """Matches a warning's class by the names of its bases, which need neither an import nor a pickle."""

    def __subclasscheck__(cls, category: type) -> bool:
        return any(_get_full_name(base) == cls.__name__ for base in category.__mro__)


def _get_full_name(category: type) -> str:
    return category.__name__ if type(category) is _NamedCategory else f"{category.__module__}.{category.__name__}"


def _list_warning_filters() -> list[_Filter]:
    return [
        (action, getattr(message, "pattern", ""), _get_full_name(item), getattr(module, "pattern", module or ""), line)
        for action, message, category, module, line in warnings.filters
        for item in (category if isinstance(category, tuple) else [category])
    ]


def _prepend_filters(filters: Sequence[_Filter]) -> None:
    for action, message, category, module, line in reversed(filters):
        named_category: Any = _NamedCategory(category, (Warning,), {})
        warnings.filterwarnings(cast(Any, action), message, named_category, module, line)


def _read_values() -> dict[str, dict[str, Any]]:
    """Return the current settings, with the keys of `_MANAGER_BY_NAME`."""
    options, context = dict(np.get_printoptions()), decimal.getcontext()
    return {
        "errors": dict(np.geterr()),
        "printing": {key: options[key] for key in _DEFAULT_PRINT_OPTIONS},
        "decimal": {"prec": context.prec, "rounding": context.rounding},
    }


def encode_call_settings(calls: ScriptCalls) -> str:
    """Return a literal of the settings of numpy, `decimal` and `warnings` that are not the defaults."""
    modes, options, context_values = _read_values().values()
    has_error_filter = any(item[0] == "error" for item in warnings.filters)
    settings = {
        "errors": {key: mode for key, mode in modes.items() if mode not in (_DEFAULT_ERROR_MODES[key], "call", "log")},
        "printing": {
            key: options[key]
            for key, default in _DEFAULT_PRINT_OPTIONS.items()
            if type(options[key]) in (bool, int, str) and options[key] != default
        },
        "decimal": {key: item for key, item in context_values.items() if item != getattr(decimal.DefaultContext, key)},
        # A test runner or the option -W also turns warnings into errors, but not for the analysis's sake.
        "warnings": _list_warning_filters()
        if has_error_filter and calls.has_call(warnings, "simplefilter", "filterwarnings")
        else [],
    }
    return repr(changed) if (changed := {name: value for name, value in settings.items() if value}) else ""


class CallSettings:
    """Those of `encode_call_settings`. They apply only to the analysis, and not to the merging of its outputs."""

    def __init__(self, literal: str) -> None:
        self._literal = literal
        self.forget_imports()

    def forget_imports(self) -> None:
        """Return to the client's settings, for modules that will run again."""
        self._settings: dict[str, Any] = ast.literal_eval(self._literal) if self._literal else {}
        self._import_values: dict[tuple[str, str], Any] = {}
        self._import_filters: list[tuple[_Filter, object]] = []  # Each with its item of `warnings.filters`.

    def __bool__(self) -> bool:
        return bool(self._settings)

    @contextmanager
    def apply_settings(self) -> Iterator[None]:
        with ExitStack() as stack:
            for name in _MANAGER_BY_NAME.keys() & self._settings.keys():
                stack.enter_context(_MANAGER_BY_NAME[name](**self._settings[name]))
            if filters := self._settings.get("warnings"):
                stack.enter_context(warnings.catch_warnings())
                warnings.resetwarnings()
                _prepend_filters(filters)
            stack.callback(self._keep_lasting_settings)
            yield

    def _keep_lasting_settings(self) -> None:
        """Keep what this call's imports have set, unless a block around them, such as `errstate`, has undone it."""
        for (name, key), value in self._import_values.items():
            if _read_values()[name][key] == value:
                self._settings[name][key] = value
        if filters := [item for item, entry in self._import_filters if entry in warnings.filters]:
            self._settings["warnings"] = list(dict.fromkeys([*filters, *self._settings["warnings"]]))
        self._import_values, self._import_filters = {}, []

    @contextmanager
    def adopt_import_settings(self, is_shipped: bool) -> Iterator[None]:
        """Let what an import during a call sets override the client's settings, also in later calls.

        The import's warnings are ignored, since the client may have imported the module before it turned them into
        errors. For the same reason its filters count only if the module `is_shipped`, and so is new to the client.
        """
        earlier_values, filters = _read_values(), self._settings.get("warnings")
        if filters is None:
            yield
        else:
            with warnings.catch_warnings():
                _prepend_filters([_IMPORT_FILTER])
                yield
                new_filters = list(itertools.takewhile(_IMPORT_FILTER.__ne__, _list_warning_filters()))
            if is_shipped:
                _prepend_filters(new_filters)
                self._import_filters[:0] = zip(new_filters, warnings.filters, strict=False)
        for name, values in _read_values().items():
            changes = {(name, key): item for key, item in values.items() if item != earlier_values[name][key]}
            self._import_values |= changes if name in self._settings else {}


def has_arguments() -> bool:
    """Return whether the script has a command line of its own, unlike a notebook or a file of `livehist run`."""
    path = get_script_namespace().get("__file__")
    is_script = path and is_local_path("__main__", str(path)) and "livehist.cli.main" not in sys.modules
    return bool(is_script and sys.argv[1:])


def read_file_times(paths: Mapping[str, Path], code: Iterable[bytes]) -> dict[bytes, tuple[int, int]]:
    """Return the modification and change time of each file, in nanoseconds, if `code` may ask for them."""
    times = {}
    for name, path in paths.items() if any(map(_FILE_TIME_NAME.search, code)) else ():
        with suppress(OSError):
            times[os.fsencode(name)] = (status := path.stat()).st_mtime_ns, status.st_ctime_ns
    return times
