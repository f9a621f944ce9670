"""An etcd member's database or log is corrupt, in a way that etcd itself does not report."""

import asyncio

import pytest

from livehist.errors import NotLeaderError, UnavailableError
from livehist.storage.etcd import member as etcd_member
from livehist.storage.etcd.consistency import MemberStore
from livehist.storage.etcd.leadership import transfer_leadership
from livehist.storage.metadata.election import Election
from livehist.storage.metadata.fenced import FENCE_KEY
from livehist.storage.metadata.record_checksum import CHECKSUM_KEY, CheckedRecords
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
async def test_two_corrupt_members_are_replaced_while_the_third_leads(tmp_path, monkeypatch):
    compare_members, replace_member = etcd_member.is_member_corrupt, etcd_member.replace_with_learner
    is_prepared, leaders = asyncio.Event(), []

    async def compare_once_prepared(*arguments):
        await is_prepared.wait()
        return await compare_members(*arguments)

    async def record_leader(gateway, peer_url):
        leaders.append((await cluster.gateways["c"].call("maintenance/status", {})).get("leader"))
        return await replace_member(gateway, peer_url)

    async def are_replaced():
        new_ids = await cluster.wait_for_voters("abc")
        return [name for name in "abc" if new_ids[name] != member_ids[name]] == ["a", "b"]

    async def move_leadership():
        await transfer_leadership(cluster.gateways["b"], list(cluster.gateways.values()))
        return True

    monkeypatch.setattr(etcd_member, "is_member_corrupt", compare_once_prepared)
    monkeypatch.setattr(etcd_member, "replace_with_learner", record_leader)
    async with EtcdCluster(tmp_path) as cluster:
        member_ids = await cluster.bootstrap_members()
        entries = {"intact-key": b"intact-value"}
        entries[CHECKSUM_KEY] = CheckedRecords(dict(cluster.saved_entries)).encode_checksum(entries)
        await wait_until(lambda: cluster.store.transact({}, entries))
        cluster.saved_entries |= entries
        for name in "ab":
            await corrupt_database(cluster, name, b"intact-value", b"intact-walue")
            cluster.start_members(name)
            await cluster.wait_for_voters("abc")
        await wait_until(move_leadership)
        is_prepared.set()
        await wait_until(are_replaced)
        await cluster.check_saved_entries("abc")
        assert leaders[0] == member_ids["c"]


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
