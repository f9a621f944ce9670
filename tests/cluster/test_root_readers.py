"""A storage root that nodes read with their credential serves only the users that it names."""

import time

import pytest

import livehist
from livehist.errors import AuthenticationError
from livehist.model.client_messages import ReadChunkFile
from tests.cluster.test_catalog import write_events
from tests.cluster.test_derived_data import wait_until
from tests.storage_servers import start_https_server


@pytest.fixture
def server(tmp_path, monkeypatch, require_program):
    """It refuses every request that lacks the nodes' token."""

    def check_token(status, headers, body):
        return (status, headers, body) if server.authorizations[-1] == "Bearer secret" else (403, {}, b"")

    monkeypatch.setenv("BEARER_TOKEN", "secret")
    with start_https_server(tmp_path, monkeypatch, require_program) as server:
        server.edit_response = check_token
        write_events(server.directory / "private.root", [1])
        yield server


def list_values(client, dataset):
    return client.submit(lambda events: events.x.tolist(), dataset, unavailable_timeout=0).result(120).outputs


def test_other_users_get_nothing_from_the_root(server, tmp_path):
    (public_directory := tmp_path / "public").mkdir()
    write_events(public_directory / "public.root", [2])
    sites = {"private": server.url, "public": public_directory}
    with livehist.LocalCluster(sites, 1, wan_rtt_ms=0, readers={"private": ["alice"]}) as cluster:
        alice, bob = cluster.connect("alice"), cluster.connect("bob")
        alice.register_dataset("private", "private.root")
        assert list_values(alice, "private") == list_values(cluster.connect(), "private") == [1]
        assert list_values(bob, "public.root") == [2]
        for call in (lambda: list_values(bob, "private"), lambda: bob.verify_dataset("private")):
            with pytest.raises(AuthenticationError, match="storage root private, which user 'bob' may not read"):
                call()
        with pytest.raises(livehist.RegistrationError, match="not among the readers of private"):
            bob.register_dataset("copy", "private.root")
        with pytest.raises(livehist.RegistrationError, match="403"):
            list_values(bob, f"{server.url}/private.root")
        index_directory = cluster.state_directory / "indexes" / "private"
        assert list(index_directory.glob("*/*.index"))
        query = bob.submit(lambda events: len(list(index_directory.glob("*/*.index"))), "public.root")
        assert query.result(120).outputs == 0

        for name in ("submaster-private", "worker-private-0"):
            cluster.kill_node(name)
        cluster.restart_node("master-0")
        with pytest.raises(AuthenticationError, match="may not read"):
            list_values(bob, "private")


def test_user_who_loses_access_is_stopped_and_cannot_resume(server):
    with livehist.LocalCluster({"site": server.url}, 1) as cluster:
        query = (bob := cluster.connect("bob")).submit(lambda events: time.sleep(600), "private.root")
        path = cluster.get_node("submaster-site").config_path
        path.write_text(path.read_text().replace('readers = "all"', 'readers = ["alice"]'))
        cluster.restart_node("submaster-site")
        wait_until(lambda: query.get_info().status == "stopped")
        with pytest.raises(AuthenticationError, match="may not read"):
            query.resume()
        with pytest.raises(AuthenticationError, match="may not read"):
            bob._connection.call(ReadChunkFile(query.id, chunk_index=0, file_index=0, offset=0, size=100))
