"""Pins a submission's data sets, friends and entries. The last two go into manifests that belong to the query."""

import contextlib
import itertools
from collections.abc import AsyncIterator, Mapping

from msgspec.structs import replace

from livehist.catalog.catalog import Catalog
from livehist.catalog.friends import ComputedFriend
from livehist.catalog.selections import FilesByDataset, attach_friends, select_entries
from livehist.errors import InvalidRequestError, NotFoundError
from livehist.model.client_messages import Submit
from livehist.model.codec import decode, encode
from livehist.model.derived import parse_query_id
from livehist.model.entries import FileSelection
from livehist.model.files import DatasetInfo, Manifest
from livehist.storage.blobs.replication import ReplicatedBlobStore
from livehist.tasks import run_gil_bound


class InputResolver:
    def __init__(self, catalog: Catalog, blobs: ReplicatedBlobStore) -> None:
        self._catalog = catalog
        self._blobs = blobs
        self._open_inputs: dict[object, list[DatasetInfo]] = {}

    def list_open_inputs(self) -> list[DatasetInfo]:
        """Return the catalog entries that unsaved submissions have looked up."""
        return [info for infos in self._open_inputs.values() for info in infos]

    @contextlib.asynccontextmanager
    async def open_inputs(
        self, request: Submit, artifacts: Mapping[str, bytes], user: str
    ) -> AsyncIterator[list[DatasetInfo]]:
        """Yield the query's data sets. Neither their manifests nor their files are collected inside the context."""
        datasets = [self._get_dataset(name, request, user) for name in sorted(request.metadata_by_dataset)]
        for info in datasets:
            if info.origin is not None and info.origin.kind == "files":
                raise InvalidRequestError(
                    f"data set {info.name!r} is an output_directory, which can only be downloaded"
                )
        versions_by_friend = {name: self._list_versions(name, user) for name in request.friends}
        with contextlib.ExitStack() as resources:
            self._open_inputs[resources] = [*datasets, *itertools.chain(*versions_by_friend.values())]
            resources.callback(self._open_inputs.pop, resources)
            if request.friends or request.entries_digest is not None:
                files_by_dataset = await self._select_files(datasets, request, artifacts)
                for index, info in enumerate(datasets):
                    friends = [await self._load_friend(*item, info.name) for item in versions_by_friend.items()]
                    manifest = Manifest(
                        await run_gil_bound(attach_friends, files_by_dataset[info.name], friends, request.options)
                    )
                    blob = await self._blobs.put(request.query_id, [await run_gil_bound(encode, manifest)])
                    resources.callback(self._blobs.release, blob)
                    datasets[index] = replace(info, manifest_blob=blob, friend_query_ids=_list_producers(manifest))
            yield datasets

    def _get_dataset(self, name: str, request: Submit, user: str) -> DatasetInfo:
        if name in request.manifest_by_dataset:
            return self._catalog.get_unregistered_dataset(name, request.manifest_by_dataset[name], user)
        return self._catalog.get_dataset(name)

    def _list_versions(self, name: str, user: str) -> list[DatasetInfo]:
        friends = [item for item in self._catalog.list_derived_datasets() if item[1].kind == "friend"]
        origins = [(info, origin) for info, origin in friends if info.owner == user]
        if not (versions := [info for info, origin in origins if origin.name == name]):
            known_names = ", ".join(sorted({repr(origin.name) for _, origin in origins})) or "none"
            raise NotFoundError(f"user {user!r} has no friend called {name[:200]!r}; complete friends: {known_names}")
        return sorted(versions, key=lambda info: -info.registered_at)

    async def _load_friend(self, name: str, versions: list[DatasetInfo], dataset: str) -> ComputedFriend:
        """Use the version that was computed on `dataset` if there is one, and else any with the same files."""
        versions = [info for info in versions if info.origin and dataset in info.origin.sources] or versions
        manifests = [await self._catalog.get_manifest(info.manifest_blob) for info in versions]
        return await run_gil_bound(ComputedFriend, name, [manifest.files for manifest in manifests])

    async def _select_files(
        self, datasets: list[DatasetInfo], request: Submit, artifacts: Mapping[str, bytes]
    ) -> FilesByDataset:
        files = {info.name: (await self._catalog.get_manifest(info.manifest_blob)).files for info in datasets}
        if request.entries_digest is None:
            return files
        selections = decode(artifacts.get(request.entries_digest, b""), list[FileSelection])
        return await run_gil_bound(select_entries, files, selections)


def _list_producers(manifest: Manifest) -> tuple[str, ...]:
    files = (part.file for file in manifest.files for part in file.friends)
    return tuple(sorted({parse_query_id(file.name) for file in files if file.alignment is not None}))
