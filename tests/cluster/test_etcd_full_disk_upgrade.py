"""A master that is upgraded on a full disk must be able to delete blobs."""

import json

from livehist.storage.etcd import member as etcd_member
from livehist.storage.etcd import state_file as etcd_state_file
from tests.cluster.etcd_cluster import EtcdCluster, wait_until
from tests.cluster.test_etcd import fail_write, run_in_event_loop


@run_in_event_loop
async def test_member_recognizes_its_quorum_without_a_write(tmp_path, monkeypatch):
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.bootstrap_members()
        await cluster.stop_members("a")
        record = json.loads((path := tmp_path / "a/state.json").read_text())
        del record["checksum"], record["state"]["etcd_cluster_id"]
        record["state"]["version"] = 2
        path.write_text(json.dumps(record))
        for module in (etcd_member, etcd_state_file):
            monkeypatch.setattr(module, "write_file", fail_write)
        cluster.start_members("a")
        assert await wait_until(cluster.members["a"].has_own_quorum)
