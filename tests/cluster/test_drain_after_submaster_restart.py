"""A sub-master's restart loses outputs of a skim, whose chunks run again only when their index comes up."""

import time

import numpy as np
import uproot

import livehist
from livehist.model.client_messages import DrainNode, DrainProgress

CHUNK_COUNT = 2000
DRAIN_TIMEOUT_SECONDS = 60
DRAINED_WORKERS = ("worker-second-0", "worker-second-1")


def copy_ids(events):
    time.sleep(2)
    large_output = np.random.default_rng(0).random(300_000)  # Workers keep it until a flush.
    return {"rows": livehist.Snapshot({"id": events.id}, "copy"), "large": large_output}


def list_undrained_workers(data_directory):
    with uproot.recreate(f"{data_directory}/events.root") as file:
        file.mktree("Events", {"id": np.int64}).extend({"id": np.arange(CHUNK_COUNT)})
    with livehist.LocalCluster(dict.fromkeys(("first", "second"), data_directory), workers_per_site=3) as cluster:
        client = cluster.connect()
        views = client.submit(copy_ids, "events.root", chunk_size=1).iter_views()
        next(view for view in views if view.event_count >= 10)
        client.drain_node("submaster-second")
        cluster.restart_node("submaster-second")
        names, deadline = list(DRAINED_WORKERS), time.monotonic() + DRAIN_TIMEOUT_SECONDS
        while names and time.monotonic() < deadline:
            time.sleep(1)
            if client._connection.call(DrainNode(names[0])).get_message(DrainProgress).is_drained:
                del names[0]
        return names


def test_drain_does_not_wait_for_lost_chunks(tmp_path):
    assert list_undrained_workers(tmp_path) == []
