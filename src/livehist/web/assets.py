"""Bundles the front end. anywidget loads one module from a string, so it cannot resolve relative imports."""

import re
from graphlib import TopologicalSorter
from importlib.resources import files

_IMPORT_PATTERN = re.compile(r'^import \{[^}]*\} from "\./(\w+\.js)";$', re.MULTILINE)


def read_asset(name: str) -> str:
    return files("livehist.web").joinpath(f"static/{name}").read_text(encoding="utf-8")


def bundle_script(entry_name: str) -> str:
    """Concatenate the modules that `entry_name` imports and itself. Their top-level names must be distinct."""
    imports_by_name: dict[str, list[str]] = {}
    pending_names = [entry_name]
    while pending_names:
        if (name := pending_names.pop()) not in imports_by_name:
            imports_by_name[name] = _IMPORT_PATTERN.findall(read_asset(name))
            pending_names += imports_by_name[name]
    modules = [_IMPORT_PATTERN.sub("", read_asset(name)) for name in TopologicalSorter(imports_by_name).static_order()]
    return "\n".join(modules)
