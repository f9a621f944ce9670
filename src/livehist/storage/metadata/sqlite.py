"""The embedded metadata store of a cluster with one master."""

import asyncio
import contextlib
import sqlite3
import sys
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from livehist.errors import ProtocolError, UnavailableError
from livehist.storage.metadata.commit_counter import read_commit_count, write_commit_count
from livehist.storage.metadata.record_checksum import CheckedRecords
from livehist.system.durable_files import create_directory
from livehist.system.linux import call_libc
from livehist.system.pinned_directory import check_pinned_directories

T = TypeVar("T")

SCHEMA_VERSION = 2
RESERVED_LOG_BYTES = 16 << 20  # SQLite reuses its log from 4 MB on, as long as the database has space.
_FALLOC_FL_KEEP_SIZE = 1


class SqliteStore:
    """Implements `MetadataStore`. One thread runs all operations, in the order of their calls."""

    def __init__(self, path: Path | str) -> None:
        self._path = Path(path)
        create_directory(self._path.parent)
        self._executor = ThreadPoolExecutor(1, "sqlite-store")
        self._counter_path = self._path.with_name(self._path.name + "-commits")
        self._confirmed_count = read_commit_count(self._counter_path)
        try:
            if self._path.exists():
                self._verify_database()
            self._connection = sqlite3.connect(self._path, isolation_level=None, check_same_thread=False)
            self._create_schema()
            self._reserve_log_space()
        except sqlite3.Error as error:
            raise UnavailableError(f"cannot open the metadata store {self._path}: {error}") from error

    async def get(self, key: str) -> bytes | None:
        return await self._run_operation(lambda: self._select_value(key))

    async def get_prefix(self, prefix: str) -> dict[str, bytes]:
        return await self._run_operation(lambda: _select_prefix(self._connection, prefix.encode()))

    async def transact(self, conditions: Mapping[str, bytes | None], writes: Mapping[str, bytes | None]) -> bool:
        def apply_and_confirm() -> bool:
            is_applied = self._apply_transaction(conditions, writes)
            # Also after a rejection, which may be that of a repeated transaction whose counter was not written.
            if (count := _select_commit_count(self._connection)) != self._confirmed_count:
                write_commit_count(self._counter_path, count)
                self._confirmed_count = count
            return is_applied

        return await self._run_operation(apply_and_confirm)

    async def close(self) -> None:
        await self._run_operation(check_pinned_directories)  # Closing deletes the log by its path.
        await self._run_operation(self._connection.close)
        self._executor.shutdown()

    async def _run_operation(self, operation: Callable[[], T]) -> T:
        try:
            return await asyncio.wrap_future(self._executor.submit(operation))
        except (sqlite3.Error, OSError) as error:
            raise UnavailableError(f"the metadata store {self._path} failed: {error}") from error

    def _verify_database(self) -> None:
        """The connection is read-only, since closing any other would delete a damaged log."""
        with contextlib.closing(sqlite3.connect(f"{self._path.absolute().as_uri()}?mode=ro", uri=True)) as connection:
            (version,) = connection.execute("PRAGMA user_version").fetchone()
            if version not in (0, 1, SCHEMA_VERSION):
                raise ProtocolError(f"{self._path} has schema version {version}; expected {SCHEMA_VERSION}")
            try:
                if (problem := connection.execute("PRAGMA integrity_check(1)").fetchone()[0]) != "ok":
                    raise ProtocolError(problem)
                count = _select_commit_count(connection) if version == SCHEMA_VERSION else 0
                if count < self._confirmed_count:
                    raise ProtocolError(
                        f"it has {count} of the {self._confirmed_count} commits in {self._counter_path}"
                    )
                if version:
                    CheckedRecords(_select_prefix(connection, b""))
            except ProtocolError as error:
                raise ProtocolError(
                    f"{self._path} or its log is damaged, so restore the state directory from a backup: {error}"
                ) from error

    def _create_schema(self) -> None:
        self._connection.executescript(f"""
            PRAGMA journal_mode = WAL;
            PRAGMA synchronous = FULL;
            BEGIN;
            CREATE TABLE IF NOT EXISTS entries (key BLOB PRIMARY KEY, value BLOB NOT NULL);
            CREATE TABLE IF NOT EXISTS commits AS SELECT 0 AS count;
            PRAGMA user_version = {SCHEMA_VERSION};
            COMMIT;
        """)

    def _reserve_log_space(self) -> None:
        """Allocate blocks beyond the log's end, so that commits continue while another program keeps the disk full."""
        if sys.platform == "linux":
            with contextlib.suppress(OSError), open(f"{self._path}-wal", "r+b") as file:
                call_libc("fallocate", file.fileno(), _FALLOC_FL_KEEP_SIZE, 0, RESERVED_LOG_BYTES)

    def _select_value(self, key: str) -> bytes | None:
        row = self._connection.execute("SELECT value FROM entries WHERE key = ?", (key.encode(),)).fetchone()
        return row[0] if row else None

    def _apply_transaction(self, conditions: Mapping[str, bytes | None], writes: Mapping[str, bytes | None]) -> bool:
        with self._connection as connection:
            connection.execute("BEGIN IMMEDIATE")
            if any(self._select_value(key) != expected for key, expected in conditions.items()):
                return False
            for key, value in writes.items():
                if value is None:
                    connection.execute("DELETE FROM entries WHERE key = ?", (key.encode(),))
                else:
                    connection.execute("INSERT OR REPLACE INTO entries VALUES (?, ?)", (key.encode(), value))
            connection.execute("UPDATE commits SET count = count + 1")
        return True


def _select_prefix(connection: sqlite3.Connection, prefix: bytes) -> dict[str, bytes]:
    # The byte 0xff never occurs in UTF-8.
    rows = connection.execute(
        "SELECT key, CAST(value AS BLOB) FROM entries WHERE key >= ? AND key < ? ORDER BY key",
        (prefix, prefix + b"\xff"),
    )
    return {key.decode(errors="replace"): value for key, value in rows}


def _select_commit_count(connection: sqlite3.Connection) -> int:
    return int(connection.execute("SELECT total(count) FROM commits").fetchone()[0])
