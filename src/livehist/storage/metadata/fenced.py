"""A leader's access to the metadata store, valid for one term.

Every transaction requires the current value of the fence key and writes the next one, and so does a new leader when
it takes over. A transaction therefore takes effect at most once, in order, and never after its term has ended.
"""

import asyncio
import contextlib
import functools
import math
from collections import deque
from collections.abc import Awaitable, Callable, Mapping
from typing import NamedTuple, TypeVar

from livehist.errors import InvalidRequestError, NotLeaderError, ProtocolError, UnavailableError
from livehist.storage.interface import MetadataStore, ReplicatedMetadataStore
from livehist.storage.metadata.record_checksum import CHECKSUM_KEY, CheckedRecords
from livehist.tasks import get_time

T = TypeVar("T")
Entries = Mapping[str, bytes | None]

FENCE_KEY = "election/fence"
MAX_COMMIT_KEYS = 10_000
MAX_COMMIT_BYTES = 8 << 20
_MAX_GROUP_KEYS = 1_000
_MAX_GROUP_BYTES = 1 << 20
_MAX_CONCURRENT_CONFIRMATIONS = 6
_RETRY_INTERVAL_SECONDS = 0.05
_RETRY_TIMEOUT_SECONDS = 8.0


def encode_fence(term: int, transaction_count: int) -> bytes:
    return f"{term}:{transaction_count}".encode()


class _Commit(NamedTuple):
    writes: Entries
    byte_count: int
    is_applied: asyncio.Future[bool]


