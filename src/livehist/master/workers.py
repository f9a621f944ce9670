"""Every static worker that has attached to the cluster, so that a leader knows which are lost or drained."""

import asyncio
import contextlib
import itertools
from collections import Counter
from collections.abc import Iterator, Mapping

from msgspec import Struct
from msgspec.structs import replace

from livehist.control.parent import Child
from livehist.control.relay import CALL_TIMEOUT_SECONDS
from livehist.errors import InvalidRequestError, LivehistError, UnavailableError
from livehist.master.derived.manager import DerivedManager
from livehist.master.topology import sum_slots_by_profile
from livehist.model.client_messages import DrainNode, DrainProgress
from livehist.model.codec import check_format_version, decode, encode
from livehist.model.derived import DERIVED_ROOT_PREFIX
from livehist.storage.metadata.fenced import FencedStore
from livehist.tasks import get_time, run_all
from livehist.transport.interface import Network

WORKER_PREFIX = "workers/"
RECORD_FORMAT_VERSION = 3  # Version 1 has no `incarnation`, and version 2 no `forbids_ptrace`.
SUBMASTER_PREFIX = "drained_submasters/"
DRAIN_FORMAT_VERSION = 1
UPDATE_INTERVAL_SECONDS = 1.0
MAX_RECORDS_PER_UPDATE = 1000
REATTACH_TIMEOUT_SECONDS = 10.0  # A worker is briefly absent after a restart of its sub-master or the leader.


class _WorkerRecord(Struct, frozen=True):
    format_version: int
    site: str
    is_draining: bool = False
    incarnation: str = ""
    may_return: bool = False  # It was drained while it was attached, as for a restart.
    forbids_ptrace: bool = False


class _DrainRecord(Struct, frozen=True):
    format_version: int
    incarnation: str


def _build_record(site: Child, name: str) -> _WorkerRecord:
    member = site.capacity.members[name]
    return _WorkerRecord(
        RECORD_FORMAT_VERSION, site.name, incarnation=member.incarnation, forbids_ptrace=member.forbids_ptrace
    )


