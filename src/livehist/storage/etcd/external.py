"""A metadata store under a key prefix of an etcd cluster that the masters do not run."""

import asyncio
import logging
import re
import secrets
from collections.abc import Awaitable, Callable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple, Self

from livehist.errors import InvalidRequestError, UnavailableError
from livehist.storage.etcd.member import CURRENT_DISK_FILE_NAME
from livehist.storage.etcd.process import MAX_REQUEST_BYTES, MAX_TRANSACTION_OPERATIONS, check_patch_version
from livehist.storage.etcd.store import EtcdStore
from livehist.system.durable_files import write_file

logger = logging.getLogger(__name__)

_ID_KEY = "cluster/v1/id"
_MASTERS_KEY = "cluster/v1/masters"
_DISK_PREFIX = "cluster/v1/disks/"  # By address, each master's first and last `_Disk`.
_ELECTION_PREFIX = "election/"  # It is empty until a master has served.
_RETRY_INTERVAL_SECONDS = 2.0
_LIMIT_CHECK_TIMEOUT_SECONDS = 60.0  # The default one adapts to small requests.
_LIMIT_ERROR_PATTERN = re.compile("too many operations|larger than max|request is too large")


class _Disk(NamedTuple):
    """Each start is counted on the disk and then in etcd, so a copy has a lower `start_count` after the next one."""

    id: bytes
    start_count: int

    @classmethod
    def parse(cls, text: bytes) -> Self:
        """Version 1 has only the ID."""
        disk_id, _, count = text.partition(b":")
        return cls(disk_id, int(count) if count.isdigit() else 0)

    def encode(self) -> bytes:
        return b"%b:%d" % self

    def is_continued_by(self, disk: "_Disk | None") -> bool:
        return disk is not None and disk.id == self.id and disk.start_count >= self.start_count