class FencedStore:
    """Created by `Election.acquire`, which has set the fence key to `encode_fence(term, 0)`.

    No later term had begun at `renewed_at`, so every commit of a later term follows that time.
    """

    def __init__(self, metadata: MetadataStore, term: int, renewed_at: float = math.inf) -> None:
        self.term = term
        self.renewed_at = renewed_at
        self.end_reason: str | None = None
        self.is_lease_expired: Callable[[], bool] = bool
        self._metadata = metadata
        self._transaction_count = 0
        self._queue: deque[_Commit] = deque()  # includes the group in flight
        self._writer: asyncio.Task[None] | None = None
        self._ended = asyncio.Event()
        self._confirmation_permits = asyncio.Semaphore(_MAX_CONCURRENT_CONFIRMATIONS)
        self._next_confirmation: asyncio.Task[None] | None = None  # a read of the fence that has not started
        self._records: CheckedRecords | None = None
        self._load_lock = asyncio.Lock()

    async def get_prefix(self, prefix: str) -> dict[str, bytes]:
        """Return a snapshot of intact records that contains no write of a later term."""
        records = await self.load_records()
        return dict(sorted(item for item in records.entries.items() if item[0].startswith(prefix)))

    async def load_records(self) -> CheckedRecords:
        """Read and verify the store once, before the term's first transaction. A corrupt store ends the term."""
        async with self._load_lock:
            if self._records is None:
                entries = await self._retry_operation(lambda: self._metadata.get_prefix(""))
                if entries.get(FENCE_KEY) != encode_fence(self.term, 0):
                    self.end_term("another term has begun")
                elif isinstance(self._metadata, ReplicatedMetadataStore):
                    # A member with a corrupt fence has rejected transactions, so its old records match their checksum.
                    expected_entries = {key: entries.get(key) for key in (FENCE_KEY, CHECKSUM_KEY)}
                    await self._retry_operation(functools.partial(self._metadata.confirm_entries, expected_entries))
                try:
                    self._records = CheckedRecords(entries)
                except ProtocolError as error:
                    self.end_term(f"cannot load the metadata store: {error}")
            self._check_term()
            assert self._records is not None
            return self._records

    async def confirm_leadership(self) -> None:
        """Raise `NotLeaderError` if a later term began before this call. Waiting calls share one read."""
        if self._next_confirmation is None:
            self._next_confirmation = asyncio.create_task(self._verify_fence())
        # Callers do not wait for a permit themselves: only one of them would wake per iteration of the event loop.
        await asyncio.shield(self._next_confirmation)
        self._check_term()

    async def _verify_fence(self) -> None:
        async with self._confirmation_permits:
            self._next_confirmation = None
            with contextlib.suppress(NotLeaderError):  # The term has ended.
                fence = await self._read_fence()
                if fence is None or not fence.startswith(f"{self.term}:".encode()):
                    self.end_term("another term has begun")
            # etcd can answer with stale data after a pause (its issue 20418). A renewal is a write, so it cannot.
            while self.end_reason is None and self.is_lease_expired():
                await asyncio.sleep(_RETRY_INTERVAL_SECONDS)

    async def commit(self, writes: Entries) -> None:
        """Apply `writes` atomically, after every commit that was called earlier. Cancellation does not withdraw them.

        After `NotLeaderError` the outcome is unknown to this term, and fixed before the next term reads anything.
        """
        self._check_term()
        byte_count = sum(len(key.encode()) + len(value or b"") for key, value in writes.items())
        if len(writes) > MAX_COMMIT_KEYS or byte_count > MAX_COMMIT_BYTES:
            raise InvalidRequestError(
                f"a commit of {len(writes)} keys and {byte_count} bytes exceeds the limit of "
                f"{MAX_COMMIT_KEYS} keys and {MAX_COMMIT_BYTES} bytes"
            )
        is_applied = asyncio.get_running_loop().create_future()
        self._queue.append(_Commit(dict(writes), byte_count, is_applied))
        if self._writer is None or self._writer.done():
            self._writer = asyncio.create_task(self._write_groups())
        if not await asyncio.shield(is_applied):
            self._check_term()

    def end_term(self, reason: str) -> None:
        """Make every pending and future call raise `NotLeaderError`."""
        if self.end_reason is not None:
            return
        self.end_reason = reason
        self._ended.set()
        while self._queue:
            self._queue.popleft().is_applied.set_result(False)
        if self._writer is not None:
            self._writer.cancel()

    async def wait_until_ended(self) -> None:
        await self._ended.wait()

    def _check_term(self) -> None:
        if self.end_reason is not None:
            raise NotLeaderError(f"leader term {self.term} has ended: {self.end_reason}")

    async def _write_groups(self) -> None:
        try:
            while self._queue:
                group = self._select_group()
                await self._apply_group(group)
                for _ in group:
                    self._queue.popleft().is_applied.set_result(True)
        except Exception as error:
            self.end_term(f"a commit failed: {error}")

    def _select_group(self) -> list[_Commit]:
        """Return the longest prefix of the queue that fits in one transaction."""
        group: list[_Commit] = []
        key_count = byte_count = 0
        for commit in self._queue:
            key_count += len(commit.writes)
            byte_count += commit.byte_count
            if group and (key_count > _MAX_GROUP_KEYS or byte_count > _MAX_GROUP_BYTES):
                break
            group.append(commit)
        return group

    async def _apply_group(self, group: list[_Commit]) -> None:
        records = await self.load_records()
        writes = {key: value for commit in group for key, value in commit.writes.items()}
        writes[CHECKSUM_KEY] = records.encode_checksum(writes)
        # An operator who edits records deletes the checksum. Only a new term can read the edits.
        conditions = {
            FENCE_KEY: encode_fence(self.term, self._transaction_count),
            CHECKSUM_KEY: records.entries.get(CHECKSUM_KEY),
        }
        self._transaction_count += 1
        writes[FENCE_KEY] = encode_fence(self.term, self._transaction_count)
        is_applied = await self._retry_operation(lambda: self._metadata.transact(conditions, writes))
        # A retry is also rejected if an earlier attempt, whose response was lost, took effect.
        if not is_applied and await self._read_fence() != writes[FENCE_KEY]:
            raise NotLeaderError(f"another term has begun, or the key {CHECKSUM_KEY} was deleted")
        records.apply_writes(writes)

    async def _read_fence(self) -> bytes | None:
        return await self._retry_operation(lambda: self._metadata.get(FENCE_KEY))

    async def _retry_operation(self, operation: Callable[[], Awaitable[T]]) -> T:
        deadline = get_time() + _RETRY_TIMEOUT_SECONDS
        while True:
            self._check_term()
            try:
                return await operation()
            except UnavailableError as error:
                if get_time() >= deadline:
                    self.end_term(f"the metadata store was unavailable for {_RETRY_TIMEOUT_SECONDS:g} s: {error}")
            await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
