"""Copies derived files from the sites to the client's machine, through the leader."""

import contextlib
import os
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
from msgspec.structs import replace

from livehist.client.connection import LeaderConnection
from livehist.errors import InvalidRequestError, ReadError
from livehist.events.backends.local import LocalFile
from livehist.events.identity import ContentHasher
from livehist.model.codec import check_format_version
from livehist.model.derived import assign_paths, split_blocks
from livehist.model.derived_messages import DownloadBlock, StoreResult
from livehist.model.files import FileRecord

CONCURRENT_FILE_COUNT = 4
BLOCK_WAIT_SECONDS = 40.0  # Longer than the leader waits for a node.
UNREACHABLE_TIMEOUT = 30.0  # Long enough for a node to restart, or for the sites to find a new leader.
RETRY_INTERVAL_SECONDS = 0.25
RECORD_FORMAT_VERSION = 1
_RECORD_NAME = ".livehist-download.json"


class _DownloadRecord(msgspec.Struct):
    """`files` has the relative path and the revision of what downloads of `dataset` have written to one directory."""

    dataset: str
    files: set[tuple[str, bytes]]
    format_version: int = RECORD_FORMAT_VERSION


class _UnreachableError(ReadError):
    """The node of a replica has not answered."""


def _compute_revision(path: Path) -> bytes:
    with contextlib.closing(LocalFile(str(path))) as handle:
        return ContentHasher(handle).finish_revision()


def _build_temporary_path(path: Path) -> Path:
    return path.with_name(f".{path.name}.download")


def _list_downloaded_files(directory: Path, dataset: str) -> set[tuple[Path, bytes]]:
    try:
        record = msgspec.json.decode((directory / _RECORD_NAME).read_bytes(), type=_DownloadRecord)
    except (FileNotFoundError, msgspec.DecodeError):
        return set()
    check_format_version(directory / _RECORD_NAME, record.format_version, RECORD_FORMAT_VERSION)
    return {(directory / path, revision) for path, revision in record.files} if record.dataset == dataset else set()


def _download_replica(connection: LeaderConnection, dataset: str | None, file: FileRecord, path: Path) -> None:
    with path.open("wb") as output:
        for byte_range in split_blocks(file.size):
            response = connection.call(DownloadBlock(file, byte_range, dataset), wait_seconds=BLOCK_WAIT_SECONDS)
            if (error := response.get_message(StoreResult).error) is not None:
                raise _UnreachableError(error)
            output.write(response.payload)
    if _compute_revision(path) not in file.revisions:
        raise ReadError(f"the copy in {file.replicas[0]} has an incorrect checksum")


def _download_file(connection: LeaderConnection, dataset: str | None, file: FileRecord, path: Path) -> None:
    """Give the temporary file of `path` the verified content of any replica, unless it has that already."""
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = _build_temporary_path(path)
    if temporary_path.exists() and _compute_revision(temporary_path) in file.revisions:
        return
    replicas, problems, deadline = list(file.replicas), {}, None
    while replicas:
        replica = replicas.pop(0)
        try:
            _download_replica(connection, dataset, replace(file, replicas=(replica,)), temporary_path)
            return
        except ReadError as error:
            problems[replica], deadline = str(error), deadline or time.monotonic() + UNREACHABLE_TIMEOUT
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

    Refuse a directory with other or modified files, which a glob would also match.
    """
    directory = Path(output_directory).expanduser()
    file_by_path = {directory / path: file for path, file in zip(assign_paths(files), files, strict=True)}
    directory.mkdir(parents=True, exist_ok=True)
    pending, outdated = file_by_path.copy(), dict[Path, bytes]()
    downloaded_files = _list_downloaded_files(directory, dataset)
    for path in filter(Path.is_file, directory.rglob("[!.]*")):
        if (revision := _compute_revision(path)) in (pending[path].revisions if path in pending else ()):
            del pending[path]
        elif (path, revision) in downloaded_files:
            outdated[path] = revision
        else:
            raise InvalidRequestError(f"{path} is not a file of this download; choose an empty output_directory")
    items = [*outdated.items(), *((path, item) for path, file in file_by_path.items() for item in file.revisions)]
    record = _DownloadRecord(dataset, {(str(path.relative_to(directory)), revision) for path, revision in items})
    (directory / _RECORD_NAME).write_bytes(msgspec.json.encode(record))
    published_name = dataset if is_published else None
    with ThreadPoolExecutor(CONCURRENT_FILE_COUNT) as pool:
        list(pool.map(lambda path: _download_file(connection, published_name, pending[path], path), pending))
    for path in outdated:
        path.unlink()
    for path in pending:
        _build_temporary_path(path).replace(path)
    return list(file_by_path)
