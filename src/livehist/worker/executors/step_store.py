"""A worker's disk cache for `livehist.cached`. The daemon treats an entry as opaque bytes of one user."""

import asyncio
import secrets
import shutil
from collections import Counter, OrderedDict, defaultdict
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import xxhash

from livehist.executor.protocol import LoadStep, StoreStep
from livehist.model.codec import Buffer

MAX_STORED_BYTES = 100 << 30
FREE_SPACE_FRACTION = 0.1  # The store takes at most this much of the space that it and the disk's free space have.
MIN_CHARGED_BYTES = 64 << 10  # Per entry, which bounds their number and so the daemon's memory.


class _Entry(NamedTuple):
    path: Path
    checksum: int
    charged_bytes: int


def _read_entry(entry: _Entry) -> bytes:
    with suppress(OSError):
        if xxhash.xxh3_64_intdigest(content := entry.path.read_bytes()) == entry.checksum:
            return content
    return b""


def _write_entry(directory: Path, content: Buffer) -> tuple[_Entry, int]:
    """Also return the disk's free bytes."""
    directory.mkdir(parents=True, exist_ok=True)
    entry = _Entry(
        directory / secrets.token_hex(16), xxhash.xxh3_64_intdigest(content), max(len(content), MIN_CHARGED_BYTES)
    )
    try:
        entry.path.write_bytes(content)
    except OSError:
        entry.path.unlink(missing_ok=True)
        raise
    return entry, shutil.disk_usage(directory).free


def _delete_entries(entries: list[_Entry]) -> None:
    for entry in entries:
        with suppress(OSError):
            entry.path.unlink()


class StepStore:
    """Executors cannot read `directory`. The user who stores most loses their least recently used entry."""

    def __init__(self, directory: Path, max_bytes: int = MAX_STORED_BYTES) -> None:
        self._directory = directory
        self._max_bytes = max_bytes
        self._entries_by_user = defaultdict[str, OrderedDict[bytes, _Entry]](OrderedDict)
        self._bytes_by_user = Counter[str]()

    async def serve_request(self, user: str, request: LoadStep) -> list[Buffer]:
        """A lost, corrupt or unwritable entry is a miss."""
        entries = self._entries_by_user[user]
        if isinstance(request, StoreStep):
            with suppress(OSError):
                await asyncio.shield(self._store_entry(user, request))
        elif (entry := entries.get(request.key)) is not None:
            entries.move_to_end(request.key)
            return [await asyncio.to_thread(_read_entry, entry)]
        return []

    async def _store_entry(self, user: str, request: StoreStep) -> None:
        entry, free_bytes = await asyncio.to_thread(_write_entry, self._directory, request.content)
        removed = [self._remove_entry(user, request.key)] if request.key in self._entries_by_user[user] else []
        self._entries_by_user[user][request.key] = entry
        self._bytes_by_user[user] += entry.charged_bytes
        limit_bytes = min(self._max_bytes, FREE_SPACE_FRACTION * (free_bytes + self._bytes_by_user.total()))
        while self._bytes_by_user.total() > limit_bytes:
            ((owner, _),) = self._bytes_by_user.most_common(1)
            removed.append(self._remove_entry(owner, next(iter(self._entries_by_user[owner]))))
        if removed:
            await asyncio.to_thread(_delete_entries, removed)

    def _remove_entry(self, user: str, key: bytes) -> _Entry:
        entry = self._entries_by_user[user].pop(key)
        self._bytes_by_user[user] -= entry.charged_bytes
        return entry
