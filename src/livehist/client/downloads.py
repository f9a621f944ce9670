"""Copies derived files from the sites to the client's machine, through the leader."""

import os
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
from msgspec.structs import replace

from livehist.client.connection import LeaderConnection
from livehist.errors import InvalidRequestError, ReadError
from livehist.file_service.checksums import compute_content_revision
from livehist.model.codec import check_format_version
from livehist.model.derived import DOWNLOAD_RECORD_NAME, assign_paths, compute_listing_digest, split_blocks
from livehist.model.derived_messages import DownloadBlock, StoreResult
from livehist.model.files import FileRecord
from livehist.system.directories import remove_empty_directories
from livehist.system.file_locks import lock_file

CONCURRENT_FILE_COUNT = 4
BLOCK_WAIT_SECONDS = 40.0  # Longer than the leader waits for a node.
UNREACHABLE_TIMEOUT = 30.0  # Long enough for a node to restart, or for the sites to find a new leader.
RETRY_INTERVAL_SECONDS = 0.25
RECORD_FORMAT_VERSION = 1


class _DownloadRecord(msgspec.Struct):
    """`files` has the relative path and the revision of what downloads of `dataset` have written to one directory."""

    dataset: str
    files: set[tuple[str, bytes]]
    format_version: int = RECORD_FORMAT_VERSION


class _UnreachableError(ReadError):
    """The node of a replica has not answered."""


class _CorruptCopyError(ReadError):
    """The leader learns of it with the request for the next replica."""


def _build_temporary_path(directory: Path, file: FileRecord) -> Path:
    """It is not beside the final path, whose directory may still be a file of the earlier download."""
    return directory / f".livehist-{compute_listing_digest([file.name]):016x}.download"


def _list_downloaded_files(directory: Path, dataset: str) -> set[tuple[Path, bytes]]:
    try:
        record = msgspec.json.decode((directory / DOWNLOAD_RECORD_NAME).read_bytes(), type=_DownloadRecord)
    except (FileNotFoundError, msgspec.DecodeError):
        return set()
    check_format_version(directory / DOWNLOAD_RECORD_NAME, record.format_version, RECORD_FORMAT_VERSION)
    return {(directory / path, revision) for path, revision in record.files} if record.dataset == dataset else set()


def _download_replica(
    connection: LeaderConnection, dataset: str | None, file: FileRecord, path: Path, follows_corruption: bool
) -> None:
    with path.open("wb") as output:
        for byte_range in split_blocks(file.size):
            request = DownloadBlock(file, byte_range, dataset, follows_corruption and not byte_range[0])
            response = connection.call(request, wait_seconds=BLOCK_WAIT_SECONDS)
            if (error := response.get_message(StoreResult).error) is not None:
                raise _UnreachableError(error)
            output.write(response.payload)
    if compute_content_revision(path) not in file.revisions:
        raise _CorruptCopyError(f"the copy in {file.replicas[0]} has an incorrect checksum")


def _download_file(
    connection: LeaderConnection, dataset: str | None, file: FileRecord, path: Path, temporary_path: Path
) -> None:
    """Give `temporary_path` the verified content of any replica, unless it has that already."""
    if temporary_path.exists() and compute_content_revision(temporary_path) in file.revisions:
        return
    replicas, problems, deadline = list(file.replicas), {}, None
    follows_corruption = False
    while replicas:
        replica = replicas.pop(0)
        try:
            _download_replica(
                connection, dataset, replace(file, replicas=(replica,)), temporary_path, follows_corruption
            )
            return
        except ReadError as error:
            problems[replica], deadline = str(error), deadline or time.monotonic() + UNREACHABLE_TIMEOUT
            follows_corruption = isinstance(error, _CorruptCopyError)
            if isinstance(error, _UnreachableError) and time.monotonic() < deadline:
                replicas.append(replica)
                time.sleep(RETRY_INTERVAL_SECONDS * (len(problems) == len(file.replicas)))
    temporary_path.unlink(missing_ok=True)
    raise ReadError(f"cannot download {path.name}: {'; '.join(problems.values())}")


def download_files(
    connection: LeaderConnection,
    dataset: str,
    files: Sequence[FileRecord],
    output_directory: str | os.PathLike[str],
    is_published: bool,
) -> list[Path]:
    """Continue an interrupted download, or replace an earlier one of `dataset` once all new files are verified.

    Refuse a directory with other or modified files, which a glob would also match. Concurrent calls take turns.
    """
    (directory := Path(output_directory).expanduser()).mkdir(parents=True, exist_ok=True)
    with lock_file(directory / DOWNLOAD_RECORD_NAME):
        return _update_directory(connection, dataset, files, directory, is_published)


def _update_directory(
    connection: LeaderConnection, dataset: str, files: Sequence[FileRecord], directory: Path, is_published: bool
) -> list[Path]:
    file_by_path = {directory / path: file for path, file in zip(assign_paths(files), files, strict=True)}
    pending, outdated = file_by_path.copy(), dict[Path, bytes]()
    downloaded_files = _list_downloaded_files(directory, dataset)
    known_paths = {*file_by_path, *(path for path, _ in downloaded_files)}
    for path in filter(Path.is_file, directory.rglob("*")):
        if path.name.startswith(".") and path not in known_paths:
            continue  # A glob does not match it.
        if (revision := compute_content_revision(path)) in (pending[path].revisions if path in pending else ()):
            del pending[path]
        elif (path, revision) in downloaded_files:
            outdated[path] = revision
        else:
            raise InvalidRequestError(f"{path} is not a file of this download; choose an empty output_directory")
    items = [*outdated.items(), *((path, item) for path, file in file_by_path.items() for item in file.revisions)]
    record = _DownloadRecord(dataset, {(str(path.relative_to(directory)), revision) for path, revision in items})
    (directory / DOWNLOAD_RECORD_NAME).write_bytes(msgspec.json.encode(record))
    published_name = dataset if is_published else None
    temporary_paths = {path: _build_temporary_path(directory, file) for path, file in pending.items()}

    def download_file(path: Path) -> None:
        _download_file(connection, published_name, pending[path], path, temporary_paths[path])

    with ThreadPoolExecutor(CONCURRENT_FILE_COUNT) as pool:
        list(pool.map(download_file, pending))
    for path in outdated:
        path.unlink()
        remove_empty_directories(path.parent, directory)
    for path, temporary_path in temporary_paths.items():
        path.parent.mkdir(parents=True, exist_ok=True)
        temporary_path.replace(path)
    for path in directory.glob(".livehist-*.download"):  # Of files that have since been combined or replaced.
        path.unlink()
    return list(file_by_path)
