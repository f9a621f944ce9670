"""Leader election on a `MetadataStore`. Timeouts decide only when a term ends; `FencedStore` provides the safety."""

import asyncio
import contextlib
import functools
import logging
import math
from collections.abc import Awaitable, Callable, Coroutine
from typing import NamedTuple

from msgspec import Struct

from livehist.errors import LivehistError, NotLeaderError, UnavailableError
from livehist.model.codec import check_format_version, decode, encode
from livehist.storage.interface import MetadataStore
from livehist.storage.metadata.fenced import FENCE_KEY, Entries, FencedStore, encode_fence
from livehist.tasks import TaskSet, get_time, run_with_background

logger = logging.getLogger(__name__)

RECORD_VERSION = 2  # A release that writes version 1 does not update the checksum of the records.
LEASE_SECONDS = 3.0
RESIGNATION_BACKOFF_SECONDS = 6.0
MAX_STALL_SECONDS = 5.0  # Renewals pause once the leader's event loop has not run for this long.
_POLL_INTERVAL_SECONDS = 0.2
_RENEWAL_INTERVAL_SECONDS = 0.25
_CRASH_SILENCE_SECONDS = 0.6  # After this long without a renewal, followers probe the leader.
HOST_SILENCE_SECONDS = 1.2  # After this long, they replace it if neither it nor anything else on its host answers.
_MAX_CLOCK_RATE_RATIO = 1.5
_PREFIX = "election/"
_LEADER_KEY = _PREFIX + "leader"
_RENEWAL_KEY = _PREFIX + "renewal"
# Followed by "TERM:TIME", on the leader's clock. With one key, a delayed renewal could hide the time of a later one.
_TIMESTAMP_PREFIX = _PREFIX + "timestamps/"
_HUNG_VALUE = b"hung"  # Of `_RENEWAL_KEY`, until the leader's next renewal.

HangDetector = Callable[[Entries, Entries], Coroutine[None, None, None]]
SendRenewals = Callable[[MetadataStore], Coroutine[None, None, str]]
RenewalRunner = Callable[[SendRenewals], Coroutine[None, None, str]]


class _LeaderRecord(Struct, frozen=True):
    version: int
    term: int
    name: str
    address: str | None  # None after a resignation


class _FailedProbe(NamedTuple):
    """If the leader has sent no renewal since `started_at`, its last one lasts only `lease_seconds`."""

    started_at: float
    lease_seconds: float


def _decode_record(value: bytes | None) -> _LeaderRecord:
    if value is None:
        return _LeaderRecord(RECORD_VERSION, 0, "", None)
    record = decode(value, _LeaderRecord)
    check_format_version(_LEADER_KEY, record.version, RECORD_VERSION, oldest=1)
    return record


async def read_leader_name(metadata: MetadataStore) -> str | None:
    """Return the master of the latest term, unless it has resigned."""
    record = _decode_record(await metadata.get(_LEADER_KEY))
    return record.address and record.name


