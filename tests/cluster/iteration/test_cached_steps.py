"""`livehist.cached` on a cluster."""

import functools

import livehist
from tests.cluster.iteration import analyses


def test_steps_are_found_again_only_by_their_user_and_recomputed_when_lost(cluster, client, root):
    def run_query(client, threshold):
        analysis = functools.partial(analyses.sum_above, threshold)
        view = client.submit(analysis, "dy", chunk_size=50, speculation=False).result()
        assert view.outputs == livehist.run_local(analysis, {"dy": "dy/*"}, root=root, chunk_size=50).outputs
        return view.info.usage

    assert run_query(client, 0).step_miss_count >= 80
    assert run_query(client, 0.5).step_hit_count > 0
    assert run_query(cluster.connect("bob"), 0.5).step_miss_count >= 80
    for name in [node.name for node in cluster.nodes if node.role == "worker"]:
        cluster.restart_node(name)
    assert run_query(client, 1).step_miss_count >= 80
