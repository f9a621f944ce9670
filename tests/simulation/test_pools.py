"""Random scenarios whose workers are preemptible batch jobs. POOL_SEED_COUNT sets the number of seeds of each kind."""

import os
from collections import Counter

import pytest

from livehist.membership import permissions
from livehist.model.node_messages import GetArtifacts
from tests.simulation.pools import use_pools
from tests.simulation.runner import run_seed
from tests.simulation.scenario import DERIVED_SEEDS, ROUND_SEEDS

SEED_COUNT = int(os.environ.get("POOL_SEED_COUNT", 20))


@pytest.mark.parametrize("seeds", [range(1_000_000), ROUND_SEEDS, DERIVED_SEEDS], ids=["plain", "rounds", "derived"])
def test_promises_hold_while_jobs_are_replaced(monkeypatch, seeds):
    use_pools(monkeypatch)
    outcomes = list(map(run_seed, seeds[:SEED_COUNT]))
    assert [(outcome.seed, outcome.error) for outcome in outcomes if outcome.error] == []
    counts = sum((outcome.counts for outcome in outcomes), Counter())
    assert counts["job preempted with notice"] and counts["job preempted without notice"]


def test_message_that_a_jobs_certificate_does_not_permit_is_caught(monkeypatch):
    use_pools(monkeypatch)
    types = tuple(item for item in permissions._ANONYMOUS_TYPES if item is not GetArtifacts)
    monkeypatch.setattr(permissions, "_ANONYMOUS_TYPES", types)
    assert any("may not send this GetArtifacts" in (run_seed(seed).error or "") for seed in range(SEED_COUNT))
