"""Workers divide chunks into subchunks during faults."""

from collections import Counter

import pytest

from livehist.master import cluster_job
from tests.simulation import divisions
from tests.simulation.runner import run_seed
from tests.simulation.scenario import DERIVED_SEEDS, ROUND_SEEDS


@pytest.mark.parametrize(
    "seeds",
    [divisions.DIVISION_SEEDS[:80], ROUND_SEEDS[:15], DERIVED_SEEDS[:15]],
    ids=["plain", "merging rounds", "derived files"],
)
def test_seeds_pass_with_divisions(monkeypatch, seeds):
    monkeypatch.setattr(divisions, "DIVISION_SEEDS", seeds)
    counts = Counter()
    for seed in seeds:
        outcome = run_seed(seed)
        assert outcome.error is None, f"seed {seed}\n{outcome.error}"
        counts += outcome.counts
    assert counts["chunk divided"] > len(seeds)
    assert counts["status complete"]


def test_subchunks_that_fail_before_a_report_lists_them_are_given_up():
    assert run_seed(5_001_024).error is None


def test_checker_detects_a_leader_that_forgets_saved_subchunks(monkeypatch):
    monkeypatch.setattr(cluster_job, "select_subchunks", lambda chunks: chunks - chunks)
    assert any(run_seed(seed).rule in ("P1", "P2") for seed in divisions.DIVISION_SEEDS[:80])
