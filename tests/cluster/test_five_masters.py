"""A cluster of five masters serves its results through the loss of any two, and can be grown from three."""

import contextlib
import json
import re
import shutil
import time

import pytest

import livehist
from livehist.client.settings import read_settings
from livehist.deploy.node_group import NodeGroup
from livehist.testing.generator import generate_dataset
from tests.cluster.test_cluster_commands import run_command, write_topology
from tests.cluster.test_derived_data import wait_until
from tests.history.faults import emulate_reboot

EVENT_COUNT = 400
MAX_LAG_SECONDS = 10


@pytest.fixture(autouse=True)
def prepare_directory(tmp_path, monkeypatch, require_program):
    require_program("etcd")
    monkeypatch.chdir(tmp_path)
    roots = {"cern": tmp_path / "data" / "cern"}
    generate_dataset(roots, "dy", file_count=2, event_count=EVENT_COUNT // 2, process_count=1)


def submit_slow_query(client, release_path):
    def list_events(events):
        time.sleep(0 if release_path.exists() else 1)
        return events.event.to_list()

    query = client.submit(list_events, "dy/*.root", chunk_size=1, view_interval=0.2)
    wait_for_progress(query)
    return query


def wait_for_progress(query):
    event_count = query.get_info().event_count
    next(view for view in query.iter_views() if view.event_count > event_count)


def check_result(query):
    events = query.result(120).outputs
    assert len(events) == len(set(events)) == EVENT_COUNT


def read_phase(master):
    with contextlib.suppress(FileNotFoundError):
        return json.loads((master.state_directory / "etcd" / "state.json").read_text())["state"]["phase"]


def list_masters(nodes, client):
    """Return the leader first."""
    leader = client.get_cluster_status().leader
    return sorted((node for node in nodes if node.role == "master"), key=lambda node: node.name != leader)


def test_query_continues_through_the_faults_that_stall_three_masters(tmp_path):
    with livehist.LocalCluster({"cern": tmp_path / "data" / "cern"}, 1, master_count=5) as cluster:
        query = submit_slow_query(client := cluster.connect(), tmp_path / "released")
        leader, follower, *_ = masters = list_masters(cluster.nodes, client)
        wait_until(lambda: set(map(read_phase, masters)) == {"voter"})
        cluster.kill_node(follower.name)
        shutil.rmtree(follower.state_directory)
        cluster.restart_node(follower.name)
        while read_phase(follower) not in ("learner", "voter"):
            time.sleep(0.002)
        cluster.kill_node(leader.name)
        killed_at = time.monotonic()
        query.get_view()
        assert time.monotonic() < killed_at + MAX_LAG_SECONDS
        wait_for_progress(query)
        cluster.restart_node(leader.name)
        wait_until(lambda: read_phase(follower) == "voter")

        for node in masters:
            cluster.kill_node(node.name)
            emulate_reboot(node.state_directory / "etcd")
        for node in masters[:-1]:
            cluster.restart_node(node.name)
        (tmp_path / "released").touch()
        check_result(query)


def test_status_shows_the_masters_that_are_down(tmp_path):
    def list_states():
        return sorted(master.state for master in client.get_cluster_status().masters)

    with livehist.LocalCluster({"cern": tmp_path / "data" / "cern"}, 1, master_count=5) as cluster:
        _, *followers = list_masters(cluster.nodes, client := cluster.connect())
        wait_until(lambda: list_states() == ["follower"] * 4 + ["leader"])
        for node in followers[:2]:
            cluster.kill_node(node.name)
        wait_until(lambda: list_states() == ["follower", "follower", "leader", "unreachable", "unreachable"])
        output = run_command(f"cluster status --url {cluster.url} --token {cluster.token}")
    assert re.search(rf"{followers[0].name} +{followers[0].address} +unreachable", output)
    assert "Masters without a vote: 2 of 5; further failures tolerated: 0" in output


def test_rolling_restart_grows_three_masters_to_five_while_a_query_runs(tmp_path):
    def find_node(name):
        return next(node for node in group.nodes if node.name == name)

    host = write_topology(tmp_path, master_count=3)
    run_command("cluster init topology.toml -o config")
    old_paths, settings = set(tmp_path.glob("config/nodes/*/node.toml")), read_settings(tmp_path / "config/client.toml")
    with contextlib.closing(NodeGroup(tmp_path / "logs")) as group:
        group.wait_until_attached(list(map(group.start_node, old_paths)), settings)
        with livehist.connect(settings.url, settings.token, settings.ca_file) as client:
            check_result(finished := client.submit(lambda events: events.event.to_list(), "dy/*.root"))
            query, old_masters = submit_slow_query(client, tmp_path / "released"), list_masters(group.nodes, client)
            topology = tmp_path / "topology.toml"
            topology.write_text(topology.read_text().replace(str([host] * 3), str([host] * 5)))
            run_command("cluster init topology.toml -o config")
            group.restart_node(find_node("submaster-cern"))
            group.wait_until_listening(
                list(map(group.start_node, set(tmp_path.glob("config/nodes/*/node.toml")) - old_paths))
            )
            for node in old_masters:
                client.drain_node(node.name)
                group.restart_node(node)
                wait_for_progress(query)
            for node in old_masters[:2]:
                client.drain_node(node.name)
                group.kill_node(find_node(node.name))
                shutil.rmtree(node.state_directory)
            (tmp_path / "released").touch()
            check_result(query)
            check_result(client.get_query(finished.id))
    topology.write_text(topology.read_text().replace(str([host] * 5), str([host] * 3)))
    assert "would replace the masters" in run_command("cluster init topology.toml -o config", expected_status=1)


def test_local_cluster_keeps_its_results_when_it_reopens_with_five_masters(tmp_path):
    def start_cluster(master_count):
        return livehist.LocalCluster({"cern": "data/cern"}, 1, state_directory="state", master_count=master_count)

    with start_cluster(3) as cluster:
        check_result(query := cluster.connect().submit(lambda events: events.event.to_list(), "dy/*.root"))
    with start_cluster(5) as cluster:
        check_result(cluster.connect().get_query(query.id))
        wait_until(lambda: read_phase(cluster.get_node("master-4")) == "voter")
    with pytest.raises(livehist.InvalidRequestError, match="master_count=5, not 3"):
        start_cluster(3)
