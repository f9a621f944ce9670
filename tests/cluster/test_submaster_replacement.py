"""The cluster works without a site's sub-master, and its workers follow it to another address."""

from contextlib import closing

import livehist
from livehist.deploy.config import decode_config, encode_config
from livehist.deploy.ports import PortReservations
from tests.cluster.pool_processes import PoolProcesses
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
