"""`Query.get_profile`."""

import pytest

from livehist.testing.generator import write_file
from tests.cluster.iteration import analyses


def test_profile_names_lines_and_functions_while_the_query_runs_and_afterwards(cluster, client):
    query = client.submit(analyses.spend_time, "dy", chunk_size=10)
    view = next(view for view in query.iter_views() if view.event_count >= 200)
    assert not view.status.is_final
    assert "time.sleep(0.1)" in str(query.get_profile())
    query.stop()
    cluster.restart_node(next(node.name for node in cluster.nodes if node.role == "master"))
    profile = query.get_profile()
    (line, line_seconds), *_ = profile.lines.items()
    assert line.startswith("tests/cluster/iteration/analyses.py:")
    assert line.endswith("  time.sleep(0.1)")
    seconds_by_function = {label.split()[0]: seconds for label, seconds in profile.functions.items()}
    assert seconds_by_function["wait_briefly"] == pytest.approx(line_seconds)
    assert line_seconds < seconds_by_function["spend_time"] <= profile.seconds * 1.000001


def test_profile_names_only_branches_that_were_read(client, root):
    write_file(root / "jets/0.root", seed=1, file_index=0, event_count=500_000)
    for _ in range(10):  # It is possible that no sample of one query falls into a read.
        query = client.submit(analyses.count_jets, "jets/0.root", chunk_size=100)
        query.result()
        if branches := query.get_profile().branches:
            break
    assert branches
    assert branches.keys() <= {"Jet_pt", "nJet"}
