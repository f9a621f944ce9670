"""Seeds whose only lasting fault is that every disk of one role is full."""

import asyncio
from collections import Counter
from dataclasses import replace

import pytest

from livehist.errors import DiskFullError
from livehist.master.queries.runner import QueryRunner
from livehist.master.queries.stored_query import StoredQuery
from livehist.model.queries import Status
from livehist.storage.metadata.fenced import FencedStore
from livehist.tasks import TaskSet, get_time
from tests.simulation.faults import FaultInjector
from tests.simulation.runner import run_seed
from tests.simulation.scenario import Scenario
from tests.simulation.scripted import run_script

SEED_COUNT = 20
METADATA_FAULTS = [
    "transaction applied late",
    "transaction applied without a response",
    "metadata request loss",
    "metadata delay",
]
FULL_SECONDS = 15.0


def inject_full_disks(monkeypatch, role):
    def fill_disks(world):
        world.disturb_hosts(world.list_hosts(role), FULL_SECONDS)
        for host in world.list_hosts(role):
            world.set_condition(("full disk", host), FULL_SECONDS)

    def start_faults(injector):
        world = injector._world
        world.faults_end_at = world.kernel.now + 1 + FULL_SECONDS
        world.loop.call_later(1, fill_disks, world)

    monkeypatch.setattr(FaultInjector, "start_faults", start_faults)


@pytest.mark.parametrize(
    ("role", "expected_label"),
    [("master", "query incomplete because of full disks"), ("submaster", "batch kept in memory on a full disk")],
)
def test_full_disks_end_no_term_and_lose_nothing(monkeypatch, role, expected_label):
    fail_tasks, errors = TaskSet.fail, []

    inject_full_disks(monkeypatch, role)
    monkeypatch.setattr(TaskSet, "fail", lambda tasks, error: errors.append(error) or fail_tasks(tasks, error))
    outcomes = list(map(run_seed, range(SEED_COUNT)))
    assert [outcome.error for outcome in outcomes if outcome.error] == []
    assert not any(isinstance(error, DiskFullError) for error in errors)
    assert sum((outcome.counts for outcome in outcomes), Counter())[expected_label]


def test_query_that_waits_for_disk_space_is_cancelled_at_once(monkeypatch):
    build_query, end_query, durations = Scenario._build_query, QueryRunner.end_query, []
    apply_group, transactions, scenarios = FencedStore._apply_group, [], []

    async def measure_transaction(store, group):
        """A seed that injects `METADATA_FAULTS` may delay a transaction by seconds, whatever the disks do."""
        started_at = get_time()
        await apply_group(store, group)
        if any(scenarios[-1].fault_rates[name] for name in METADATA_FAULTS):
            transactions.append((started_at, get_time()))

    def build_cancelled_query(scenario, *arguments):
        scenarios.append(scenario)
        return replace(build_query(scenario, *arguments), actions=[(4, "cancel")])

    async def measure_cancellation(runner, query, *arguments, **options):
        started_at = get_time()
        transactions.clear()
        await end_query(runner, query, *arguments, **options)
        if any("waiting for disk space" in text for _, text in query.timeline):
            seconds = sum(stop - max(start, started_at) for start, stop in transactions)
            durations.append(get_time() - started_at - seconds)

    inject_full_disks(monkeypatch, "master")
    monkeypatch.setattr(Scenario, "_build_query", build_cancelled_query)
    monkeypatch.setattr(FencedStore, "_apply_group", measure_transaction)
    monkeypatch.setattr(QueryRunner, "end_query", measure_cancellation)
    assert [outcome.error for outcome in map(run_seed, range(SEED_COUNT)) if outcome.error] == []
    assert durations and max(durations) < 2


def test_refusal_from_before_the_timeout_does_not_end_a_query(monkeypatch):
    commit_draft, delays = StoredQuery.commit_draft, [5.0, 0.0]

    async def refuse_twice(query, *arguments):
        if delays:
            await asyncio.sleep(delays.pop())  # The second attempt waits for a silent master.
            raise DiskFullError("no space")
        await commit_draft(query, *arguments)

    async def wait_for_end(script):
        assert await script.wait_for_status(timeout=30) is Status.COMPLETE

    monkeypatch.setattr(StoredQuery, "commit_draft", refuse_twice)
    run_script(monkeypatch, wait_for_end)
