"""Copies derived files from the sites to the client's machine, through the leader."""

import contextlib
import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from livehist.client.connection import LeaderConnection
from livehist.errors import InvalidRequestError, ReadError
from livehist.events.backends.local import LocalFile
from livehist.events.identity import ContentHasher
from livehist.model.derived import assign_paths, split_blocks
from livehist.model.derived_messages import DownloadBlock
from livehist.model.files import FileRecord

CONCURRENT_FILE_COUNT = 4
BLOCK_WAIT_SECONDS = 30.0  # Longer than the leader needs to find that a node is silent.
_TEMPORARY_SUFFIX = ".download"


def _has_content(path: Path, file: FileRecord) -> bool:
    with contextlib.closing(LocalFile(str(path))) as handle:
        return ContentHasher(handle).finish_revision() in file.revisions


def _download_file(connection: LeaderConnection, file: FileRecord, path: Path) -> None:
    """Try each replica. `path` appears only with the complete, verified content."""
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path, problems = path.with_name(f".{path.name}{_TEMPORARY_SUFFIX}"), []
    for replica in file.replicas:
        try:
            with temporary_path.open("wb") as output:
                for byte_range in split_blocks(file.size):
                    request = DownloadBlock(replace(file, replicas=(replica,)), byte_range)
                    output.write(connection.call(request, wait_seconds=BLOCK_WAIT_SECONDS).payload)
            if _has_content(temporary_path, file):
                temporary_path.replace(path)
                return
            problems.append(f"the copy in {replica} has an incorrect checksum")
        except ReadError as error:
            problems.append(str(error))
        finally:
            temporary_path.unlink(missing_ok=True)
    raise ReadError(f"cannot download {path.name}: {'; '.join(problems)}")


def download_files(
    connection: LeaderConnection, files: Sequence[FileRecord], output_directory: str | os.PathLike[str]
) -> list[Path]:
    """Continue an interrupted download, but refuse a directory with other files, which a glob would also match."""
    directory = Path(output_directory).expanduser()
    file_by_path = {directory / path: file for path, file in zip(assign_paths(files), files, strict=True)}
    directory.mkdir(parents=True, exist_ok=True)
    pending = file_by_path.copy()
    for path in filter(Path.is_file, directory.rglob("[!.]*")):
        if path not in pending or not _has_content(path, pending.pop(path)):
            raise InvalidRequestError(f"{path} is not a file of this download; choose an empty output_directory")
    with ThreadPoolExecutor(CONCURRENT_FILE_COUNT) as pool:
        list(pool.map(lambda path: _download_file(connection, pending[path], path), pending))
    return list(file_by_path)
