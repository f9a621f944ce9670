"""`cluster init` with an output directory that it has written before."""

import shutil

import msgspec
import pytest
from cryptography import x509

from livehist.deploy.config import encode_config, load_config
from livehist.deploy.provisioning import initialize_cluster
from livehist.deploy.topology import SiteSpec, Topology, WorkerSpec
from livehist.errors import InvalidRequestError


def build_topology(workers_by_site, **settings):
    sites = {name: SiteSpec(submaster=f"head-{name}", workers=workers) for name, workers in workers_by_site.items()}
    return Topology(sites=sites, **settings)


def edit_config(directory, name, /, **changes):
    path = directory / "nodes" / name / "node.toml"
    path.write_bytes(msgspec.toml.encode(msgspec.toml.decode(path.read_bytes()) | changes))
    return path


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.fixture(params=["current", "188a457"])
def forget_generated_configs(request, tmp_path):
    """Release 188a457 did not record what it had generated."""
    return lambda: [path.unlink() for path in tmp_path.glob("generated/*") if request.param != "current"]


def test_edits_are_kept_while_the_topology_changes(tmp_path, forget_generated_configs):
    initialize_cluster(build_topology({"a": ["node"]}, masters=["head-a"]), tmp_path)
    settings = {"derived_directory": "/large", "preload_coffea": False, "slot_count": 3, "listen_address": "node:7406"}
    worker_path = edit_config(tmp_path, "worker-node", hidden_paths=["/token"], **settings)
    master_path = edit_config(tmp_path, "master-head-a", retention_seconds=60.0)
    if forget_generated_configs():
        edit_config(tmp_path, "worker-node", listen_address="0.0.0.0:7406")
        del settings["listen_address"], settings["slot_count"]
        worker_path.write_text(worker_path.read_text().replace("slot_count = 3\n", ""))
    for workers in (["node"], [], ["node"]):
        initialize_cluster(build_topology({"a": workers, "b": []}), tmp_path)
    worker, master = load_config(worker_path), load_config(master_path)
    assert {key: getattr(worker, key) for key in settings} == settings
    assert {"/token", "/etc/livehist"} <= set(worker.hidden_paths) and len(worker.submaster_addresses) == 2
    assert (master.retention_seconds, master.site_names) == (60, ["a", "b"])


def test_conflicting_edit_is_refused_and_nothing_is_written(tmp_path, forget_generated_configs):
    initialize_cluster(build_topology({"a": ["node", "retired"]}, masters=["head-a"]), tmp_path)
    path = edit_config(tmp_path, "worker-node", slot_count=3)
    forget_generated_configs()
    files = read_files(tmp_path)
    with pytest.raises(InvalidRequestError, match=r"slot_count differs.*worker-node.*gives 5"):
        initialize_cluster(build_topology({"a": [WorkerSpec(host="node", slot_count=5)]}), tmp_path)
    assert read_files(tmp_path) == files
    for slot_count in (3, 5):
        initialize_cluster(build_topology({"a": [WorkerSpec(host="node", slot_count=slot_count)]}), tmp_path)
    assert load_config(path).slot_count == 5


@pytest.mark.parametrize("settings", [{"metrics_host": "0.0.0.0"}, {"state_directory": "/large"}])
def test_setting_that_may_come_from_an_unrecorded_topology_is_neither_kept_nor_reset(tmp_path, settings):
    initialize_cluster(build_topology({"a": []}, **settings), tmp_path)
    shutil.rmtree(tmp_path / "generated")
    with pytest.raises(InvalidRequestError, match=r"(metrics_\w+|state_directory) differs"):
        initialize_cluster(build_topology({"a": []}), tmp_path)


