"""The installed packages that a script configures by a call, such as `library.set_year(2018)`.

Repeating the call would need its arguments, its order and the branch that ran. A package in pure Python is instead
shipped like the user's own modules, whose changes a second import shows.
"""

import sys
from collections.abc import Container, Iterable
from contextlib import suppress
from types import FunctionType, ModuleType
from typing import Any

from livehist.environment.profile import get_profile
from livehist.shipping.bytecode import NAME_OPCODES, list_instructions
from livehist.shipping.explicit_settings import Setting, resolve_callee
from livehist.shipping.library_settings import MODIFYING_METHODS
from livehist.shipping.local_modules import has_shared_libraries, is_local_path
from livehist.shipping.pickling import AnalysisPickler

# livehist itself imports these, or a template does, so a shipped copy would not replace them.
_PRELOADED_NAMES = frozenset({"boost_histogram", "dask", "fsspec", "matplotlib", "mplhep", "pandas", "rich", "tqdm"})
# Like `logging`, they are configured with the client's files, streams and figures, and change no result.
_OUTPUT_NAMES = frozenset({"loguru", "seaborn", "structlog"})


def _modifies_package(function: FunctionType, owner: Any, modules: list[ModuleType]) -> bool:
    """Return whether `function` assigns a global, or modifies something and has a global object to modify."""
    instructions = list_instructions(function.__code__)
    if any(item.opname == "STORE_GLOBAL" for item in instructions):
        return True
    objects = [function.__globals__.get(item.argval) for item in instructions if item.opname == "LOAD_GLOBAL"]
    objects = [item for item in objects if not callable(item) and not isinstance(item, ModuleType)]
    objects += [owner] if any(item is owner for module in modules for item in vars(module).values()) else []
    has_state = any(isinstance(item, dict | list | set) or hasattr(item, "__dict__") for item in objects)
    is_modification = (
        item.opname in ("STORE_ATTR", "STORE_SUBSCR")
        or (item.opcode in NAME_OPCODES and item.argval in MODIFYING_METHODS)
        for item in instructions
    )
    return has_state and any(is_modification)


def list_configured_packages(
    settings: Iterable[Setting], namespaces: list[dict[str, Any]], pickler: AnalysisPickler, libraries: Container[str]
) -> list[str]:
    """Return those of `libraries` to which the script makes a call that modifies them, and discards its result."""
    analysis_scopes, names = {function.__qualname__ for function in pickler.functions}, set()
    for setting in settings:
        if not setting.is_statement or setting.scope in analysis_scopes:
            continue
        with suppress(AttributeError):
            function, owner = resolve_callee(setting, namespaces)
            name = str(function.__module__).partition(".")[0]
            is_shared = name in {*_PRELOADED_NAMES, *_OUTPUT_NAMES, *get_profile(), *sys.stdlib_module_names}
            if type(function) is not FunctionType or name not in libraries or is_shared:
                continue
            modules = [module for key, module in sys.modules.copy().items() if key.partition(".")[0] == name]
            owner = None if isinstance(owner, ModuleType) else owner
            is_installed = not is_local_path(name, function.__code__.co_filename)
            if is_installed and _modifies_package(function, owner, modules) and not has_shared_libraries(name):
                names.add(name)
    return sorted(names)
