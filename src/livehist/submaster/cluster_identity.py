"""The ID of the cluster that a sub-master belongs to. It adopts that of the first leader that it attaches to."""

import logging
from pathlib import Path

import msgspec

from livehist.model.codec import check_format_version
from livehist.model.control_messages import CLUSTER_ID_FILE_NAME
from livehist.system.durable_files import write_private_file

FORMAT_VERSION = 1

logger = logging.getLogger(__name__)


class _IdentityRecord(msgspec.Struct, frozen=True):
    format_version: int
    cluster_id: str


def load_cluster_id(state_directory: Path) -> str:
    """Return an empty string if the sub-master has none yet."""
    path = state_directory / CLUSTER_ID_FILE_NAME
    try:
        record = msgspec.json.decode(path.read_bytes(), type=_IdentityRecord)
    except FileNotFoundError:
        return ""
    except msgspec.DecodeError as error:
        logger.warning("%s is corrupt, so this node adopts the ID of the next leader: %s", path, error)
        return ""
    check_format_version(path, record.format_version, FORMAT_VERSION)
    return record.cluster_id


def save_cluster_id(state_directory: Path, cluster_id: str) -> None:
    """A node with a full disk must still work, and tries again after its next start."""
    path = state_directory / CLUSTER_ID_FILE_NAME
    try:
        write_private_file(path, msgspec.json.encode(_IdentityRecord(FORMAT_VERSION, cluster_id)))
    except OSError as error:
        logger.error("cannot write %s: %s", path, error)
