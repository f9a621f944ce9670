"""Catalog entries of version 1, whose files' names may have the credentials of their URLs."""

from livehist.catalog.manifest_store import ManifestStore
from livehist.catalog.manifests import assign_public_names
from livehist.catalog.names import CatalogEntry
from livehist.model.codec import decode
from livehist.model.files import FilePattern, FileRecord
from livehist.model.urls import strip_credentials
from livehist.storage.blobs.replication import ReplicatedBlobStore
from livehist.tasks import run_gil_bound


async def migrate_entry_files(
    entry: CatalogEntry, blobs: ReplicatedBlobStore, manifests: ManifestStore
) -> list[FileRecord] | None:
    """Return the files that must replace those of `entry`, if any. Existing queries keep their manifest."""
    if entry.format_version != 1 or b"://" not in (content := bytes(await blobs.get(entry.patterns_blob))):
        return None
    patterns = await run_gil_bound(decode, content, list[FilePattern])
    if all(strip_credentials(item.pattern) == item.pattern for item in patterns):
        return None
    return await run_gil_bound(assign_public_names, (await manifests.decode_files(entry.info.manifest_blob)).files)
