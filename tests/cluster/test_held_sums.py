"""Results stay exact while executors that hold sums are killed, and while the query is stopped and resumed."""

import os
import signal
import time

import hist
import numpy as np
import psutil
import pytest
import uproot

import livehist

CHUNK_SIZE, CHUNK_COUNT = 10, 400


def fill_outputs(events, delay_seconds=0.05):
    time.sleep(delay_seconds)
    first = int(events.x[0])
    random = np.random.default_rng(first)
    weighted = hist.Hist.new.StrCat([], growth=True).Reg(20_000, 0, 1).Weight()
    weighted.fill(f"c{first % 3}", random.random(5_000), weight=random.lognormal(sigma=5, size=5_000))
    return {"weighted": weighted, "counts": np.bincount(events.x, minlength=CHUNK_SIZE * CHUNK_COUNT), "order": [first]}


def list_busy_executors(cluster):
    daemons = (psutil.Process(node.pid) for node in cluster.nodes if node.role == "worker")
    templates = (child for daemon in daemons for child in daemon.children() if "livehist.executor" in child.cmdline())
    return [max(template.children(), key=lambda executor: sum(executor.cpu_times()[:2])) for template in templates]


def check_coverage(view):
    expected = np.zeros(CHUNK_SIZE * CHUNK_COUNT, int)
    for item in view.coverage:
        expected[item.start : item.stop] += 1
    np.testing.assert_array_equal(view.outputs["counts"], expected)


@pytest.mark.parametrize("fault", ["kill", "stop"])
def test_result_equals_the_local_one(tmp_path, fault):
    with uproot.recreate(tmp_path / "a.root") as file:
        tree = file.mktree("Events", {"x": np.int64})
        for entries in np.arange(CHUNK_SIZE * CHUNK_COUNT).reshape(-1, CHUNK_SIZE):
            tree.extend({"x": entries})
    with livehist.LocalCluster({"site": tmp_path}, workers_per_site=2, slots_per_worker=2) as cluster:
        query = cluster.connect().submit(fill_outputs, "a.root", chunk_size=CHUNK_SIZE, view_interval=2)
        has_had_fault = False
        for view in query.iter_views():
            if view.event_count:
                check_coverage(view)
            if view.event_count > CHUNK_SIZE * CHUNK_COUNT // 10 and not has_had_fault:
                has_had_fault = True
                time.sleep(1.2)
                if fault == "stop":
                    query.stop()
                for executor in list_busy_executors(cluster) if fault == "kill" else ():
                    os.kill(executor.pid, signal.SIGKILL)
        if fault == "stop":
            assert query.result().event_count < CHUNK_SIZE * CHUNK_COUNT
            check_coverage(query.result())
            query.resume()
        outputs = query.result(120).outputs
    expected = livehist.run_local(
        lambda events: fill_outputs(events, 0), tmp_path / "a.root", chunk_size=CHUNK_SIZE
    ).outputs
    assert outputs["order"] == expected["order"]
    assert outputs["counts"].tolist() == [1] * CHUNK_SIZE * CHUNK_COUNT
    assert list(outputs["weighted"].axes[0]) == list(expected["weighted"].axes[0])
    assert outputs["weighted"].view(flow=True).tobytes() == expected["weighted"].view(flow=True).tobytes()