def test_replacing_the_keys_keeps_the_names_of_the_nodes(tmp_path):
    initialize_cluster(build_topology({"a": ["host"], "b": ["host"]}, masters=["master"]), tmp_path)
    topology = build_topology({"b": ["host"]}, masters=["master"])
    initialize_cluster(topology, tmp_path)
    credentials = [(tmp_path / name).read_text() for name in ("ca.pem", "client.toml")]
    shutil.rmtree(tmp_path / "nodes")
    for path in (tmp_path / "secrets/admin_token", *tmp_path.glob("secrets/*.pem")):
        path.unlink()
    assert list(describe_nodes(initialize_cluster(topology, tmp_path), "worker")) == ["worker-host-2"]
    assert not {(tmp_path / name).read_text() for name in ("ca.pem", "client.toml")}.intersection(credentials)


def test_nodes_keep_their_names_without_both_subdirectories(tmp_path):
    initialize_cluster(build_topology({"a": ["host"], "b": ["host"]}, masters=["master"]), tmp_path)
    topology = build_topology({"b": ["host"]}, masters=["master"])
    initialize_cluster(topology, tmp_path)
    for name in ("nodes", "secrets"):
        shutil.rmtree(tmp_path / name)
    assert list(describe_nodes(initialize_cluster(topology, tmp_path), "worker")) == ["worker-host-2"]


def test_deleting_the_secrets_replaces_the_token_and_keeps_every_edit(tmp_path):
    topology = build_topology({"a": ["node"], "b": [], "c": []})
    old_token = initialize_cluster(topology, tmp_path)[0].admin_token
    assert not any(old_token.encode() in content for content in read_files(tmp_path / "generated").values())
    worker_path = edit_config(tmp_path, "worker-node", submaster_addresses=["head-a:7404"])
    shutil.rmtree(tmp_path / "secrets")
    assert initialize_cluster(topology, tmp_path)[0].admin_token != old_token
    assert load_config(worker_path).submaster_addresses == ["head-a:7404"]


def test_edited_token_and_etcd_table_are_kept(tmp_path, forget_generated_configs):
    topology = build_topology({"a": [], "b": [], "c": []})
    etcd = msgspec.to_builtins(initialize_cluster(topology, tmp_path)[0].etcd) | {"listen_peer_port": 9000}
    edit_config(tmp_path, "master-head-a", etcd=etcd)
    forget_generated_configs()
    assert initialize_cluster(topology, tmp_path)[0].etcd.listen_peer_port == 9000
    edit_config(tmp_path, "master-head-a", admin_token=(token := 48 * "a"))
    assert initialize_cluster(topology, tmp_path)[0].admin_token == token


def test_unrecorded_edit_of_the_admin_token_is_refused(tmp_path):
    old_token = initialize_cluster(topology := build_topology({"a": []}), tmp_path)[0].admin_token
    edit_config(tmp_path, "master-head-a", admin_token=(edited_token := 48 * "a"))
    shutil.rmtree(tmp_path / "generated")
    with pytest.raises(InvalidRequestError, match=r"admin_token differs .* secrets/admin_token"):
        initialize_cluster(topology, tmp_path)
    shutil.rmtree(tmp_path / "secrets")
    assert initialize_cluster(topology, tmp_path)[0].admin_token not in (old_token, edited_token)


def test_what_may_be_lost_without_a_record_is_reported(tmp_path, caplog):
    initialize_cluster(topology := build_topology({"a": ["node"], "b": []}), tmp_path)
    path = edit_config(tmp_path, "worker-node", submaster_addresses=["head-a:7404"])
    for names in (["generated"], ["generated", "nodes"]):
        for name in names:
            shutil.rmtree(tmp_path / name)
        initialize_cluster(topology, tmp_path)
    assert [record.args for record in caplog.records] == [("submaster_addresses", ["head-a:7404"], path), (tmp_path,)]


def test_record_under_the_secrets_is_migrated(tmp_path):
    initialize_cluster(build_topology({"a": ["host"], "b": ["host"]}, masters=["master"]), tmp_path)
    configs = initialize_cluster(topology := build_topology({"b": ["host"]}, masters=["master"]), tmp_path)
    expected_files = read_files(tmp_path / "generated")
    (tmp_path / "generated").rename(tmp_path / "secrets/generated")
    (tmp_path / "secrets/generated/master-master.toml").write_bytes(encode_config(configs[0]))
    shutil.rmtree(tmp_path / "nodes")
    assert initialize_cluster(topology, tmp_path) == configs
    assert (read_files(tmp_path / "generated"), read_files(tmp_path / "secrets/generated")) == (expected_files, {})


