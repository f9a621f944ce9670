"""What the leader checks around clients' requests: who may read a data set, and whether all of it has a copy."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from livehist.catalog.catalog import Catalog
from livehist.control.parent import Child
from livehist.errors import AuthenticationError, NotFoundError, UnavailableError
from livehist.master.credentials import CredentialTable
from livehist.master.derived.manager import DerivedManager
from livehist.master.queries.runner import QueryRunner
from livehist.master.queries.stored_query import StoredQuery
from livehist.master.queries.table import QueryTable
from livehist.master.root_access import RootAccess
from livehist.model.client_messages import ControlQuery, Datasets, ReadChunkFile, RefreshDataset, VerifyDataset
from livehist.model.credentials import CredentialReceipt, ForwardCredential
from livehist.model.files import DatasetInfo
from livehist.model.message import Message
from livehist.model.queries import Status
from livehist.tasks import run_all
from livehist.transport.interface import Reply

CHECK_INTERVAL_SECONDS = 1.0


class DatasetChecks:
    """`sites` is the state machine's live table of attached sites."""

    def __init__(
        self,
        access: RootAccess,
        sites: Mapping[str, Child],
        catalog: Catalog,
        table: QueryTable,
        runner: QueryRunner,
        derived: DerivedManager,
        credentials: CredentialTable,
        list_scanning_users: Callable[[], set[str]],
    ) -> None:
        self._credentials = credentials
        self._list_scanning_users = list_scanning_users
        self._access = access
        self._sites = sites
        self._catalog = catalog
        self._table = table
        self._runner = runner
        self._derived = derived
        table.inputs.check_access = self._check_inputs

    def receive_credential(self, message: ForwardCredential, user: str) -> CredentialReceipt:
        if is_needed := bool(self._access.list_user_roots()):
            self._credentials.add_credential(user, message, self._list_active_users)
        return CredentialReceipt(is_needed)

    async def maintain_credentials(self) -> None:
        await self._credentials.run_term(lambda: bool(self._access.list_user_roots()), self._list_active_users)

    def _list_active_users(self) -> set[str]:
        return {query.user for query in self._runner.list_active()} | self._list_scanning_users()

    async def _check_inputs(self, user: str, datasets: list[DatasetInfo]) -> None:
        await self._access.check_datasets(user, datasets)
        await self._access.check_credential(user, self._credentials.get_credential(user), datasets)

    def update_readers(self) -> None:
        members = (member for site in self._sites.values() for member in site.capacity.members.values())
        self._access.set_declarations(member.readers_by_root for member in members)

    async def check_request(self, message: Message, user: str) -> None:
        match message:
            case RefreshDataset(name) | VerifyDataset(name) if self._access.list_forbidden_roots(user):
                with contextlib.suppress(NotFoundError):  # A repeated request may have an outcome even so.
                    await self._access.check_datasets(user, [self._catalog.get_dataset(name, user)])
            case ControlQuery(query_id, "resume") | ReadChunkFile(query_id=query_id):
                with contextlib.suppress(NotFoundError):
                    query = await self._table.get_query(query_id, user)
                    await self._check_inputs(query.user, query.definition.datasets)

    async def complete_reply(self, reply: Reply) -> Reply:
        if not isinstance(reply.message, Datasets):
            return reply
        infos = [await self._derived.count_unavailable_files(info) for info in reply.message.datasets]
        return reply._replace(message=replace(reply.message, datasets=infos))

    async def run(self) -> None:
        """Store the readers, stop the queries of users without access, and let others adopt a platform."""
        while True:
            self.update_readers()
            await self._access.save_changes()
            queries = [query for query in self._runner.list_active() if self._access.list_forbidden_roots(query.user)]
            await run_all(map(self._stop_if_forbidden, queries))
            await self._runner.adopt_platforms()
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)

    async def _stop_if_forbidden(self, query: StoredQuery) -> None:
        with contextlib.suppress(UnavailableError):  # No chunk runs without the manifest either.
            try:
                await self._access.check_datasets(query.user, query.definition.datasets)
            except AuthenticationError as error:
                await self._runner.end_query(query, Status.STOPPED, str(error))
