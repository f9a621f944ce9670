"""What a master does during one term as leader. Nothing here outlives the term."""

import asyncio
import contextlib
import logging
import math
import time

from pyroaring import BitMap

from livehist import metrics
from livehist.catalog.background_scans import run_background_scans
from livehist.catalog.catalog import Catalog
from livehist.catalog.friends import list_with_friends
from livehist.catalog.scan_sites import SiteLocation
from livehist.catalog.service import CatalogService
from livehist.control.commands import Send
from livehist.control.parent import LEASE_SECONDS
from livehist.control.ticker import call_periodically
from livehist.errors import InvalidRequestError, UnavailableError
from livehist.master.chunk_access import ChunkAccess
from livehist.master.client_service import ClientService
from livehist.master.credentials import CredentialTable
from livehist.master.dataset_checks import DatasetChecks
from livehist.master.derived import manager
from livehist.master.derived.downloads import DownloadService
from livehist.master.derived.publisher import Publisher
from livehist.master.derived.references import ReferenceIndex
from livehist.master.derived.stores import SiteStores
from livehist.master.drains import Drains
from livehist.master.epochs import shorten_sample_intervals, space_epochs
from livehist.master.foreign_sites import ForeignSites
from livehist.master.listings import take_page
from livehist.master.machine import EndQuery, MasterMachine, RecordEvent
from livehist.master.master_monitor import MasterMonitor
from livehist.master.pool_service import PoolService, is_pool_request
from livehist.master.queries.committer import Committer
from livehist.master.queries.plans import PlanCache
from livehist.master.queries.retention import RetentionClock
from livehist.master.queries.runner import QueryRunner
from livehist.master.queries.stored_query import QueryStorage
from livehist.master.queries.table import QueryTable
from livehist.master.queries.views import ViewPublisher
from livehist.master.reuse.friends import FriendCopier
from livehist.master.root_access import RootAccess
from livehist.master.settings import LeaderSettings
from livehist.master.term_log import TermLog
from livehist.master.tokens import TokenTable
from livehist.master.view_mirrors import MirrorWriter
from livehist.master.workers import WorkerTable
from livehist.membership.pool_table import PoolTable
from livehist.merging.handles import EncodedPartial
from livehist.merging.store import ResultStore
from livehist.merging.transfer import Arrival, PartialReceiver
from livehist.model.client_messages import DrainProgress, GetView, Mutation, VerifyDataset
from livehist.model.codec import Buffer, encode
from livehist.model.control_messages import Directive, Report
from livehist.model.credentials import CurrentCredential, ForwardCredential, GetCredential
from livehist.model.derived_messages import HandOverFiles, LocateRoots, RootServers
from livehist.model.job_events import JobEvents
from livehist.model.message import Message
from livehist.model.node_messages import (
    DeliverPart,
    DeliverPartial,
    GetArtifacts,
    LocateSubmaster,
    PreloadArtifacts,
    PreloadPlans,
    SubmasterAddress,
)
from livehist.model.queries import FailureKind, Status
from livehist.storage.blobs.replication import ReplicatedBlobStore
from livehist.storage.metadata.fenced import FencedStore
from livehist.storage.metadata.request_log import RequestLog
from livehist.tasks import TaskSet, get_time, map_bounded
from livehist.timeline.machines import MachineTable
from livehist.transport.interface import Network, Reply, Request

TICK_SECONDS = 0.05
MAX_TICK_SECONDS = 0.2  # A tick visits every job, so ticks are rarer among many.
MAX_TICKED_JOBS_PER_SECOND = 3000
MAX_EXPIRY_INTERVAL_SECONDS = 60.0
QUOTA_CHECK_INTERVAL_SECONDS = 1.0
UNLOAD_INTERVAL_SECONDS = 5.0
PRELOAD_INTERVAL_SECONDS = 1.0
MAX_PRELOADED_ARTIFACT_BYTES = 128 * 1024  # Directives wait behind them.
MAX_CONCURRENT_ARTIFACT_READS = 8  # Per request.
ARCHIVE_LOAD_SECONDS = 5.0

logger = logging.getLogger(__name__)


