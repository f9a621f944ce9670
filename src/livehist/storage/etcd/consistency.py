"""Compares the members' databases. etcd answers from one member's database, and never compares that with another."""

import asyncio
import contextlib
from collections.abc import Mapping, Sequence
from typing import Any

from livehist.errors import UnavailableError
from livehist.storage.etcd.store import EtcdGateway, EtcdStore, decode_entries
from livehist.tasks import cancel_tasks, run_all

_COMPARISON_TIMEOUT_SECONDS = 30.0
_ALL_KEYS = {"key": b"\0", "range_end": b"\0"}


class MemberStore(EtcdStore):
    """Implements `ReplicatedMetadataStore`, given the endpoints of all members."""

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


async def is_member_corrupt(local: EtcdGateway, peers: Sequence[EtcdGateway]) -> bool:
    """Return whether all `peers` have equal entries, and `local` has others. Needs an answer from every member.

    etcd's hash also depends on the release and on the progress of compaction, so it serves only to skip the comparison.
    """
    gateways = [local, *peers]

    async def call_members(method: str, request: object) -> list[Any]:
        return await run_all(gateway.call(method, request, timeout=_COMPARISON_TIMEOUT_SECONDS) for gateway in gateways)

    revision = min(int(answer["header"]["revision"]) for answer in await call_members("kv/range", {"key": b"\0"}))
    local_hash, *peer_hashes = (
        answer.get("hash") for answer in await call_members("maintenance/hashkv", {"revision": revision})
    )
    if local_hash in peer_hashes:
        return False
    local_entries, *peer_entries = (
        answer.get("kvs") for answer in await call_members("kv/range", _ALL_KEYS | {"revision": revision})
    )
    return all(entries == peer_entries[0] != local_entries for entries in peer_entries)
