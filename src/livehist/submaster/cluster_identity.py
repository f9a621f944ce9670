"""What a sub-master keeps of its leaders: the cluster ID of the first one, and the term token of the last."""

import logging
from pathlib import Path

import msgspec

from livehist.model.codec import check_format_version
from livehist.model.control_messages import CLUSTER_ID_FILE_NAME
from livehist.system.durable_files import write_private_file

FORMAT_VERSION = 1

logger = logging.getLogger(__name__)


class ClusterIdentity(msgspec.Struct, frozen=True):
    """The defaults are those of a sub-master that has never attached."""

    format_version: int = FORMAT_VERSION
    cluster_id: str = ""
    term_token: str = ""

    def adopt_term(self, cluster_id: str, term_token: str) -> "ClusterIdentity":
        """Only an absent ID, or the prefix that one release gave all upgraded clusters, is replaced."""
        is_extension = cluster_id.startswith(self.cluster_id)
        return ClusterIdentity(cluster_id=cluster_id if is_extension else self.cluster_id, term_token=term_token)


def load_identity(state_directory: Path) -> ClusterIdentity:
    path = state_directory / CLUSTER_ID_FILE_NAME
    try:
        identity = msgspec.json.decode(path.read_bytes(), type=ClusterIdentity)
    except FileNotFoundError:
        return ClusterIdentity()
    except msgspec.DecodeError as error:
        logger.warning("%s is corrupt, so this node adopts the ID of the next leader: %s", path, error)
        return ClusterIdentity()
    check_format_version(path, identity.format_version, FORMAT_VERSION)
    return identity


def save_identity(state_directory: Path, identity: ClusterIdentity) -> None:
    """A node with a full disk must still work, and tries again in the next term."""
    path = state_directory / CLUSTER_ID_FILE_NAME
    try:
        write_private_file(path, msgspec.json.encode(identity))
    except OSError as error:
        logger.error("cannot write %s: %s", path, error)