class ExternalEtcdStore:
    """Implements `MetadataStore`, once `open` has returned.

    With empty or foreign metadata, a leader would delete every blob as unreferenced. So the metadata has a random ID,
    each master keeps a copy at `id_path`, and every transaction requires it. It also requires the record of the
    master's disk, which a start of that disk at another address deletes.
    """

    def __init__(self, store: EtcdStore, key_prefix: str, id_path: Path) -> None:
        self._store = store
        self._prefix = key_prefix.removesuffix("/") + "/"
        self._id_path = id_path
        self._disk_id_path = id_path.with_name(id_path.name + "-disk")
        self._override_path = id_path.with_name(CURRENT_DISK_FILE_NAME)
        self._id = self._read_id()
        self._disk_entries: dict[str, bytes] = {}

    async def open(
        self, master_addresses: Sequence[str], address: str, probe_master: Callable[[str], Awaitable[object]]
    ) -> None:
        """Wait for etcd. Raises `InvalidRequestError` if it is unsuitable or the keys are another cluster's.

        `probe_master` raises `UnavailableError` unless the master at an address has opened its store.
        """
        while True:
            try:
                version = re.findall(r"\d+", await self._store.get_version())
                check_patch_version("external_etcd", *map(int, version[:3]))
                await self._check_limits()
                return await self._claim_prefix(master_addresses, address, probe_master)
            except UnavailableError as error:
                logger.warning("waiting for external_etcd: %s", error)
            await asyncio.sleep(_RETRY_INTERVAL_SECONDS)

    async def get(self, key: str) -> bytes | None:
        return await self._store.get(self._prefix + key)

    async def get_prefix(self, prefix: str) -> dict[str, bytes]:
        entries = await self._store.get_prefix(self._prefix + prefix)
        return {key.removeprefix(self._prefix): value for key, value in entries.items()}

    async def transact(self, conditions: Mapping[str, bytes | None], writes: Mapping[str, bytes | None]) -> bool:
        conditions = {**conditions, **self._disk_entries, _ID_KEY: self._id}
        return await self._store.transact(self._add_prefix(conditions), self._add_prefix(writes))

    async def close(self) -> None:
        await self._store.close()

    def _read_id(self) -> bytes | None:
        return self._id_path.read_bytes() if self._id_path.exists() else None

    def _add_prefix(self, entries: Mapping[str, bytes | None]) -> dict[str, bytes | None]:
        return {self._prefix + key: value for key, value in entries.items()}

    async def _check_limits(self) -> None:
        """A transaction without writes is subject to the limits, but does not enter etcd's log."""
        try:
            for conditions in (
                dict.fromkeys(map(str, range(MAX_TRANSACTION_OPERATIONS))),
                {"0": bytes(MAX_REQUEST_BYTES)},
            ):
                await self._store.transact(self._add_prefix(conditions), {}, _LIMIT_CHECK_TIMEOUT_SECONDS)
        except UnavailableError as error:
            if not _LIMIT_ERROR_PATTERN.search(str(error)):
                raise
            raise InvalidRequestError(
                f"external_etcd must run with at least --max-txn-ops={MAX_TRANSACTION_OPERATIONS} and "
                f"--max-request-bytes={MAX_REQUEST_BYTES}: {error}"
            ) from error

    async def _claim_prefix(
        self, master_addresses: Sequence[str], address: str, probe_master: Callable[[str], Awaitable[object]]
    ) -> None:
        masters_entry = {_MASTERS_KEY: " ".join(master_addresses).encode()}
        self._id = self._read_id()  # The operator may have copied it while this master waited.
        if self._id is None:
            await self.transact({}, {_ID_KEY: secrets.token_hex(16).encode(), **masters_entry})
        stored_id = await self.get(_ID_KEY)
        if stored_id is None or self._id not in (None, stored_id):
            raise InvalidRequestError(
                f"key_prefix {self._prefix!r} of external_etcd does not have the metadata that {self._id_path} names; "
                f"correct endpoints and key_prefix, or delete {self._id_path.parent} to start an empty cluster"
            )
        stored_addresses = (await self.get(_MASTERS_KEY) or b"").decode().split()
        if set(stored_addresses).isdisjoint(master_addresses) and self._id is None:
            raise InvalidRequestError(f"key_prefix {self._prefix!r} belongs to the masters at {stored_addresses}")
        if self._id is None and len(master_addresses) == 1 and await self.get_prefix(_ELECTION_PREFIX):
            raise InvalidRequestError(
                f"{self._id_path} is missing, but key_prefix {self._prefix!r} has the records of this sole master; "
                f"mount or restore {self._id_path.parent}, or choose another key_prefix to start an empty cluster"
            )
        disk_entries = await self._identify_disk(master_addresses, address, address in stored_addresses, probe_master)
        if self._id is None:
            write_file(self._id_path, [stored_id])
        self._id = stored_id
        await self.transact({}, masters_entry | disk_entries)
        self._disk_entries = {key: value for key, value in disk_entries.items() if value}
        self._override_path.unlink(missing_ok=True)

    async def _identify_disk(
        self,
        master_addresses: Sequence[str],
        address: str,
        is_listed: bool,
        probe_master: Callable[[str], Awaitable[object]],
    ) -> dict[str, bytes | None]:
        """Return the changes of the disks' records, once this master may use its present disk."""
        disks_by_address = await self._read_disks(master_addresses)
        disk = _Disk.parse(self._disk_id_path.read_bytes()) if self._disk_id_path.exists() else None
        known_disks, deletions = disks_by_address.get(address, []), dict[str, bytes | None]()
        for old_address, disks in disks_by_address.items() if not (is_listed and known_disks) else ():
            if old_address not in master_addresses and disks and disks[-1].is_continued_by(disk):
                known_disks, deletions = disks, {_DISK_PREFIX + old_address: None}
        is_confirmed = self._override_path.exists()
        if disk and known_disks and not (is_listed or deletions or is_confirmed):
            raise UnavailableError(f"the other masters no longer list {address}; stop this one if it was replaced")
        is_first, is_last = (bool(known_disks) and known_disks[index].is_continued_by(disk) for index in (0, -1))
        is_upgraded = disk is None and (disks_by_address.get(address) == [] or not disks_by_address)
        if self._id is None or not (is_last or is_upgraded or is_confirmed):
            if len(master_addresses) == 1 and self._id is not None and any(disks_by_address.values()):
                raise InvalidRequestError(
                    f"{self._id_path.parent} is not the disk that this sole master has last used, or is an old copy. "
                    f"Use that disk, or create the file {self._override_path} to give up its later results"
                )
            # Once as many masters have had a disk as there are, a new address is that of a moved one.
            is_complete = len(disks_by_address) >= len(master_addresses)
            if address in (addresses := [item for item in master_addresses if is_complete or item in disks_by_address]):
                addresses.remove(address)
                # A return to the first disk needs one peer less, so that it does not wait for one that waits for it.
                peer_count = len(master_addresses) // 2 + (not is_first or self._id is None)
                await self._check_peers(addresses, peer_count, probe_master)
        new_disk = _Disk(secrets.token_hex(16).encode(), 0)
        if disk and (is_first or is_last):
            new_disk = _Disk(disk.id, disk.start_count + 1)
        try:
            write_file(self._disk_id_path, [new_disk.encode()])
            disk = new_disk
        except OSError as error:
            if self._id is None:
                raise
            logger.warning("cannot write %s; the next start tries again: %s", self._disk_id_path, error)
        if disk is None:  # That of an earlier release stays without an ID.
            return {}
        first_disk = known_disks[0] if known_disks and not is_first else disk
        return deletions | {_DISK_PREFIX + address: first_disk.encode() + b" " + disk.encode()}

    async def _read_disks(self, master_addresses: Sequence[str]) -> dict[str, list[_Disk]]:
        """Return them by address. The masters of an earlier release have had disks without IDs."""
        has_served = bool(await self.get_prefix(_ELECTION_PREFIX))  # A master records its disk before it serves.
        if not (entries := await self.get_prefix(_DISK_PREFIX)) and has_served:
            old_addresses = (await self.get(_MASTERS_KEY) or b"").decode().split()
            is_growing = len(old_addresses) < len(master_addresses)
            entries = {_DISK_PREFIX + item: b"" for item in master_addresses if item in old_addresses or not is_growing}
            await self.transact(dict.fromkeys(entries), entries)
        return {key.removeprefix(_DISK_PREFIX): list(map(_Disk.parse, value.split())) for key, value in entries.items()}

    async def _check_peers(
        self, peer_addresses: Sequence[str], min_count: int, probe_master: Callable[[str], Awaitable[object]]
    ) -> None:
        """A master with another disk needs `min_count` peers, or all, since mount points must not be a majority."""
        answer_count, failure_count = 0, 0
        for peer_address in peer_addresses:
            try:
                await probe_master(peer_address)
                if (answer_count := answer_count + 1) == min_count:
                    return
            except UnavailableError as error:
                if (failure_count := failure_count + 1) > len(peer_addresses) - min_count:
                    raise UnavailableError(
                        f"{self._id_path.parent} is not this master's last disk, so it needs its peer at "
                        f"{peer_address}. Mount the disk, or start that peer. If most disks are lost or old, copy "
                        f"{self._id_path.name} from an intact one, and create the file {self._override_path}: {error}"
                    ) from error
