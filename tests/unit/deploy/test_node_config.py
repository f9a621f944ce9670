import contextlib
import re
import shutil
import ssl
import subprocess
from pathlib import Path

import pytest

from livehist.client.settings import read_settings
from livehist.deploy.config import load_config, read_toml
from livehist.deploy.daemon import load_credentials
from livehist.deploy.files import lock_state_directory
from livehist.deploy.provisioning import initialize_cluster
from livehist.deploy.topology import SiteSpec, Topology, TopologyPlanner
from livehist.errors import InvalidRequestError, LivehistError
from livehist.model.files import StorageRoot
from livehist.transport.credentials import load_user_credentials

WORKER_CONFIG = """\
# A comment.
role = "worker"
name = "w1"
site = "cern"
address = "127.0.0.1:7406"
state_directory = "state"
cluster_secret = "0123456789abcdef"
submaster_addresses = ["127.0.0.1:7404"]
slot_count = 2

storage_roots = [{name = "disk", location = "../data"}, {name = "eos", location = "root://eos.example.org//store"}]
"""


def build_topology(site_count, worker_count, **settings):
    sites = {
        f"site{site}": SiteSpec(
            submaster=f"head{site}",
            workers=[f"node{site}-{worker}" for worker in range(worker_count)],
            local_roots={"disk": "/data"},
            shared_roots=[StorageRoot(f"shared{site}", "/shared/data", "/shared/indexes", 12)],
        )
        for site in range(site_count)
    }
    return Topology(sites=sites, **settings)


def test_paths_are_relative_to_the_file_and_bom_and_crlf_are_accepted(tmp_path):
    path = tmp_path / "node.toml"
    path.write_text(WORKER_CONFIG)
    config = load_config(path)
    assert config.state_directory == str(tmp_path / "state")
    expected_locations = [str(tmp_path.parent / "data"), "root://eos.example.org//store"]
    assert [root.location for root in config.storage_roots] == expected_locations
    assert str(path) in config.hidden_paths
    path.write_text(WORKER_CONFIG, encoding="utf-8-sig", newline="\r\n")
    assert load_config(path) == config


@pytest.mark.parametrize(
    ("original", "replacement", "expected_text"),
    [
        ("slot_count", "slots", "unknown field `slots`"),
        ("slot_count = 2", "slot_count = 0", "slot_count"),
        ("slot_count = 2", "slot_count 2", "line 9"),
        ("# A comment.", "format_version = 3", "format_version is 3"),
        ('role = "worker"', "", "role"),
        ('"w1"', '"../w1"', "name"),
        ("127.0.0.1:7406", "127.0.0.1", "host:port"),
        ("127.0.0.1:7406", "0.0.0.0:7406", "[tls] is required"),
        ("127.0.0.1:7404", "head.example.org:7404", "[tls] is required"),
        ("cluster_secret", "# cluster_secret", "exactly one of"),
        ("0123456789abcdef", "short", "cluster_secret"),
    ],
)
def test_invalid_config_names_the_file_and_the_cause(tmp_path, original, replacement, expected_text):
    path = tmp_path / "node.toml"
    path.write_text(WORKER_CONFIG.replace(original, replacement))
    with pytest.raises(InvalidRequestError, match=f"node.toml: .*{re.escape(expected_text)}"):
        load_config(path)


def test_six_sites_get_three_masters_and_distinct_roots(tmp_path):
    initialize_cluster(build_topology(6, 20), tmp_path)
    configs = {path.parent.name: load_config(path) for path in tmp_path.glob("nodes/*/node.toml")}
    assert len({config.address for config in configs.values()}) == 3 + 6 + 120
    masters = [config for config in configs.values() if config.role == "master"]
    assert sorted(master.site for master in masters) == ["site0", "site1", "site2"]
    assert all(len(master.etcd.members) == 3 for master in masters)
    worker = configs["worker-node4-7"]
    assert worker.submaster_addresses == [configs[f"submaster-site{site}"].address for site in (4, 5, 0, 1, 2, 3)]
    assert [root.name for root in worker.storage_roots] == ["worker-node4-7-disk", "shared4"]
    assert worker.storage_roots[1].data_server_count == 12
    assert [root.name for root in configs["submaster-site4"].storage_roots] == ["shared4"]


def test_package_index_of_a_site_overrides_that_of_the_cluster_for_its_workers(tmp_path):
    topology = build_topology(2, 1, package_index=(url := "https://packages.example.org/simple"))
    topology.sites["site1"].package_index = "wheels"
    indexes = [config.package_index for config in TopologyPlanner(topology, tmp_path).build_configs("t" * 16, [])]
    assert indexes == [url, url, url, *[url, str(tmp_path / "wheels")] * 2]


def test_secrets_are_private_and_workers_get_only_their_own_key(tmp_path):
    initialize_cluster(build_topology(3, 1), tmp_path)
    token = read_settings(tmp_path / "client.toml").token
    files = [path for path in tmp_path.rglob("*") if path.is_file()]
    secret_files = [path for path in files if re.search(f"PRIVATE KEY|{token}", path.read_text())]
    assert all(path.stat().st_mode & 0o077 == 0 for path in secret_files)
    assert {path.name for path in secret_files if path.parent.name.startswith("worker")} == {"node.key"}
    master_directory = tmp_path / "nodes" / "master-head0"
    assert (master_directory / "etcd-ca.pem").read_text() != (master_directory / "ca.pem").read_text()


