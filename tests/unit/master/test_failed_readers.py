"""A failure counts against its reader, and data is missing only after one continuous timeout."""

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from livehist.master import availability
from livehist.master.cluster_job import ClusterJob
from livehist.master.machine import MIN_LOG_TIMEOUT_SECONDS, EndQuery, MasterMachine
from livehist.model.chunks import ChunkPlan
from livehist.model.files import FriendPart
from livehist.model.job_events import JobEvents
from livehist.model.job_reports import Backlog, JobReport
from livehist.model.queries import ChunkFailure, FailureKind, QueryOptions, Status, Usage
from tests.unit.scheduling_fakes import (
    CHUNK_WEIGHT,
    FakeChild,
    build_job,
    build_member,
    deliver_directives,
)
from tests.unit.submaster.test_submaster_machine import grant_chunks, start_site

TIMEOUT_SECONDS = 10.0
STEP_SECONDS = 0.25


class ScriptedCluster:
    """A leader whose sites finish or fail each granted chunk after `attempt_seconds`. `capacities` are by site."""

    def __init__(self, replicas_by_file, capacities):
        self.machine = MasterMachine("master", 1, list(capacities))
        self.sites = {name: FakeChild(self.machine, name) for name in capacities}
        for name, (worker_count, roots) in capacities.items():
            self.sites[name].uplink.remove_member(name)
            self.sites[name].uplink.set_member(replace(build_member("", roots=tuple(roots)), address=name))
            for index in range(worker_count):
                self.sites[name].uplink.set_member(build_member(f"{name}{index}", 1))
            self.sites[name].send_report(None, now=0.0)
        spec, plan = build_job(replicas_by_file)
        self.job = ClusterJob(
            replace(spec, options=QueryOptions(unavailable_timeout=TIMEOUT_SECONDS)), BitMap(), Usage()
        )
        self.job.set_plan(plan)
        self.machine.start_job(self.job, now=0.0)
        self.now, self.attempts, self.ends = 0.0, [], []
        self.attempt_seconds, self._start_times = 0.0, {}
        take_commands = self.machine.take_commands
        self.machine.take_commands = lambda now: self._route_commands(take_commands(now))

    def _route_commands(self, commands):
        self.ends += [command for command in commands if isinstance(command, EndQuery)]
        for site in self.sites.values():
            site.receive_job_directive(commands, self.now)
        return []

    def run_until(self, deadline, get_outcome):
        """`get_outcome(site, index)` returns a `FailureKind`, "saved", or "queued"."""
        while self.now < deadline and self.job.ledger.owned and not self.ends:
            self.now += STEP_SECONDS
            self.machine.tick(self.now)
            self.machine.take_commands(self.now)
            for name, site in self.sites.items():
                for index in list(site.assigned):
                    self._run_chunk(name, site, index, get_outcome(name, index))
                site.send_report(JobReport(site.assigned.copy(), backlog=Backlog(site.assigned.copy())), self.now)

    def _run_chunk(self, name, site, index, outcome):
        if (
            outcome == "queued"
            or self.now < self._start_times.setdefault((name, index), self.now) + self.attempt_seconds
        ):
            return
        del self._start_times[name, index]
        site.assigned.remove(index)
        self.attempts.append((self.now, name, index))
        events = JobEvents("job", usage=Usage(1, slot_seconds=self.attempt_seconds))
        if outcome == "saved":
            events.weight, events.service_seconds = CHUNK_WEIGHT, STEP_SECONDS
            self.machine.remove_chunks("job", BitMap([index]))
        else:
            events.failures = [ChunkFailure(index, outcome, "error", self.job.plan.chunks[index].file.replicas[0])]
        site.uplink.add_events(events)


@pytest.mark.parametrize("kind", [FailureKind.READ, FailureKind.CRASH])
@pytest.mark.parametrize("roots", [[], ["root"]], ids=["remote reads", "shared root"])
def test_chunks_that_fail_at_one_site_go_to_another(kind, roots):
    cluster = ScriptedCluster([["root"]] * 8, {"a": (0, ["root"]), "b": (4, roots), "c": (1, roots)})
    cluster.run_until(60, lambda site, _: kind if site == "b" else "saved")
    assert (cluster.ends, len(cluster.job.ledger.owned)) == ([], 0)
    assert any(site == "b" for _, site, _ in cluster.attempts)


