"""The environment variables of an analysis: those that its query declares, and neither the client's nor the worker's.

The client also sends the names of its other variables, without their values. Reading one of those fails the query,
since a default value would silently give another result than the same code on the client.
"""

import hashlib
import os
import re
import sys
import tempfile
import time
import traceback
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from types import CodeType, FrameType

from msgspec import Struct
from msgspec.structs import replace

from livehist.environment.library_patches import SWITCH_VARIABLE
from livehist.environment.profile import build_profile_environment
from livehist.errors import InvalidRequestError
from livehist.executor.failures import AnalysisRefusedError
from livehist.model.codec import encode
from livehist.model.queries import Code
from livehist.shipping.local_modules import get_module_name, is_local_path

# None declares a variable as unset.
Variables = Mapping[str, str | None]

MAX_ENVIRONMENT_BYTES = 1 << 20

# They locate the node's installation, so an executor keeps its node's values.
_INSTALLATION_VARIABLES = (
    "HOME",
    "LD_LIBRARY_PATH",
    "PATH",
    "PYTHONHOME",
    "PYTHONNOUSERSITE",
    "PYTHONPATH",
    "PYTHONUSERBASE",
)
_CACHE_VARIABLES = ("PYTHONDONTWRITEBYTECODE", "PYTHONPYCACHEPREFIX", "TMPDIR", "XDG_CACHE_HOME")
SCRATCH_VARIABLES = ("TMPDIR", "XDG_CACHE_HOME", "XDG_CONFIG_HOME")
# Libraries read these to adapt to a terminal or machine. The client's values do not apply to an executor.
_MACHINE_VARIABLE = re.compile(
    r"(CONDA|CUDA|DBUS|IPY|JPY|JUPYTER|KMP|LC|LD|MKL|MPL|NPY|NUMBA|NUMEXPR|OMP|OPENBLAS|PIP|PYDEVD|PYTEST|SSH|UV|VSCODE"
    r"|XDG)_.*|(MPL|PYTHON|TERM|VIRTUAL_ENV).*|.*(COLOR|DISPLAY|PAGER|_CA_|_CERT|_PROXY|_proxy).*"
    r"|CC|CI|COLUMNS|CXX|EDITOR|HOSTNAME|LANGUAGE|LINES|LOGNAME|PWD|SHELL|TEMP|TMP|USER|USERNAME|_"
)
# Modules that access the environment on behalf of their caller.
_ACCESSOR_MODULES = frozenset({__name__, "collections", "collections.abc", "os", "posixpath", "string"})


class QueryEnvironment(Struct, frozen=True):
    """The artifact that `Code.environment_digest` names. `withheld_names` are the client's undeclared variables.

    The top level of `imported_modules` may read those: the client has run it too, and ships the globals that differ.
    """

    variables: dict[bytes, bytes] = {}
    withheld_names: list[bytes] = []
    imported_modules: list[str] = []


def _check_variables(variables: Variables) -> None:
    if not isinstance(variables, Mapping):
        raise InvalidRequestError(f"environment must be a mapping of names to values, not {type(variables).__name__}")
    profile_variables = build_profile_environment()
    for name, value in variables.items():
        if not isinstance(name, str) or not re.fullmatch(r"[^=\0]+", name):
            raise InvalidRequestError(f"environment has the invalid variable name {name!r}")
        if value is not None and (not isinstance(value, str) or "\0" in value):
            raise InvalidRequestError(f"environment[{name!r}] must be None or a string without null characters")
        if profile_variables.get(name, value) != value:
            raise InvalidRequestError(f"the numeric profile fixes environment[{name!r}] at {profile_variables[name]!r}")


def attach_environment(
    code: Code, artifacts: dict[str, bytes], variables: Variables | None
) -> tuple[Code, dict[str, bytes]]:
    """On the client, return `code` and `artifacts` with the `QueryEnvironment` that declares `variables`."""
    _check_variables(variables := {} if variables is None else variables)
    environment = QueryEnvironment(
        {os.fsencode(name): os.fsencode(value) for name, value in sorted(variables.items()) if value is not None},
        sorted(map(os.fsencode, os.environ.keys() - variables.keys())),
        sorted(sys.modules.keys() & {get_module_name(path) for path, _ in code.files if path.endswith(".py")}),
    )
    if len(content := encode(environment)) > MAX_ENVIRONMENT_BYTES:
        raise InvalidRequestError(f"environment has {len(content)} bytes; the limit is {MAX_ENVIRONMENT_BYTES}")
    digest = hashlib.sha256(content).hexdigest()
    return replace(code, environment_digest=digest), artifacts | {digest: content}


