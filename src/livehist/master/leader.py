"""What a master does during one term as leader. Nothing here outlives the term."""

import asyncio
import contextlib
from dataclasses import dataclass

from msgspec.structs import replace

from livehist import metrics
from livehist.catalog import catalog
from livehist.errors import InvalidRequestError, UnavailableError
from livehist.execution.profile import check_client_profile
from livehist.master.machine import EndQuery, MasterMachine, RecordEvent
from livehist.master.query_runner import QueryRunner
from livehist.master.query_table import QueryTable
from livehist.master.tokens import TokenTable
from livehist.master.views import ViewPublisher
from livehist.model import client_messages as messages
from livehist.model.codec import Buffer, decode, encode
from livehist.model.control_messages import Report
from livehist.model.node_messages import DeliverPartial, GetArtifacts, Receipt
from livehist.model.queries import Status
from livehist.outputs.partial import Partial
from livehist.scheduling.commands import Send
from livehist.scheduling.ticker import call_periodically
from livehist.storage.fenced import FencedStore
from livehist.storage.replication import ReplicatedBlobStore
from livehist.tasks import TaskSet, get_time, run_sized
from livehist.transport.interface import Network, Reply, Request

TICK_SECONDS = 0.05
MAX_EXPIRY_INTERVAL_SECONDS = 60.0
ARCHIVE_LOAD_SECONDS = 5.0


@dataclass(frozen=True)
class LeaderSettings:
    name: str
    address: str
    site_names: list[str]
    admin_token: str
    profile: dict[str, str]
    memory_limit_bytes: int
    retention_seconds: float


