"""`livehist.cached` on a cluster."""

import functools
import linecache
import random
import runpy
from pathlib import Path

import pytest

import livehist
from tests.cluster.iteration import analyses
from tests.cluster.iteration.files import write_events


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


SCRIPT = """
import os, time
import numpy as np
import livehist

SCALE = {scale}

{decorator}
def calibrate(x, power):
    time.sleep(0.002)
    return x ** power * SCALE + {offset} + np.loadtxt("shift.txt") + np.loadtxt(os.path.join({directory!r}, "bias.txt"))

{decorator}
def count_above(events):
    return int(np.sum(events.x.to_numpy() * events.metadata["factor"] > {limit}))

def process(events):
    values = calibrate(events.x.to_numpy()[events.weight.to_numpy() > {min_weight}], {power})
    noise = np.random.random()
    return {{"sum": values[values > {cut}].sum() * noise, "counts": [count_above(events)]}}
"""


@pytest.mark.parametrize("seed", range(3))
def test_random_edits_file_changes_and_faults_equal_uncached_runs(cluster, root, tmp_path, monkeypatch, seed):
    generator, client, name = random.Random(seed), cluster.connect(f"user{seed}"), f"random{seed}"
    fields = dict.fromkeys(["scale", "offset", "power", "limit", "min_weight", "cut", "factor"], 1)
    workers, hit_count = [node.name for node in cluster.nodes if node.role == "worker"], 0
    (shared_directory := tmp_path / "shared").mkdir()
    (tmp_path / "work").mkdir()
    monkeypatch.chdir(tmp_path / "work")

    def write_file(index):
        write_events(root / f"{name}/{index}.root", generator.randrange(1000), event_count=200)
        client.register_dataset(name, f"{name}/*.root")

    def submit_script(decorator):
        Path("script.py").write_text(SCRIPT.format(**fields, decorator=decorator, directory=str(shared_directory)))
        linecache.clearcache()
        process, datasets = runpy.run_path("script.py")["process"], {name: {"factor": fields["factor"]}}
        return client.submit(process, datasets, files="shift.txt", chunk_size=50)

    paths = {"shipped": Path("shift.txt"), "unshipped": shared_directory / "bias.txt"}
    for index, path in enumerate(paths.values()):
        path.write_text("0")
        write_file(index)
    for step in range(14):
        action = generator.choice([*fields, *paths, "cut", "file", "restart", "stop"])
        if action in fields:
            fields[action] = generator.choice([1, 2, 3])
        elif action in paths:
            paths[action].write_text(str(generator.randrange(3)))
        elif action == "file":
            write_file(generator.randrange(3))
        elif action == "stop":
            fields["offset"] = 10 + step
            submit_script("@livehist.cached").stop()
        query = submit_script("@livehist.cached")
        if action == "restart":
            cluster.restart_node(generator.choice(workers))
        view = query.result()
        assert view.outputs == submit_script("").result().outputs, (step, action)
        hit_count += view.info.usage.step_hit_count
    assert hit_count > 40
