"""A site's start-up errors, combined with other faults, neither hang a query nor end it too early."""

import pytest

from livehist.master.machine import MIN_LOG_TIMEOUT_SECONDS
from livehist.master.startup_errors import StartupErrors
from livehist.model.job_events import JobEvents
from livehist.model.queries import FailureKind, Status
from tests.unit.master.test_failed_readers import TIMEOUT_SECONDS, ScriptedCluster
from tests.unit.master.test_startup_errors import report_error, wait_seconds


@pytest.mark.parametrize("has_lost_attempt", [False, True])
def test_loss_of_a_worker_that_may_have_started_the_job_restarts_the_timeout(has_lost_attempt):
    cluster = ScriptedCluster([["root"]], {"a": (2, ["root"])})
    for _ in range(2):
        wait_seconds(cluster, 2 * TIMEOUT_SECONDS)
        cluster.sites["a"].uplink.add_events(JobEvents("job", has_lost_attempt=has_lost_attempt))
        report_error(cluster, "a")
    assert [command.status for command in cluster.ends] == ([] if has_lost_attempt else [Status.FAILED])


def test_recovered_site_is_asked_for_a_url_before_it_is_called_missing():
    cluster = ScriptedCluster([["https://storage.invalid/a.root"]], dict.fromkeys("ab", (1, [])))
    for name in "ab":
        cluster.job.availability.set_startable(name, False)
    cluster.job.availability.set_startable("a", True)
    cluster.run_until(MIN_LOG_TIMEOUT_SECONDS, lambda site, _: "saved" if site == "b" else FailureKind.READ)
    assert (cluster.ends, cluster.attempts[-1][1]) == ([], "b")


def test_site_that_still_counts_as_a_reader_gets_chunks_while_another_fails():
    errors, sites = StartupErrors(), ["a", "b", "c"]
    errors.update_errors({"a": None, "b": "no space", "c": None}, TIMEOUT_SECONDS, now=0.0)
    errors.update_errors({"a": None, "b": None, "c": "no space"}, TIMEOUT_SECONDS, now=10.0)
    assert errors.list_usable_sites(sites, unstartable_sites={"b", "c"}) == ["a"]
    assert errors.list_usable_sites(sites, unstartable_sites={"c"}) == ["a", "b"]
