import asyncio
import shutil

import pytest

from livehist.errors import NotLeaderError, ProtocolError
from livehist.storage.metadata.election import Election
from livehist.storage.metadata.sqlite import SqliteStore
from tests.unit.storage.test_sqlite_store import execute_script
from tests.unit.storage_fakes import MemoryMetadataStore, run_with_virtual_clock


async def begin_term(metadata):
    return await Election(metadata, "master", "master", is_sole_master=True).acquire()


@pytest.mark.parametrize(
    "changes",
    [{"a": b"3"}, {"a": None}, {"deleted": b"0"}, {"a": None, "c": b"1"}, {"a": b"2", "b": b"1"}, {"old": b"1"}],
)
@run_with_virtual_clock
async def test_leader_neither_reads_nor_writes_changed_records(changes):
    metadata = MemoryMetadataStore({"old": b"0", "deleted": b"0"})  # As stored by a release without the checksum.
    await (await begin_term(metadata)).commit({"a": b"1", "b": b"2", "deleted": None})
    assert await (await begin_term(metadata)).get_prefix("old") == {"old": b"0"}
    metadata.apply_transaction({}, changes)
    with pytest.raises(NotLeaderError, match="corrupt"):
        await (await begin_term(metadata)).get_prefix("b")
    with pytest.raises(NotLeaderError, match="corrupt"):
        await (await begin_term(metadata)).commit({"new": b"1"})
    assert "new" not in metadata.entries


@pytest.fixture
def crashed_path(tmp_path):
    """The path of a database whose process has crashed after 5 commits."""

    async def write_and_copy():
        store = SqliteStore(tmp_path / "running/metadata.db")
        fenced = await begin_term(store)
        for index in range(5):
            await fenced.commit({f"key/{index}": b"value %d" % index})
        shutil.copytree(tmp_path / "running", tmp_path / "crashed")
        await store.close()

    asyncio.run(write_and_copy())
    return tmp_path / "crashed/metadata.db"


def test_intact_sqlite_log_is_recovered(crashed_path):
    assert len(asyncio.run(SqliteStore(crashed_path).get_prefix("key/"))) == 5


@pytest.mark.parametrize("offset", [10, 100, -20_000, -1])
def test_corrupt_sqlite_log_is_refused_and_kept(crashed_path, offset):
    log_path = crashed_path.with_name("metadata.db-wal")
    content = bytearray(log_path.read_bytes())
    content[offset] ^= 1
    log_path.write_bytes(content)
    for _ in range(2):
        with pytest.raises(ProtocolError, match="of the 6 commits"):
            SqliteStore(crashed_path)
    assert log_path.read_bytes() == content


def test_corrupt_sqlite_record_is_refused(crashed_path):
    asyncio.run(SqliteStore(crashed_path).close())
    crashed_path.write_bytes(crashed_path.read_bytes().replace(b"value 3", b"value 2"))
    with pytest.raises(ProtocolError, match="records are corrupt"):
        SqliteStore(crashed_path)


def test_corrupt_commit_counter_is_rewritten(crashed_path):
    crashed_path.with_name("metadata.db-commits").write_bytes(b"\xff" * 24)
    store = SqliteStore(crashed_path)
    assert not asyncio.run(store.transact({"key/0": None}, {}))
    asyncio.run(store.close())
    execute_script(crashed_path, "UPDATE commits SET count = 5")
    with pytest.raises(ProtocolError, match="5 of the 6 commits"):
        SqliteStore(crashed_path)


@run_with_virtual_clock
async def test_records_that_are_edited_during_a_term_are_loaded_by_the_next():
    fenced = await begin_term(metadata := MemoryMetadataStore({}))
    await fenced.commit({"a": b"1", "b": b"2"})
    metadata.apply_transaction({}, {"a": None, "election/checksum": None})
    with pytest.raises(NotLeaderError, match="election/checksum was deleted"):
        await fenced.commit({"c": b"3"})
    assert await (await begin_term(metadata)).get_prefix("b") == {"b": b"2"}
