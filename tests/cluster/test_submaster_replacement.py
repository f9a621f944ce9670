"""The cluster works without a site's sub-master, and its workers follow it to another address."""

import asyncio
import subprocess
from contextlib import ExitStack, closing

import pytest

import livehist
from livehist.client.settings import read_settings
from livehist.deploy.config import decode_config, encode_config, load_config
from livehist.deploy.daemon import load_credentials
from livehist.deploy.ports import PortReservations
from livehist.deploy.provisioning import initialize_cluster
from livehist.deploy.topology import SiteSpec, Topology
from livehist.model.catalog_messages import ProbeFileService
from livehist.model.files import StorageRoot
from livehist.transport.caller import Caller
from tests.cluster.etcd_cluster import HOST
from tests.cluster.pool_processes import COMMAND, PoolProcesses
from tests.cluster.test_derived_data import wait_until
from tests.cluster.test_derived_life_cycle import read_ids
from tests.cluster.test_pools import FILE_COUNT, IDS, sites  # noqa: F401


def edit_node(cluster, name, **settings):
    config = decode_config(path := cluster.get_node(name).config_path)
    for key, value in settings.items():
        setattr(config, key, value)
    path.write_bytes(encode_config(config))


def test_registration_works_while_the_workers_are_at_another_site(sites):  # noqa: F811
    with livehist.LocalCluster(sites | {"other": None}, 1, wan_rtt_ms=0) as cluster:
        cluster.kill_node("submaster-site")
        wait_until(lambda: len(cluster.connect().get_cluster_status().sites[1].slots_by_worker) == 2)
        assert (client := cluster.connect()).register_dataset("main", "*.root").file_count == FILE_COUNT
        assert read_ids(client, "main") == IDS


def test_static_and_pool_workers_follow_their_sub_master(sites, tmp_path):  # noqa: F811
    with (
        livehist.LocalCluster(sites, 1, tls=True) as cluster,
        PoolProcesses(cluster, tmp_path) as pool,
        closing(PortReservations(tmp_path / "addresses.toml")) as ports,
    ):
        edit_node(cluster, "worker-site-0", master_addresses=[cluster.get_node("master-0").address])
        cluster.restart_node("worker-site-0")
        pool.start_workers(1, "--outbound-only")
        names = pool.list_workers()
        cluster.kill_node("submaster-site")
        wait_until(lambda: not pool.list_workers())
        edit_node(cluster, "submaster-site", address=ports.reserve_address("replacement"))
        pool.start_command("submaster", "--config", cluster.get_node("submaster-site").config_path)
        wait_until(lambda: pool.list_workers() == names | {"worker-site-0"}, 120)
        assert read_ids(cluster.connect(), "*.root") == IDS


def test_replacement_changes_no_other_nodes_files(sites, tmp_path):  # noqa: F811
    """The other site's worker then fails over to the new host, and every worker refuses the old host's certificate."""

    def initialize(submaster_host, only_names=()):
        roots = [StorageRoot("data", str(sites["site"]), str(tmp_path / "indexes"))]
        specs = {
            "a": SiteSpec(submaster=submaster_host, workers=[HOST], slot_count=1, shared_roots=roots),
            "b": SiteSpec(submaster=HOST, workers=[HOST], slot_count=1),
        }
        topology = Topology(sites=specs, masters=[HOST], state_directory=str(tmp_path / "state"))
        return initialize_cluster(topology, tmp_path / "config", only_names=only_names)

    def start_node(config):
        process = resources.enter_context(subprocess.Popen([*COMMAND, config.role, "--config", get_path(config.name)]))
        resources.callback(process.kill)
        return process

    def get_path(name):
        return tmp_path / "config/nodes" / name / "node.toml"

    def read_other_files():
        return {
            path: path.read_bytes() for path in tmp_path.glob("config/nodes/*/*") if path.parent.name != "submaster-a"
        }

    def count_workers():
        return [len(site.slots_by_worker) for site in client.get_cluster_status().sites]

    async def probe_as_old_host(address):
        with closing(Caller(old_credentials)) as caller:
            await caller.call(address, ProbeFileService(), (), 10)

    new_host = f"127.{128 + int(HOST.split('.')[1])}.{HOST.split('.', 2)[2]}"
    configs = initialize(HOST)
    workers = [config for config in configs if config.role == "worker"]
    old_credentials, other_files = load_credentials(load_config(get_path("submaster-a"))), read_other_files()
    settings = read_settings(tmp_path / "config/client.toml")
    with ExitStack() as resources:
        processes = {config.name: start_node(config) for config in configs}
        wait_until(
            lambda: (
                subprocess.run(
                    [*COMMAND, "cluster", "status"], env={"LIVEHIST_CONFIG": str(tmp_path / "config/client.toml")}
                ).returncode
                == 0
            )
        )
        client = resources.enter_context(livehist.connect(settings.url, settings.token, settings.ca_file))
        wait_until(lambda: count_workers() == [1, 1])
        asyncio.run(probe_as_old_host(workers[0].address))
        for name in ("submaster-a", "submaster-b"):
            processes[name].kill()
        (replacement,) = initialize(new_host, ["submaster-a"])
        assert read_other_files() == other_files
        start_node(replacement)
        wait_until(lambda: count_workers() == [2, 0], 120)
        assert read_ids(client, "*.root") == IDS
        wait_until(lambda: len(list(tmp_path.glob("state/*/*/revoked.pem"))) == 3)
        for worker in workers:
            with pytest.raises(livehist.LivehistError):
                asyncio.run(probe_as_old_host(worker.address))
