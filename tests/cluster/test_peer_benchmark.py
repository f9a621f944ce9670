import os

import pytest

from benchmarks.datasets import prepare_dataset
from benchmarks.engines.launcher import run_engine
from benchmarks.reference import check_outputs, compute_reference
from examples import adl_awkward


@pytest.mark.parametrize("engine", ["livehist-awkward", "loop-awkward", "uproot", "uproot-open"])
def test_engine_returns_the_reference_histogram(tmp_path, engine):
    dataset = prepare_dataset(tmp_path, "small", ("site",), file_count=3, event_count=200, seed=1)
    results = run_engine(engine, dataset, ["q4"], cores=sorted(os.sched_getaffinity(0))[:2])
    expected = compute_reference(adl_awkward.process_q4, dataset.roots.values(), dataset.ranges, 1)
    check_outputs(results["q4"]["outputs"][-1], expected)


@pytest.mark.parametrize("engine", ["livehist-awkward", "loop-awkward"])
def test_long_run_reads_each_file_once_per_pass(tmp_path, engine):
    dataset = prepare_dataset(tmp_path, "small", ("site",), file_count=3, event_count=200, seed=1)
    cores, pass_count_by_query = sorted(os.sched_getaffinity(0))[:2], {"q1": 3, "q4": 2}
    results = run_engine(engine, dataset, ["q1", "q4"], cores=cores, pass_count_by_query=pass_count_by_query)
    for query, pass_count in pass_count_by_query.items():
        expected = {key: histogram * pass_count for key, histogram in results[query]["outputs"][-1].items()}
        check_outputs(results[query]["long_outputs"], expected)
