"""Hashes the files that were registered from their metadata, and rebuilds the indexes of another version."""

import asyncio
import logging
import time
from collections.abc import Sequence

from msgspec.structs import replace

from livehist.catalog.catalog import Catalog
from livehist.catalog.friends import list_with_friends
from livehist.catalog.manifests import list_read_problems, list_replicas
from livehist.catalog.names import CatalogEntry
from livehist.errors import LivehistError
from livehist.events.identity import awaits_hashing, get_checksum_scope
from livehist.events.index.file_index import INTERPRETATION_VERSION
from livehist.model.catalog_messages import ScanDepth
from livehist.model.files import FileRecord, is_url
from livehist.tasks import get_time, run_gil_bound

POLL_INTERVAL = 2.0
START_DELAY = 10.0  # The first query on a data set has the disks to itself for this long.
FIRST_RETRY_DELAY = 5.0
FILES_PER_SCAN = 2048

_ScannedFiles = dict[tuple[str, str, str], FileRecord]  # By storage root, name under that root, and tree.

logger = logging.getLogger(__name__)


def _has_stale_indexes(entry: CatalogEntry) -> bool:
    """The files of a derived data set come from user code, so they are not parsed without a request."""
    return entry.index_version != INTERPRETATION_VERSION and entry.info.origin is None


def _select_files(files: Sequence[FileRecord], has_stale_indexes: bool) -> list[FileRecord]:
    def has_stored_index(file: FileRecord) -> bool:
        """A file that only its storage's checksum identifies is indexed at its first use, without being hashed."""
        return (bool(file.index_digest) or not is_url(file.replicas[0])) and not get_checksum_scope(file.revisions)

    return [
        file
        for file in list_with_friends(files)
        if awaits_hashing(file.revisions) or (has_stale_indexes and has_stored_index(file))
    ]


def _update_file(file: FileRecord, scanned_files: _ScannedFiles) -> FileRecord:
    """A file that has changed since its registration keeps its record, so that it remains refused."""
    scanned = scanned_files.get((*list_replicas(file)[0], file.tree))
    if scanned and scanned.fingerprint == file.fingerprint and file.revisions[-1] in scanned.revisions:
        revisions = scanned.revisions if awaits_hashing(file.revisions) else file.revisions
        file = replace(file, revisions=revisions, index_digest=scanned.index_digest, stamp=scanned.stamp)
    friends = tuple(replace(part, file=_update_file(part.file, scanned_files)) for part in file.friends)
    return replace(file, friends=friends)


async def rescan_dataset(catalog: Catalog, entry: CatalogEntry) -> None:
    """Store the results for the readable files of `entry`, unless it has left the catalog meanwhile."""
    files = (await catalog.get_manifest(entry.info.manifest_blob)).files
    selected_files = await run_gil_bound(_select_files, files, _has_stale_indexes(entry))
    scanned_files: _ScannedFiles = {}
    problems: list[str] = []
    with catalog.url_indexes.open_cache(entry.index_table_blob, files) as url_cache:
        for start in range(0, len(selected_files), FILES_PER_SCAN):
            if not catalog.is_current(entry):
                return
            (scan := catalog.create_scan()).sites.owner = entry.info.owner
            unreachable_roots, descriptions = await scan.describe_replicas(
                selected_files[start : start + FILES_PER_SCAN], ScanDepth.BACKGROUND_CONTENT, url_cache
            )
            problems += unreachable_roots + list_read_problems(descriptions)
            for root, item in descriptions.items():
                scanned_files |= {(root, file.name, file.tree): file for file in item.files}
        if problems:
            logger.warning(
                "background scan of %r: %d problems, such as: %s", entry.info.name, len(problems), problems[0]
            )
        new_files = await run_gil_bound(lambda: [_update_file(file, scanned_files) for file in files])
        index_version = entry.index_version if problems else INTERPRETATION_VERSION
        if new_files != files or index_version != entry.index_version:
            await catalog.update_dataset(entry, new_files, url_cache, index_version)


async def run_background_scans(catalog: Catalog) -> None:
    """Scan one data set at a time. One that remains unfinished is scanned again after a delay that doubles."""
    retries: dict[str, tuple[float, float]] = {}  # (time, next delay) by the patterns blob, which an update keeps.
    while True:
        await asyncio.sleep(POLL_INTERVAL)
        entries = [item for item in catalog.list_entries() if item.info.unhashed_file_count or _has_stale_indexes(item)]
        retries = {item.patterns_blob: retries.get(item.patterns_blob, (0.0, FIRST_RETRY_DELAY)) for item in entries}
        for entry in entries:
            retry_time, delay = retries[entry.patterns_blob]
            if get_time() < retry_time or abs(time.time() - entry.info.registered_at) < START_DELAY:
                continue
            try:
                await rescan_dataset(catalog, entry)
            except LivehistError as error:
                logger.warning("background scan of %r failed: %s", entry.info.name, error)
            except Exception:
                logger.exception("background scan of %r failed", entry.info.name)
            retries[entry.patterns_blob] = get_time() + delay, 2 * delay