class Election:
    """One master's candidacy. `leader_address` is current while `acquire` or `hold` runs.

    Without `run_renewals`, the lease is renewed on the caller's event loop. No term is proposed while `is_rejoining()`.

    A leader is replaced before its lease expires if `probe_master(address, term)` raises `UnavailableError`, as it does
    when the term's process has ended, or if the probe times out and `is_host_silent(name)`. A process that is merely
    stalled keeps its lease, unless `run_hang_detector(conditions, writes)` finds it idle and applies that transaction.
    Two leaders may then have one, so neither grants anything that lasts from a later time than
    `FencedStore.renewed_at`. See journal/failover.md.
    """

    def __init__(
        self,
        metadata: MetadataStore,
        name: str,
        address: str,
        is_sole_master: bool,
        run_renewals: RenewalRunner | None = None,
        probe_master: Callable[[str, int], Awaitable[object]] | None = None,
        is_rejoining: Callable[[], bool] = bool,
        is_host_silent: Callable[[str], bool] = lambda _: False,
        run_hang_detector: HangDetector | None = None,
    ) -> None:
        self.leader_address: str | None = None
        self.proposed_term = 0  # the latest of this process
        self.replaced_address: str | None = None  # of that term's predecessor, unless it had resigned
        self._metadata = metadata
        self._run_renewals = run_renewals or (lambda send_renewals: send_renewals(metadata))
        self._probe_master = probe_master
        self._is_rejoining = is_rejoining
        self._is_host_silent = is_host_silent
        self._run_hang_detector = run_hang_detector
        self._name = name
        self._address = address
        self._is_sole_master = is_sole_master
        self._observed_entries: dict[str, bytes | None] = {}
        self._renewed_at = -math.inf  # the latest time at which the observed renewal can have been sent
        self._renewal_timestamp = -math.inf  # that time on the leader's clock
        self._timestamp_keys: set[str] = set()  # deleted by the next renewal
        self._failed_probe = _FailedProbe(-math.inf, LEASE_SECONDS)
        self._has_failed_probe = asyncio.Event()
        self._proposed_at = -math.inf
        self._backoff_end_time = -math.inf
        self._stall_deadline = -math.inf
        self._proposed_record: _LeaderRecord | None = None
        self._fenced: FencedStore | None = None

    @property
    def has_lease(self) -> bool:
        if self._fenced is None or self._fenced.end_reason is not None:
            return False
        return get_time() < self._fenced.renewed_at + LEASE_SECONDS

    @property
    def _is_leader_hung(self) -> bool:
        return self._observed_entries.get(_RENEWAL_KEY) == _HUNG_VALUE

    @property
    def _takeover_time(self) -> float:
        if self._is_leader_hung:
            return self._renewed_at
        started_at, lease_seconds = self._failed_probe
        return self._renewed_at + (lease_seconds if started_at > self._renewed_at else LEASE_SECONDS)

    async def acquire(self) -> FencedStore:
        """Follow the current leader, and return once this master has begun a new term."""
        return self._begin_term(await run_with_background(self._win_term(), self._probe_silent_leader()))

    async def _win_term(self) -> int:
        has_failed = False
        while True:
            try:
                record = await self._observe_leader()
                has_failed = False
                # No further poll is needed if the lease expires this soon: a renewal makes the proposal fail.
                if 0 < (remaining_seconds := self._takeover_time - get_time()) < 2 * _POLL_INTERVAL_SECONDS:
                    await asyncio.sleep(remaining_seconds + 0.001)
                if record != self._proposed_record and self._can_take_over(record):
                    record = await self._propose_term(record)
                if record == self._proposed_record:
                    return record.term
                if record == self._build_record(record.term) and get_time() < self._backoff_end_time:
                    await self._vacate_term(record.term)
            except UnavailableError as error:
                if not has_failed:
                    logger.info("%s cannot reach the metadata store: %s", self._name, error)
                has_failed = True
                if get_time() >= self._renewed_at + LEASE_SECONDS:
                    self.leader_address = None
            self._has_failed_probe.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_POLL_INTERVAL_SECONDS):
                    await self._has_failed_probe.wait()

    async def _probe_silent_leader(self) -> None:
        """This overlaps with etcd's election, during which no read returns. A wrong verdict costs only a failover."""
        while True:
            await asyncio.sleep(max(self._renewed_at + _CRASH_SILENCE_SECONDS - get_time(), _POLL_INTERVAL_SECONDS))
            started_at, record = get_time(), _decode_record(self._observed_entries.get(_LEADER_KEY))
            is_due = self._renewed_at + _CRASH_SILENCE_SECONDS - 0.001 <= started_at < self._takeover_time
            if not (is_due and self._probe_master and self.leader_address):
                continue
            try:
                async with asyncio.timeout(HOST_SILENCE_SECONDS - _CRASH_SILENCE_SECONDS):
                    await self._probe_master(self.leader_address, record.term)
            except UnavailableError:
                self._record_failed_probe(_FailedProbe(started_at, _CRASH_SILENCE_SECONDS))
            except TimeoutError:
                if self._is_host_silent(record.name):
                    self._record_failed_probe(_FailedProbe(started_at, HOST_SILENCE_SECONDS))
            except LivehistError:  # It rejects the handshake.
                pass

    def _record_failed_probe(self, probe: _FailedProbe) -> None:
        self._failed_probe = probe
        self._has_failed_probe.set()

    async def hold(self, fenced: FencedStore) -> None:
        """Renew the lease until the term ends. Cancellation ends the term."""
        try:
            renewal = self._poll_fence(fenced) if self._is_sole_master else self._keep_lease(fenced)
            await run_with_background(fenced.wait_until_ended(), renewal)
            logger.warning("term %d of %s has ended: %s", fenced.term, self._name, fenced.end_reason)
        finally:
            fenced.end_term("the master stopped renewing its lease")
            self.leader_address = None

    async def resign(self, fenced: FencedStore) -> None:
        """End the term, let another master take over at once, and propose no term during the backoff."""
        fenced.end_term("the master resigned")
        self.leader_address = None
        self._backoff_end_time = get_time() + RESIGNATION_BACKOFF_SECONDS
        with contextlib.suppress(UnavailableError):  # repeated by `acquire`
            await self._vacate_term(fenced.term)

    async def _vacate_term(self, term: int) -> None:
        vacant_record = _LeaderRecord(RECORD_VERSION, term, self._name, None)
        await self._metadata.transact(
            {_LEADER_KEY: encode(self._build_record(term))}, {_LEADER_KEY: encode(vacant_record), FENCE_KEY: None}
        )

    def _build_record(self, term: int) -> _LeaderRecord:
        return _LeaderRecord(RECORD_VERSION, term, self._name, self._address)

    async def _observe_leader(self) -> _LeaderRecord:
        snapshot = await self._metadata.get_prefix(_PREFIX)
        entries = {key: snapshot.get(key) for key in (_LEADER_KEY, _RENEWAL_KEY)}
        record = _decode_record(entries[_LEADER_KEY])
        if entries != self._observed_entries:
            self._timestamp_keys = {key for key in snapshot if key.startswith(_TIMESTAMP_PREFIX)}
            if entries[_LEADER_KEY] != self._observed_entries.get(_LEADER_KEY, b""):
                self._renewed_at = math.inf
            self._observed_entries = entries
            self._update_renewal_time(record.term)
        self.leader_address = None if record.name == self._name else record.address
        return record

    def _update_renewal_time(self, term: int) -> None:
        """If etcd's leader fails with the master, the last renewal is seen late. Its timestamp shows its age."""
        prefix = f"{_TIMESTAMP_PREFIX}{term}:"
        timestamps = [float(key.removeprefix(prefix)) for key in self._timestamp_keys if key.startswith(prefix)]
        previous, self._renewal_timestamp = self._renewal_timestamp, max(timestamps, default=-math.inf)
        gap = max(0.0, self._renewal_timestamp - previous) if timestamps else math.inf
        self._renewed_at = min(get_time(), self._renewed_at + _MAX_CLOCK_RATE_RATIO * gap)

    def _can_take_over(self, record: _LeaderRecord) -> bool:
        now = get_time()
        is_vacant = record.address is None or record.name == self._name or now >= self._takeover_time
        return self._is_sole_master or (is_vacant and now >= self._backoff_end_time and not self._is_rejoining())

    async def _propose_term(self, current_record: _LeaderRecord) -> _LeaderRecord:
        """Return the new record if it is known to have replaced `current_record`, else `current_record`."""
        record = self._proposed_record = self._build_record(current_record.term + 1)
        cause = f", since {current_record.name} hangs" if self._is_leader_hung else ""
        logger.info("%s proposes term %d%s", self._name, record.term, cause)
        writes = {_LEADER_KEY: encode(record), FENCE_KEY: encode_fence(record.term, 0), _RENEWAL_KEY: b""}
        self.proposed_term, self._proposed_at = record.term, get_time()
        self.replaced_address = self.leader_address
        with contextlib.suppress(UnavailableError):  # the next poll shows the outcome
            if await self._metadata.transact(self._observed_entries, writes):
                return record
        return current_record

    def _begin_term(self, term: int) -> FencedStore:
        logger.info("%s leads in term %d", self._name, term)
        self._proposed_record = None
        self.leader_address = self._address
        self._fenced = FencedStore(self._metadata, term, math.inf if self._is_sole_master else self._proposed_at)
        return self._fenced

    async def _poll_fence(self, fenced: FencedStore) -> None:
        """A sole master has no lease. Only a second process on the same store can replace it."""
        with contextlib.suppress(UnavailableError):
            while True:
                await asyncio.sleep(LEASE_SECONDS)
                await fenced.confirm_leadership()

    async def _keep_lease(self, fenced: FencedStore) -> None:
        self._extend_stall_deadline()
        fenced.is_lease_expired = lambda: get_time() >= fenced.renewed_at + HOST_SILENCE_SECONDS
        renewals = self._run_renewals(functools.partial(self._send_renewals, fenced))
        background = [self._report_liveness()]
        if self._run_hang_detector is not None:
            conditions = {_LEADER_KEY: encode(self._build_record(fenced.term))}
            background.append(self._run_hang_detector(conditions, {_RENEWAL_KEY: _HUNG_VALUE}))
        fenced.end_term(await run_with_background(renewals, *background))

    def _extend_stall_deadline(self) -> None:
        self._stall_deadline = get_time() + MAX_STALL_SECONDS

    async def _report_liveness(self) -> None:
        while True:
            await asyncio.sleep(_RENEWAL_INTERVAL_SECONDS)
            self._extend_stall_deadline()

    async def _send_renewals(self, fenced: FencedStore, metadata: MetadataStore) -> str:
        """Return the reason why the lease is lost.

        Renewals overlap, because etcd does not answer a request that it forwarded to a failed etcd leader.
        """
        start_time = get_time()  # The lease of the takeover may have expired already.
        renewals = TaskSet()

        async def start_renewals() -> None:
            while get_time() < max(start_time, fenced.renewed_at) + LEASE_SECONDS:
                if get_time() < self._stall_deadline:
                    renewals.spawn(self._renew_lease(fenced, metadata))
                await asyncio.sleep(_RENEWAL_INTERVAL_SECONDS)

        try:
            await run_with_background(start_renewals(), renewals.supervise())
        except NotLeaderError as error:
            return str(error)
        return f"the lease was not renewed for {LEASE_SECONDS:g} s"

    async def _renew_lease(self, fenced: FencedStore, metadata: MetadataStore) -> None:
        term, sent_at = fenced.term, get_time()
        conditions = {_LEADER_KEY: encode(self._build_record(term))}
        value = f"{term}:{sent_at}"
        previous_keys = sorted(self._timestamp_keys)
        self._timestamp_keys.add(_TIMESTAMP_PREFIX + value)
        writes = {**dict.fromkeys(previous_keys), _TIMESTAMP_PREFIX + value: b"", _RENEWAL_KEY: value.encode()}
        try:
            is_renewed = await metadata.transact(conditions, writes)
        except UnavailableError:
            return
        if not is_renewed:
            raise NotLeaderError("another term has begun")
        self._timestamp_keys.difference_update(previous_keys)
        fenced.renewed_at = max(fenced.renewed_at, sent_at)
