"""The embedded metadata store of a cluster with one master."""

import asyncio
import sqlite3
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from livehist.errors import ProtocolError, UnavailableError
from livehist.system.durable_files import create_directory

T = TypeVar("T")

SCHEMA_VERSION = 1


class SqliteStore:
    """Implements `MetadataStore`. One thread runs all operations, in the order of their calls."""

    def __init__(self, path: Path | str) -> None:
        self._path = Path(path)
        create_directory(self._path.parent)
        self._executor = ThreadPoolExecutor(1, "sqlite-store")
        try:
            self._connection = sqlite3.connect(self._path, isolation_level=None, check_same_thread=False)
            self._create_schema()
        except sqlite3.Error as error:
            raise UnavailableError(f"cannot open the metadata store {self._path}: {error}") from error

    async def get(self, key: str) -> bytes | None:
        return await self._run_operation(lambda: self._select_value(key))

    async def get_prefix(self, prefix: str) -> dict[str, bytes]:
        return await self._run_operation(lambda: self._select_prefix(prefix.encode()))

    async def transact(self, conditions: Mapping[str, bytes | None], writes: Mapping[str, bytes | None]) -> bool:
        return await self._run_operation(lambda: self._apply_transaction(conditions, writes))

    async def close(self) -> None:
        await self._run_operation(self._connection.close)
        self._executor.shutdown()

    async def _run_operation(self, operation: Callable[[], T]) -> T:
        try:
            return await asyncio.wrap_future(self._executor.submit(operation))
        except sqlite3.Error as error:
            raise UnavailableError(f"the metadata store {self._path} failed: {error}") from error

    def _create_schema(self) -> None:
        (version,) = self._connection.execute("PRAGMA user_version").fetchone()
        if version not in (0, SCHEMA_VERSION):
            raise ProtocolError(f"{self._path} has schema version {version}; expected {SCHEMA_VERSION}")
        self._connection.executescript(f"""
            PRAGMA journal_mode = WAL;
            PRAGMA synchronous = FULL;
            CREATE TABLE IF NOT EXISTS entries (key BLOB PRIMARY KEY, value BLOB NOT NULL);
            PRAGMA user_version = {SCHEMA_VERSION};
        """)

    def _select_value(self, key: str) -> bytes | None:
        row = self._connection.execute("SELECT value FROM entries WHERE key = ?", (key.encode(),)).fetchone()
        return row[0] if row else None

    def _select_prefix(self, prefix: bytes) -> dict[str, bytes]:
        # The byte 0xff never occurs in UTF-8.
        rows = self._connection.execute(
            "SELECT key, value FROM entries WHERE key >= ? AND key < ? ORDER BY key", (prefix, prefix + b"\xff")
        )
        return {key.decode(): value for key, value in rows}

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
        return True