def test_absent_configuration_of_a_known_node_is_reported(tmp_path, caplog):
    initialize_cluster(build_topology({"a": []}), tmp_path)
    shutil.rmtree(tmp_path / "nodes/submaster-a")
    initialize_cluster(build_topology({"a": [], "b": []}), tmp_path)
    assert [record.args for record in caplog.records] == [("submaster-a",)]


def describe_nodes(configs, role):
    return {config.name: (config.site, config.address) for config in configs if config.role == role}


def test_default_masters_stay_when_sites_are_added(tmp_path):
    masters = describe_nodes(initialize_cluster(build_topology({"a": ["node"], "b": []}), tmp_path), "master")
    configs = initialize_cluster(build_topology({"c": [], "a": ["first", "node"], "b": []}), tmp_path)
    assert describe_nodes(configs, "master") == masters


@pytest.mark.parametrize(
    ("workers", "settings"),
    [(["other"], {}), (["node"], {"base_port": 9000}), (["node"], {"masters": ["head-a", "head-b", "other"]})],
)
def test_replacing_an_etcd_member_is_refused(tmp_path, workers, settings):
    initialize_cluster(build_topology({"a": ["node"], "b": []}), tmp_path)
    with pytest.raises(InvalidRequestError, match="would replace the masters"):
        initialize_cluster(build_topology({"a": workers, "b": []}, **settings), tmp_path)


def test_nodes_of_one_host_keep_their_names_and_ports(tmp_path, forget_generated_configs):
    def initialize_host(disks_by_site):
        sites = {
            name: SiteSpec(
                submaster="host", workers=[WorkerSpec(host="host", local_roots={"disk": f"/{disk}"}) for disk in disks]
            )
            for name, disks in disks_by_site.items()
        }
        configs = initialize_cluster(Topology(sites=sites), tmp_path)
        workers = {c.storage_roots[0].location: (c.name, c.address) for c in configs if c.role == "worker"}
        return workers | describe_nodes(configs, "submaster")

    original = initialize_host({"a": "12", "b": "345"})
    forget_generated_configs()
    assert initialize_host({"b": "35"}).items() < original.items()
    nodes = initialize_host({"a": "1", "b": "253"})
    assert all(nodes[key] == original[key] for key in ("/3", "/5", "submaster-b"))
    assert len({address for _, address in nodes.values()}) == len(nodes)


def test_retired_worker_is_revoked_if_only_the_secrets_were_kept(tmp_path, forget_generated_configs):
    initialize_cluster(build_topology({"a": ["retired"]}, masters=["master"]), tmp_path)
    certificate = x509.load_pem_x509_certificate((tmp_path / "nodes/worker-retired/node.pem").read_bytes())
    shutil.rmtree(tmp_path / "nodes")
    forget_generated_configs()
    initialize_cluster(build_topology({"a": []}, masters=["master"]), tmp_path)
    revocations = x509.load_pem_x509_crl((tmp_path / "nodes/master-master/ca.pem").read_bytes())
    assert [entry.serial_number for entry in revocations] == [certificate.serial_number]


@pytest.mark.parametrize("keeps_nodes", [True, False])
def test_certificate_of_a_moved_submaster_is_revoked(tmp_path, keeps_nodes):
    def initialize_site(host):
        if not keeps_nodes:
            shutil.rmtree(tmp_path / "nodes", ignore_errors=True)
        initialize_cluster(Topology(sites={"a": SiteSpec(submaster=host, workers=[])}, masters=["master"]), tmp_path)
        return x509.load_pem_x509_certificate((tmp_path / "nodes/submaster-a/node.pem").read_bytes()).serial_number

    serial_numbers = list(map(initialize_site, ["old", "old", "new"]))
    revocations = x509.load_pem_x509_crl((tmp_path / "nodes/master-master/ca.pem").read_bytes())
    assert {entry.serial_number for entry in revocations} == set(serial_numbers[:2])
