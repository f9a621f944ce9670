"""Executors keep their sums between runs during faults."""

from collections import Counter

import pytest
from pyroaring import BitMap

from livehist.worker.held_outputs import HeldOutputs
from tests.simulation import divisions, held_sums
from tests.simulation.runner import run_seed
from tests.simulation.scenario import ROUND_SEEDS


@pytest.mark.parametrize(
    "seeds",
    [held_sums.HELD_SEEDS[:60], ROUND_SEEDS[:25], divisions.DIVISION_SEEDS[:15]],
    ids=["plain", "merging rounds", "divisions"],
)
def test_seeds_pass_with_held_sums(monkeypatch, seeds):
    monkeypatch.setattr(held_sums, "HELD_SEEDS", seeds)
    counts = Counter()
    for seed in seeds:
        outcome = run_seed(seed)
        assert outcome.error is None, f"seed {seed}\n{outcome.error}"
        counts += outcome.counts
    assert all(counts[name] for name in ("sum fetched", "sums merged", "sum lost", "status complete")), counts


def test_checker_detects_a_worker_that_keeps_reporting_a_lost_sum(monkeypatch):
    finish_fetch = HeldOutputs.finish_fetch

    def ignore_loss(outputs, command, partial):
        if partial is not None:
            finish_fetch(outputs, command, partial)

    monkeypatch.setattr(HeldOutputs, "finish_fetch", ignore_loss)
    monkeypatch.setattr(HeldOutputs, "_remove_dropped_partials", lambda *_: BitMap())
    assert any(run_seed(seed).error for seed in held_sums.HELD_SEEDS[:60])
