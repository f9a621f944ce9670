"""A metadata store under a key prefix of an etcd cluster that the masters do not run."""

import asyncio
import logging
import re
import secrets
from collections.abc import Awaitable, Callable, Mapping, Sequence, Set
from pathlib import Path

from livehist.errors import InvalidRequestError, UnavailableError
from livehist.storage.etcd.process import MAX_REQUEST_BYTES, MAX_TRANSACTION_OPERATIONS, check_patch_version
from livehist.storage.etcd.store import EtcdStore
from livehist.system.durable_files import write_file

logger = logging.getLogger(__name__)

_ID_KEY = "cluster/v1/id"
_MASTERS_KEY = "cluster/v1/masters"
_DISK_PREFIX = "cluster/v1/disks/"  # By address, the random IDs of each master's first and last disk.
_ELECTION_PREFIX = "election/"  # It is empty until a master has served.
_RETRY_INTERVAL_SECONDS = 2.0
_LIMIT_ERROR_PATTERN = re.compile("too many operations|larger than max|request is too large")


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
        self._id = id_path.read_bytes() if id_path.exists() else None
        self._disk_entry: dict[str, bytes] = {}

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
        conditions = {**conditions, **self._disk_entry, _ID_KEY: self._id}
        return await self._store.transact(self._add_prefix(conditions), self._add_prefix(writes))

    async def close(self) -> None:
        await self._store.close()

    def _add_prefix(self, entries: Mapping[str, bytes | None]) -> dict[str, bytes | None]:
        return {self._prefix + key: value for key, value in entries.items()}

    async def _check_limits(self) -> None:
        """A transaction without writes is subject to the limits, but does not enter etcd's log."""
        try:
            await self.transact(dict.fromkeys(map(str, range(MAX_TRANSACTION_OPERATIONS - 1))), {})
            await self.transact({"0": bytes(MAX_REQUEST_BYTES)}, {})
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
        disk_entry = await self._identify_disk(master_addresses, address, probe_master)
        if self._id is None:
            write_file(self._id_path, [stored_id])
        self._id = stored_id
        await self.transact({}, masters_entry | disk_entry)
        self._disk_entry = disk_entry

    async def _identify_disk(
        self, master_addresses: Sequence[str], address: str, probe_master: Callable[[str], Awaitable[object]]
    ) -> dict[str, bytes]:
        """Return the new record of this master's disks, once it may use the present one."""
        ids_by_address = await self._read_disk_ids(master_addresses)
        disk_id = self._disk_id_path.read_bytes() if self._disk_id_path.exists() else None
        known_ids, new_id = ids_by_address.get(address, []), secrets.token_hex(16).encode()
        old_addresses = [item for item in ids_by_address.keys() - master_addresses if disk_id in ids_by_address[item]]
        if self._id is not None and disk_id is not None and old_addresses:
            # A moved disk gets a new ID, so that its original cannot serve. Until the file has it, both are valid.
            deletions = dict.fromkeys(_DISK_PREFIX + item for item in old_addresses)
            await self.transact({}, deletions | {_DISK_PREFIX + address: b" ".join([disk_id, new_id])})
            disk_id, known_ids = None, []
        elif self._id is None or disk_id not in (None, *known_ids):
            if len(master_addresses) == 1 and self._id is not None and any(ids_by_address.values()):
                raise InvalidRequestError(
                    f"{self._id_path.parent} is not the disk that this sole master has last used, perhaps at another "
                    f"address. Use that disk, or delete {self._disk_id_path.name} to give up its later results"
                )
            await self._check_peers(master_addresses, address, ids_by_address.keys(), probe_master)
        if disk_id is None:
            try:
                write_file(self._disk_id_path, [disk_id := new_id])
            except OSError as error:
                if self._id is None or self._disk_id_path.exists():
                    raise
                logger.warning("cannot write %s; the next start tries again: %s", self._disk_id_path, error)
                return {}  # The disk of an earlier release stays without an ID.
        return {_DISK_PREFIX + address: b" ".join([*known_ids[:1], disk_id])}

    async def _read_disk_ids(self, master_addresses: Sequence[str]) -> dict[str, list[bytes]]:
        """Return them by address. The masters of an earlier release have had disks without IDs."""
        has_served = bool(await self.get_prefix(_ELECTION_PREFIX))  # A master records its disk before it serves.
        if not (entries := await self.get_prefix(_DISK_PREFIX)) and has_served:
            entries = {_DISK_PREFIX + address: b"" for address in master_addresses}
            await self.transact(dict.fromkeys(entries), entries)
        return {key.removeprefix(_DISK_PREFIX): value.split() for key, value in entries.items()}

    async def _check_peers(
        self,
        master_addresses: Sequence[str],
        address: str,
        known_addresses: Set[str],
        probe_master: Callable[[str], Awaitable[object]],
    ) -> None:
        """A master with another disk needs its peers, since two mount points must not be a majority.

        Once as many masters have had a disk as there are, a new address is that of a moved one.
        """
        if len(known_addresses) >= len(master_addresses):
            known_addresses = set(master_addresses)
        peer_addresses = [item for item in master_addresses if item in known_addresses and item != address]
        for peer_address in peer_addresses if address in known_addresses else ():
            try:
                await probe_master(peer_address)
            except UnavailableError as error:
                raise UnavailableError(
                    f"{self._id_path.parent} is not this master's last disk, so it needs its peer at "
                    f"{peer_address}. Mount the disk, or start that peer. If two disks are lost or old, copy "
                    f"{self._id_path.name} from the third, and delete {self._disk_id_path.name}: {error}"
                ) from error
