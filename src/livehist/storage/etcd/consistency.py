"""Compares the members' databases. etcd answers from one member's database, and never compares that with another."""

import asyncio
import contextlib
import logging
import ssl
from collections.abc import Awaitable, Callable, Mapping, Sequence

from livehist.errors import ProtocolError, UnavailableError
from livehist.storage.etcd.process import EtcdPeer
from livehist.storage.etcd.store import EtcdGateway, EtcdStore, decode_entries
from livehist.storage.metadata.fenced import FENCE_KEY
from livehist.storage.metadata.record_checksum import CHECKSUM_KEY, CheckedRecords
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


async def has_intact_records(member: EtcdPeer, ssl_context: ssl.SSLContext | None) -> bool:
    store = MemberStore([member.endpoint], ssl_context)
    try:
        return _is_intact(await store.get_prefix(""))
    finally:
        await store.close()


async def is_member_corrupt(
    member: EtcdPeer,
    peer_members: Sequence[EtcdPeer],
    ssl_context: ssl.SSLContext | None,
    move_leadership: Callable[[EtcdPeer], Awaitable[None]],
) -> bool:
    """Return whether `member` should be replaced from its peers. Needs all three members, so none is a learner.

    A snapshot can spread a corruption to a second member, so a majority counts only if it matches its checksum. Of two
    corrupt members, that with the lower name goes first, once the third leads and so would send its snapshot.
    """
    local, *peers = stores = [MemberStore([item.endpoint], ssl_context) for item in (member, *peer_members)]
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
    if is_intact:
        return False
    logger.error("the databases of etcd member %s and of a peer are both corrupt", member.name)
    for source, entries, other in zip(peer_members, peer_entries, reversed(peer_members), strict=True):
        # A member that has rejected transactions matches an old checksum.
        is_current = all(entries.get(key) == local_entries.get(key) for key in (FENCE_KEY, CHECKSUM_KEY))
        if _is_intact(entries) and is_current and member.name < other.name:
            await move_leadership(source)
            return True
    raise UnavailableError(f"etcd member {member.name} waits until a peer has been replaced")
