"""The time breakdown of a query on a real cluster: while it runs, at its end and after a restart."""

import os
import subprocess
import sys
import time

import numpy as np
import pytest
import uproot

import livehist

TIMEOUT = 120
EVENT_COUNT = 1000


def sleep_in_first_chunk(events):
    time.sleep(4 if events.x[0] == 0 else 0.05)
    return len(events)


def wait_for_breakdown(query, predicate):
    deadline = time.monotonic() + TIMEOUT
    while not predicate(breakdown := query.get_time_breakdown()):
        assert time.monotonic() < deadline, str(breakdown)
        time.sleep(0.05)
    return breakdown


def test_breakdown_names_the_slow_worker_and_is_stored_with_the_query(tmp_path):
    with uproot.recreate(tmp_path / "data" / "events.root") as file:
        file.mktree("Events", {"x": np.int64}).extend({"x": np.arange(EVENT_COUNT)})
    with livehist.LocalCluster({"cern": tmp_path / "data"}, workers_per_site=3) as cluster:
        admin, client, reader = map(cluster.connect, ("admin", "alice", "bob"))
        admin.register_dataset("events", "*.root")
        query = client.submit(sleep_in_first_chunk, "events", chunk_size=50, speculation=False)
        running = wait_for_breakdown(query, lambda item: any(worker.running_file for worker in item.last_workers))
        assert running.last_workers[0].running_file == "events.root"
        assert running.phases[2].last_seconds is None

        assert query.result(timeout=TIMEOUT).outputs == EVENT_COUNT
        final = query.get_time_breakdown()
        last_times = [phase.last_seconds for phase in final.phases]
        assert last_times == sorted(last_times)
        assert 4 <= final.last_workers[0].seconds == last_times[2] <= last_times[3] <= query.get_timeline()[-1][0]
        assert final.slot_seconds == pytest.approx(query.get_info().usage.slot_seconds)
        usage = final.total_usage
        assert usage.computing > 0
        fractions = "computing", "kernel", "disk", "sending", "stolen", "blocked", "without_chunks"
        assert sum(getattr(usage, name) for name in fractions) == pytest.approx(1, abs=0.001)
        assert client.get_worker_usage().keys() == client.get_cluster_status().sites[0].slots_by_worker.keys()
        query.share("bob")
        shared_query = reader.get_query(query.id)
        assert shared_query.get_time_breakdown() == final
        query.unshare("bob")
        with pytest.raises(livehist.AuthenticationError):
            shared_query.get_time_breakdown()

        cluster.restart_node(next(node.name for node in cluster.nodes if node.role == "master"))
        assert query.get_time_breakdown() == final
        environment = os.environ | {"LIVEHIST_URL": cluster.url, "LIVEHIST_TOKEN": cluster.token}
        command = [sys.executable, "-m", "livehist", "query", "timeline", query.id]
        assert str(final) in subprocess.check_output(command, env=environment, text=True, timeout=TIMEOUT)
