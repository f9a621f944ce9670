"""Garbage collection and repair of replicated blobs, run by the leader."""

import asyncio
import heapq
import itertools
import logging
import math
from collections.abc import AsyncIterator, Callable, Collection
from typing import Protocol

from livehist.errors import UnavailableError
from livehist.model.codec import Buffer, encode
from livehist.storage.blobs.names import parse_blob_name
from livehist.storage.blobs.replica import REPLICA_ERRORS, Replica
from livehist.storage.metadata.fenced import FencedStore
from livehist.tasks import get_time, run_with_background

logger = logging.getLogger(__name__)

TOMBSTONE_KEY = "blobs/tombstones"
TOMBSTONE_VERSION = 1
_BUSY_PERIOD_SECONDS = 10.0  # For this long after a new blob, repairs leave half of the uplink to queries.
_INTERVAL_SECONDS = 1.0
# A collection takes time in proportion to the result of `list_referenced`. This bounds its share of the CPU.
_COLLECTION_INTERVAL_SECONDS_PER_NAME = 4e-5
_NAMES_PER_SLICE = 2_000
_MAX_TOMBSTONES_PER_COMMIT = 5_000
_MIN_LISTING_INTERVAL_SECONDS = 5.0
_LISTING_INTERVAL_SECONDS_PER_NAME = 0.003
_MAX_COPY_GROUP_BLOBS = 16
_MAX_COPY_GROUP_BYTES = 16 << 20
_MAX_REPAIR_BACKOFF_SECONDS = 30.0


class MaintainedStore(Protocol):
    """The part of `ReplicatedBlobStore` that maintenance uses."""

    replicas: list[Replica]
    quorum_size: int

    @property
    def deferred_names(self) -> Collection[str]:
        """Blobs for which a majority suffices so far."""

    @property
    def unrepaired_names(self) -> Collection[str]:
        """Blobs that are not copied at all so far."""

    async def get(self, name: str) -> Buffer: ...

    def get_protected_names(self) -> Collection[str]: ...

    def pop_released_names(self) -> set[str]: ...


async def _iter_slices(names: list[str]) -> AsyncIterator[set[str]]:
    """Let the event loop run between slices, since a pass over millions of names would outlast the leader's lease."""
    for start in range(0, len(names), _NAMES_PER_SLICE):
        if start:
            await asyncio.sleep(0)
        yield set(names[start : start + _NAMES_PER_SLICE])


