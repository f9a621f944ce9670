"""Serves derived files to the clients that may read them."""

import bisect
import contextlib
from operator import attrgetter

from livehist.catalog.catalog import Catalog
from livehist.catalog.derived import group_products
from livehist.errors import InvalidRequestError, NotFoundError, ReadError, UnavailableError
from livehist.master.derived.manager import DerivedManager
from livehist.master.derived.stores import SiteStores
from livehist.master.queries.stored_query import StoredQuery
from livehist.master.queries.table import QueryTable
from livehist.model.codec import encode
from livehist.model.derived import is_derived_root, parse_query_id
from livehist.model.derived_messages import DownloadBlock, StoreResult
from livehist.model.files import FileRecord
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
        (file,) = self._manager.locate_files(parse_query_id(file.name), [await self._find_file(request, user)])
        if request.follows_corruption:
            self._manager.suspect_files([file.name])
        *first_roots, last_root = [root] if root in file.replicas else file.replicas  # It has moved since the listing.
        try:
            for root in first_roots:
                with contextlib.suppress(ReadError, UnavailableError):
                    return await self._read_block(root, request)
            return await self._read_block(last_root, request)
        except UnavailableError as error:  # A client takes that class for the loss of the leader.
            return Reply(StoreResult(error=str(error)))

    async def _read_block(self, root: str, request: DownloadBlock) -> Reply:
        try:
            return Reply(StoreResult(), [await self._stores.call_store(root, request)])
        except ReadError:
            self._manager.suspect_files([request.file.name])
            raise

    async def _find_file(self, request: DownloadBlock, user: str) -> FileRecord:
        """Return the newest record of the requested file, or raise if `user` may not download it."""
        file_name, dataset = request.file.name, request.dataset
        if dataset is None:
            await self._table.get_query(file_name.rpartition("/")[0], user, is_change=True)
            return request.file
        files = (await self._catalog.get_manifest(self._catalog.get_dataset(dataset, user).manifest_blob)).files
        index = bisect.bisect_left(files, file_name, key=attrgetter("name"))
        if index == len(files) or files[index].name != file_name:
            raise NotFoundError(f"data set {dataset!r} has no file {file_name!r:.300}; it may have been replaced")
        return files[index]
