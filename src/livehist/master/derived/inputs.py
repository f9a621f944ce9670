"""Pins a submission's data sets, friends and entries. The last two go into manifests that belong to the query."""

import contextlib
import itertools
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping

from msgspec.structs import replace

from livehist.catalog.catalog import Catalog
from livehist.catalog.computed_friends import ComputedFriend, FriendVersion
from livehist.catalog.manifest_codec import encode_manifest
from livehist.catalog.names import list_aliases
from livehist.catalog.selections import FilesByDataset, attach_friends, select_entries
from livehist.errors import InvalidRequestError, NotFoundError
from livehist.model.client_messages import Submit
from livehist.model.codec import decode
from livehist.model.entries import FileSelection
from livehist.model.files import DatasetInfo, FileRecord, Manifest, Origin
from livehist.storage.blobs.replication import ReplicatedBlobStore
from livehist.tasks import run_gil_bound


class InputResolver:
    def __init__(self, catalog: Catalog, blobs: ReplicatedBlobStore) -> None:
        self._catalog = catalog
        self._blobs = blobs
        self.check_access: Callable[[str, list[DatasetInfo]], Awaitable[None]] | None = None  # Takes the user.
        self._open_inputs: dict[object, list[DatasetInfo]] = {}

    def list_open_inputs(self) -> list[DatasetInfo]:
        """Return the catalog entries that unsaved submissions have looked up."""
        return [info for infos in self._open_inputs.values() for info in infos]

    @contextlib.asynccontextmanager
    async def open_inputs(
        self, request: Submit, artifacts: Mapping[str, bytes], user: str
    ) -> AsyncIterator[list[DatasetInfo]]:
        """Yield the query's data sets. Neither their manifests nor their files are collected inside the context."""
        stored_datasets = {name: self._get_dataset(name, request, user) for name in sorted(request.metadata_by_dataset)}
        datasets = [replace(info, name=name) for name, info in stored_datasets.items()]
        for info in datasets:
            if info.origin is not None and info.origin.kind == "files":
                raise InvalidRequestError(
                    f"data set {info.name!r} is an output_directory, which can only be downloaded"
                )
        versions_by_friend = {name: self._list_versions(name, user) for name in request.friends}
        friend_versions = list(itertools.chain(*versions_by_friend.values()))
        with contextlib.ExitStack() as resources:
            self._open_inputs[resources] = [*datasets, *friend_versions]
            resources.callback(self._open_inputs.pop, resources)
            if self.check_access is not None:
                await self.check_access(user, datasets)
            if request.friends or request.entries_digest is not None or request.boundaries_digest is not None:
                files_by_dataset = await self._select_files(datasets, request, artifacts)
                friends = [await self._load_friend(*item, stored_datasets) for item in versions_by_friend.items()]
                origin_by_file = await self._index_versions(friend_versions)
                for index, info in enumerate(datasets):
                    manifest = Manifest(
                        await run_gil_bound(
                            attach_friends, info.name, files_by_dataset[info.name], friends, request.options
                        )
                    )
                    blob = await self._blobs.put(
                        request.query_id, [await run_gil_bound(encode_manifest, manifest.files)]
                    )
                    resources.callback(self._blobs.release, blob)
                    datasets[index] = _pin_friends(replace(info, manifest_blob=blob), manifest, origin_by_file)
            yield datasets

    def _get_dataset(self, name: str, request: Submit, user: str) -> DatasetInfo:
        if name in request.manifest_by_dataset:
            return self._catalog.get_unregistered_dataset(name, request.manifest_by_dataset[name], user)
        return self._catalog.get_stored_dataset(name, user)

    def _list_versions(self, name: str, user: str) -> list[DatasetInfo]:
        """Return the data sets of the friend `name`, newest first. Another user's friend is called USER/NAME."""
        versions_by_name = defaultdict[str, list[DatasetInfo]](list)
        for entry in self._catalog.list_entries():
            info = entry.info
            if info.origin and info.origin.kind == "friend" and entry.is_readable_by(user):
                qualified_name = f"{info.owner}/{info.origin.name}"
                is_qualified = info.owner != user or name == qualified_name
                versions_by_name[qualified_name if is_qualified else info.origin.name].append(info)
        if (versions := versions_by_name.get(name)) is None:
            known_names = ", ".join(map(repr, sorted(versions_by_name))) or "none"
            raise NotFoundError(f"user {user!r} has no friend called {name[:200]!r}; complete friends: {known_names}")
        if len(owners := sorted({info.owner for info in versions})) > 1:
            raise InvalidRequestError(
                f"the friend name {name!r} is ambiguous: it matches friends of the users {owners}"
            )
        return sorted(versions, key=lambda info: -info.registered_at)

    async def _load_friend(
        self, name: str, infos: list[DatasetInfo], datasets: Mapping[str, DatasetInfo]
    ) -> ComputedFriend:
        versions = []
        for info in infos:
            assert info.origin is not None
            files = (await self._catalog.get_manifest(info.manifest_blob)).files
            versions.append(
                await run_gil_bound(FriendVersion, info.name, min(info.origin.sources), files, info.origin.query_id)
            )
        return ComputedFriend(
            name, versions, {key: list_aliases(info, infos[0].owner) for key, info in datasets.items()}
        )

    async def _index_versions(self, versions: list[DatasetInfo]) -> dict[str, Origin]:
        """Return the origin of each file of `versions`, by its name."""
        return {
            file.name: info.origin
            for info in versions
            if info.origin
            for file in (await self._catalog.get_manifest(info.manifest_blob)).files
        }

    async def _select_files(
        self, datasets: list[DatasetInfo], request: Submit, artifacts: Mapping[str, bytes]
    ) -> FilesByDataset:
        files = {info.name: (await self._catalog.get_manifest(info.manifest_blob)).files for info in datasets}
        if request.boundaries_digest is not None:
            boundaries = decode(artifacts.get(request.boundaries_digest, b""), dict[str, list[tuple[int, ...]]])
            files = {
                name: await run_gil_bound(_assign_boundaries, files[name], boundaries.get(name, [])) for name in files
            }
        if request.entries_digest is None:
            return files
        selections = decode(artifacts.get(request.entries_digest, b""), list[FileSelection])
        return await run_gil_bound(select_entries, files, selections)


def _assign_boundaries(files: list[FileRecord], boundaries: list[tuple[int, ...]]) -> list[FileRecord]:
    if len(boundaries) != len(files) or any(
        list(items) != sorted({0, *items, file.entry_count}) or items[0] != 0 or items[-1] != file.entry_count
        for file, items in zip(files, boundaries, strict=True)
    ):
        raise InvalidRequestError("the chunk boundaries of each file must ascend from 0 to its entry count")
    return [replace(file, cluster_boundaries=items) for file, items in zip(files, boundaries, strict=True)]


def _pin_friends(info: DatasetInfo, manifest: Manifest, origin_by_file: Mapping[str, Origin]) -> DatasetInfo:
    query_ids, byte_counts = set(), Counter[str]()
    for file in (part.file for main in manifest.files for part in main.friends if part.file.alignment is not None):
        query_ids.add(origin_by_file[file.name].query_id)
        byte_counts[origin_by_file[file.name].key] += file.size
    return replace(info, friend_query_ids=tuple(sorted(query_ids)), friend_byte_counts=dict(byte_counts))
