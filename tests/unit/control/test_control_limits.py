"""The bytes of directives and reports are bounded, and a parent notices a child that receives none."""

import math

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from livehist.control import directive_budget
from livehist.control.commands import Send
from livehist.control.parent import ACKNOWLEDGEMENT_TIMEOUT_SECONDS
from livehist.control.uplink import MAX_UNACKNOWLEDGED_CHARACTERS, Uplink
from livehist.master.cluster_job import ClusterJob
from livehist.master.machine import EndQuery, MasterMachine
from livehist.model.chunks import ChunkPlan
from livehist.model.codec import encode
from livehist.model.control_messages import Directive
from livehist.model.files import FileRecord, FriendPart
from livehist.model.job_events import JobEvents
from livehist.model.job_reports import Backlog, JobReport
from livehist.model.queries import ChunkFailure, FailureKind, LogRecord, Status, Usage
from tests.unit.master.test_master_machine import start_job
from tests.unit.scheduling_fakes import FakeChild, build_job, build_member
from tests.unit.submaster.test_submaster_machine import grant_chunks, start_site

ENTRY_COUNT = 2_000_000
FILE = FileRecord("0.root", "Events", 1, ENTRY_COUNT, b"0", tuple(range(0, ENTRY_COUNT + 1, 1000)), ("a",))


def start_site_and_jobs(specs, plan):
    machine = MasterMachine("master", 1, ["a"])
    site, jobs = FakeChild(machine, "a"), [ClusterJob(spec, BitMap(), Usage()) for spec in specs]
    for job in jobs:
        job.set_plan(plan)
        machine.start_job(job, now=0.0)
    return machine, site, jobs


def count_sent_bytes(commands):
    return sum(len(encode(command.message)) for command in commands if isinstance(command, Send))


@pytest.mark.parametrize("friends", [(), (FriendPart("friend", FILE, 0),)], ids=["file", "friend"])
def test_grant_omits_the_cluster_boundaries(friends):
    plan = ChunkPlan({"data": [replace(FILE, friends=friends)]}, chunk_size=1000)
    machine, _, [job] = start_site_and_jobs([build_job([])[0]], plan)
    assert not job.ledger.pending
    assert count_sent_bytes(machine.take_commands(0.0)) < 200 * len(plan.all_chunks)


def test_chunks_with_dense_entries_are_granted_in_several_directives(monkeypatch):
    monkeypatch.setattr(directive_budget, "MAX_UNACKNOWLEDGED_BYTES", 100_000)
    plan = ChunkPlan({"data": [replace(FILE, entries=BitMap(range(0, ENTRY_COUNT, 2)).serialize())]})
    machine, site, _ = start_site_and_jobs([build_job([])[0]], plan)
    site.receive_job_directive(commands := machine.take_commands(0.0), 0.0)
    assert count_sent_bytes(commands) < 100_000
    for _ in plan.all_chunks:
        site.send_report(JobReport(site.assigned.copy(), backlog=Backlog()), now=0.1)
    assert site.assigned == plan.all_chunks


def test_packet_omits_a_chunk_that_an_earlier_part_has_returned_to_the_leader():
    machine, [worker] = start_site("a")
    spec, plan = build_job("aa")
    machine.packetizer.lease_deadline = 0.0
    job = grant_chunks(machine, [worker], spec, plan.chunks, now=0.0)
    job.non_local, job.returning = BitMap([1]), BitMap([1])
    machine.packetizer.lease_deadline = 1.0
    errors = []
    machine.packetizer.fail_job = lambda _, error: errors.append(error)
    worker.send_report(None, now=0.1)
    assert (worker.assigned, errors) == (BitMap([0]), [])


def test_oversized_chunk_fails_its_query(monkeypatch):
    monkeypatch.setattr(directive_budget, "MAX_CHUNK_BYTES", 10)
    plan = ChunkPlan({"data": [replace(FILE, entries=BitMap([0]).serialize())]})
    machine, *_ = start_site_and_jobs([build_job([])[0]], plan)
    [command] = [command for command in machine.take_commands(0.0) if isinstance(command, EndQuery)]
    assert command.status is Status.FAILED and "reduce chunk_size" in command.error


