"""The durable `MemberState` of an etcd member, and the detection of a state directory that may be an old copy."""

import asyncio
import contextlib
import logging
import os
import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec

from livehist.errors import ProtocolError
from livehist.model.codec import check_format_version
from livehist.storage.etcd.admission import STATE_VERSION, MemberState, Phase
from livehist.system.checksum import compute_checksum
from livehist.system.durable_files import (
    create_directory,
    delete_temporary_files,
    sync_path,
    write_file,
    write_private_file,
)
from livehist.system.pinned_directory import check_pinned_directories

logger = logging.getLogger(__name__)

# A block-level restore preserves ctimes. It needs a reboot, which empties this tmpfs, or it leaves this tmpfs as it is.
VOLATILE_DIRECTORY = Path("/dev/shm")
_VOLATILE_PREFIX = "livehist-etcd-"
_VOLATILE_RETENTION_SECONDS = 7 * 86400


class _StateRecord(msgspec.Struct):
    """No program can set a file's ctime, so a copy of the marker file has another one.

    Two marker files alternate, so that a crash between touching one and writing the record leaves a matching pair.
    They are inside etcd's data directory, so that restoring only that directory is detected too.
    """

    state: MemberState
    marker_index: int
    marker_ctime_ns: int
    checksum: int | None = None  # Of `state`, since version 3.


def _hash_state(state: MemberState) -> int:
    return compute_checksum([msgspec.json.encode(state)])


class MemberStateFile:
    """`state` changes only after the new value is on disk. `is_copy` unless the disk is known to be the latest."""

    def __init__(self, directory: Path, name: str) -> None:
        self.state = MemberState(STATE_VERSION, name, disk_id=secrets.token_hex(16), cluster_id=None)
        self.is_copy = False
        self._path = directory / "state.json"
        self.data_directory = directory / "data"
        self._marker_index = 0
        self._executor = ThreadPoolExecutor(1, "etcd-state")  # keeps a cancelled write ahead of the next one
        create_directory(directory)
        delete_temporary_files(directory)
        self._load_record()
        _delete_expired_counters()

    async def update_state(self, **changes: Any) -> None:
        await asyncio.wrap_future(self._executor.submit(self._write_record, changes))

    def _get_marker_path(self, index: int) -> Path:
        return self.data_directory / f"marker-{index}"

    def _get_volatile_path(self, state: MemberState) -> Path:
        return VOLATILE_DIRECTORY / (_VOLATILE_PREFIX + state.disk_id)

    def _has_latest_counter(self, state: MemberState) -> bool:
        path = self._get_volatile_path(state)
        try:
            return path.lstat().st_uid == os.geteuid() and int(path.read_bytes()) <= state.counters.get(state.name, 0)
        except (OSError, ValueError):
            return False

    def _write_volatile_counter(self) -> None:
        path = self._get_volatile_path(self.state)
        try:
            write_private_file(path, b"%d" % self.state.counters.get(self.state.name, 0))
        except OSError:
            with contextlib.suppress(OSError):  # The next start then counts as one after a reboot.
                path.unlink()

    def _load_record(self) -> None:
        try:
            record = msgspec.json.decode(self._path.read_bytes(), type=_StateRecord)
        except FileNotFoundError:
            return
        except msgspec.DecodeError as error:
            logger.error("%s is corrupt: %s", self._path, error)
            return
        check_format_version(self._path, record.state.version, STATE_VERSION, oldest=1)
        if record.checksum not in (None, _hash_state(record.state)):
            logger.error("%s is corrupt: it does not match its checksum", self._path)
            return
        if record.state.name != self.state.name:
            raise ProtocolError(f"{self._path} belongs to member {record.state.name}, not to {self.state.name}")
        marker_path = self._get_marker_path(record.marker_index)
        is_copy = not marker_path.exists() or marker_path.stat().st_ctime_ns != record.marker_ctime_ns
        is_copy = is_copy or not self._has_latest_counter(record.state)
        # The original of an empty disk may have bootstrapped the cluster since, so the copy gets a new disk_id.
        if not is_copy or record.state.phase is not Phase.EMPTY:
            self.state, self.is_copy, self._marker_index = record.state, is_copy, record.marker_index

    def _write_record(self, changes: dict[str, Any]) -> None:
        check_pinned_directories()
        state = msgspec.structs.replace(self.state, version=STATE_VERSION, **changes)
        marker_index = 1 - self._marker_index
        marker_path = self._get_marker_path(marker_index)
        create_directory(self.data_directory)
        is_new_marker = not marker_path.exists()
        marker_path.touch()
        sync_path(marker_path)
        if is_new_marker:
            sync_path(self.data_directory)
        record = _StateRecord(state, marker_index, marker_path.stat().st_ctime_ns, _hash_state(state))
        write_file(self._path, [msgspec.json.encode(record)])
        self.state, self.is_copy, self._marker_index = state, False, marker_index
        self._write_volatile_counter()


def _delete_expired_counters() -> None:
    """Temporary clusters leave counters behind. A member that loses its counter starts as after a reboot."""
    for path in VOLATILE_DIRECTORY.glob(_VOLATILE_PREFIX + "*"):
        with contextlib.suppress(OSError):  # It may belong to another account.
            if path.lstat().st_mtime < time.time() - _VOLATILE_RETENTION_SECONDS:
                path.unlink()