def test_chunk_with_a_friend_that_fails_where_it_is_stored_goes_to_another_site():
    cluster = ScriptedCluster([["root"]], {"a": (1, ["root"]), "b": (1, [])})
    [chunk] = cluster.job.plan.chunks
    file = replace(chunk.file, friends=(FriendPart("friend", chunk.file, 0),))
    cluster.job.set_plan(ChunkPlan({"data": [file]}))
    cluster.run_until(60, lambda site, _: FailureKind.READ if site == "a" else "saved")
    assert (cluster.ends, len(cluster.job.ledger.owned)) == ([], 0)


def test_chunk_is_missing_once_several_workers_of_every_site_have_failed_after_the_timeout():
    cluster = ScriptedCluster([["root"]], {"a": (5, ["root"]), "b": (2, ["root"]), "c": (5, [])})
    cluster.run_until(60, lambda *_: FailureKind.READ)
    assert [command.status for command in cluster.ends] == [Status.INCOMPLETE]
    final_sites = [site for time, site, _ in cluster.attempts if time > cluster.job.availability.blocked_since + 10]
    assert (final_sites.count("a"), final_sites.count("b")) == (4, 3)  # One reads through the sub-master.


def test_slowly_failing_url_is_retried_at_all_sites_at_once():
    cluster = ScriptedCluster([["https://storage.invalid/a.root"]], dict.fromkeys("abcdef", (3, [])))
    cluster.attempt_seconds = 45.0
    cluster.run_until(600, lambda *_: FailureKind.READ)
    assert [command.status for command in cluster.ends] == [Status.INCOMPLETE]
    assert cluster.now < 4 * cluster.attempt_seconds
    assert {site for time, site, _ in cluster.attempts if time > cluster.now - 10} == set("abcdef")
    assert cluster.job.availability.list_usable_chunks([0], "a")[0].has_failed_slowly


def test_chunk_is_not_missing_while_an_attempt_is_running():
    cluster = ScriptedCluster([["root"]], {"a": (1, ["root"])})
    cluster.run_until(1, lambda *_: "queued")
    while cluster.now < 3 * TIMEOUT_SECONDS:  # Duplicates fail, but the site keeps the chunk.
        cluster.sites["a"].uplink.add_events(JobEvents("job", failures=[ChunkFailure(0, FailureKind.READ, "", "root")]))
        cluster.run_until(cluster.now + 1, lambda *_: "queued")
    assert cluster.ends == []


@pytest.mark.parametrize("is_log_failing", [False, True])
def test_log_error_ends_a_query_only_if_it_is_current(is_log_failing):
    cluster = ScriptedCluster([["root"]], {"a": (1, ["root"])})
    send_report = cluster.sites["a"].send_report
    cluster.sites["a"].send_report = lambda report, now: send_report(
        replace(report, has_log_error=True, is_log_failing=is_log_failing), now
    )
    cluster.run_until(2 * MIN_LOG_TIMEOUT_SECONDS, lambda *_: "queued")
    assert bool(cluster.ends) == is_log_failing


def test_timeout_restarts_with_the_second_outage():
    cluster = ScriptedCluster([["root"]] * 60, {"a": (1, ["root"])})
    cluster.run_until(4, lambda *_: FailureKind.READ)
    for _ in range(50):  # One chunk finishes per step.
        outcomes = iter(["saved"])
        cluster.run_until(cluster.now + STEP_SECONDS, lambda *_, outcomes=outcomes: next(outcomes, "queued"))
    outage_started_at = cluster.now
    cluster.run_until(60, lambda *_: FailureKind.READ)
    assert [command.status for command in cluster.ends] == [Status.INCOMPLETE]
    assert cluster.now >= outage_started_at + TIMEOUT_SECONDS


