"""The directories in which executors find shipped code, one per (user, code version)."""

import asyncio
import errno
import hashlib
import os
import tempfile
from collections import OrderedDict
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path, PurePosixPath
from typing import NamedTuple

from msgspec.structs import replace

from livehist.errors import InvalidRequestError, ProtocolError, UnavailableError
from livehist.executor import protocol
from livehist.model.codec import Buffer, decode, encode
from livehist.model.queries import Code
from livehist.shipping.artifact import READABLE_FORMAT_VERSIONS, AnalysisHeader
from livehist.system.directory_removal import remove_directory
from livehist.worker.executors.interface import FetchArtifacts

CodeKey = tuple[str, Code]

MAX_DIRECTORY_COUNT = 256
MAX_STORED_BYTES = 2 << 30


class CodeDirectory(NamedTuple):
    path: Path
    libraries: frozenset[str]  # The installed packages that the shipped code imports.
    byte_count: int


class CodeStore:
    def __init__(self, directory: Path, fetch_artifacts: FetchArtifacts) -> None:
        self._directory = directory
        self._fetch_artifacts = fetch_artifacts
        self._tasks: OrderedDict[CodeKey, asyncio.Task[CodeDirectory]] = OrderedDict()

    async def get_directory(self, key: CodeKey) -> CodeDirectory:
        """Raises `InvalidRequestError` if the code is malformed, and any error of the artifact source or the disk."""
        key = _omit_hash_secret(key)
        if (task := self._tasks.get(key)) and _has_result(task):  # The disk may have failed or been emptied.
            is_intact = await asyncio.to_thread(os.path.isfile, task.result().path / protocol.ANALYSIS_FILE)
            if not is_intact and self._tasks.get(key) is task:
                del self._tasks[key]
        if key not in self._tasks:
            self._tasks[key] = asyncio.create_task(self._create_directory(key))
            self._tasks[key].add_done_callback(lambda task: self._forget_failure(key, task))
        self._tasks.move_to_end(key)
        return await asyncio.shield(self._tasks[key])

    def locate_parent_directory(self, key: CodeKey) -> Path:
        """Return the parent of the code directories that have the user and the requirements of `key`."""
        user, code = key
        return (
            self._directory / hashlib.sha256(encode([user, code.requirements])).hexdigest()[:32]
            if code.requirements
            else self._directory
        )

    async def evict_directories(self, keys_in_use: Iterable[CodeKey]) -> None:
        """Delete the least recently used directories that exceed the limits."""
        stored = {key: task.result() for key, task in self._tasks.items() if _has_result(task)}
        byte_count = sum(directory.byte_count for directory in stored.values())
        evicted_paths, keys_in_use = [], set(map(_omit_hash_secret, keys_in_use))
        for key, directory in stored.items():
            if key not in keys_in_use and (len(self._tasks) > MAX_DIRECTORY_COUNT or byte_count > MAX_STORED_BYTES):
                del self._tasks[key]
                byte_count -= directory.byte_count
                evicted_paths.append(directory.path)
        for path in evicted_paths:
            await asyncio.to_thread(remove_directory, path)

    def clear(self) -> None:
        while self._tasks:
            self._tasks.popitem()[1].cancel()
        remove_directory(self._directory)

    def _forget_failure(self, key: CodeKey, task: asyncio.Task[CodeDirectory]) -> None:
        if task.cancelled() or task.exception():
            self._tasks.pop(key, None)

    async def _create_directory(self, key: CodeKey) -> CodeDirectory:
        if sources := self._find_unchanged_files(*key):
            with suppress(OSError):  # Their directory was evicted meanwhile.
                return await self._fetch_directory(key, sources)
        return await self._fetch_directory(key, {})

    def _find_unchanged_files(self, user: str, code: Code) -> dict[str, str]:
        """Return the paths of the files that `code` shares with the last code of `user`, by their relative paths.

        Directories of code with requirements are no source, since an environment's template can write to them.
        """
        for (other_user, other), task in reversed(self._tasks.items()):
            if other_user == user and not (code.requirements or other.requirements) and _has_result(task):
                directory = task.result().path / protocol.FILES_DIRECTORY
                return {name: f"{directory}/{name}" for name, _ in set(code.files).intersection(other.files)}
        return {}

    async def _fetch_directory(self, key: CodeKey, sources: Mapping[str, str]) -> CodeDirectory:
        changed_files = tuple(file for file in key[1].files if file[0] not in sources)
        artifacts = await self._fetch_artifacts(replace(key[1], files=changed_files).digests)
        return await asyncio.to_thread(self._write_directory, key, artifacts, sources)

    def _write_directory(
        self, key: CodeKey, artifacts: Mapping[str, Buffer], sources: Mapping[str, str]
    ) -> CodeDirectory:
        parent_directory, code = self.locate_parent_directory(key), key[1]
        header = _validate_code(code, artifacts)
        self._directory.mkdir(parents=True, exist_ok=True)
        directory = Path(tempfile.mkdtemp(prefix="", dir=self._directory))
        try:
            for name in (protocol.FILES_DIRECTORY, protocol.NUMBA_DIRECTORY, protocol.TEMPORARY_DIRECTORY):
                (directory / name).mkdir()
            byte_count = (directory / protocol.ANALYSIS_FILE).write_bytes(artifacts[code.function_digest])
            environment = artifacts[code.environment_digest] if code.environment_digest else encode({})
            byte_count += (directory / protocol.ENVIRONMENT_FILE).write_bytes(environment)
            files_directory = directory / protocol.FILES_DIRECTORY
            for parent in {os.path.dirname(files_directory / name) for name, _ in code.files}:
                os.makedirs(parent, exist_ok=True)
            for name, digest in dict(code.files).items():
                if name in sources:
                    os.link(sources[name], files_directory / name)
                    byte_count += os.path.getsize(sources[name])
                else:
                    byte_count += (files_directory / name).write_bytes(artifacts[digest])
            # Moved only when complete, since an environment's template could replace a path in it with a link.
            parent_directory.mkdir(exist_ok=True)
            directory = directory.rename(parent_directory / directory.name)
        except OSError as error:
            remove_directory(directory)
            if error.errno in (errno.EEXIST, errno.EISDIR, errno.ENAMETOOLONG, errno.ENOTDIR):
                raise InvalidRequestError(f"a shipped file has an invalid path: {error}") from error
            raise
        return CodeDirectory(directory, frozenset(header.libraries), byte_count)


