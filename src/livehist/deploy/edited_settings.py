"""Keeps an operator's edits of node.toml through a repeated `cluster init`."""

import logging
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from livehist.deploy.config import NodeConfig
from livehist.deploy.config_directory import hash_admin_token
from livehist.errors import InvalidRequestError

T = TypeVar("T", bound=NodeConfig)

logger = logging.getLogger(__name__)

# Without a record of what `init` generated, the keys that connect the nodes count as unedited, a difference in those
# that a topology can set is a conflict, and all others count as edited.
_CONNECTION_KEYS = {"master_addresses", "site", "site_names", "submaster_addresses"}
_TOPOLOGY_KEYS = {
    *("address", "listen_address", "metrics_host", "metrics_port", "external_etcd", "package_index"),
    *("state_directory", "storage_roots", "slot_count", "execution_log"),
}


def merge_edited_settings(path: Path, edited: T, previous: T | None, generated: T, is_token_new: bool) -> T:
    """Return `generated` with the changes that turned `previous` into `edited`, which is at `path`.

    `previous` is the earlier result of the topology, with the hash of its admin token, or None if it was not recorded.
    `is_token_new` means that this call has created the admin token, which then replaces an unrecorded one.
    """
    values: dict[str, Any] = {}
    for key in generated.__struct_fields__:
        edited_value, new_value = getattr(edited, key), getattr(generated, key)
        if previous is not None:
            old_value = getattr(previous, key)
            if key == "admin_token" and old_value == hash_admin_token(edited_value):
                old_value = edited_value
            elif key == "admin_token" and old_value == hash_admin_token(new_value):
                old_value = new_value
        elif key == "admin_token":
            old_value = edited_value if is_token_new else msgspec.UNSET
        elif key in _CONNECTION_KEYS:
            old_value = edited_value
            if edited_value != new_value:
                logger.warning("replacing %s = %r in %s; repeat the edit if it was one", key, edited_value, path)
        else:
            old_value = msgspec.UNSET if key in _TOPOLOGY_KEYS else new_value
        if key == "hidden_paths":
            values[key] = list(dict.fromkeys([*new_value, *edited_value]))
        elif edited_value in (old_value, new_value):
            values[key] = new_value
        elif new_value == old_value:
            values[key] = edited_value
        else:
            text = "the one in secrets/admin_token" if key == "admin_token" else msgspec.to_builtins(new_value)
            raise InvalidRequestError(
                f"{key} differs between {path} and the topology, and either may have changed. Make them equal: "
                f"the topology gives {text}"
            )
    return type(generated)(**values)