def _build_base_environment(*inherited_names: str) -> dict[str, str]:
    names = (*_INSTALLATION_VARIABLES, SWITCH_VARIABLE, *inherited_names)
    inherited = {name: os.environ[name] for name in names if name in os.environ}
    return inherited | build_profile_environment() | {"LANG": "C.UTF-8", "TZ": "UTC"}


def build_template_environment() -> dict[str, str]:
    """Return the template's variables. They stay in its executors' memory and in /proc/self/environ."""
    return _build_base_environment(*_CACHE_VARIABLES)


def _iter_strings(constant: object) -> Iterator[str]:
    if isinstance(constant, str):
        yield constant
    elif isinstance(constant, CodeType | tuple | frozenset):
        for item in constant.co_consts if isinstance(constant, CodeType) else constant:
            yield from _iter_strings(item)


def _get_frame_module(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__"))


def _is_user_frame(frame: FrameType) -> bool:
    filename = frame.f_code.co_filename
    return not filename.startswith("<frozen ") and is_local_path(_get_frame_module(frame), filename)


def _iter_calling_frames() -> Iterator[FrameType]:
    frames = traceback.walk_stack(sys._getframe(1))
    return (frame for frame, _ in frames if _get_frame_module(frame) not in _ACCESSOR_MODULES)


class EnvironmentGuard:
    """Replaces this executor's variables with those of `environment`, and detects reads of the withheld ones."""

    def __init__(self, environment: QueryEnvironment) -> None:
        base_environment = _build_base_environment("NUMBA_CACHE_DIR")
        os.environ.clear()
        os.environ.update(base_environment | dict.fromkeys(SCRATCH_VARIABLES, tempfile.gettempdir()))
        os.environb.update(environment.variables)
        time.tzset()
        self._withheld_names = set(map(os.fsdecode, environment.withheld_names)) - os.environ.keys()
        self._imported_modules = environment.imported_modules
        self._error: AnalysisRefusedError | None = None
        guard = self

        class GuardedEnviron(os._Environ):  # type: ignore[type-arg]
            def __getitem__(self, name: str | bytes) -> object:
                try:
                    return super().__getitem__(name)
                except KeyError:
                    guard._check_lookup(os.fsdecode(name))
                    raise

            def __iter__(self) -> Iterator[object]:
                guard._check_iteration()
                return super().__iter__()

        # The objects keep their identity, since libraries hold references to them.
        os.environ.__class__ = os.environb.__class__ = GuardedEnviron

    @contextmanager
    def check_reads(self) -> Iterator[None]:
        """Raise `AnalysisRefusedError` if the block read a withheld variable, even if the analysis caught it."""
        yield
        if self._error is not None:
            raise self._error

    def _check_lookup(self, name: str) -> None:
        if name not in self._withheld_names or (frame := next(_iter_calling_frames(), None)) is None:
            return
        if _is_user_frame(frame):
            is_allowed = self._is_repeating_client_import()
        else:
            package = _get_frame_module(frame).partition(".")[0]
            is_allowed = package in ("livehist", *sys.stdlib_module_names) or bool(_MACHINE_VARIABLE.fullmatch(name))
        if not is_allowed:
            self._refuse_variable(name)

    def _check_iteration(self) -> None:
        """A lookup in a copy is undetectable, so refuse a name, or a prefix such as "CUT_", in the copier's code."""
        frame = next(_iter_calling_frames(), None)
        if frame is not None and _is_user_frame(frame) and not self._is_repeating_client_import():
            strings = set(_iter_strings(frame.f_code)) - {"_"}
            prefixes = tuple(string for string in strings if string.endswith("_") and string.strip("_"))
            for name in sorted(self._withheld_names):
                if name in strings or name.startswith(prefixes):
                    self._refuse_variable(name)

    def _is_repeating_client_import(self) -> bool:
        frame = next((frame for frame in _iter_calling_frames() if frame.f_code.co_name == "<module>"), None)
        return frame is not None and _get_frame_module(frame) in self._imported_modules

    def _refuse_variable(self, name: str) -> None:
        self._error = AnalysisRefusedError(
            f"the environment variable {name} is set on the client, but the query does not declare it. Pass "
            f"environment={{{name!r}: os.environ[{name!r}]}} (--env {name}) to send it, "
            f"or environment={{{name!r}: None}} (--unset-env {name}) to leave it unset."
        )
        raise self._error from None
