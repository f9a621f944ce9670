"""Answers the requests of clients during one term."""

import asyncio
import functools
import time
from collections import defaultdict

from msgspec.structs import replace

from livehist.catalog.names import ADMIN_USER
from livehist.catalog.service import REQUEST_TYPES as CATALOG_REQUEST_TYPES
from livehist.catalog.service import CatalogService
from livehist.environment.profile import choose_query_profile, describe_mismatch, encode_profile, select_release
from livehist.environment.resolver import Resolver
from livehist.errors import AuthenticationError, InvalidRequestError, NotFoundError
from livehist.master.chunk_access import ChunkAccess
from livehist.master.derived.downloads import DownloadService
from livehist.master.drains import Drains
from livehist.master.listings import page_datasets, page_queries, take_page
from livehist.master.machine import MasterMachine
from livehist.master.master_monitor import MasterMonitor
from livehist.master.queries.runner import QueryRunner
from livehist.master.queries.stored_query import StoredQuery
from livehist.master.queries.table import QueryTable
from livehist.master.queries.views import ViewPublisher
from livehist.master.settings import LeaderSettings
from livehist.master.tokens import TokenTable
from livehist.master.workers import WorkerTable
from livehist.model import client_messages as messages
from livehist.model.codec import Buffer, decode
from livehist.model.derived import is_derived_root
from livehist.model.derived_messages import DownloadBlock, ListQueryFiles, ShareDataset
from livehist.model.message import Message
from livehist.model.nesting import check_nesting
from livehist.model.queries import QueryInfo, QueryOptions, Status
from livehist.model.time_breakdown import GetTimeBreakdown, GetWorkerUsage, TimeBreakdownReply, WorkerUsageReply
from livehist.storage.metadata.request_log import Commit, RequestLog
from livehist.tasks import run_all
from livehist.timeline.machines import MachineTable
from livehist.transport.interface import Reply, Request

MAX_CONCURRENT_SUBMISSIONS_PER_USER = 8  # Other users' blob writes and commits wait behind them.
MAX_SUMMARY_NAME_LENGTH = 100
_PUBLIC_FIELDS = ("id", "user", "status", "submitted_at", "committed_at", "event_count", "total_event_count")


