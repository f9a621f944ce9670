"""Analyses cannot read the private directories that an operator has moved."""

from livehist.deploy.config import load_config
from livehist.deploy.provisioning import initialize_cluster
from tests.unit.deploy.test_repeated_init import build_topology, edit_config


def test_edited_private_paths_are_hidden_from_every_worker(tmp_path):
    topology = build_topology({"a": ["head-a", "node"]}, masters=["head-a"])
    initialize_cluster(topology, tmp_path)
    edit_config(tmp_path, "master-head-a", state_directory="/large/master-head-a")
    edit_config(tmp_path, "submaster-a", derived_directory="../../derived")
    expected = {"/large/master-head-a", str(tmp_path / "derived/submaster-a")}
    initialize_cluster(topology, tmp_path)
    paths = [tmp_path / f"nodes/worker-{host}/node.toml" for host in ("head-a", "node")]
    contents = [path.read_bytes() for path in paths]
    assert all(expected <= set(load_config(path).hidden_paths) for path in paths)
    initialize_cluster(topology, tmp_path)
    assert [path.read_bytes() for path in paths] == contents


def test_path_without_the_name_of_its_node_is_hidden_only_on_its_host(tmp_path):
    topology = build_topology({"a": ["head-a", "node"]}, masters=["head-a"])
    initialize_cluster(topology, tmp_path)
    edit_config(tmp_path, "master-head-a", state_directory="/data")
    workers = [config for config in initialize_cluster(topology, tmp_path) if config.role == "worker"]
    assert {item.name: "/data" in item.hidden_paths for item in workers} == {
        "worker-head-a": True,
        "worker-node": False,
    }
