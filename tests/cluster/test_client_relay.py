"""A client that alone cannot reach the leader is served through a follower."""

import numpy as np
import pytest

import livehist
from livehist.errors import AuthenticationError, UnavailableError
from tests.cluster.test_derived_data import write_tree


def test_client_without_a_route_to_the_leader_runs_a_query_with_its_own_rights(tmp_path, monkeypatch, require_program):
    def start_call(address, *arguments, **options):
        if address == leader_address:
            return livehist.client.connection.run_in_thread(refuse_connection)
        return start_direct_call(address, *arguments, **options)

    def refuse_connection():
        raise UnavailableError("no route to host")

    require_program("etcd")
    write_tree(tmp_path / "0.root", {"id": np.arange(10)})
    weights = np.random.default_rng(0).random(500_000)  # The request and the response have bulk payloads.
    with livehist.LocalCluster({"site": tmp_path}, workers_per_site=1, master_count=3) as cluster:
        admin, client = cluster.connect(), cluster.connect("alice")
        client.list_queries()
        leader_address, start_direct_call = client._connection._leader, client._connection._caller.start_call
        monkeypatch.setattr(client._connection._caller, "start_call", start_call)
        query = client.submit(lambda events: len(events) * weights, "0.root")
        np.testing.assert_array_equal(query.result(120).outputs, 10 * weights)
        assert admin.get_query(query.id).get_info().user == "alice"
        with pytest.raises(AuthenticationError, match="only the administrator"):
            client.create_token("bob")
        admin.revoke_tokens("alice")
        with pytest.raises(AuthenticationError, match="revoked"):
            client.list_queries()
