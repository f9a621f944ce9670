"""Seeds whose only lasting fault is that every disk of one role is full."""

from collections import Counter

import pytest

from livehist.errors import DiskFullError
from livehist.tasks import TaskSet
from tests.simulation.faults import FaultInjector
from tests.simulation.runner import run_seed

SEED_COUNT = 20
FULL_SECONDS = 15.0


@pytest.mark.parametrize(
    ("role", "expected_label"),
    [("master", "query incomplete because of full disks"), ("submaster", "batch kept in memory on a full disk")],
)
def test_full_disks_end_no_term_and_lose_nothing(monkeypatch, role, expected_label):
    fail_tasks, errors = TaskSet.fail, []

    def fill_disks(world):
        world.disturb_hosts(world.list_hosts(role), FULL_SECONDS)
        for host in world.list_hosts(role):
            world.set_condition(("full disk", host), FULL_SECONDS)

    def start_faults(injector):
        world = injector._world
        world.faults_end_at = world.kernel.now + 1 + FULL_SECONDS
        world.loop.call_later(1, fill_disks, world)

    monkeypatch.setattr(FaultInjector, "start_faults", start_faults)
    monkeypatch.setattr(TaskSet, "fail", lambda tasks, error: errors.append(error) or fail_tasks(tasks, error))
    outcomes = list(map(run_seed, range(SEED_COUNT)))
    assert [outcome.error for outcome in outcomes if outcome.error] == []
    assert not any(isinstance(error, DiskFullError) for error in errors)
    assert sum((outcome.counts for outcome in outcomes), Counter())[expected_label]
