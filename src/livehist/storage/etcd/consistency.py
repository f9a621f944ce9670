"""Compares the members' databases. etcd answers from one member's database, and never compares that with another."""

import asyncio
import contextlib
import logging
import ssl
from collections.abc import Mapping, Sequence

from livehist.errors import ProtocolError, UnavailableError
from livehist.storage.etcd.store import EtcdGateway, EtcdStore, decode_entries
from livehist.storage.metadata.record_checksum import CheckedRecords
from livehist.tasks import cancel_tasks, run_all

logger = logging.getLogger(__name__)


class MemberStore(EtcdStore):
    """Implements `ReplicatedMetadataStore`, given the endpoints of all members."""

    async def read_revision(self) -> int:
        response = await self._call_any_member("kv/range", {"key": b"\0"}, is_idempotent=True)
        return int(response["header"]["revision"])

    async def confirm_entries(self, entries: Mapping[str, bytes | None]) -> None:
        async def has_entries(gateway: EtcdGateway) -> bool:
            with contextlib.suppress(UnavailableError):
                responses = await run_all(gateway.call("kv/range", {"key": key.encode()}) for key in entries)
                values = [decode_entries(response).get(key) for key, response in zip(entries, responses, strict=True)]
                return values == list(entries.values())
            return False

        tasks, member_count = [asyncio.create_task(has_entries(gateway)) for gateway in self._gateways], 0
        try:
            for task in asyncio.as_completed(tasks):
                if (member_count := member_count + await task) > len(tasks) // 2:
                    return
        finally:
            await cancel_tasks(tasks)
        raise UnavailableError(f"only {member_count} of {len(tasks)} etcd members confirm the keys {list(entries)}")


def _is_intact(entries: dict[str, bytes]) -> bool:
    with contextlib.suppress(ProtocolError):
        return bool(CheckedRecords(entries))
    return False


async def is_member_corrupt(endpoint: str, peer_endpoints: Sequence[str], ssl_context: ssl.SSLContext | None) -> bool:
    """Return whether the member at `endpoint` should be replaced from its peers. Needs all three members.

    A snapshot can spread a corruption to a second member, so a majority counts only if it matches its checksum.
    """
    local, *peers = stores = [MemberStore([member], ssl_context) for member in (endpoint, *peer_endpoints)]
    try:
        revision = min(await run_all(peer.read_revision() for peer in peers))
        # Only a member that has rejected the others' transactions can be behind now.
        local_entries = await local.get_prefix("", min(revision, await local.read_revision()))
        first_entries = await peers[0].get_prefix("", revision)
        is_intact = _is_intact(local_entries)
        if is_intact and local_entries == first_entries:
            return False
        peer_entries = [first_entries, await peers[1].get_prefix("", revision)]
    finally:
        for store in stores:
            await store.close()
    if all(map(_is_intact, peer_entries)):
        return not is_intact or peer_entries[0] == peer_entries[1]
    if not is_intact:  # A rejoin could copy the peer's corruption, and two at once would end the quorum.
        logger.error("the databases of the etcd member at %s and of a peer are both corrupt", endpoint)
    return False