class Leader:
    def __init__(
        self,
        settings: LeaderSettings,
        store: FencedStore,
        blobs: ReplicatedBlobStore,
        plans: PlanCache,
        network: Network,
        results: ResultStore,
        credentials: CredentialTable,
    ) -> None:
        self._credentials = credentials
        self._requests = RequestLog(store)
        self.tasks = TaskSet()
        self.tokens = TokenTable(store, settings.admin_token)
        self.catalog = Catalog(store, blobs, network, self._locate_sites)
        self.catalog_service = CatalogService(self.catalog, store.term, self._requests, blobs)
        self.started = asyncio.Event()
        self._has_records = False
        self._settings = settings
        self._store = store
        self._blobs = blobs
        self._network = network
        self._machine = MasterMachine(settings.address, store.term, settings.site_names)
        self._retention_clock = RetentionClock(store, settings.retention_seconds)
        storage = QueryStorage(store, blobs, settings.retention_seconds, self._retention_clock.get_commit_time, results)
        self._table = QueryTable(storage, self.catalog, plans, settings.user_quota_bytes)
        self._stores = SiteStores(network, self._machine.children)
        references = ReferenceIndex(self.catalog, self._table)
        self._term_log, self._foreign_sites = TermLog(store, settings.admin_token), ForeignSites()
        self._derived = manager.DerivedManager(
            store, self._term_log, references, self._stores, self.tasks, self._list_finished_ranks
        )
        self._receiver = PartialReceiver(self._machine.incarnation, self._announce_batch, self._accept_batch)
        self._runner = QueryRunner(
            self._table,
            self._machine,
            Publisher(self.catalog, self._derived),
            FriendCopier(self.catalog, self._stores, self._term_log),
            self._term_log,
            self.tasks,
            settings.memory_limit_bytes,
            self._execute_commands,
            self._send_artifacts,
        )
        self._workers = WorkerTable(store, network, self._machine.children, self._derived)
        self._machine_table = MachineTable()
        self.pools = PoolTable(store, network, self._machine.children, settings.site_names, settings.cluster_secret)
        self._pool_service = PoolService(
            self.pools, self._requests, self._machine, self._runner, settings.master_addresses
        )
        self._access = RootAccess(store, self.catalog.get_manifest)
        self._checks = DatasetChecks(
            self._access,
            self._machine.children,
            self.catalog,
            self._table,
            self._runner,
            self._derived,
            credentials,
            self.catalog_service.list_scanning_users,
        )
        self._masters = MasterMonitor(settings.name, network, blobs)
        self._clients = ClientService(
            settings,
            store.term,
            self._workers,
            Drains(settings.name, network, blobs, self._workers, self.tasks),
            self._requests,
            self.tokens,
            self.catalog_service,
            self._table,
            self._runner,
            self._machine,
            DownloadService(self.catalog, self._table, self._derived, self._stores),
            self._machine_table,
            ChunkAccess(self._table, network, self._machine.children),
            ViewPublisher(MirrorWriter(network, set(settings.master_addresses) - {settings.address})),
            self._masters,
        )
        self._next_tick_at = -math.inf
        self._early_reports: dict[str, Report] = {}  # The latest of each site, until `started`.

    @property
    def machine(self) -> MasterMachine:
        return self._machine

    async def load(self) -> None:
        """Load every committed record."""
        await asyncio.gather(
            self.tokens.load(),
            self.catalog.load(),
            self._table.load(),
            self._requests.load(),
            self._workers.load(),
            self._access.load(),
            self.pools.load(),
            self._term_log.load(),
            self._retention_clock.load(),
        )
        self._has_records = True

    async def start(self) -> None:
        """Start every loaded job, and only then serve nodes: a job that this leader does not know counts as ended."""
        queries = sorted(self._table.queries.values(), key=lambda query: query.state.info.total_event_count)
        await self._runner.add_queries(queries)  # The smallest plans load first.
        self._blobs.inherit_temporary_blobs(
            name for query in queries if query.status is Status.RUNNING for name in query.state.blobs
        )
        self.started.set()
        while self._early_reports:
            self.receive_report(self._early_reports.popitem()[1])
        self.tasks.spawn(call_periodically(self._tick, TICK_SECONDS))
        self.tasks.spawn(call_periodically(self._runner.enforce_quotas, QUOTA_CHECK_INTERVAL_SECONDS))
        self.tasks.spawn(call_periodically(self._runner.unload_idle_results, UNLOAD_INTERVAL_SECONDS))
        self.tasks.spawn(call_periodically(self._send_plan_keys, PRELOAD_INTERVAL_SECONDS))
        self.tasks.spawn(self._clients.stop_revoked_queries())  # The previous term may have ended during a revocation.
        self.tasks.spawn(self._runner.admit_queries())
        self.tasks.spawn(self._workers.run())
        self.tasks.spawn(self._masters.run())
        self.tasks.spawn(self._checks.run())
        self.tasks.spawn(self._checks.maintain_credentials())
        self.tasks.spawn(self._term_log.run())
        self.tasks.spawn(self._archive_and_expire_queries())
        self.tasks.spawn(self._maintain_blobs())
        self.tasks.spawn(run_background_scans(self.catalog))
        self.tasks.spawn(call_periodically(self._derived.tick, manager.TICK_SECONDS))

    def close(self) -> None:
        """Free the totals now: this object is in reference cycles, and an idle follower rarely collects those."""
        self.catalog_service.close()
        for query in self._table.queries.values():
            query.total = None

    def receive_report(self, report: Report) -> None:
        """A handshake needs no record, so it overlaps with loading."""
        if self._has_records:
            if not self._foreign_sites.accept_report(report, self._term_log.cluster_id):
                return
            for token in (report.term_token, *report.worker_term_tokens):
                self._term_log.check_term_token(token)
            self.pools.trust_sender.answer_report(report)
        if not self.started.is_set() and report.parent_incarnation == self._machine.incarnation:
            self._early_reports[report.name] = report
            return
        self._record_telemetry(report)
        was_attached = report.name in self._machine.children
        for events in self._machine.receive_report(report, get_time()):
            query = self._get_committer(events.job_id).query
            query.logs.extend(events.logs)
            query.diagnostics.record_events(events)
            self._suspect_unreadable_files(events)
        if not was_attached and report.name in self._machine.children:
            logger.info("site %s has attached in term %d", report.name, self._store.term)
        if any(member.readers_by_root for member in report.members):
            self._checks.update_readers()
        self._execute_commands()

    async def handle_request(self, request: Request) -> Reply:
        if request.user is not None and is_pool_request(request.message, request.user):
            await self._check_foreign_sites(request.message)
            await self._store.confirm_leadership()
            return Reply(await self._pool_service.answer_request(request.message, request.user))
        if request.user is not None and isinstance(request.message, ForwardCredential):
            return Reply(self._checks.receive_credential(request.message, request.user))
        if request.user is not None:
            await self._check_foreign_sites(request.message)
            if isinstance(request.message, VerifyDataset):
                await self._suspect_dataset(request.message.name, request.user)
            # The lease depends on clock rates. Only this read proves that no later term has answered a client.
            confirmation = self.tasks.spawn(self._store.confirm_leadership())
            try:
                await self._checks.check_request(request.message, request.user)
                if isinstance(request.message, GetView) and request.message.known_sequence == 0:
                    await confirmation  # This view would be empty, and a trial's result may be committed meanwhile.
                return await self._checks.complete_reply(await self._clients.handle_request(request, request.user))
            finally:
                await confirmation
        match request.message:
            case DeliverPartial() | DeliverPart():
                return await self._receiver.handle_request(request.message, request.payload)
            case LocateRoots(excluded_roots, writer_root) if writer_root:
                return Reply(RootServers(self._derived.locate_remote_stores(writer_root, set(excluded_roots))))
            case LocateSubmaster(name):
                addresses = {key: site.report.address for key, site in self._machine.children.items()}
                return Reply(SubmasterAddress(addresses.pop(name, None), list(addresses.values())))
            case GetCredential(requester):
                return Reply(CurrentCredential(self._credentials.get_credential(requester.user)))
            case HandOverFiles(name):
                return Reply(DrainProgress(await self._workers.hand_over_files(name)))
            case LocateRoots(roots):
                return Reply(RootServers(self._stores.locate_roots(roots)))
            case GetArtifacts(digests):
                artifacts = await map_bounded(self._get_artifact, digests, MAX_CONCURRENT_ARTIFACT_READS)
                return Reply(payload=[encode(dict(zip(digests, artifacts, strict=True)))])
        raise InvalidRequestError(f"a master does not serve {type(request.message).__name__} to nodes")

    async def _check_foreign_sites(self, message: Message) -> None:
        """Metadata without records may be an empty mount point, which the nodes of the master's host can share."""
        is_empty = not (self._table.queries or self.catalog.list_entries())
        if is_empty and isinstance(message, Mutation):
            await self._foreign_sites.wait_for_first_worker()
        worker_count = sum(len(site.capacity.slots_by_worker) for site in self._machine.children.values())
        self._foreign_sites.check_minority(0 if is_empty else worker_count)

    def _record_telemetry(self, report: Report) -> None:
        now = time.time()
        for telemetry in report.telemetry:
            history = self._machine_table.add_telemetry(telemetry, report.name, now)
            for job_id, record in telemetry.records.items():
                if job := self._machine.jobs.get(job_id):
                    job.times.workers.set_record(telemetry.worker, record, history)

    def _list_finished_ranks(self, query_id: str) -> list[int] | None:
        committer = self._runner.committers.get(query_id)
        if committer is None or not (committer.job.has_plan and self._machine.has_all_reports):
            return None
        chunks = committer.job.ledger.claimed | committer.job.ledger.received
        return [chunk.rank for chunk in committer.job.plan.build_chunks(chunks)]

    def _get_committer(self, job_id: str) -> Committer:
        return self._runner.committers[self._machine.jobs[job_id].spec.query_id]

    def _suspect_unreadable_files(self, events: JobEvents) -> None:
        indexes = BitMap(failure.chunk_index for failure in events.failures if failure.kind is FailureKind.READ)
        if indexes and (job := self._machine.jobs.get(events.job_id)) and job.has_plan:
            files = [chunk.file for chunk in job.plan.build_chunks(indexes & job.plan.all_chunks)]
            self._derived.suspect_files(file.name for file in list_with_friends(files))

    async def _suspect_dataset(self, name: str, user: str) -> None:
        """A verification only reports corrupt copies of a derived data set. The audit replaces them."""
        if (info := self.catalog.get_dataset(name, user)).origin is not None:
            self._derived.suspect_files(
                file.name for file in (await self.catalog.get_manifest(info.manifest_blob)).files
            )

    async def _get_artifact(self, digest: str) -> Buffer:
        return await self.catalog.url_indexes.find_index(digest) or await self._table.get_artifact(digest)

    def _announce_batch(self, arrival: Arrival) -> None:
        if (job := self._machine.jobs.get(arrival.delivery.job_id)) and job.has_plan:
            self._get_committer(job.spec.id).announce_batch(arrival)

    def _accept_batch(self, delivery: DeliverPartial, batch: EncodedPartial) -> bool:
        job_id, site = delivery.job_id, delivery.sender
        if (job := self._machine.jobs.get(job_id)) and (not job.has_plan or self._get_committer(job_id).is_suspended):
            raise UnavailableError(f"the plan or the saved outputs of job {job_id} are not loaded")
        is_accepted = self._machine.accept_delivery(job_id, site, batch.coverage)
        if is_accepted:
            self._machine.jobs[job_id].times.workers.record_batch(batch.coverage)
            with self._machine.isolate_errors(job_id):
                self._machine.flush_schedules[job_id].statistics.record_batch(delivery, batch.byte_count)
                self._get_committer(job_id).add_batch(site, batch)
        return is_accepted

    def _tick(self) -> None:
        machine, now = self._machine, get_time()
        if now < self._next_tick_at:
            return
        self._next_tick_at = now + min(len(machine.jobs) / MAX_TICKED_JOBS_PER_SECOND, MAX_TICK_SECONDS) - TICK_SECONDS
        schedules = machine.select_flush_schedules(now)
        for job_id, schedule in schedules.items():
            schedule.backlog_bytes = self._get_committer(job_id).backlog_bytes
            schedule.needs_large_samples = self._get_committer(job_id).needs_batches(now)
            schedule.is_watched = now < self._get_committer(job_id).query.watched_until
        space_epochs(schedules.values())
        if len(self._settings.master_addresses) > 1:
            shorten_sample_intervals(schedules.values())
        while self._derived.awaited_query_ids:
            if committer := self._runner.committers.get(self._derived.awaited_query_ids.pop()):
                committer.request_save()
        machine.tick(now, schedules)
        self._execute_commands()
        sites = machine.children.values()
        member_changes = machine.take_member_changes()
        if roots := [root for change in member_changes if change.current for root in change.current.roots]:
            self.tasks.spawn(self.catalog.save_roots(roots))
        busy_slot_count = sum(site.report.busy_slot_count for site in sites)
        in_flight_bytes = sum(schedule.count_in_flight_bytes(now) for schedule in schedules.values())
        metrics.record_capacity(len(sites), machine.slot_count, busy_slot_count, in_flight_bytes)
        metrics.QUERIES.labels(Status.RUNNING).set(len(self._runner.committers))
        metrics.QUERIES.labels(Status.QUEUED).set(self._runner.admission.count_queued())

    def _execute_commands(self) -> None:
        # A successor may have taken over since the renewal, and saved chunks that a site still holds.
        self._machine.lease_deadline = self._store.renewed_at + LEASE_SECONDS
        for command in self._machine.take_commands(get_time()):
            match command:
                case Send(address, message):
                    if isinstance(message, Directive) and not message.needs_capacity:
                        message.cluster_id, message.term_token = self._term_log.cluster_id, self._term_log.saved_token
                    self._network.send(address, message)
                case EndQuery(job):
                    self._runner.committers[job.spec.query_id].request_end(command)
                case RecordEvent(query_id, text):
                    self._runner.committers[query_id].query.record_event(text)

    def _send_artifacts(self, artifacts: dict[str, bytes]) -> None:
        if 0 < sum(map(len, artifacts.values())) <= MAX_PRELOADED_ARTIFACT_BYTES:
            for site in self._machine.children.values():
                self._network.send(site.report.address, PreloadArtifacts(artifacts))

    def _send_plan_keys(self) -> None:
        message = PreloadPlans(take_page(self._runner.list_plan_keys()))
        for replica in self._blobs.replicas:
            if replica.address != self._settings.address:
                self._network.send(replica.address, message)

    async def _maintain_blobs(self) -> None:
        # Listings are cheaper once the names are loaded, but a lost volume must not stop repair and collection.
        await asyncio.wait([self.tasks.spawn(self._table.archive.load_blob_names())], timeout=ARCHIVE_LOAD_SECONDS)
        await self._blobs.repair_and_collect_blobs(
            self._store,
            lambda: self.catalog.list_blobs() | self._table.list_blobs(),
            self._table.archive.blob_names,
        )

    async def _archive_and_expire_queries(self) -> None:
        retention_seconds = self._settings.retention_seconds or math.inf
        while True:
            await self._table.expire_queries(await self._retention_clock.advance_cutoff())
            await self._table.compact_archive()
            with contextlib.suppress(UnavailableError):  # Repeated in the next iteration.
                await self._table.archive_queries()
            await asyncio.sleep(min(MAX_EXPIRY_INTERVAL_SECONDS, retention_seconds / 2))

    def _locate_sites(self) -> dict[str, SiteLocation | None]:
        """A site whose workers have attached elsewhere is not unreachable, although some of its roots may be."""
        locations: dict[str, SiteLocation | None] = dict.fromkeys(self._settings.site_names)
        if not locations.keys() <= self._machine.children.keys():
            for member in (item for site in self._machine.children.values() for item in site.capacity.members.values()):
                locations.pop(member.site, None)
        for name, site in self._machine.children.items():
            roots = list(site.capacity.servers_by_root)
            locations[name] = SiteLocation(site.report.address, roots, self._access.list_forbidden_roots)
        return locations
