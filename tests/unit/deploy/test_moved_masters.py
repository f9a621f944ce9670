"""`cluster init` with other hosts for a sole master, or for those of an external etcd."""

import pytest

from livehist.deploy.config import ExternalEtcdConfig
from livehist.deploy.provisioning import initialize_cluster
from livehist.errors import InvalidRequestError
from livehist.transport.credentials import TlsFiles
from tests.unit.deploy.test_repeated_init import build_topology, edit_config


def test_moved_master_keeps_its_edits(tmp_path):
    initialize_cluster(build_topology({"a": []}, masters=["old"]), tmp_path)
    edit_config(tmp_path, "master-old", user_quota_bytes=5)
    for host in ("new", "new", "old"):
        master = initialize_cluster(build_topology({"a": []}, masters=[host]), tmp_path)[0]
        assert (master.name, master.address, master.user_quota_bytes) == (f"master-{host}", f"{host}:7400", 5)
        assert master.state_directory.endswith(master.name)
    edit_config(tmp_path, "master-old", state_directory="/large")
    with pytest.raises(InvalidRequestError, match="state_directory differs"):
        initialize_cluster(build_topology({"a": []}, masters=["new"]), tmp_path)


def test_masters_of_an_external_etcd_cannot_become_fewer(tmp_path):
    etcd = ExternalEtcdConfig(endpoints=["https://etcd.invalid:2379"], tls=TlsFiles("/ca", "/certificate", "/key"))
    initialize_cluster(build_topology({"a": []}, masters=["x", "y", "z"], external_etcd=etcd), tmp_path)
    with pytest.raises(InvalidRequestError, match="has 1 of 3 masters"):
        initialize_cluster(build_topology({"a": []}, masters=["x"], external_etcd=etcd), tmp_path)


def test_masters_that_move_together_keep_their_own_edits(tmp_path):
    etcd = ExternalEtcdConfig(endpoints=["https://etcd.invalid:2379"], tls=TlsFiles("/ca", "/certificate", "/key"))
    initialize_cluster(build_topology({"a": []}, masters=["y", "x", "z"], external_etcd=etcd), tmp_path)
    edit_config(tmp_path, "master-y", user_quota_bytes=1)
    edit_config(tmp_path, "master-x", user_quota_bytes=2)
    configs = initialize_cluster(build_topology({"a": []}, masters=["u", "v", "z"], external_etcd=etcd), tmp_path)
    assert [(config.name, config.user_quota_bytes) for config in configs[:2]] == [("master-u", 1), ("master-v", 2)]