class BlobMaintenance:
    """Each round handles only the names that changed. Listings, which are rare, correct the inventories."""

    def __init__(
        self,
        store: MaintainedStore,
        fenced: FencedStore,
        list_referenced: Callable[[], set[str]],
        archived_names: Collection[str],
    ) -> None:
        self._store = store
        self._fenced = fenced
        self._list_referenced = list_referenced
        self._referenced_names = set(list_referenced())
        self._archived_names = archived_names
        self._candidate_names: set[str] = set()  # possibly stored and unreferenced
        self._busy_until = -math.inf

    async def run(self) -> None:
        """Run until cancelled, or until the term ends."""
        await run_with_background(
            self._fenced.wait_until_ended(),
            self._collect_garbage(),
            *map(self._monitor_replica, self._store.replicas),
            *map(self._repair_replica, self._store.replicas),
        )

    async def _collect_garbage(self) -> None:
        while True:
            interval = len(self._referenced_names) * _COLLECTION_INTERVAL_SECONDS_PER_NAME
            await asyncio.sleep(max(interval, _INTERVAL_SECONDS))
            # No await separates these two calls: a blob in use is referenced or protected at every instant.
            self._update_references()
            names = self._pop_garbage()
            if names:
                # Success proves that the references were those of the leader, and that earlier commits took effect.
                await self._fenced.commit({TOMBSTONE_KEY: encode({"version": TOMBSTONE_VERSION, "names": names})})
                for replica in self._store.replicas:
                    replica.tombstoned_names += names

    def _is_referenced(self, name: str) -> bool:
        return name in self._referenced_names or name in self._archived_names

    def _update_references(self) -> None:
        previous_names, self._referenced_names = self._referenced_names, set(self._list_referenced())
        added_names = self._referenced_names - previous_names
        candidate_names = self._candidate_names | self._store.pop_released_names()
        candidate_names |= previous_names - self._referenced_names
        self._candidate_names = set(itertools.filterfalse(self._is_referenced, candidate_names))
        if added_names:
            self._busy_until = get_time() + _BUSY_PERIOD_SECONDS
        for replica in self._store.replicas:
            replica.missing_names |= added_names - replica.stored_names
            replica.missing_names -= self._candidate_names

    def _pop_garbage(self) -> list[str]:
        unprotected_names = self._candidate_names.difference(self._store.get_protected_names())
        names = heapq.nsmallest(_MAX_TOMBSTONES_PER_COMMIT, unprotected_names)
        self._candidate_names.difference_update(names)
        return [name for name in names if (blob := parse_blob_name(name)) and blob.term <= self._fenced.term]

    async def _monitor_replica(self, replica: Replica) -> None:
        """Deletions, counts and listings are sequential, so a count below the inventory's size means a loss."""
        next_listing_time = get_time()
        while True:
            try:
                await self._delete_tombstoned_blobs(replica)
                expected_count = len(replica.stored_names)
                has_lost_blobs = await replica.count_blobs() < expected_count
                replica.is_reachable = True
                if has_lost_blobs or not replica.is_listed or get_time() >= next_listing_time:
                    await self._refresh_inventory(replica)
                    interval = len(replica.stored_names) * _LISTING_INTERVAL_SECONDS_PER_NAME
                    next_listing_time = get_time() + max(interval, _MIN_LISTING_INTERVAL_SECONDS)
            except REPLICA_ERRORS as error:
                if replica.is_reachable:
                    logger.warning("the blob store of %s is unavailable: %s", replica.address, error)
                replica.is_reachable = replica.is_listed = False
            await asyncio.sleep(_INTERVAL_SECONDS)

    async def _delete_tombstoned_blobs(self, replica: Replica) -> None:
        """After a failure, the next listing finds the remaining blobs again."""
        names, replica.tombstoned_names = replica.tombstoned_names, []
        if names:
            replica.stored_names.difference_update(names)
            await replica.store.delete(names)

    async def _refresh_inventory(self, replica: Replica) -> None:
        previous_names = list(replica.stored_names)  # a write that ends during the listing stays in the inventory
        listed_names: set[str] = set()
        async for names in _iter_slices(await replica.store.list_names()):
            listed_names |= names
            replica.stored_names |= names
            replica.missing_names -= names
            self._candidate_names.update(itertools.filterfalse(self._is_referenced, names))
        async for names in _iter_slices(previous_names):
            replica.stored_names -= names - listed_names
        async for names in _iter_slices([*self._referenced_names, *self._archived_names]):
            replica.missing_names |= names - replica.stored_names
        replica.is_listed = True

    async def _repair_replica(self, replica: Replica) -> None:
        delay = _INTERVAL_SECONDS
        while True:
            await asyncio.sleep(delay)
            if replica.is_listed and (failure := await self._copy_missing_blobs(replica)):
                logger.warning("cannot repair the blob store of %s", failure)
                delay = min(2 * delay, _MAX_REPAIR_BACKOFF_SECONDS)
            else:
                delay = _INTERVAL_SECONDS

    async def _copy_missing_blobs(self, replica: Replica) -> UnavailableError | None:
        """Return the reason if a write to `replica` fails."""
        async for names in self._iter_copy_groups(replica):
            start_time = get_time()
            for failure in await asyncio.gather(*(self._copy_blob(name, replica) for name in names)):
                if failure:
                    return failure
            if get_time() < self._busy_until:
                await asyncio.sleep(get_time() - start_time)
        return None

    async def _iter_copy_groups(self, replica: Replica) -> AsyncIterator[list[str]]:
        """Yield groups of blobs to copy concurrently, those with the fewest copies first."""
        other_inventories = [other.stored_names for other in self._store.replicas if other.is_listed]
        names_by_copy_count: list[list[str]] = [[] for _ in range(len(other_inventories) + 1)]
        async for missing_names in _iter_slices(list(replica.missing_names)):
            for name in sorted(missing_names.difference(self._store.unrepaired_names)):
                copy_count = sum([name in inventory for inventory in other_inventories])
                if copy_count < self._store.quorum_size or name not in self._store.deferred_names:
                    names_by_copy_count[copy_count].append(name)
        group: list[str] = []
        byte_count = 0
        for names in names_by_copy_count[1:]:
            for name in names:
                blob = parse_blob_name(name)
                if blob is None or name in replica.writing_names:
                    continue
                is_full = len(group) == _MAX_COPY_GROUP_BLOBS or byte_count + blob.byte_count > _MAX_COPY_GROUP_BYTES
                if group and is_full:
                    yield group
                    group, byte_count = [], 0
                group.append(name)
                byte_count += blob.byte_count
        if group:
            yield group

    async def _copy_blob(self, name: str, replica: Replica) -> UnavailableError | None:
        if not self._is_referenced(name):
            replica.missing_names.discard(name)
        if name not in replica.missing_names:
            return None
        try:
            content = await self._store.get(name)
        except REPLICA_ERRORS as error:
            logger.warning("cannot copy a blob to %s: %s", replica.address, error)
            return None
        return await replica.write_blob(name, [content])
