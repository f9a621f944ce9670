"""Compares the members' databases. etcd answers from one member's database, and never compares that with another."""

import asyncio
import contextlib
import logging
import ssl
from collections.abc import Awaitable, Callable, Mapping, Sequence

from livehist.errors import ProtocolError, UnavailableError
from livehist.storage.etcd.admission import count_quorum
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
        """The keys should be adjacent. A member is first read as it is, which needs no round trip to the others."""
        request = {"key": min(entries).encode(), "range_end": max(entries).encode() + b"\0"}

        async def has_entries(gateway: EtcdGateway) -> bool:
            with contextlib.suppress(UnavailableError):
                for is_serializable in (True, False):
                    stored = decode_entries(await gateway.call("kv/range", request | {"serializable": is_serializable}))
                    if all(stored.get(key) == value for key, value in entries.items()):
                        return True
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
    """Return whether `member` should be replaced from its peers. Needs a quorum of them, since it would then leave.

    A snapshot can spread a corruption to a second member, so a majority counts only if it matches its checksum. Of
    several corrupt members, the lowest name goes first, once an intact one leads and so would send its snapshot.
    """
    quorum_size = count_quorum(len(peer_members))
    stores = {item: MemberStore([item.endpoint], ssl_context) for item in (member, *peer_members)}
    try:
        revisions = await run_all(_find_revision(stores[peer]) for peer in peer_members)
        peers = [peer for peer, revision in zip(peer_members, revisions, strict=True) if revision]
        if len(peers) < quorum_size:
            raise UnavailableError(f"only {len(peers)} peers of etcd member {member.name} answer")
        revision, local = min(filter(None, revisions)), stores[member]
        # Only a member that has rejected the others' transactions can be behind now.
        local_entries = await local.get_prefix("", min(revision, await local.read_revision()))
        entries_by_peer = {peers[0]: await stores[peers[0]].get_prefix("", revision)}
        is_intact = _is_intact(local_entries)
        if is_intact and local_entries == entries_by_peer[peers[0]]:
            return False
        entries_by_peer |= {peer: await stores[peer].get_prefix("", revision) for peer in peers[1:]}
    finally:
        for store in stores.values():
            await store.close()
    corrupt_names = [peer.name for peer, entries in entries_by_peer.items() if not _is_intact(entries)]
    if is_intact:
        others = [entries for entries in entries_by_peer.values() if entries != local_entries]
        return not corrupt_names and any(others.count(entries) >= quorum_size for entries in others)
    if not corrupt_names:
        return True
    logger.error("the databases of etcd member %s and of a peer are both corrupt", member.name)
    for source, entries in entries_by_peer.items():
        # A member that has rejected transactions matches an old checksum.
        is_current = all(entries.get(key) == local_entries.get(key) for key in (FENCE_KEY, CHECKSUM_KEY))
        if source.name not in corrupt_names and is_current and member.name < min(corrupt_names):
            await move_leadership(source)
            return True
    raise UnavailableError(f"etcd member {member.name} waits until a peer has been replaced")


async def _find_revision(store: MemberStore) -> int | None:
    with contextlib.suppress(UnavailableError):
        return await store.read_revision()
    return None
