"""What a node keeps of its leaders: the cluster ID of the first one, and the term token of the last."""

import asyncio
import logging
from pathlib import Path

import msgspec

from livehist.model.codec import check_format_version
from livehist.model.control_messages import CLUSTER_ID_FILE_NAME, Directive
from livehist.system.checksum import compute_checksum
from livehist.system.durable_files import write_private_file
from livehist.tasks import TaskSet

FORMAT_VERSION = 2  # Version 1 has no `checksum`.

logger = logging.getLogger(__name__)


class ClusterIdentity(msgspec.Struct, frozen=True):
    """The defaults are those of a node that has never attached."""

    cluster_id: str = ""
    term_token: str = ""

    def adopt_term(self, cluster_id: str, term_token: str) -> "ClusterIdentity":
        """Only an absent ID, or the prefix that one release gave all upgraded clusters, is replaced."""
        is_extension = cluster_id.startswith(self.cluster_id)
        return ClusterIdentity(
            cluster_id=cluster_id if is_extension else self.cluster_id, term_token=term_token or self.term_token
        )


class _IdentityRecord(ClusterIdentity, frozen=True):
    format_version: int = FORMAT_VERSION
    checksum: int | None = None


def _hash_identity(identity: ClusterIdentity) -> int:
    return compute_checksum([f"{identity.cluster_id} {identity.term_token}".encode()])


class IdentityFile:
    """Holds a node's `identity`, and stores it in `state_directory` unless that is None."""

    def __init__(self, state_directory: Path | None = None) -> None:
        self._path = state_directory and state_directory / CLUSTER_ID_FILE_NAME
        self._write_lock = asyncio.Lock()
        self.identity = _read_identity(self._path) if self._path else ClusterIdentity()

    def adopt_directive(self, directive: Directive, tasks: TaskSet) -> None:
        if (identity := self.identity.adopt_term(directive.cluster_id, directive.term_token)) != self.identity:
            self.identity = identity
            if self._path:
                tasks.spawn(self._write_identity(self._path))

    async def _write_identity(self, path: Path) -> None:
        """A node with a full disk must still work, and tries again in the next term."""
        try:
            async with self._write_lock:
                identity = self.identity
                record = _IdentityRecord(identity.cluster_id, identity.term_token, checksum=_hash_identity(identity))
                await asyncio.to_thread(write_private_file, path, msgspec.json.encode(record))
        except OSError as error:
            logger.error("cannot write %s: %s", path, error)


def _read_identity(path: Path) -> ClusterIdentity:
    try:
        record = msgspec.json.decode(path.read_bytes(), type=_IdentityRecord)
        if record.format_version == FORMAT_VERSION and record.checksum != _hash_identity(record):
            raise ValueError("it does not match its checksum")
    except FileNotFoundError:
        return ClusterIdentity()
    except (msgspec.DecodeError, ValueError) as error:
        logger.warning("%s is corrupt, so this node adopts the ID of the next leader: %s", path, error)
        return ClusterIdentity()
    check_format_version(path, record.format_version, FORMAT_VERSION, oldest=1)
    return ClusterIdentity(record.cluster_id, record.term_token)