def test_jobs_with_much_metadata_are_granted_in_several_directives():
    spec, plan = build_job("a")
    metadata = {"data": {"notes": "x" * 1_000_000}}
    specs = [replace(spec, id=str(index), user=str(index), metadata_by_dataset=metadata) for index in range(20)]
    machine, site, jobs = start_site_and_jobs(specs, plan)
    for step in range(1, 10):
        site.receive_job_directive(commands := machine.take_commands(0.0), 0.0)
        assert count_sent_bytes(commands) < directive_budget.MAX_UNACKNOWLEDGED_BYTES + 1_100_000
        held = {job.spec.id: JobReport(BitMap([0]), backlog=Backlog()) for job in jobs if job.ledger.holders}
        machine.receive_report(site.uplink.build_report(held, 0, 0.5 * step), 0.5 * step)
        machine.tick(0.5 * step)
    assert all(job.ledger.holders for job in jobs)


def test_job_is_sent_again_only_to_a_site_that_does_not_know_it():
    _, job, (site, _) = start_job("aa")
    assert site.send_report(JobReport(BitMap([0]), backlog=Backlog()), now=0.1).job is None
    assert site.send_report(JobReport(finished=BitMap([0])), now=0.2).job == job.spec


def test_texts_of_unacknowledged_events_are_bounded_and_no_failure_is_lost():
    uplink, text = Uplink("a", build_member("a", incarnation="a")), "x" * 16_000
    for index in range(1000):
        failure = ChunkFailure(index, FailureKind.READ, text)
        uplink.add_events(JobEvents(str(index), failures=[failure], logs=[LogRecord(0.0, "a", text)]))
    report = uplink.build_report({}, 0, 0.0)
    assert len(encode(report)) < 2 * MAX_UNACKNOWLEDGED_CHARACTERS
    assert sum(len(events.failures) for events in report.job_events) == 1000


def test_child_that_receives_no_directive_loses_its_chunks():
    machine, _, (unresponsive, other) = start_job(["ab"] * 2)
    assert unresponsive.assigned
    for step in range(1, int(4 * ACKNOWLEDGEMENT_TIMEOUT_SECONDS) + 8):
        now = step / 4
        machine.receive_report(unresponsive.uplink.build_report({"job": JobReport(unresponsive.assigned)}, 0, now), now)
        machine.tick(now)
        other.send_report(JobReport(other.assigned.copy()), now)
    assert (list(machine.children), other.assigned) == (["b"], BitMap([0, 1]))


def test_site_attaches_to_a_restored_master_that_repeats_a_term():
    machine = MasterMachine("master", 1, ["a"])
    site = FakeChild(machine, "a")
    for _ in range(20):
        site.send_report(None, now=0.0)
    site._machine = restored = MasterMachine("master", 1, ["a"])
    for _ in ("handshake", "attachment"):
        site.send_report(None, now=1.0)
    assert list(restored.children) == ["a"]


@pytest.mark.parametrize("remaining_lease_seconds", [0.5, 2.0])
def test_logs_are_dropped_sooner_for_a_while_once_they_have_delayed_the_lease(remaining_lease_seconds):
    def count_sent_logs(now):
        for _ in range(50):
            uplink.add_events(JobEvents("job", logs=[LogRecord(0.0, "worker", "x" * 16_000)]))
        report = uplink.build_report({}, 0, now)
        uplink.accept_directive(Directive("m", "m", report.sequence, "site", report.sequence, math.inf), now)
        uplink.lease_deadline = math.inf
        return len(report.job_events[0].logs)

    uplink = Uplink("site", build_member("", incarnation="site"))
    uplink.lease_deadline = remaining_lease_seconds
    assert count_sent_logs(now=0.0) == 50
    assert count_sent_logs(now=1.0) == (3 if remaining_lease_seconds < 1 else 50)
    assert [count_sent_logs(now) for now in range(10, 100, 10)][-1] == 50
