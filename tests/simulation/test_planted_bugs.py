"""The simulator's checker finds each planted bug."""

import itertools

import pytest

from tests.simulation.planted_bugs import PLANTED_BUGS
from tests.simulation.runner import run_seed
from tests.simulation.scenario import Scenario

MAX_SEED_COUNT = 1500


@pytest.mark.parametrize("name", PLANTED_BUGS)
def test_checker_catches_planted_bug(name):
    bug = PLANTED_BUGS[name]
    seeds = (seed for seed in itertools.count() if Scenario(seed).focus == bug.focus)
    with bug.plant():
        seed = next((seed for seed in itertools.islice(seeds, MAX_SEED_COUNT) if run_seed(seed).rule == bug.rule), None)
    assert seed is not None
    assert run_seed(seed).error is None
