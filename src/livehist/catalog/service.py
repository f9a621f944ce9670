"""Answers the clients' requests to the catalog."""

import contextlib
import functools

from livehist.catalog.catalog import Catalog, authorize_change
from livehist.catalog.registration import Registrar
from livehist.catalog.scan_table import ScanTable
from livehist.errors import AuthenticationError, NotFoundError
from livehist.model.catalog_messages import AwaitScan
from livehist.model.client_messages import (
    CheckFiles,
    Datasets,
    DeleteDataset,
    FileLists,
    ForgetStorageRoot,
    GetManifest,
    ListDatasets,
    RefreshDataset,
    RegisterDataset,
    ResolveFiles,
    VerifyDataset,
)
from livehist.model.codec import decode
from livehist.model.derived_messages import ShareDataset
from livehist.model.files import FileListVersion
from livehist.storage.blobs.replication import ReplicatedBlobStore
from livehist.storage.metadata.request_log import RequestLog
from livehist.transport.interface import Reply, Request

REQUEST_TYPES = (
    RegisterDataset,
    ResolveFiles,
    RefreshDataset,
    VerifyDataset,
    DeleteDataset,
    ShareDataset,
    CheckFiles,
    AwaitScan,
    ListDatasets,
    GetManifest,
    ForgetStorageRoot,
)


class CatalogService:
    def __init__(self, catalog: Catalog, term: int, requests: RequestLog, blobs: ReplicatedBlobStore) -> None:
        self._catalog = catalog
        self._requests = requests
        self._blobs = blobs
        self._registrar = Registrar(catalog, blobs)
        self._scans = ScanTable(term, requests, catalog.create_scan)

    def close(self) -> None:
        """Cancel the scans in progress. Their clients repeat them with the next leader."""
        self._scans.close()

    def list_scanning_users(self) -> set[str]:
        """Return those who have a scan in progress, or files that await a background scan."""
        infos = (entry.info for entry in self._catalog.list_entries())
        return self._scans.list_users() | {info.owner for info in infos if info.unhashed_file_count}

    async def handle_request(self, request: Request) -> Reply:
        user = str(request.user)
        match request.message:
            case ListDatasets(None):
                return Reply(Datasets(self._catalog.entries.list_datasets(user)))
            case ListDatasets(str(name)):
                return Reply(Datasets([self._catalog.get_dataset(name, user)]))
            case GetManifest(blob):
                # Decoding proves that the blob is a manifest, and not another user's code or result.
                return Reply(payload=[(await self._catalog.manifests.load_manifest(blob)).content])
            case DeleteDataset() as message:
                handler = functools.partial(self._registrar.delete_dataset, message.name, user)
                return Reply(await self._requests.execute_once(user, message, handler))
            case ShareDataset() as message:
                handler = functools.partial(self._catalog.share_dataset, message, user)
                return Reply(await self._requests.execute_once(user, message, handler))
            case ForgetStorageRoot() as message:
                handler = functools.partial(self._catalog.forget_root, message.name, user)
                return Reply(await self._requests.execute_once(user, message, handler))
            case RefreshDataset(name, requests_file_lists=True) if blob := self._find_file_lists_blob(name, user):
                return Reply(FileLists(decode(await self._blobs.get(blob), list[FileListVersion])))
            case AwaitScan(scan_id):
                return await self._scans.await_scan(scan_id, request.user)
        scan_id = self._scans.start_scan(request, self._registrar.prepare_scan(request, user))
        return await self._scans.await_scan(scan_id, request.user)

    def _find_file_lists_blob(self, name: str, user: str) -> str:
        """Only a user who may refresh the data set sees the paths on its owner's machine."""
        with contextlib.suppress(NotFoundError, AuthenticationError):  # The refresh reports these.
            authorize_change((entry := self._catalog.entries.resolve_name(name, user)).info, user)
            return entry.file_lists_blob
        return ""
