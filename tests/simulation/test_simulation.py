"""The quick subset of the simulator. `python -m tests.simulation` runs any number of seeds."""

import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from livehist.scheduling import packets
from tests.simulation.probes import PLANNER_LABELS, PROBES
from tests.simulation.runner import run_seed
from tests.simulation.scenario import MAX_FAULT_RATES

QUICK_SEED_COUNT = 315
MAX_SEED_COUNT = 1500
DETERMINISM_SEED_COUNT = 15
OVERSUBSCRIBED_SEED_COUNT = 30


def summarize_seeds():
    outcomes = map(run_seed, range(DETERMINISM_SEED_COUNT))
    return repr([(outcome.digest, outcome.simulated_seconds, sorted(outcome.counts.items())) for outcome in outcomes])


def test_seeds_pass_with_oversubscribed_workers(monkeypatch):
    monkeypatch.setattr(packets, "MAX_JOBS_PER_WORKER", 1)
    monkeypatch.setattr(packets, "PACKET_TIMEOUT_SECONDS", 0.5)
    for seed in range(OVERSUBSCRIBED_SEED_COUNT):
        assert (error := run_seed(seed).error) is None, f"seed {seed}\n{error}"


def test_seeds_pass_and_reach_rare_paths():
    expected_labels = {
        *PROBES,
        *(f"{label} by a {role}" for label in PLANNER_LABELS for role in ("master", "submaster")),
        "last sub-master restored",
        "resumed after stopped",
        "fault: merge process crash",
        "executor evicted",
        "executor oversized",
        *(f"fault: {name}" for name in MAX_FAULT_RATES),
    }
    counts = Counter()
    for seed in range(MAX_SEED_COUNT):
        outcome = run_seed(seed)
        assert outcome.error is None, f"python -m tests.simulation --replay {seed}\n{outcome.error}"
        counts += outcome.counts
        if seed >= QUICK_SEED_COUNT and expected_labels.issubset(counts):
            break
    assert not expected_labels.difference(counts)


@pytest.mark.parametrize(
    "seed",
    [32510, 78376, 92236, 5429, 39882, 53610, 2000656, 2102002, 2113019],
    ids=[
        "packet of an ended job",
        "chunks starved by repeated grants",
        "yielded claim",
        "repeated eviction",
        "all workers change sites",
        "all workers deliver their outputs to change sites",
        "resumed run that has released its slot",
        "third copy at the only remaining site",
        "publication without any site",
    ],
)
def test_regression_seed(seed):
    assert run_seed(seed).error is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md: a surplus copy of a derived file")
def test_file_keeps_two_copies_after_the_loss_of_all_other_sites():
    assert run_seed(2121740).error is None


@pytest.mark.parametrize("seed", [55060, 2002233], ids=["active run", "suspended run"])
def test_run_truncated_after_lease_expiry_starts_no_released_chunk(seed):
    assert run_seed(seed).error is None


def test_seed_is_deterministic_across_processes_and_hash_seeds():
    expected = summarize_seeds()
    program = "from tests.simulation.test_simulation import summarize_seeds; print(summarize_seeds())"
    for hash_seed in ("1", "2"):
        environment = os.environ | {"PYTHONHASHSEED": hash_seed}
        output = subprocess.check_output(
            [sys.executable, "-c", program], cwd=Path(__file__).parents[2], env=environment, text=True
        )
        assert output.strip() == expected


def test_trace_is_reproducible_and_does_not_change_the_run():
    first_trace, second_trace = [], []
    assert run_seed(3, first_trace.append) == run_seed(3, second_trace.append) == run_seed(3)
    assert first_trace == second_trace
    assert any("COMMIT" in line for line in first_trace)
    assert run_seed(3).digest != run_seed(4).digest
