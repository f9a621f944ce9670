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
from coffea.nanoevents import BaseSchema

import livehist
from livehist.coffea import Runner
from livehist.executor.profiler import Profiler
from livehist.testing.generator import write_file

REPETITION_COUNT = 3
STEP_FILE_COUNT, STEP_EVENT_COUNT = 48, 50_000
STEP_SIZES = [(1, 1), (20, 60)]  # The step's layers and the fills after it. It takes about 80% of the slot time.


def write_small_file(directory: Path, index: int) -> None:
    if not (path := directory / f"{index:06d}.root").exists():
        with uproot.recreate(path) as file:
            file.mktree("Events", {"x": "f8"}).extend({"x": np.random.default_rng(index).normal(size=200)})


def fill_small_histogram(version, events):
    return hist.Hist.new.Reg(100, -4, 4).Weight().fill(events.x, weight=events.x**2 + version)


def score_jets(jets, layer_count):
    features = np.column_stack([ak.flatten(jets[name]).to_numpy() for name in jets.fields]).astype(np.float32)
    weights = np.linspace(-0.1, 0.1, 32 * features.shape[1], dtype=np.float32).reshape(-1, 32)
    layer = np.tanh(features @ weights)
    for _ in range(layer_count):
        layer = np.tanh(layer @ np.eye(32, dtype=np.float32) + 0.1)
    return ak.unflatten(layer.mean(axis=1), ak.num(jets))


def fill_scores(layer_count, fill_count, step, threshold, events):
    jets = ak.zip({name: events[f"Jet_{name}"] for name in ("pt", "eta", "phi", "mass")})
    scores, histogram = step(jets, layer_count), hist.Hist.new.Reg(100, -1, 1).Double()
    for index in range(fill_count):
        histogram.fill(ak.flatten(scores[jets.pt > threshold + index / 10]))
    return histogram


def run_query(client, label, *arguments, **options):
    started_at = time.perf_counter()
    view = (query := client.submit(*arguments, **options)).result()
    outputs, usage, seconds = view.outputs, view.info.usage, time.perf_counter() - started_at
    profile = query.get_profile()
    step_seconds = sum(value for label, value in profile.functions.items() if label.startswith("score_jets"))
    print(
        f"{label:32} {seconds:7.3f} s  slot time {usage.slot_seconds:7.2f} s  "
        f"reused {view.info.reused_event_count / view.event_count:4.0%}  step hits {usage.step_hit_count}  "
        f"in the step {step_seconds / (profile.seconds or 1):4.0%}",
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


def time_runner(client, root: Path, file_count: int) -> None:
    """The files of `time_reuse`, unregistered, as a fileset of 20 data sets."""
    paths = [str(root / f"small/{index:06d}.root") for index in range(file_count)]
    fileset = {f"sample{index}": {"files": paths[index::20], "metadata": {"xsec": index}} for index in range(20)}
    runner, processor = Runner(client, BaseSchema, reuse=True), functools.partial(fill_small_histogram, 0)
    outputs = []
    for label in ["first run"] + ["identical rerun"] * REPETITION_COUNT:
        started_at = time.perf_counter()
        outputs.append(runner(fileset, processor, treename="Events"))
        print(f"{'Runner: ' + label:32} {time.perf_counter() - started_at:7.3f} s", flush=True)
    assert all(item == outputs[0] for item in outputs)


def time_cached_step(client, root: Path) -> None:
    for index in range(STEP_FILE_COUNT):
        if not (path := root / f"jets/{index}.root").exists():
            write_file(path, seed=1, file_index=index, event_count=STEP_EVENT_COUNT)
    client.register_dataset("jets", "jets/*.root")
    cached_step = livehist.cached(score_jets)
    for sizes in STEP_SIZES:
        build_analysis = functools.partial(functools.partial, fill_scores, *sizes)
        run_query(client, f"first run of {sizes}", build_analysis(cached_step, 20), "jets")
        for threshold in range(30, 30 + REPETITION_COUNT):
            expected = run_query(client, "edited cut, not cached", build_analysis(score_jets, threshold), "jets")
            assert run_query(client, "edited cut, cached", build_analysis(cached_step, threshold), "jets") == expected


def time_profiler(pair_count: int = 400) -> None:
    """Alternate short calls with and without a young profiler, which samples most often. Its thread counts too."""
    jets = ak.unflatten(ak.zip({name: np.ones(3000) for name in ("pt", "eta", "phi", "mass")}), 3)

    def time_calls(profiler: Profiler | None) -> float:
        started_at = time.process_time()
        if profiler:
            profiler.start_run()
        for _ in range(30):
            score_jets(jets, 1)
        if profiler:
            profiler.finish_run()
        return time.process_time() - started_at

    profilers = (Profiler("") for _ in range(pair_count // 20))
    ratios = [time_calls(profiler) / time_calls(None) for profiler in profilers for _ in range(20)]
    print("CPU time with / without the profiler, quartiles:", np.quantile(ratios, [0.25, 0.5, 0.75]).round(4))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--file-count", type=int, default=20_000, help="0 skips the reruns with reuse=True")
    parser.add_argument("--workers", type=int, default=3)
    parser.add_argument("--profiler", action="store_true", help="only measure the overhead of the profiler")
    arguments = parser.parse_args()
    if arguments.profiler:
        return time_profiler()
    arguments.directory.mkdir(exist_ok=True)
    with livehist.LocalCluster({"site": arguments.directory}, workers_per_site=arguments.workers) as cluster:
        if arguments.file_count:
            time_reuse(cluster.connect(), arguments.directory, arguments.file_count)
            time_runner(cluster.connect(), arguments.directory, arguments.file_count)
        time_cached_step(cluster.connect(), arguments.directory)


if __name__ == "__main__":
    main()
