import asyncio
import contextlib
import sqlite3

import pytest

from livehist.errors import ProtocolError, UnavailableError
from livehist.storage.metadata.sqlite import SqliteStore
from tests.metadata_checks import check_metadata_store


def execute_script(path, script):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.executescript(script)


def test_store_implements_the_interface_and_persists(tmp_path):
    store = SqliteStore(tmp_path / "new" / "metadata.db")
    asyncio.run(check_metadata_store(store))
    entries = asyncio.run(store.get_prefix(""))
    asyncio.run(store.close())
    assert asyncio.run(SqliteStore(tmp_path / "new" / "metadata.db").get_prefix("")) == entries


def test_failed_transaction_is_rolled_back(tmp_path):
    store = SqliteStore(tmp_path / "metadata.db")
    execute_script(
        tmp_path / "metadata.db",
        "CREATE TRIGGER fail BEFORE INSERT ON entries WHEN NEW.value = x'00' BEGIN SELECT RAISE(FAIL, 'full'); END",
    )
    with pytest.raises(UnavailableError, match="full"):
        asyncio.run(store.transact({}, {"first": b"1", "second": b"\0"}))
    assert asyncio.run(store.transact({"first": None}, {"first": b"2"}))


def test_later_schema_version_is_refused(tmp_path):
    execute_script(tmp_path / "metadata.db", "PRAGMA user_version = 3")
    with pytest.raises(ProtocolError, match="version 3"):
        SqliteStore(tmp_path / "metadata.db")


def test_corrupt_database_is_named(tmp_path):
    (tmp_path / "metadata.db").write_bytes(b"not a database" * 100)
    with pytest.raises(UnavailableError, match=r"metadata\.db"):
        SqliteStore(tmp_path / "metadata.db")