def test_adding_workers_keeps_existing_nodes_and_credentials(tmp_path):
    original_configs = initialize_cluster(build_topology(3, 1), tmp_path)
    original_authority = (tmp_path / "ca.pem").read_text()
    configs = initialize_cluster(build_topology(3, 2), tmp_path)
    assert all(config in configs for config in original_configs)
    assert (tmp_path / "ca.pem").read_text() == original_authority
    initialize_cluster(build_topology(3, 1), tmp_path)
    assert len(list(tmp_path.glob("nodes/*/node.toml"))) == len(original_configs)


@pytest.mark.parametrize(
    ("topology", "expected_text"),
    [
        (build_topology(2, 1, masters=["a", "b"]), "1, 3 or 5 hosts"),
        (build_topology(0, 0), "sites"),
        (Topology(sites={"a": SiteSpec(submaster="head:7400", workers=[])}), "submaster"),
        (
            Topology(sites={"a": SiteSpec(submaster="head", workers=["w"], shared_roots=[StorageRoot("nfs", "/nfs")])}),
            "index_directory",
        ),
        (
            Topology(
                sites={
                    name: SiteSpec(submaster=name, workers=[name], shared_roots=[StorageRoot("store", "/store")])
                    for name in "ab"
                }
            ),
            "both have a shared root 'store'",
        ),
    ],
)
def test_invalid_topology_is_refused(tmp_path, topology, expected_text):
    with pytest.raises(InvalidRequestError, match=expected_text):
        initialize_cluster(topology, tmp_path)


def test_sites_on_one_host_may_share_a_root(tmp_path):
    site = SiteSpec(submaster="head", workers=["head"], shared_roots=[StorageRoot("store", "/store")])
    configs = initialize_cluster(Topology(sites={"a": site, "b": site}), tmp_path)
    assert {config.site for config in configs} == {"a", "b"}


def test_documented_topology_is_valid(tmp_path):
    manual = (Path(__file__).parents[3] / "docs" / "operator" / "deployment.md").read_text()
    (tmp_path / "topology.toml").write_text(re.search(r"```toml\n(.*?)```", manual, re.DOTALL)[1])
    configs = initialize_cluster(read_toml(tmp_path / "topology.toml", Topology), tmp_path)
    assert len({config.site for config in configs}) == 6
    for config in configs:
        unit = (tmp_path / "nodes" / config.name / f"livehist-{config.name}.service").read_text()
        assert f'{config.role} --config "/etc/livehist/{config.name}/node.toml"' in unit


def test_state_directory_has_one_user_at_a_time(tmp_path):
    for _ in range(2):
        with lock_state_directory(tmp_path), pytest.raises(LivehistError, match="already in use"):
            lock_state_directory(tmp_path).__enter__()


def complete_handshake(caller, listener, listener_host):
    to_caller, to_listener = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = caller.client_context.wrap_bio(to_caller, to_listener, server_hostname=listener_host)
    server = listener.server_context.wrap_bio(to_listener, to_caller, server_side=True)
    for side in (client, server, client):
        with contextlib.suppress(ssl.SSLWantReadError):
            side.do_handshake()
    server.do_handshake()


def test_removed_and_revoked_nodes_are_refused_by_nodes_and_clients(tmp_path):
    def load_worker(host):
        return load_credentials(load_config(tmp_path / f"nodes/worker-{host}/node.toml"))

    initialize_cluster(build_topology(1, 6), tmp_path)
    shutil.rmtree(tmp_path / "secrets/node.issued")  # As release 0.0.1 left the directory.
    original = {host: load_worker(host) for host in ("node0-3", "node0-4", "node0-5")}
    initialize_cluster(build_topology(1, 6), tmp_path)
    initialize_cluster(build_topology(1, 5), tmp_path, revoked_names=["worker-node0-4"])
    initialize_cluster(build_topology(1, 5), tmp_path)
    peer = load_worker("node0-2")
    client = load_user_credentials("token", tmp_path / "ca.pem")
    complete_handshake(client, original["node0-3"], "node0-3")
    complete_handshake(original["node0-3"], peer, "node0-2")
    complete_handshake(load_worker("node0-4"), peer, "node0-2")
    for host in ("node0-4", "node0-5"):
        for arguments in (
            (original[host], peer, "node0-2"),
            (peer, original[host], host),
            (client, original[host], host),
        ):
            with pytest.raises(ssl.SSLError, match="certificate revoked"):
                complete_handshake(*arguments)


@pytest.mark.parametrize(("name", "expected_text"), [("master-head0", "admin token"), ("worker-x", "no such node")])
def test_ineffective_revocation_is_refused(tmp_path, name, expected_text):
    initialize_cluster(build_topology(1, 2), tmp_path)
    with pytest.raises(InvalidRequestError, match=expected_text):
        initialize_cluster(build_topology(1, 2), tmp_path, revoked_names=[name])


def test_systemd_accepts_every_unit(tmp_path, require_program):
    (executable := tmp_path / "100% $HOME livehist").touch(0o755)
    initialize_cluster(build_topology(1, 1, executable=str(executable), masters=["head0"]), tmp_path / "config")
    units = list(tmp_path.glob("config/nodes/*/*.service"))
    result = subprocess.run([require_program("systemd-analyze"), "verify", *units], capture_output=True, text=True)
    assert (len(units), result.returncode) == (3, 0), result.stderr
    assert "livehist" not in result.stderr
