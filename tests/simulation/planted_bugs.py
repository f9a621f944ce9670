"""Bugs that the checker must catch. Each one replaces production code while its context manager is active."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import NamedTuple
from unittest.mock import patch

from livehist.control.ledger import Ledger
from livehist.master.availability import Availability
from livehist.master.queries.records import STATE_PREFIX
from livehist.model.blob_messages import WriteBlob
from livehist.storage.blobs import replication
from livehist.storage.metadata.fenced import FENCE_KEY, FencedStore
from livehist.submaster.server import SubmasterServer
from livehist.transport.interface import Reply


class PlantedBug(NamedTuple):
    """`rule` is the promise that the bug breaks. Seeds with the scenario focus `focus` expose it most often."""

    plant: Callable
    rule: str
    focus: str | None = None


@contextlib.contextmanager
def remove_disjointness_check():
    """Merge every delivered partial. Claims keep their check, so that no internal invariant reports the bug first."""
    accept_delivery = Ledger.accept_delivery

    def accept_any_delivery(ledger, name, coverage):
        accept_delivery(ledger, name, coverage)
        return True

    with (
        patch("livehist.outputs.partial.are_disjoint", lambda left, right: True),
        patch.object(Ledger, "accept_delivery", accept_any_delivery),
    ):
        yield


def acknowledge_blob_before_fsync():
    handle_blob_request = replication.handle_blob_request

    async def reply_at_once(local, request):
        if not isinstance(request.message, WriteBlob):
            return await handle_blob_request(local, request)
        _run_in_background(handle_blob_request(local, request))
        return Reply()

    return patch.object(replication, "handle_blob_request", reply_at_once)


def acknowledge_batch_before_fsync():
    initialize_server = SubmasterServer.__init__

    class BufferedLog:
        def __init__(self, log):
            self._log = log
            self.read, self.delete, self.list_names = log.read, log.delete, log.list_names

        async def write(self, name, content):
            _run_in_background(self._log.write(name, content))

    def initialize_with_buffered_log(server, *, batch_log, **options):
        initialize_server(server, batch_log=BufferedLog(batch_log), **options)

    return patch.object(SubmasterServer, "__init__", initialize_with_buffered_log)


def publish_view_before_commit():
    commit = FencedStore.commit

    async def return_before_commit(store, writes):
        if all(key.startswith(STATE_PREFIX) for key in writes):
            _run_in_background(commit(store, writes))
        else:
            await commit(store, writes)

    return patch.object(FencedStore, "commit", return_before_commit)


def remove_leader_fence():
    """Give each term a fence key of its own: a transaction still applies at most once, but also after its term."""

    async def apply_group(store, group):
        key, count = f"{FENCE_KEY}/{store.term}", store._transaction_count
        store._transaction_count += 1
        conditions = {key: str(count).encode() if count else None}
        writes = {name: value for commit in group for name, value in commit.writes.items()}
        writes[key] = str(count + 1).encode()
        await store._retry_operation(lambda: store._metadata.transact(conditions, writes))

    return patch.object(FencedStore, "_apply_group", apply_group)


@contextlib.contextmanager
def remove_lease_expiry():
    with patch("livehist.control.parent.LEASE_SECONDS", 3600.0), patch("livehist.master.leader.LEASE_SECONDS", 3600.0):
        yield


def drop_missing_range():
    explain_missing = Availability.explain_missing
    return patch.object(Availability, "explain_missing", lambda self, chunks: explain_missing(self, chunks[1:]))


def _run_in_background(coroutine):
    asyncio.get_running_loop().create_task(coroutine)


PLANTED_BUGS = {
    "no-disjointness-check": PlantedBug(remove_disjointness_check, "P1"),
    "blob-acknowledged-before-fsync": PlantedBug(acknowledge_blob_before_fsync, "P2"),
    "batch-acknowledged-before-fsync": PlantedBug(acknowledge_batch_before_fsync, "P2"),
    "view-before-commit": PlantedBug(publish_view_before_commit, "P2"),
    "lease-never-expires": PlantedBug(remove_lease_expiry, "P2", "long outage"),
    "unfenced-old-leader": PlantedBug(remove_leader_fence, "P3", "failover"),
    "dropped-missing-range": PlantedBug(drop_missing_range, "P4"),
}
