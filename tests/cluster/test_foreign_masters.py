"""Three masters that have started before their disks were mounted, and so have bootstrapped another cluster."""

import shutil

import numpy as np
import pytest

import livehist
from livehist.errors import UnavailableError
from tests.cluster import etcd_cluster
from tests.cluster.test_derived_data import wait_until, write_tree
from tests.cluster.test_etcd import run_in_event_loop


def test_disks_that_are_mounted_one_at_a_time_keep_their_results(tmp_path):
    def is_waiting(node):
        return "another cluster" in node.log_path.read_text()

    write_tree(tmp_path / "0.root", {"id": np.arange(10)})
    with livehist.LocalCluster({"site": tmp_path}, workers_per_site=1, master_count=3) as cluster:
        (query := cluster.connect().submit(len, "0.root")).result(120)
        masters = [node for node in cluster.nodes if node.role == "master"]
        for node in masters:
            cluster.kill_node(node.name)
        for node in masters:
            node.state_directory.rename(node.state_directory.with_suffix(".disk"))
            cluster.restart_node(node.name)
        wait_until(lambda: any("belongs to cluster" in node.log_path.read_text() for node in masters))
        for node in masters:
            blob_names = {path.name for path in node.state_directory.with_suffix(".disk").glob("blobs/[!.]*")}
            cluster.kill_node(node.name)
            shutil.rmtree(node.state_directory)
            node.state_directory.with_suffix(".disk").rename(node.state_directory)
            cluster.restart_node(node.name)
            if node is masters[0]:
                wait_until(lambda: is_waiting(masters[0]))
                assert blob_names <= {path.name for path in node.state_directory.glob("blobs/*")}
        assert cluster.connect().get_query(query.id).result(120).outputs == 10


@run_in_event_loop
async def test_running_member_takes_nothing_from_two_peers_of_another_cluster(tmp_path):
    def swap_disks(names, old_suffix, new_suffix):
        for name in names:
            (tmp_path / name).rename(tmp_path / (name + old_suffix))
            if (tmp_path / (name + new_suffix)).exists():
                (tmp_path / (name + new_suffix)).rename(tmp_path / name)

    async with etcd_cluster.EtcdCluster(tmp_path) as cluster:
        await cluster.bootstrap_members()
        await cluster.stop_members("abc")
        swap_disks("abc", ".other", ".own")
        cluster.saved_entries.clear()
        member_ids = await cluster.bootstrap_members()
        await cluster.stop_members("bc")
        swap_disks("bc", ".own", ".other")
        cluster.start_members("bc")
        await cluster.wait_for_voters("bc")
        cluster.stores.append(store := cluster.members["a"].create_store())
        with pytest.raises(UnavailableError, match="another cluster"):
            await store.get_prefix("")
        assert not await cluster.members["a"].has_own_quorum()
        await cluster.stop_members("bc")
        swap_disks("bc", ".other", ".own")
        cluster.start_members("bc")
        assert await cluster.wait_for_voters("abc") == member_ids
        assert await etcd_cluster.wait_until(cluster.members["a"].has_own_quorum)