class WorkerTable:
    """`sites` is the state machine's live table of attached sites."""

    def __init__(
        self, store: FencedStore, network: Network, sites: Mapping[str, Child], derived: DerivedManager
    ) -> None:
        self._store = store
        self._network = network
        self._sites = sites
        self._derived = derived
        self._records: dict[str, _WorkerRecord] = {}  # By name.
        self._reattach_deadlines: dict[str, float] = {}  # Of the absent workers whose drain was requested.
        self._draining_submasters: dict[str, str] = {}  # The incarnation of each, by name.
        self._slots_by_profile = Counter[str]()
        self._has_pool_without_ptrace = False  # In this term. The pool may have no worker at a submission.

    async def load(self) -> None:
        for key, value in (await self._store.get_prefix(WORKER_PREFIX)).items():
            record = self._records[key.removeprefix(WORKER_PREFIX)] = decode(value, _WorkerRecord)
            check_format_version(key, record.format_version, RECORD_FORMAT_VERSION, oldest=1)
        for key, value in (await self._store.get_prefix(SUBMASTER_PREFIX)).items():
            drain = decode(value, _DrainRecord)
            check_format_version(key, drain.format_version, DRAIN_FORMAT_VERSION)
            self._draining_submasters[key.removeprefix(SUBMASTER_PREFIX)] = drain.incarnation

    async def run(self) -> None:
        while True:
            self._publish_draining_nodes()
            self.count_slots_by_profile()
            await asyncio.sleep(UPDATE_INTERVAL_SECONDS)
            if records := dict(itertools.islice(self._iter_changed_records(), MAX_RECORDS_PER_UPDATE)):
                await self._commit_records(records)
            if name := next(self._iter_restarted_submasters(), None):
                await self._end_drain(name)
            await run_all(self._repeat_drain(*item) for item in list(self._iter_undrained_workers()))

    def list_lost_workers(self, site_name: str) -> list[str]:
        """A drained worker that stops is lost until it returns, or until it is drained while it is absent."""
        records = ((name, record) for name, record in self._records.items() if record.site == site_name)
        names = (name for name, record in records if record.may_return or not record.is_draining)
        return sorted(name for name in names if self._find_site(name) is None)

    def count_slots_by_profile(self) -> Counter[str]:
        """While no worker is attached, as when a pool has scaled to zero, those of the last ones count."""
        self._slots_by_profile = sum_slots_by_profile(self._sites.values()) or self._slots_by_profile
        return self._slots_by_profile

    def has_worker_without_ptrace(self) -> bool:
        """Lost workers count too, since all are lost for a moment after a change of the leader."""
        site_names = {record.site for record in self._records.values() if record.forbids_ptrace}
        lost_records = (self._records[name] for site in site_names for name in self.list_lost_workers(site))
        is_attached = any(
            item.forbids_ptrace for site in self._sites.values() for item in site.capacity.members.values()
        )
        return is_attached or self._has_pool_without_ptrace or any(record.forbids_ptrace for record in lost_records)

    async def drain_node(self, name: str) -> bool | None:
        """Drain a sub-master or a worker, which may be lost. Return whether it can be stopped, or None if unknown."""
        self._publish_draining_nodes()  # Another node may have just restarted.
        if site := self._find_site(name):
            self._reattach_deadlines.pop(name, None)
            response = await self._network.call(site.report.address, DrainNode(name), timeout=CALL_TIMEOUT_SECONDS)
            # The worker may have left the site during the call.
            if not response.get_message(DrainProgress).is_drained or site.capacity.slots_by_worker.get(name) != 0:
                return False
            if site.capacity.members[name].pool:
                return True
            record = replace(_build_record(site, name), is_draining=True, may_return=True)
        elif name in self._records:
            if get_time() < self._reattach_deadlines.setdefault(name, get_time() + REATTACH_TIMEOUT_SECONDS):
                return False
            record = replace(self._records[name], is_draining=True, may_return=False)
        elif submaster_incarnation := self._find_incarnation(name):
            return await self._drain_submaster(name, submaster_incarnation)
        else:
            return None
        if record != self._records.get(name):
            await self._commit_records({name: record})
        return await self._derived.is_drained(name, self._expects_other_nodes(name))

    async def hand_over_files(self, name: str) -> bool:
        """Drain the derived files of a worker that is stopping. Return whether each has a copy on a node that stays."""
        if (site := self._find_site(name)) is None:
            raise UnavailableError(f"worker {name} is not attached")
        record = replace(_build_record(site, name), is_draining=True, may_return=True)
        if record != self._records.get(name):
            await self._commit_records({name: record})
        return not await self._derived.has_last_copy(name)

    def _expects_other_nodes(self, name: str) -> bool:
        """Return whether a node other than `name` is lost, or has been drained for a restart."""
        return bool(self._draining_submasters.keys() - {name}) or any(
            record.may_return if record.is_draining else self._find_site(other) is None
            for other, record in self._records.items()
            if other != name
        )

    async def _drain_submaster(self, name: str, incarnation: str) -> bool:
        """A drain that fails is withdrawn, since no restart follows it."""
        if self._draining_submasters.get(name) != incarnation:
            await self._store.commit({SUBMASTER_PREFIX + name: encode(_DrainRecord(DRAIN_FORMAT_VERSION, incarnation))})
            self._draining_submasters[name] = incarnation
            self._publish_draining_nodes()
        try:
            return await self._derived.is_drained(name, self._expects_other_nodes(name))
        except InvalidRequestError:
            await self._end_drain(name)
            raise

    async def _end_drain(self, submaster_name: str) -> None:
        del self._draining_submasters[submaster_name]
        self._publish_draining_nodes()
        await self._store.commit({SUBMASTER_PREFIX + submaster_name: None})

    def _find_site(self, name: str) -> Child | None:
        return next((site for site in self._sites.values() if name in site.capacity.slots_by_worker), None)

    def _find_incarnation(self, submaster_name: str) -> str | None:
        sites = (
            site
            for site in self._sites.values()
            if DERIVED_ROOT_PREFIX + submaster_name in site.capacity.servers_by_root
        )
        return next((site.report.incarnation for site in sites), None)

    def _iter_changed_records(self) -> Iterator[tuple[str, _WorkerRecord]]:
        """Only a restart ends a drain."""
        for site in self._sites.values():
            for name, slot_count in site.capacity.slots_by_worker.items():
                if (member := site.capacity.members[name]).pool:
                    self._has_pool_without_ptrace |= member.forbids_ptrace
                    continue
                record = _build_record(site, name)
                if slot_count and self._records.get(name) != record and not self._is_draining(name, record.incarnation):
                    yield name, record

    def _iter_undrained_workers(self) -> Iterator[tuple[Child, str]]:
        """Yield the workers that were unreachable when they were drained."""
        for site in self._sites.values():
            for name, slot_count in site.capacity.slots_by_worker.items():
                if slot_count and self._is_draining(name, site.capacity.members[name].incarnation):
                    yield site, name

    def _iter_restarted_submasters(self) -> Iterator[str]:
        drains = self._draining_submasters.items()
        return (name for name, incarnation in drains if self._find_incarnation(name) not in (incarnation, None))

    def _is_draining(self, name: str, incarnation: str) -> bool:
        record = self._records.get(name)
        return record is not None and record.is_draining and record.incarnation == incarnation

    async def _repeat_drain(self, site: Child, name: str) -> None:
        with contextlib.suppress(LivehistError):  # Repeated in the next iteration.
            await self._network.call(site.report.address, DrainNode(name), timeout=CALL_TIMEOUT_SECONDS)

    async def _commit_records(self, records: dict[str, _WorkerRecord]) -> None:
        await self._store.commit({WORKER_PREFIX + name: encode(record) for name, record in records.items()})
        self._records |= records
        self._publish_draining_nodes()

    def _publish_draining_nodes(self) -> None:
        workers = {name for name, record in self._records.items() if record.is_draining}
        workers.difference_update(name for name, _ in self._iter_changed_records())
        submasters = self._draining_submasters.keys() - self._iter_restarted_submasters()
        self._derived.set_draining_nodes([*workers, *submasters])
