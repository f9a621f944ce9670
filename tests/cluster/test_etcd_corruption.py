"""One etcd member's database or log is corrupt, in a way that etcd itself does not report."""

import asyncio

import pytest

from livehist.errors import NotLeaderError, UnavailableError
from livehist.storage.etcd.consistency import MemberStore
from livehist.storage.metadata.election import Election
from livehist.storage.metadata.fenced import FENCE_KEY
from tests.cluster.etcd_cluster import EtcdCluster, wait_until
from tests.cluster.test_etcd import ADMISSION_WAIT_SECONDS, run_in_event_loop


async def corrupt_database(cluster, name, old, new):
    """Replace `old` once etcd has flushed it from its log to its database."""
    path = cluster.directory / name / "data/member/snap/db"

    async def is_flushed():
        return old in path.read_bytes()

    await wait_until(is_flushed)
    await asyncio.sleep(0.5)  # The transaction's metadata page follows its data pages.
    await cluster.stop_members(name)
    path.write_bytes(path.read_bytes().replace(old, new))


@pytest.mark.parametrize(("old", "new"), [(b"intact-value", b"intact-walue"), (b"intact-key", b"intact-k\xe5y")])
@run_in_event_loop
async def test_member_with_a_corrupt_database_is_replaced(tmp_path, old, new):
    async with EtcdCluster(tmp_path) as cluster:
        member_ids = await cluster.bootstrap_members()
        cluster.saved_entries["intact-key"] = b"intact-value"
        await wait_until(lambda: cluster.store.transact({}, cluster.saved_entries))
        await corrupt_database(cluster, "c", old, new)
        cluster.start_members("c")

        async def get_new_member_ids():
            new_ids = await cluster.wait_for_voters("abc")
            return new_ids["c"] != member_ids["c"] and new_ids

        assert await wait_until(get_new_member_ids) | {"c": member_ids["c"]} == member_ids
        await cluster.check_saved_entries("abc")


@run_in_event_loop
async def test_leader_does_not_load_records_that_only_its_member_has(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.bootstrap_members()
        await wait_until(lambda: cluster.store.transact({}, {FENCE_KEY: b"intact-fence"}))
        await corrupt_database(cluster, "c", b"intact-fence", b"intact-gence")
        await cluster.stop_members("b")  # Without a third member, c cannot be identified as corrupt.
        cluster.start_members("c")
        store = MemberStore([cluster.peers[name].endpoint for name in "cab"], cluster.ssl_context)
        cluster.stores.append(store)
        await cluster.wait_for_voters("ac")
        await wait_until(lambda: cluster.store.transact({FENCE_KEY: b"intact-fence"}, {"cluster/a": b"1"}))
        with pytest.raises(UnavailableError, match="only 1 of 3"):
            await store.confirm_entries({"cluster/a": None})
        await cluster.store.transact({"cluster/a": b"1"}, {"election/renewal": b"only on a"})
        fenced = await Election(store, "c", "c", is_sole_master=True).acquire()
        with pytest.raises(NotLeaderError, match="etcd members confirm"):
            await fenced.get_prefix("")


@pytest.mark.parametrize("byte_count", [512, 1 << 20], ids=["sector", "end"])
@run_in_event_loop
async def test_member_with_zeros_in_its_log_does_not_vote_with_a_lagging_peer(tmp_path, byte_count):
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.bootstrap_members()
        await cluster.stop_members("b")
        await cluster.save_entry()
        [log_file] = (tmp_path / "c").glob("data/member/wal/*.wal")
        offset = len(log_file.read_bytes().rstrip(b"\0")) // 512 * 512
        for _ in range(20):
            await cluster.save_entry()
        state_file = tmp_path / "c/state.json"
        for _ in range(2):
            state = state_file.read_bytes()
            await wait_until(lambda state=state: asyncio.to_thread(lambda: state_file.read_bytes() != state))
        await cluster.stop_members("ac")
        with log_file.open("r+b") as file:
            file.seek(offset)
            file.write(bytes(byte_count))
        cluster.start_members("bc")
        await asyncio.sleep(ADMISSION_WAIT_SECONDS)
        assert cluster.find_process("c") is None
        cluster.start_members("a")
        await cluster.wait_for_voters("abc")
        await cluster.check_saved_entries("abc")
