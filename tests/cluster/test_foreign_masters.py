"""Three masters that have started before their disks were mounted, and so have bootstrapped another cluster."""

import shutil

import numpy as np

import livehist
from tests.cluster.test_derived_data import wait_until, write_tree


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
