"""Serves derived files to the clients that may read them."""

import bisect
from operator import attrgetter

from livehist.catalog.catalog import Catalog
from livehist.catalog.derived import group_products
from livehist.errors import InvalidRequestError, NotFoundError, ReadError, UnavailableError
from livehist.master.derived.manager import DerivedManager
from livehist.master.derived.stores import SiteStores
from livehist.master.queries.stored_query import StoredQuery
from livehist.master.queries.table import QueryTable
from livehist.model.codec import encode
from livehist.model.derived import is_derived_root
from livehist.model.derived_messages import DownloadBlock, StoreResult
from livehist.model.queries import Status
from livehist.transport.interface import Reply


class DownloadService:
    def __init__(self, catalog: Catalog, table: QueryTable, manager: DerivedManager, stores: SiteStores) -> None:
        self._catalog = catalog
        self._table = table
        self._manager = manager
        self._stores = stores

    async def list_query_files(self, query: StoredQuery, name: str) -> Reply:
        async with query.lock:
            if query.status in (Status.COMPLETE, Status.CANCELLED):
                raise InvalidRequestError(
                    f"query {query.id} is {query.status}, so only its data sets, if any, have files"
                )
            products = group_products((await query.load_total()).derived, query.user)
        if name not in products:
            raise NotFoundError(f"query {query.id} has saved nothing for {name[:200]!r}, only for {list(products)}")
        files = self._manager.locate_files(query.id, (part.file for part in products[name].parts))
        return Reply(payload=[encode(files)])

    async def download_block(self, request: DownloadBlock, user: str) -> Reply:
        file = request.file
        if not file.replicas or not is_derived_root(root := file.replicas[0]):
            raise InvalidRequestError(f"{file.name} was not written by a query, so it cannot be downloaded")
        await self._authorize_download(file.name, request.dataset, user)
        if request.follows_corruption:
            self._manager.suspect_files([file.name])
        try:
            return Reply(StoreResult(), [await self._stores.call_store(root, request)])
        except ReadError:
            self._manager.suspect_files([file.name])
            raise
        except UnavailableError as error:  # A client takes that class for the loss of the leader.
            return Reply(StoreResult(error=str(error)))

    async def _authorize_download(self, file_name: str, dataset: str | None, user: str) -> None:
        if dataset is None:
            await self._table.get_query(file_name.rpartition("/")[0], user, is_change=True)
            return
        files = (await self._catalog.get_manifest(self._catalog.get_dataset(dataset, user).manifest_blob)).files
        index = bisect.bisect_left(files, file_name, key=attrgetter("name"))
        if index == len(files) or files[index].name != file_name:
            raise NotFoundError(f"data set {dataset!r} has no file {file_name!r:.300}; it may have been replaced")
