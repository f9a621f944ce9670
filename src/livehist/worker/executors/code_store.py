"""The directories in which executors find shipped code, one per (user, code version)."""

import asyncio
import errno
import hashlib
import itertools
import os
import posixpath
import tempfile
from collections import OrderedDict
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from livehist.errors import InvalidRequestError, ProtocolError, UnavailableError
from livehist.executor import protocol
from livehist.model.codec import Buffer, decode, encode
from livehist.model.queries import Code
from livehist.shipping.artifact import READABLE_FORMAT_VERSIONS, AnalysisHeader
from livehist.system.directory_removal import remove_directory
from livehist.system.disk_reserve import measure_available_bytes
from livehist.worker.executors.interface import FetchArtifacts

CodeKey = tuple[str, Code]
_File = tuple[str, tuple[str, ...]]  # Its path in a code directory, and the digests of its pieces.

MAX_DIRECTORY_COUNT = 256
MAX_STORED_BYTES = 2 << 30
MAX_SOURCE_DIRECTORY_COUNT = 4
FETCH_BATCH_BYTES = 32 << 20  # On average.
_PATH_ERROR_NUMBERS = (errno.EEXIST, errno.EISDIR, errno.ENAMETOOLONG, errno.ENOTDIR)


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

    async def free_space(self, key: CodeKey, list_keys_in_use: Callable[[], Iterable[CodeKey]]) -> None:
        """Delete the least recently used directories until the code of `key` fits on the disk, above its reserve."""
        while self._tasks and _omit_hash_secret(key) not in self._tasks:
            try:
                if await asyncio.to_thread(measure_available_bytes, self._directory) > key[1].byte_count:
                    return
            except FileNotFoundError:  # The disk has been emptied.
                return
            if not await self.evict_oldest_directory(list_keys_in_use()):
                return

    async def evict_oldest_directory(self, keys_in_use: Iterable[CodeKey]) -> bool:
        """Delete the least recently used directory. Return False if all are in use."""
        used_keys = set(map(_omit_hash_secret, keys_in_use))
        key = next((key for key, task in self._tasks.items() if _has_result(task) and key not in used_keys), None)
        if key is not None:
            await asyncio.to_thread(remove_directory, self._tasks.pop(key).result().path)
        return key is not None

    def clear(self) -> None:
        while self._tasks:
            self._tasks.popitem()[1].cancel()
        remove_directory(self._directory)

    def _forget_failure(self, key: CodeKey, task: asyncio.Task[CodeDirectory]) -> None:
        if task.cancelled() or task.exception():
            self._tasks.pop(key, None)

    async def _create_directory(self, key: CodeKey) -> CodeDirectory:
        _check_paths(key[1])
        await asyncio.to_thread(self._directory.mkdir, parents=True, exist_ok=True)
        directory = Path(await asyncio.to_thread(tempfile.mkdtemp, prefix="", dir=self._directory))
        try:
            return await self._fill_directory(key, directory)
        except BaseException as error:
            remove_directory(directory)
            if isinstance(error, OSError) and error.errno in _PATH_ERROR_NUMBERS:
                raise InvalidRequestError(f"a shipped file has an invalid path: {error}") from error
            raise

    def _find_sources(self, user: str, code: Code) -> dict[_File, str]:
        """Return the paths of the files of the latest codes of `user`.

        Directories of code with requirements are no source, since an environment's template can write to them.
        """
        sources = (
            (other, task.result().path)
            for (other_user, other), task in reversed(self._tasks.items())
            if other_user == user and not (code.requirements or other.requirements) and _has_result(task)
        )
        return {
            (name, digests): f"{directory}/{name}"
            for other, directory in itertools.islice(sources, MAX_SOURCE_DIRECTORY_COUNT)
            for name, digests in _list_files(other).items()
        }

    async def _fill_directory(self, key: CodeKey, directory: Path) -> CodeDirectory:
        """Link the files that this node has, and fetch the others in batches, so that few are in memory at once."""
        code, parent_directory = key[1], self.locate_parent_directory(key)
        files = await asyncio.to_thread(_link_files, directory, _list_files(code), self._find_sources(*key))
        pieces = [(name, digest) for name, digests in files.items() for digest in digests]
        batch_size = max(1, len(code.digests) * FETCH_BATCH_BYTES // max(1, code.byte_count))
        for start in range(0, len(pieces), batch_size):
            batch = pieces[start : start + batch_size]
            artifacts = await self._fetch_artifacts(sorted({digest for _, digest in batch}))
            await asyncio.to_thread(_append_pieces, directory, batch, artifacts)
        return await asyncio.to_thread(_complete_directory, directory, parent_directory, code)


def _list_files(code: Code) -> dict[str, tuple[str, ...]]:
    """Return the digests of each file's pieces, by its path in a code directory.

    A package may have a thousand files, and `pathlib` would take most of a directory's creation.
    """
    files = {protocol.ANALYSIS_FILE: [code.function_digest]}
    files |= {protocol.ENVIRONMENT_FILE: [code.environment_digest]} if code.environment_digest else {}
    files |= {f"{protocol.PIECES_DIRECTORY}/{digest}": [digest] for digest in code.pickle_digests}
    for name, digest in code.files:
        files.setdefault(f"{protocol.FILES_DIRECTORY}/{posixpath.normpath(name)}", []).append(digest)
    return {name: tuple(digests) for name, digests in files.items()}


def _link_files(
    directory: Path, files: dict[str, tuple[str, ...]], sources: Mapping[_File, str]
) -> dict[str, tuple[str, ...]]:
    """Create the subdirectories, and return those of `files` that could not be linked to `sources`."""
    for name in (protocol.FILES_DIRECTORY, protocol.NUMBA_DIRECTORY, protocol.TEMPORARY_DIRECTORY):
        (directory / name).mkdir()
    for parent in set(map(os.path.dirname, files)):
        os.makedirs(directory / parent, exist_ok=True)
    missing = {}
    for name, digests in files.items():
        try:
            os.link(sources[name, digests], f"{directory}/{name}")
        except (KeyError, OSError):  # Its directory may have been evicted meanwhile.
            missing[name] = digests
    return missing


def _append_pieces(directory: Path, pieces: list[tuple[str, str]], artifacts: Mapping[str, Buffer]) -> None:
    for name, digest in pieces:
        if hashlib.sha256(artifacts[digest]).hexdigest() != digest:
            raise UnavailableError(f"the content of artifact {digest} does not match its digest")
        with open(f"{directory}/{name}", "ab") as file:
            file.write(artifacts[digest])


def _complete_directory(directory: Path, parent_directory: Path, code: Code) -> CodeDirectory:
    header = _decode_header((directory / protocol.ANALYSIS_FILE).read_bytes())
    if code.environment_digest is None:
        (directory / protocol.ENVIRONMENT_FILE).write_bytes(encode({}))
    byte_count = sum(os.path.getsize(f"{directory}/{name}") for name in _list_files(code))
    # Moved only when complete, since an environment's template could replace a path in it with a link.
    parent_directory.mkdir(exist_ok=True)
    return CodeDirectory(directory.rename(parent_directory / directory.name), frozenset(header.libraries), byte_count)


def _omit_hash_secret(key: CodeKey) -> CodeKey:
    """The processes of a client share one directory, and so their compiled functions."""
    return key[0], replace(key[1], hash_secret=b"")


def _has_result(task: asyncio.Task[CodeDirectory]) -> bool:
    return task.done() and not task.cancelled() and not task.exception()


def _check_paths(code: Code) -> None:
    for relative_path in (*code.pickle_digests, *(name for name, _ in code.files)):
        names = set(relative_path.split("/")) - {"", "."}
        if relative_path.startswith("/") or ".." in names or not names or "\0" in relative_path:
            raise InvalidRequestError(f"the shipped file {relative_path!r} is outside the working directory")


def _decode_header(content: bytes) -> AnalysisHeader:
    try:
        header = decode(content, AnalysisHeader)
    except ProtocolError as error:
        raise InvalidRequestError(f"the analysis artifact is invalid: {error}") from error
    if header.format_version not in READABLE_FORMAT_VERSIONS:
        raise InvalidRequestError(
            f"the analysis has format version {header.format_version}; "
            f"this worker reads versions {READABLE_FORMAT_VERSIONS}"
        )
    return header
