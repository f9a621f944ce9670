"""Times reruns of an analysis: with `reuse=True`, after further files, and after an edit behind a cached step.

python benchmarks/iteration.py DIRECTORY [--file-count 20000]
"""

import argparse
import functools
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import awkward as ak
import hist
import numpy as np
import uproot

import livehist
from livehist.testing.generator import write_file

REPETITION_COUNT = 3
STEP_FILE_COUNT, STEP_EVENT_COUNT = 48, 50_000


def write_small_file(directory: Path, index: int) -> None:
    if not (path := directory / f"{index:06d}.root").exists():
        with uproot.recreate(path) as file:
            file.mktree("Events", {"x": "f8"}).extend({"x": np.random.default_rng(index).normal(size=200)})


def fill_small_histogram(version, events):
    return hist.Hist.new.Reg(100, -4, 4).Weight().fill(events.x, weight=events.x**2 + version)


def score_jets(jets):
    features = np.column_stack([ak.flatten(jets[name]).to_numpy() for name in jets.fields]).astype(np.float32)
    weights = np.linspace(-0.1, 0.1, 32 * features.shape[1], dtype=np.float32).reshape(-1, 32)
    layer = np.tanh(features @ weights)
    for _ in range(6):
        layer = np.tanh(layer @ np.eye(32, dtype=np.float32) + 0.1)
    return ak.unflatten(layer.mean(axis=1), ak.num(jets))


def fill_scores(step, threshold, events):
    jets = ak.zip({name: events[f"Jet_{name}"] for name in ("pt", "eta", "phi", "mass")})
    scores = step(jets)
    return hist.Hist.new.Reg(100, -1, 1).Double().fill(ak.flatten(scores[jets.pt > threshold]))


def run_query(client, label, *arguments, **options):
    started_at = time.perf_counter()
    view = client.submit(*arguments, **options).result()
    outputs, usage = view.outputs, view.info.usage
    print(
        f"{label:32} {time.perf_counter() - started_at:7.3f} s  slot time {usage.slot_seconds:7.2f} s  "
        f"reused {view.info.reused_event_count / view.event_count:4.0%}  step hits {usage.step_hit_count}",
        flush=True,
    )
    return outputs


def time_reuse(client, root: Path, file_count: int) -> None:
    (directory := root / "small").mkdir(exist_ok=True)
    with ProcessPoolExecutor() as pool:
        list(pool.map(functools.partial(write_small_file, directory), range(file_count * 21 // 20), chunksize=100))
    names = [f"small/{index:06d}.root" for index in range(file_count * 21 // 20)]
    for version in range(REPETITION_COUNT):
        analysis = functools.partial(fill_small_histogram, version)
        client.register_dataset("small", [name for index, name in enumerate(names) if index % 21])
        expected = run_query(client, "first run", analysis, "small")
        assert run_query(client, "identical rerun", analysis, "small", reuse=True) == expected
        client.register_dataset("small", names)
        grown = run_query(client, "5% more files", analysis, "small", reuse=True)
        assert np.array_equal(run_query(client, "5% more files, no reuse", analysis, "small").view(), grown.view())


def time_cached_step(client, root: Path) -> None:
    for index in range(STEP_FILE_COUNT):
        if not (path := root / f"jets/{index}.root").exists():
            write_file(path, seed=1, file_index=index, event_count=STEP_EVENT_COUNT)
    client.register_dataset("jets", "jets/*.root")
    cached_step = livehist.cached(score_jets)
    run_query(client, "step, first run", functools.partial(fill_scores, cached_step, 20), "jets")
    for threshold in range(30, 30 + REPETITION_COUNT):
        expected = run_query(
            client, "edited cut, not cached", functools.partial(fill_scores, score_jets, threshold), "jets"
        )
        assert (
            run_query(client, "edited cut, cached", functools.partial(fill_scores, cached_step, threshold), "jets")
            == expected
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--file-count", type=int, default=20_000, help="0 skips the reruns with reuse=True")
    parser.add_argument("--workers", type=int, default=3)
    arguments = parser.parse_args()
    arguments.directory.mkdir(exist_ok=True)
    with livehist.LocalCluster({"site": arguments.directory}, workers_per_site=arguments.workers) as cluster:
        if arguments.file_count:
            time_reuse(cluster.connect(), arguments.directory, arguments.file_count)
        time_cached_step(cluster.connect(), arguments.directory)


if __name__ == "__main__":
    main()
