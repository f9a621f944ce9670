"""`cancel()` and `stop()` between the last batch of a query that writes a skim and its status `complete`."""

import asyncio

import pytest

from livehist.master.derived.publisher import Publisher
from livehist.master.queries.committer import MAX_STOPPED_PUBLICATION_SECONDS
from livehist.master.queries.runner import QueryRunner
from livehist.master.queries.table import QueryTable
from livehist.model.queries import Status
from tests.simulation.scenario import DERIVED_SEEDS
from tests.simulation.scripted import run_script


@pytest.mark.parametrize("plan_seconds", [0, 10])
def test_query_that_has_published_its_skim_completes_although_a_new_leader_gets_a_cancellation(
    monkeypatch, plan_seconds
):
    publish_datasets, load_plan, published_ids = Publisher.publish_datasets, QueryRunner._load_plan, []

    async def load_plan_slowly(runner, committer):
        await asyncio.sleep(plan_seconds)
        await load_plan(runner, committer)

    async def publish_slowly(publisher, query, job, is_interrupted):
        await asyncio.sleep(5)
        if is_published := await publish_datasets(publisher, query, job, is_interrupted):
            published_ids.append(query.id)
            await asyncio.sleep(1)
        return is_published

    async def cancel_during_failover(script):
        await script.wait_until(lambda: published_ids, 60)
        monkeypatch.setattr(QueryRunner, "_load_plan", load_plan_slowly)
        script.world.hosts["m0"].process.kill()
        script.cluster.start_host(script.world.hosts["m0"])
        await script.wait_until(script.start_request("cancel").done, 30)
        assert script.state.info.status is Status.COMPLETE

    monkeypatch.setattr(Publisher, "publish_datasets", publish_slowly)
    run_script(monkeypatch, cancel_during_failover, seed=DERIVED_SEEDS[0])


@pytest.mark.parametrize(("action", "expected_status"), [("cancel", Status.CANCELLED), ("stop", Status.STOPPED)])
def test_request_ends_a_stalled_publication_of_a_user_at_the_quota(monkeypatch, action, expected_status):
    violations = []

    async def wait_for_interruption(publisher, query, job, is_interrupted):
        violations.append("the quota is reached")
        while not is_interrupted():
            await asyncio.sleep(0.1)
        return False

    async def end_query(script):
        await script.wait_until(lambda: violations, 60)
        await asyncio.sleep(3)
        script.start_request(action)
        assert await script.wait_for_status(MAX_STOPPED_PUBLICATION_SECONDS + 10) is expected_status

    monkeypatch.setattr(Publisher, "publish_datasets", wait_for_interruption)
    monkeypatch.setattr(QueryTable, "find_quota_violation", lambda *_, **__: next(iter(violations), None))
    run_script(monkeypatch, end_query, seed=DERIVED_SEEDS[0])