class ClientService:
    def __init__(
        self,
        settings: LeaderSettings,
        term: int,
        workers: WorkerTable,
        drains: Drains,
        requests: RequestLog,
        tokens: TokenTable,
        catalog: CatalogService,
        table: QueryTable,
        runner: QueryRunner,
        machine: MasterMachine,
        downloads: DownloadService,
        machine_table: MachineTable,
        chunks: ChunkAccess,
        views: ViewPublisher,
        masters: MasterMonitor,
    ) -> None:
        self._settings = settings
        self._term = term
        self._workers = workers
        self._drains = drains
        self._requests = requests
        self._tokens = tokens
        self._catalog = catalog
        self._table = table
        self._runner = runner
        self._machine = machine
        self._downloads = downloads
        self._machine_table = machine_table
        self._chunks = chunks
        self._submission_permits: defaultdict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MAX_CONCURRENT_SUBMISSIONS_PER_USER)
        )
        self._views = views
        self._masters = masters
        self._resolver = Resolver(settings.package_index)

    async def handle_request(self, request: Request, user: str) -> Reply:
        if isinstance(request.message, ShareDataset) and request.message.may_read:
            self._check_user_exists(request.message.user)
        if isinstance(request.message, messages.RegisterDataset | messages.RefreshDataset | messages.ResolveFiles):
            self._table.check_disk_share(user, len(request.payload))
        if isinstance(request.message, messages.RegisterDataset):
            check_nesting(request.message.name, request.message.metadata)
        if isinstance(request.message, messages.ListDatasets) and request.message.name is None:
            listing = (await self._catalog.handle_request(request)).message
            assert isinstance(listing, messages.Datasets)
            return Reply(page_datasets(listing, request.message))
        if isinstance(request.message, CATALOG_REQUEST_TYPES):
            return await self._catalog.handle_request(request)
        match message := request.message:
            case messages.Submit():
                for name, metadata in message.metadata_by_dataset.items():
                    check_nesting(name, metadata)
                async with self._submission_permits[user]:
                    return await self._submit_query(message, request.payload, user)
            case messages.GetView(query_id):
                query = await self._table.get_query(query_id, user)
                reply = await self._views.get_view(query, message)
                self._runner.retain_result(query)
                return reply
            case messages.ListQueries(None, limit, search, before):
                return Reply(page_queries(await self._table.list_queries(user, limit, search, before)))
            case messages.ListQueries(str(query_id)):
                (await self._table.get_query(query_id, user)).record_watcher()
                return await self._describe_query(query_id, user)
            case messages.GetLogs(query_id):
                query = await self._table.get_query(query_id, user)
                return Reply(messages.Logs(list(query.logs), query.list_events()))
            case GetTimeBreakdown(query_id):
                return Reply(TimeBreakdownReply((await self._table.get_query(query_id, user)).build_breakdown()))
            case GetWorkerUsage():
                return Reply(WorkerUsageReply(self._machine_table.measure_recent_usage(time.time())))
            case messages.GetDiagnostics(query_id):
                query = await self._table.get_query(query_id, user)
                failures = query.diagnostics.list_failures(query.state.coverage)
                return Reply(messages.QueryDiagnostics(failures, query.diagnostics.profile))
            case messages.GetChunkSpec() | messages.ReadChunkFile():
                return await self._chunks.handle_request(message, user)
            case messages.GetUnreadableChunks(query_id):
                await self._table.get_query(query_id, user)
                committer = self._runner.committers.get(query_id)
                return Reply(messages.UnreadableChunks(committer.job.explain_unreadable() if committer else {}))
            case ListQueryFiles(query_id, name):
                query = await self._table.get_query(query_id, user, is_change=True)
                reply = await self._downloads.list_query_files(query, name)
                self._runner.retain_result(query)
                return reply
            case DownloadBlock():
                return await self._downloads.download_block(message, user)
            case messages.GetClusterStatus():
                return Reply(self._describe_cluster(user))
            case messages.GetClusterUsage():
                users = self._table.list_users() | self._tokens.list_users() if user == ADMIN_USER else {user}
                return Reply(messages.ClusterUsage(list(map(self._table.measure_usage, sorted(users)))))
            case messages.GetRequestSequence():
                return Reply(messages.RequestSequence(self._requests.min_sequence))
            case messages.DrainNode(name):
                if user != ADMIN_USER:
                    raise AuthenticationError("only the administrator may drain a node")
                return Reply(messages.DrainProgress(await self._drains.drain_node(name)))
            case messages.Mutation():
                handler = functools.partial(self._apply_mutation, message, user)
                response = await self._requests.execute_once(user, message, handler)
                if isinstance(message, messages.ControlQuery | messages.ShareQuery):
                    return await self._describe_query(message.query_id, user)
                return Reply(response)
        raise InvalidRequestError(f"a master does not serve {type(message).__name__} to clients")

    async def _apply_mutation(self, message: messages.Mutation, user: str, commit: Commit) -> Message | None:
        get_own_query = functools.partial(self._table.get_query, user=user, is_change=True)
        match message:
            case messages.ControlQuery(query_id, "resume", code_query_id):
                query = await get_own_query(query_id)
                self._check_user_exists(query.user)
                await self._runner.resume_query(
                    query, commit, await get_own_query(code_query_id) if code_query_id else None
                )
                await self.stop_revoked_queries([query])
            case messages.ControlQuery(query_id, action):
                status = Status.STOPPED if action == "stop" else Status.CANCELLED
                await self._runner.end_query(await get_own_query(query_id), status, commit=commit)
            case messages.ShareQuery(query_id, reader, may_read):
                query = await get_own_query(query_id)
                if reader not in query.state.info.shared_with:
                    self._check_user_exists(reader)
                await query.set_reader(reader, may_read, commit)
            case messages.DeleteQuery(query_id):
                await self._table.delete_query(await get_own_query(query_id), commit)
            case messages.DeleteOldQueries(age_seconds, owner, client_cutoff):
                if user != ADMIN_USER and owner not in (None, user):
                    raise AuthenticationError("only the administrator may delete another user's queries")
                cutoff = time.time() - age_seconds
                cutoff = cutoff if client_cutoff is None else min(cutoff, client_cutoff)
                return await self._table.delete_old_queries(user if owner is None else owner, cutoff)
            case messages.CreateToken():
                await self._tokens.create_token(user, message.user, message.token, commit)
            case messages.RevokeTokens():
                await self._tokens.revoke_tokens(user, message.user, commit)
                await self.stop_revoked_queries()
            case _:
                raise InvalidRequestError(f"a master does not serve {type(message).__name__} to clients")
        return None

    def _check_user_exists(self, user: str) -> None:
        if user not in self._tokens.list_users():
            raise NotFoundError(f"user {user[:100]!r} is unknown or has been revoked")

    async def stop_revoked_queries(self, queries: list[StoredQuery] | None = None) -> None:
        """Stop those of `queries`, by default all, whose owner has no valid token."""
        users = self._tokens.list_users()
        await run_all(
            self._runner.end_query(query, Status.STOPPED, f"the tokens of user {query.user!r} were revoked")
            for query in queries or self._table.queries.values()
            if not query.status.is_final and query.user not in users
        )

    async def _describe_query(self, query_id: str, user: str) -> Reply:
        return Reply(messages.Queries([(await self._table.get_query(query_id, user)).info]))

    async def _submit_query(self, request: messages.Submit, payload: Buffer, user: str) -> Reply:
        artifacts = decode(payload, dict[str, bytes])
        if digests := await self._table.list_missing_artifacts(request, artifacts, user):
            return Reply(messages.MissingArtifacts(digests))
        handler = functools.partial(self._resolve_and_submit, request, artifacts, user)
        await self._requests.execute_once(user, request, handler)
        query = await self._table.get_query(request.query_id, user)
        await self.stop_revoked_queries([query])  # A revocation may have overtaken the request.
        return Reply(messages.Queries([query.info]))

    async def _resolve_and_submit(
        self, request: messages.Submit, artifacts: dict[str, bytes], user: str, commit: Commit
    ) -> None:
        # The query records the profile of the executors, whose platform may differ from the client's.
        profile = await self._choose_profile(request, user)
        lock = await self._resolver.resolve_for_client(request.requirements, user, profile, request.profile)
        code = replace(request.code, requirements=lock)
        if self._workers.has_worker_without_ptrace():
            code = code.use_hash_seed_zero()  # All chunks of a query must agree on the order of each set.
        request = replace(request, profile=profile, code=code)
        await self._runner.submit_query(request, artifacts, user, commit)

    async def _choose_profile(self, request: messages.Submit, user: str) -> dict[str, str]:
        """A repetition is compared with the saved chunks of another query, and supplies the code for the rest."""
        if request.repetition is not None:
            profile = (await self._table.get_query(request.repetition.query_id, user)).definition.profile
            return profile | select_release(self._settings.profile)
        return choose_query_profile(self._workers.count_slots_by_profile(), self._settings.profile)

    def _describe_cluster(self, user: str) -> messages.ClusterStatus:
        sites = {name: messages.SiteStatus(name, False, {}, 0, []) for name in self._settings.site_names}
        profile = encode_profile(choose_query_profile(self._workers.count_slots_by_profile(), self._settings.profile))
        for name, site in self._machine.children.items():
            roots = [root for root in site.capacity.servers_by_root if not is_derived_root(root)]
            sites[name] = messages.SiteStatus(
                name, True, dict(site.capacity.slots_by_worker), site.report.busy_slot_count, roots
            )
            sites[name].version_differences = {
                member.name: difference
                for member in site.capacity.members.values()
                if (difference := describe_mismatch(member.profile, profile))
            }
        for status in sites.values():
            status.lost_workers = self._workers.list_lost_workers(status.name)
        infos = [_redact_info(query.info, user) for query in self._runner.list_active()]
        count = len(take_page(infos))
        infos[count:] = (_summarize_info(info, info.name[:MAX_SUMMARY_NAME_LENGTH]) for info in infos[count:])
        masters = self._masters.list_statuses()
        return messages.ClusterStatus(self._settings.name, self._term, list(sites.values()), infos, user, masters)


def _redact_info(info: QueryInfo, user: str) -> QueryInfo:
    """Keep only the owner and the progress of a query that `user` may not read."""
    return info if user in (info.user, ADMIN_USER, *info.shared_with) else _summarize_info(info, name="")


def _summarize_info(info: QueryInfo, name: str) -> QueryInfo:
    fields = {key: getattr(info, key) for key in _PUBLIC_FIELDS}
    return QueryInfo(name=name, datasets=[], options=QueryOptions(), **fields)
