"""A `FilesetEntry` of an earlier release also has its data set's name, and the paths of its files."""

import posixpath
from collections.abc import Mapping
from typing import Any


def build_name_items(attributes: Mapping[str, Any], logical_name: str | None) -> dict[str, str]:
    """Return the metadata items "dataset" and "filename". Without those `attributes`, the latter is `logical_name`."""
    items = {"dataset": attributes["name"]} if "name" in attributes else {}
    return items if logical_name is None else items | {"filename": _find_path(attributes, logical_name)}


def _find_path(attributes: Mapping[str, Any], logical_name: str) -> str:
    if (paths_by_base_name := attributes.get("_paths_by_base_name")) is not None:
        paths = paths_by_base_name.get(posixpath.basename(logical_name), [])
        return next((path for path in paths if f"/{path}".endswith(f"/{logical_name}")), logical_name)
    return str(attributes.get("_path_by_name", {}).get(logical_name, attributes.get("_prefix", "") + logical_name))