class Leader:
    def __init__(
        self, settings: LeaderSettings, store: FencedStore, blobs: ReplicatedBlobStore, network: Network
    ) -> None:
        self.tasks = TaskSet()
        self.tokens = TokenTable(store, settings.admin_token)
        self.catalog = catalog.Catalog(store, blobs, network, self._locate_sites)
        self.is_loaded = False
        self._settings = settings
        self._store = store
        self._blobs = blobs
        self._network = network
        self._machine = MasterMachine(settings.address, store.term, settings.profile, settings.site_names)
        self._table = QueryTable(store, blobs, self.catalog)
        self._runner = QueryRunner(
            self._table,
            self._machine,
            self.tasks,
            settings.profile,
            settings.memory_limit_bytes,
            self._execute_commands,
        )
        self._views = ViewPublisher()
        self._topology_version = 0

    async def start(self) -> None:
        """Load every committed record, and only then serve: a job that this leader does not know counts as ended."""
        await asyncio.gather(self.tokens.load(), self.catalog.load(), self._table.load())
        queries = sorted(self._table.queries.values(), key=lambda query: query.state.info.total_event_count)
        await asyncio.gather(*map(self._runner.add_query, queries))  # The smallest plans load first.
        self.is_loaded = True
        self.tasks.spawn(call_periodically(self._tick, TICK_SECONDS))
        self.tasks.spawn(self._runner.admit_queries())
        self.tasks.spawn(self._archive_and_expire_queries())
        self.tasks.spawn(self._maintain_blobs())

    def receive_report(self, report: Report) -> None:
        for notice in self._machine.receive_report(report, get_time()):
            self._table.queries[self._machine.jobs[notice.job_id].spec.query_id].logs.extend(notice.logs)
        self._execute_commands()

    async def handle_request(self, request: Request) -> Reply:
        if request.user is not None:
            # The lease depends on clock rates. Only this read proves that no later term has answered a client.
            confirmation = self.tasks.spawn(self._store.confirm_leadership())
            try:
                return await self._handle_user_request(request, request.user)
            finally:
                await confirmation
        match request.message:
            case DeliverPartial(job_id, sender):
                return Reply(
                    Receipt(self._machine.incarnation, await self._receive_batch(job_id, sender, request.payload))
                )
            case GetArtifacts(digests):
                artifacts = await asyncio.gather(*map(self._get_artifact, digests))
                return Reply(payload=[encode(dict(zip(digests, artifacts, strict=True)))])
        raise InvalidRequestError(f"a master does not serve {type(request.message).__name__} to nodes")

    async def _get_artifact(self, digest: str) -> Buffer:
        return await self.catalog.url_indexes.find_index(digest) or await self._table.get_artifact(digest)

    async def _handle_user_request(self, request: Request, user: str) -> Reply:
        match message := request.message:
            case messages.Submit():
                return await self._submit_query(message, request.payload, user)
            case messages.GetView(query_id):
                query = await self._table.get_query(query_id, user)
                reply = await self._views.get_view(query, message)
                if query.status.is_final:
                    self._runner.retain_result(query)
                return reply
            case messages.ControlQuery(query_id, action):
                query = await self._table.get_query(query_id, user)
                if action == "resume":
                    await self._runner.resume_query(query)
                else:
                    await self._runner.end_query(query, Status.STOPPED if action == "stop" else Status.CANCELLED)
                return Reply(messages.Queries([query.info]))
            case messages.ListQueries(None, limit):
                return Reply(messages.Queries(await self._table.list_queries(user, limit)))
            case messages.ListQueries(str(query_id)):
                return Reply(messages.Queries([(await self._table.get_query(query_id, user)).info]))
            case messages.GetLogs(query_id):
                query = await self._table.get_query(query_id, user)
                return Reply(messages.Logs(list(query.logs), query.timeline))
            case messages.GetClusterStatus():
                return Reply(self._describe_cluster())
            case messages.CreateToken():
                await self.tokens.create_token(user, message.user, message.token)
                return Reply()
            case messages.RevokeTokens():
                await self.tokens.revoke_tokens(user, message.user)
                return Reply()
        if isinstance(message, catalog.REQUEST_TYPES):
            return await self.catalog.handle_request(request)
        raise InvalidRequestError(f"a master does not serve {type(message).__name__} to clients")

    async def _submit_query(self, request: messages.Submit, payload: Buffer, user: str) -> Reply:
        check_client_profile(self._settings.profile, request.profile, "the client")
        artifacts = decode(payload, dict[str, bytes])
        if digests := self._table.list_missing_artifacts(request, artifacts):
            return Reply(messages.MissingArtifacts(digests))
        # The query records the profile of the executors, whose platform may differ from the client's.
        await self._runner.submit_query(replace(request, profile=self._settings.profile), artifacts, user)
        return Reply(messages.Queries([(await self._table.get_query(request.query_id, user)).info]))

    async def _receive_batch(self, job_id: str, site: str, payload: Buffer) -> bool:
        batch = await run_sized(len(payload), Partial.decode, payload)
        if (job := self._machine.jobs.get(job_id)) and (
            not job.has_plan or self._runner.committers[job.spec.query_id].is_suspended
        ):
            raise UnavailableError(f"the plan or the saved outputs of job {job_id} are not loaded")
        is_accepted = self._machine.accept_delivery(job_id, site, batch.coverage)
        metrics.record_delivery(len(payload), is_accepted)
        if is_accepted:
            self._runner.committers[self._machine.jobs[job_id].spec.query_id].add_batch(site, batch)
        return is_accepted

    def _tick(self) -> None:
        machine, now = self._machine, get_time()
        machine.backlog_bytes = sum(committer.backlog_bytes for committer in self._runner.committers.values())
        machine.tick(now)
        self._execute_commands()
        sites = machine.children.values()
        if self._topology_version != machine.topology_version:
            self._topology_version = machine.topology_version
            self.tasks.spawn(
                self.catalog.remember_roots([root for site in sites for root in site.capacity.servers_by_root])
            )
        busy_slot_count = sum(site.report.busy_slot_count for site in sites)
        metrics.record_capacity(len(sites), machine.slot_count, busy_slot_count, machine.credits.in_flight_bytes)
        metrics.QUERIES.labels(Status.RUNNING).set(len(self._runner.committers))
        metrics.QUERIES.labels(Status.QUEUED).set(len(self._runner.list_queued()))

    def _execute_commands(self) -> None:
        for command in self._machine.take_commands(get_time()):
            match command:
                case Send(address, message):
                    self._network.send(address, message)
                case EndQuery(job):
                    self._runner.committers[job.spec.query_id].request_end(command)
                case RecordEvent(query_id, text):
                    self._table.queries[query_id].record_event(text)

    async def _maintain_blobs(self) -> None:
        # Listings are cheaper once the names are loaded, but a lost segment must not stop repair and collection.
        await asyncio.wait([self.tasks.spawn(self._table.archive.load_blob_names())], timeout=ARCHIVE_LOAD_SECONDS)
        await self._blobs.maintain(
            self._store,
            lambda: self.catalog.list_blobs() | self._table.list_blobs(),
            self._table.archive.blob_names,
        )

    async def _archive_and_expire_queries(self) -> None:
        while True:
            with contextlib.suppress(UnavailableError):  # Repeated in the next iteration.
                await self._table.archive_queries()
            await asyncio.sleep(min(MAX_EXPIRY_INTERVAL_SECONDS, self._settings.retention_seconds / 2))
            await self._table.expire_queries(self._settings.retention_seconds)

    def _locate_sites(self) -> dict[str, catalog.SiteLocation | None]:
        locations: dict[str, catalog.SiteLocation | None] = dict.fromkeys(self._settings.site_names)
        for name, site in self._machine.children.items():
            locations[name] = catalog.SiteLocation(site.report.address, list(site.capacity.servers_by_root))
        return locations

    def _describe_cluster(self) -> messages.ClusterStatus:
        sites = {name: messages.SiteStatus(name, False, {}, 0, []) for name in self._settings.site_names}
        for name, site in self._machine.children.items():
            roots = list(site.capacity.servers_by_root)
            sites[name] = messages.SiteStatus(
                name, True, site.capacity.slots_by_worker, site.report.busy_slot_count, roots
            )
        queries = [*(committer.query for committer in self._runner.committers.values()), *self._runner.list_queued()]
        infos = [query.info for query in queries]
        return messages.ClusterStatus(self._settings.name, self._store.term, list(sites.values()), infos)