def _omit_hash_secret(key: CodeKey) -> CodeKey:
    """The processes of a client share one directory, and so their compiled functions."""
    return key[0], replace(key[1], hash_secret=b"")


def _has_result(task: asyncio.Task[CodeDirectory]) -> bool:
    return task.done() and not task.cancelled() and not task.exception()


def _validate_code(code: Code, artifacts: Mapping[str, Buffer]) -> AnalysisHeader:
    for digest, content in artifacts.items():
        if hashlib.sha256(content).hexdigest() != digest:
            raise UnavailableError(f"the content of artifact {digest} does not match its digest")
    for relative_path, _ in code.files:
        path = PurePosixPath(relative_path)
        if path.is_absolute() or ".." in path.parts or not path.parts or "\0" in relative_path:
            raise InvalidRequestError(f"the shipped file {relative_path!r} is outside the working directory")
    try:
        header = decode(artifacts[code.function_digest], AnalysisHeader)
    except ProtocolError as error:
        raise InvalidRequestError(f"the analysis artifact is invalid: {error}") from error
    if header.format_version not in READABLE_FORMAT_VERSIONS:
        raise InvalidRequestError(
            f"the analysis has format version {header.format_version}; "
            f"this worker reads versions {READABLE_FORMAT_VERSIONS}"
        )
    return header
