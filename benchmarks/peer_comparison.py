"""The sections of `benchmarks.peers` that run several engines."""

import functools
import itertools
import json
import statistics
import sys

import numpy as np

from benchmarks.datasets import evict_page_cache, load_page_cache
from benchmarks.engines.launcher import run_engine
from benchmarks.engines.queries import COFFEA_FAN_INS, get_analysis
from benchmarks.reference import add_outputs, check_outputs, compute_reference
from benchmarks.timing import format_times

PEERS = ("coffea", "uproot", "uproot-open", "rdataframe")
# The long runs of the bare-loop section read each file this often, so that each lasts about 2 s or more.
PASS_COUNT_BY_QUERY = {"q1": 20, "q2": 8, "q3": 6, "q4": 6, "q5": 4, "q6": 2, "q7": 2, "q8": 3}
# These have no floating-point arithmetic, and their bin edges are exact, so every engine gives the same counts.
EXACT_QUERIES = ("q1", "q2", "q3", "q4")
# In the others, float32 rounding differs between libraries and instruction sets, which moves a few entries.
MAX_MOVED_FRACTION = 1e-4
# (engine, the engines whose fastest time is divided by its time)
RATIOS = (
    ("livehist-awkward", ("coffea",)),
    ("livehist-awkward", PEERS),
    ("livehist-compiled", PEERS),
    ("livehist-awkward", ("loop-awkward",)),
    ("livehist-compiled", ("loop-compiled",)),
)


def _run_queries(queries, events):
    return {query: get_analysis(query)(events) for query in queries}


def _check_histograms(engine, query, outputs, expected):
    """Return the summed absolute difference of the bin counts. Raise if rounding cannot explain it."""
    if engine in ("livehist-awkward", "loop-awkward"):  # These have the reference's code and numeric profile.
        check_outputs(outputs, expected)
        return 0
    if query == "typical":
        check_outputs(outputs["variations"], expected["variations"])
        expected = {"mass": expected["mass"]}
    counts = outputs if engine == "rdataframe" else [outputs[key].values(flow=True) for key in expected]
    expected_counts = np.array([histogram.values(flow=True) for histogram in expected.values()])
    difference = float(np.abs(np.array(counts) - expected_counts).sum())
    if difference > (0 if query in EXACT_QUERIES else 4 + MAX_MOVED_FRACTION * expected_counts.sum()):
        raise AssertionError(f"{query} on {engine}: the counts differ by {difference} of {expected_counts.sum()}")
    return difference


def _measure_engines(engines, queries, dataset, options, pass_count_by_query=None, is_cold=False):
    """Return, by engine and query, a list with the measurements of each round."""
    load_page_cache(dataset)
    expected = compute_reference(
        functools.partial(_run_queries, queries), dataset.roots.values(), dataset.ranges, options.core_count
    )
    rounds = {engine: {query: [] for query in queries} for engine in engines}
    for engine in engines * (options.rounds + is_cold):
        for path in dataset.list_paths() if is_cold else ():
            evict_page_cache(path)
        settings = {query: earlier[0]["setting"] for query, earlier in rounds[engine].items() if earlier}
        results = run_engine(
            engine,
            dataset,
            queries,
            cores=options.cores,
            root_python=options.root_python,
            setting_by_query=settings,
            pass_count_by_query=pass_count_by_query,
        )
        for query, result in results.items():
            differences = [_check_histograms(engine, query, item, expected[query]) for item in result.pop("outputs")]
            if pass_count_by_query:
                expected_sum = functools.reduce(add_outputs, [expected[query]] * pass_count_by_query[query])
                _check_histograms(engine, query, result.pop("long_outputs"), expected_sum)
            rounds[engine][query].append(result | {"count_difference": max(differences)})
        medians = (f"{query} {statistics.median(result['times']):.3f} s" for query, result in results.items())
        print(f"{engine}: {', '.join(medians)}", file=sys.stderr, flush=True)
    return rounds


def _list_times(results, key="times"):
    return [seconds for result in results for seconds in result[key]]


def _compute_median(results, key):
    return statistics.median(result[key] for result in results)


def _print_table(title, columns, cells_by_row):
    rows = [[title, *columns], ["---"] * (1 + len(columns)), *([name, *cells] for name, cells in cells_by_row.items())]
    print(*(f"| {' | '.join(row)} |" for row in rows), "", sep="\n", flush=True)


def _print_measurements(rounds, queries):
    formats = {
        "Median time (range)": lambda results: format_times(_list_times(results)),
        "First run, with compilation": lambda results: f"{_compute_median(results, 'first_seconds'):.2f} s",
        "Chosen settings": lambda results: ", ".join(sorted({json.dumps(result["setting"]) for result in results})),
        "Difference in counts": lambda results: f"{max(result['count_difference'] for result in results):.0f}",
    }
    for title, format_cell in formats.items():
        _print_table(title, queries, {engine: map(format_cell, rounds[engine].values()) for engine in rounds})


