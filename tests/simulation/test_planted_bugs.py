"""The simulator's checker finds each planted bug."""

import asyncio
import itertools

import pytest

from tests.simulation.planted_bugs import PLANTED_BUGS
from tests.simulation.runner import run_seed
from tests.simulation.scenario import Scenario
from tests.simulation.scripted import compute_outcome

MAX_SEED_COUNT = 1500


@pytest.mark.timeout(1800)  # For all of `MAX_SEED_COUNT`.
@pytest.mark.parametrize("name", PLANTED_BUGS)
def test_checker_catches_planted_bug(name):
    bug = PLANTED_BUGS[name]
    seeds = (seed for seed in itertools.count() if Scenario(seed).focus == bug.focus)
    with bug.plant():
        seed = next((seed for seed in itertools.islice(seeds, MAX_SEED_COUNT) if run_seed(seed).rule == bug.rule), None)
    assert seed is not None
    assert run_seed(seed).error is None


def test_checker_catches_a_lease_that_never_expires(monkeypatch):
    """Only one seed in several hundred has the long pause that this needs."""

    async def pause_site_until_its_chunks_are_saved(script):
        await script.wait_for_coverage()
        script.cut_link("m0", "s1")
        hosts = [host for host in script.world.hosts.values() if host.site == "s1"]
        for host in hosts:
            host.process.pause()
        await script.wait_for_status(timeout=60)
        await asyncio.sleep(5)
        for host in hosts:
            host.process.resume()
        await asyncio.sleep(5)

    bug = PLANTED_BUGS["lease-never-expires"]
    with bug.plant(), monkeypatch.context() as patches:
        assert compute_outcome(patches, pause_site_until_its_chunks_are_saved).rule == bug.rule
    assert compute_outcome(monkeypatch, pause_site_until_its_chunks_are_saved).error is None
