"""A repeated `cluster init` changes nothing at the locations that an edited node.toml names."""

import pytest

from livehist.deploy.config import load_config
from livehist.deploy.provisioning import initialize_cluster
from tests.unit.deploy.test_repeated_init import build_topology, edit_config, read_files

TOPOLOGY = build_topology({"a": ["node"], "b": [], "c": []})


def test_own_certificates_are_not_overwritten(tmp_path):
    (own_directory := tmp_path / "own").mkdir()
    tls = {key: str(own_directory / key) for key in ("ca_file", "certificate_file", "key_file")}
    members = initialize_cluster(TOPOLOGY, output_directory := tmp_path / "config")[0].etcd.members
    for key in tls:
        (own_directory / key).write_bytes((output_directory / "ca.pem").read_bytes() + key.encode())
    etcd = {"members": members, "tls": tls}
    path = edit_config(output_directory, "master-head-a", tls=tls, etcd=etcd)
    expected_files = read_files(own_directory)
    initialize_cluster(TOPOLOGY, output_directory)
    assert read_files(own_directory) == expected_files
    assert load_config(path).tls.key_file == load_config(path).etcd.tls.key_file == tls["key_file"]


@pytest.mark.parametrize(
    "edit", [{"state_directory": "/ssd/livehist"}, {"state_directory": "state"}, {"name": "submaster-a"}]
)
def test_units_and_directories_do_not_follow_an_edit(tmp_path, edit):
    def read_units():
        return {path: path.read_text() for path in tmp_path.glob("nodes/*/*.service")}

    initialize_cluster(TOPOLOGY, tmp_path)
    expected_units, path = read_units(), edit_config(tmp_path, "worker-node", **edit)
    initialize_cluster(TOPOLOGY, tmp_path)
    assert read_units() == expected_units
    assert all(f'{key} = "{value}"' in path.read_text() for key, value in edit.items())
    assert load_config(tmp_path / "nodes/submaster-a/node.toml").role == "submaster"