def test_query_fails_if_every_chunk_crashes():
    cluster = ScriptedCluster([["root"]] * 30, {"a": (1, ["root"])})
    cluster.run_until(60, lambda *_: FailureKind.CRASH)
    assert [command.status for command in cluster.ends] == [Status.FAILED]


@pytest.mark.parametrize(("is_oversized", "expected_count"), [(False, 3), (True, 5)])
def test_chunk_that_lacks_memory_is_tried_at_every_worker(is_oversized, expected_count):
    cluster = ScriptedCluster([["root"]], {"a": (5, ["root"])})
    cluster.run_until(1, lambda *_: "queued")
    failure, job, count = ChunkFailure(0, FailureKind.CRASH, "error", is_oversized=is_oversized), cluster.job, 0
    while not job.availability.failures.abandoned:
        job.availability.record_failure(failure, cluster.machine.children["a"], job.ledger.owned, cluster.now)
        count += 1
    assert count == expected_count


def test_chunk_that_lacks_memory_is_tried_at_every_worker_of_a_site_before_it_leaves():
    cluster = ScriptedCluster([["root"]], {"a": (3, ["root"]), "b": (3, [])})
    cluster.run_until(1, lambda *_: "queued")
    failure, job, exclusions = ChunkFailure(0, FailureKind.CRASH, "error", is_oversized=True), cluster.job, []
    for _ in range(3):
        job.availability.record_failure(failure, cluster.machine.children["a"], job.ledger.owned, cluster.now)
        cluster.machine.review_job(job, cluster.now)
        exclusions.append(0 in job.availability.excluded_by_site["a"])
    assert exclusions == [False, False, True]


def test_reasons_of_many_missing_chunks_take_bounded_work(monkeypatch):
    monkeypatch.setattr(availability, "MAX_EXPLAINED_CHUNKS", 10)
    build_chunks, counts = ChunkPlan.build_chunks, []
    cluster = ScriptedCluster([["lost"]] * 100, {"a": (1, [])})
    monkeypatch.setattr(ChunkPlan, "build_chunks", lambda *items: counts.append(len(items[1])) or build_chunks(*items))
    cluster.run_until(60, lambda *_: "saved")
    sizes = {reason: len(chunks) for reason, chunks in cluster.ends[0].missing_chunks_by_reason.items()}
    assert sizes == {"no replica is reachable (lost)": 10, "no replica is reachable": 90}
    assert sum(counts) <= 10


@pytest.mark.parametrize("is_changing_sites", [True, False])
def test_no_chunk_is_missing_while_all_workers_change_sites(is_changing_sites):
    cluster = ScriptedCluster([["root"]], {"a": (0, ["root"])})
    cluster.sites["a"].uplink.set_member(build_member("a0", is_changing_sites=is_changing_sites))
    cluster.run_until(3 * TIMEOUT_SECONDS, lambda *_: "queued")
    assert bool(cluster.ends) != is_changing_sites


def test_no_chunk_is_missing_while_another_master_may_reach_its_site():
    cluster = ScriptedCluster([["lost"]], {"a": (1, [])})
    cluster.machine.may_time_out = False
    cluster.run_until(3 * TIMEOUT_SECONDS, lambda *_: "saved")
    assert cluster.ends == []


@pytest.mark.parametrize("kind", [FailureKind.READ, FailureKind.CRASH])
@pytest.mark.parametrize("replicas", ["abcd", "a"], ids=["shared root", "one worker's root"])
def test_retries_of_a_chunk_go_to_every_worker_in_turn(kind, replicas):
    machine, workers = start_site("abcd")
    spec, plan = build_job([replicas])
    names = []
    for step in range(8):
        now = 0.1 * step
        grant_chunks(machine, workers, spec, plan.chunks, now)
        machine.tick(now)
        deliver_directives(machine, workers, now)
        [worker] = [worker for worker in workers if worker.assigned]
        names.append(worker.uplink.name)
        worker.assigned.clear()
        worker.uplink.add_events(JobEvents("job", usage=Usage(1), failures=[ChunkFailure(0, kind, "error")]))
        worker.send_report(JobReport(), now)
    assert sorted(names[:4]) == list("abcd")
    assert names[4:] == names[:4]
