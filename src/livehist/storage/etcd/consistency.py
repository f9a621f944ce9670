"""Compares the members' databases. etcd answers from one member's database, and never compares that with another."""

import asyncio
import contextlib
import ssl
from collections.abc import Mapping, Sequence

from livehist.errors import UnavailableError
from livehist.storage.etcd.store import EtcdGateway, EtcdStore, decode_entries
from livehist.tasks import cancel_tasks, run_all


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


async def is_member_corrupt(endpoint: str, peer_endpoints: Sequence[str], ssl_context: ssl.SSLContext | None) -> bool:
    """Return whether both peers have equal entries, and the member at `endpoint` has others. Needs all three."""
    stores = [MemberStore([member], ssl_context) for member in (endpoint, *peer_endpoints)]
    try:
        revision = min(await run_all(store.read_revision() for store in stores))
        local_entries, peer_entries = await run_all(store.get_prefix("", revision) for store in stores[:2])
        return local_entries != peer_entries and peer_entries == await stores[2].get_prefix("", revision)
    finally:
        for store in stores:
            await store.close()
