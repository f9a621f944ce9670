"""When start-up errors fail a query."""

import pytest

from livehist.master.startup_errors import StartupErrors
from livehist.model.job_events import JobEvents
from livehist.model.job_reports import Backlog, JobReport
from livehist.model.queries import Status, Usage
from livehist.submaster.startup_failures import MAX_SEARCH_SECONDS, SITE_ERROR_SECONDS, StartupFailures
from tests.unit.master.test_failed_readers import TIMEOUT_SECONDS, ScriptedCluster
from tests.unit.scheduling_fakes import CHUNK_WEIGHT


def wait_seconds(cluster, seconds):
    cluster.run_until(cluster.now + seconds, lambda *_: "queued")


def report_error(cluster, name):
    """The site returns its chunks. Its error expires with its next report."""
    cluster.sites[name].assigned.clear()
    cluster.sites[name].send_report(JobReport(backlog=Backlog(startup_error="no space")), cluster.now)
    cluster.machine.review_job(cluster.job, cluster.now)
    cluster.machine.take_commands(cluster.now)


def start_cluster():
    cluster = ScriptedCluster([["root"]], {"a": (1, ["root"]), "b": (1, ["root"])})
    wait_seconds(cluster, 2 * TIMEOUT_SECONDS)
    return cluster


def test_startup_error_of_a_site_expires():
    failures = StartupFailures()
    failures.set_site_error("no space", now=0.0)
    assert [failures.get_site_error(now) for now in (0.0, SITE_ERROR_SECONDS)] == ["no space", None]


@pytest.mark.parametrize(("busy_workers", "has_failed"), [([], True), (["d"], False)])
def test_site_has_no_error_while_a_worker_that_has_not_failed_in_this_round_runs_a_chunk(busy_workers, has_failed):
    failures = StartupFailures()
    failures.record_failure("d", now=0.0)
    failures.set_site_error("no space", now=0.0)
    for index, worker in enumerate("abc"):
        failures.record_failure(worker, now := index * MAX_SEARCH_SECONDS)
    assert failures.has_round_failed(list("abcd"), busy_workers, now) == has_failed


@pytest.mark.parametrize("has_progress", [False, True])
def test_startup_errors_of_all_sites_fail_a_query_unless_a_packet_finishes_between_them(has_progress):
    cluster = start_cluster()
    for name in "abab":
        if has_progress:
            events = JobEvents("job", usage=Usage(1), weight=CHUNK_WEIGHT, service_seconds=1.0)
            cluster.sites[name].uplink.add_events(events)
        assert cluster.ends == []  # A site may have recovered, and be running its first packet.
        report_error(cluster, name)
        wait_seconds(cluster, 2 * TIMEOUT_SECONDS)
    assert [command.status for command in cluster.ends] == ([] if has_progress else [Status.FAILED])


@pytest.mark.parametrize("is_new_leader", [False, True])
def test_startup_error_fails_a_query_only_once_no_other_site_has_been_attached_for_the_timeout(is_new_leader):
    cluster = ScriptedCluster([["root"]], {"b": (1, ["root"])}) if is_new_leader else start_cluster()
    cluster.sites.pop("a", None)
    started_at = cluster.now
    while not cluster.ends and cluster.now < 100:
        wait_seconds(cluster, 1)
        report_error(cluster, "b")
    assert [command.status for command in cluster.ends] == [Status.FAILED]
    assert cluster.now >= started_at + TIMEOUT_SECONDS


def test_timeout_restarts_when_a_site_without_an_error_returns():
    errors = StartupErrors()
    for now, errors_by_site in [(0, {"b": "full"}), (5, {"a": None, "b": None}), (100, {"b": "full"})]:
        errors.update_errors(errors_by_site, TIMEOUT_SECONDS, now)
    assert not errors.may_end_final_round(["b"])


def test_site_has_no_error_while_a_worker_is_untried_however_long_the_attempts_take():
    failures = StartupFailures()
    for index, worker in enumerate("abc"):
        failures.record_failure(worker, now := index * MAX_SEARCH_SECONDS)
    assert not failures.has_round_failed(list("abcd"), [], now)
