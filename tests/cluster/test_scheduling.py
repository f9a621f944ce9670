"""Blocked chunks delay neither the other chunks of their packet nor other queries."""

import os
import time

import livehist
from benchmarks.timing import wait_until
from livehist.testing.generator import generate_dataset

CHUNK_COUNT = 12
TIMEOUT = 60


def test_blocked_chunk_does_not_delay_the_unstarted_chunks_of_its_packet(tmp_path):
    roots = {"cern": tmp_path}
    generate_dataset(roots, "dy", file_count=1, event_count=CHUNK_COUNT)
    marker_path = tmp_path / "unblocked"

    def list_entry_starts(events):
        # A packet runs in sequential order, so all other chunks of this packet are unstarted.
        while events.metadata["entrystart"] == 0 and not os.path.exists(marker_path):
            time.sleep(0.01)
        return [events.metadata["entrystart"]]

    with livehist.LocalCluster(roots, workers_per_site=1, slots_per_worker=3) as cluster:
        client = cluster.connect()
        client.register_dataset("dy", "dy/*.root")
        query = client.submit(list_entry_starts, "dy", chunk_size=1, view_interval=0.1, speculation=False)
        view = query.wait_for_view()
        while (saved_count := view.event_count) < CHUNK_COUNT - 1:
            view = query.get_view(view.sequence, wait_seconds=TIMEOUT)
            assert view is not None, f"only {saved_count} of {CHUNK_COUNT - 1} unblocked chunks were saved"
        assert (view.status, view.outputs) == ("running", list(range(1, CHUNK_COUNT)))
        marker_path.touch()
        assert query.result(TIMEOUT).outputs == list(range(CHUNK_COUNT))


def test_query_completes_while_endless_chunks_of_another_user_hold_every_slot(tmp_path):
    roots = {"cern": tmp_path}
    generate_dataset(roots, "dy", file_count=4, event_count=10)

    def loop_forever(events):
        while True:
            time.sleep(0.01)

    with livehist.LocalCluster(roots, workers_per_site=1, slots_per_worker=2) as cluster:
        client = cluster.connect()
        client.register_dataset("dy", "dy/*.root")
        endless = cluster.connect("alice").submit(loop_forever, "dy")
        wait_until(lambda: sum(site.busy_slot_count for site in client.get_cluster_status().sites) == 2)
        assert cluster.connect("bob").submit(len, "dy").result(TIMEOUT).outputs == 40
        wait_until(lambda: any("suspension" in event for _, event in endless.get_timeline()))
        assert endless.cancel().event_count == 0
        assert "suspension" in endless.get_timeline()[-2][1]
