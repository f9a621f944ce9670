"""Earlier versions of a node's configuration."""

from typing import Any

from livehist.model.files import ALL_USERS, is_url


def migrate_node_config(table: dict[str, Any]) -> None:
    """Bring the parsed TOML `table` from version 1, in which `format_version` is optional, to version 2.

    Every user could read every storage root.
    """
    if table.get("format_version", 1) != 1:
        return
    table["format_version"] = 2
    roots = table.get("storage_roots")
    for root in roots if isinstance(roots, list) else ():
        if isinstance(root, dict) and is_url(str(root.get("location"))):
            root.setdefault("readers", ALL_USERS)
