"""A leftover `force-new-cluster` or `disk-is-current` must not apply to a later fault."""

import asyncio

from livehist.storage.etcd.member import CURRENT_DISK_FILE_NAME, FORCE_FILE_NAME
from tests.cluster.etcd_cluster import EtcdCluster, wait_until
from tests.cluster.test_etcd import run_in_event_loop


@run_in_event_loop
async def test_member_in_a_quorum_deletes_both_files(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.bootstrap_members()
        paths = [tmp_path / "a" / name for name in (FORCE_FILE_NAME, CURRENT_DISK_FILE_NAME)]
        for path in paths:
            path.touch()
        await wait_until(lambda: asyncio.to_thread(lambda: not any(path.exists() for path in paths)))


@run_in_event_loop
async def test_member_is_not_forced_while_its_peers_have_later_commits(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        member_ids = await cluster.bootstrap_members()
        await cluster.stop_members("a")
        await cluster.save_entry()
        (tmp_path / "a" / FORCE_FILE_NAME).touch()
        cluster.start_members("a")
        await cluster.check_saved_entries("abc")
        assert await cluster.wait_for_voters("abc") == member_ids
        assert not (tmp_path / "a" / FORCE_FILE_NAME).exists()