def _print_ratios(rounds, queries, key="times"):
    medians = {
        (name, query): statistics.median(_list_times(rounds[name][query], key)) for name in rounds for query in queries
    }
    rows = {}
    for engine, candidates in RATIOS:
        if engine in rounds and (others := [name for name in candidates if name in rounds]):
            ratios = {query: min(medians[name, query] for name in others) / medians[engine, query] for query in queries}
            mean = statistics.geometric_mean(ratios.values())
            rows[f"{engine} against {', '.join(others)}"] = [f"{ratio:.2f}" for ratio in (*ratios.values(), mean)]
    _print_table("Speed ratio", [*queries, "geometric mean"], rows)


def compare_adl_queries(dataset, options):
    engines = [engine for engine in options.engines if not engine.startswith("loop")]
    rounds = _measure_engines(engines, options.queries, dataset, options)
    _print_measurements(rounds, options.queries)
    rows = {}
    for engine, results_by_query in rounds.items():
        results = results_by_query[options.queries[0]]
        registration, first = (_compute_median(results, key) for key in ("registration_seconds", "first_seconds"))
        per_file = registration * options.core_count / len(dataset.ranges)
        rows[engine] = [f"{seconds:.3f} s" for seconds in (registration, per_file, registration + first)]
    _print_table("New files", ["registration", "per file and core", f"with a first {options.queries[0]}"], rows)
    _print_ratios(rounds, options.queries)
    return rounds


def compare_cold_start(dataset, options):
    """Time registration plus a first query on evicted files. An extra first round chooses each engine's setting."""
    engines, query = [engine for engine in options.engines if not engine.startswith("loop")], options.queries[0]
    rounds, rows = _measure_engines(engines, [query], dataset, options, is_cold=True), {}
    for engine in engines:
        times = [(result["registration_seconds"], result["first_seconds"]) for result in rounds[engine][query][1:]]
        rows[engine] = map(format_times, [*zip(*times, strict=True), list(map(sum, times))])
    _print_table("New files, evicted from the page cache", ["registration", f"first {query}", "sum"], rows)
    return rounds


def compare_bare_loop(dataset, options):
    engines = [engine for engine in options.engines if engine not in PEERS]
    queries = options.queries
    pass_count_by_query = {query: PASS_COUNT_BY_QUERY[query] for query in queries}
    rounds = _measure_engines(engines, queries, dataset, options, pass_count_by_query)
    _print_measurements(rounds, queries)
    _print_ratios(rounds, queries)
    _print_table(
        "Long runs: median time (range)",
        [f"{query}, {count} passes" for query, count in pass_count_by_query.items()],
        {name: [format_times(_list_times(rounds[name][query], "long_times")) for query in queries] for name in rounds},
    )
    _print_ratios(rounds, queries, "long_times")
    return rounds


def _measure_memory(engine, setting, dataset, options):
    results = run_engine(
        engine, dataset, ["typical"], cores=options.cores, setting_by_query={"typical": setting}, measures_memory=True
    )
    return {key: results["typical"][key] for key in ("peak_bytes", "times")}


def _list_typical_engines(options):
    return [engine for engine in ("livehist-awkward", "loop-awkward", "coffea") if engine in options.engines]


def compare_typical_query(dataset, options):
    rounds = _measure_engines(_list_typical_engines(options), ["typical"], dataset, options)
    _print_measurements(rounds, ["typical"])
    _print_ratios(rounds, ["typical"])
    return rounds


def compare_memory(dataset, options):
    """Sample the typical query's memory, for coffea at each fan-in: once over a tenth of the files, then over all."""
    load_page_cache(dataset)
    chunk_size = max(item.stop for item in dataset.ranges)
    subsets, results_by_case = [dataset._replace(ranges=dataset.ranges[::10]), *[dataset] * options.rounds], {}
    for subset, engine in itertools.product(subsets, _list_typical_engines(options)):
        for setting in [(chunk_size, fan_in) for fan_in in COFFEA_FAN_INS] if engine == "coffea" else [chunk_size]:
            result = _measure_memory(engine, setting, subset, options)
            results_by_case.setdefault(f"{engine} {setting}", []).append(result)
    _print_table(
        "Peak memory of all processes, and time while sampled",
        [f"{len(subset.ranges)} files" for subset in subsets],
        {
            case: [f"{result['peak_bytes'] / 1e9:.2f} GB, {result['times'][-1]:.2f} s" for result in results]
            for case, results in results_by_case.items()
        },
    )
    return results_by_case
