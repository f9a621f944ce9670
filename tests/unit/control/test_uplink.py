"""Both sides of the control protocol, connected in memory."""

import math
import random
from types import SimpleNamespace

import pytest
from pyroaring import BitMap

from livehist.control.ledger import Ledger
from livehist.control.parent import LEASE_SECONDS, SILENCE_TIMEOUT_SECONDS, Parent
from livehist.control.uplink import Uplink
from livehist.model.codec import decode, encode
from livehist.model.control_messages import Report
from livehist.model.job_events import JobEvents
from livehist.model.job_reports import JobReport
from livehist.model.queries import Usage
from tests.unit.scheduling_fakes import build_member


class IdleParent(Parent):
    def __init__(self, incarnation="parent"):
        super().__init__("parent:1", incarnation)

    def answer_report(self, report, now=0.0):
        self.receive_report(report, now)
        return next((command.message for command in self.take_directives(LEASE_SECONDS, now)), None)

    def fail_job(self, job_id, error):
        raise error

    def _serve_child(self, child, job_events, now):
        """This parent assigns no chunks."""

    def add_jobs(self, job_count):
        """Add jobs of ten chunks, and return job reports that hold the first two of each."""
        for job_id in map(str, range(job_count)):
            self.jobs[job_id] = SimpleNamespace(spec=SimpleNamespace(id=job_id), ledger=Ledger(), priority=0.0)
            self.jobs[job_id].ledger.add_chunks(BitMap(range(10)))
        return dict.fromkeys(self.jobs, JobReport(BitMap([0, 1])))


def build_uplink(incarnation="first", slot_count=1):
    return Uplink("worker", build_member("worker", slot_count, incarnation))


def build_report(uplink, now=0.0):
    return uplink.build_report({}, 0, now)


def exchange_job_reports(uplink, parent, job_reports):
    report = uplink.build_report(job_reports, 0, 0.0)
    directive = parent.answer_report(decode(encode(report), Report))
    assert uplink.accept_directive(directive, 0.0)
    return report, directive


def exchange_messages(uplink, parent, now=0.0):
    report = build_report(uplink, now)
    assert uplink.accept_directive(parent.answer_report(report), now)
    return report


def attach_uplink(uplink, parent):
    return [exchange_messages(uplink, parent) for _ in range(2)]


@pytest.fixture
def parent():
    return IdleParent()


@pytest.fixture
def uplink(parent):
    uplink = build_uplink()
    attach_uplink(uplink, parent)
    return uplink


def test_lease_begins_after_the_handshake_and_runs_from_the_report(parent):
    uplink = build_uplink()
    exchange_messages(uplink, parent, now=100.0)
    assert (parent.slot_count, uplink.lease_deadline) == (0, -math.inf)
    assert uplink.accept_directive(parent.answer_report(build_report(uplink, now=101.0)), now=150.0)
    assert (parent.slot_count, uplink.lease_deadline) == (1, 101.0 + LEASE_SECONDS)


def test_repeated_and_reordered_messages_are_ignored(parent, uplink):
    reports = [build_report(uplink) for _ in range(2)]
    first, second = map(parent.answer_report, reports)
    assert [parent.answer_report(report) for report in reports] == [None, None]
    assert [uplink.accept_directive(directive, 0.0) for directive in (second, second, first)] == [True, False, False]


def test_directive_for_an_earlier_incarnation_is_ignored(parent, uplink):
    assert not build_uplink("second").accept_directive(parent.answer_report(build_report(uplink)), 0.0)


def test_delayed_directive_of_the_previous_parent_is_ignored(parent, uplink):
    delayed = parent.answer_report(build_report(uplink))
    attach_uplink(uplink, IdleParent("successor"))
    assert not uplink.accept_directive(delayed, 0.0)


def test_events_and_capacity_of_a_lost_report_are_repeated(parent, uplink):
    for _ in range(2):
        uplink.add_events(JobEvents("job", usage=Usage(chunk_count=1)))
    uplink.set_member(build_member("worker", 4))
    build_report(uplink)
    exchange_messages(uplink, parent)  # The parent detects the loss.
    assert [events.usage.chunk_count for events in exchange_messages(uplink, parent).job_events] == [2]
    report = build_report(uplink)
    assert (report.job_events, report.members, parent.slot_count) == ([], [], 4)


def test_report_lists_only_the_members_that_changed(parent, uplink):
    for index in range(100):
        uplink.set_member(build_member(f"w{index}", 2, roots=("shared", f"disk{index}")))
    exchange_messages(uplink, parent)
    uplink.remove_member("w0")
    uplink.set_member(member := build_member("w1", 5))
    report, capacity = exchange_messages(uplink, parent), parent.children["worker"].capacity
    assert (report.members, report.removed_members, report.is_snapshot) == ([member], ["w0"], False)
    assert (parent.slot_count, capacity.active_worker_count, len(capacity.servers_by_root)) == (202, 100, 99)
    assert capacity.servers_by_root["shared"] == [f"w{index}" for index in range(2, 10)]


def test_notice_is_never_offered_to_two_parents(uplink):
    handshake = IdleParent("successor").answer_report(build_report(uplink))
    uplink.add_events(JobEvents("job"))
    assert build_report(uplink).job_events
    assert uplink.accept_directive(handshake, 0.0)
    assert build_report(uplink).job_events == []


def test_delayed_report_does_not_give_a_new_parent_an_old_capacity(parent):
    uplink, successor = build_uplink(), IdleParent("successor")
    delayed_reports = attach_uplink(uplink, parent)
    uplink.set_member(build_member("worker", 4))
    exchange_messages(uplink, parent)
    for report in delayed_reports:
        successor.answer_report(report)
    attach_uplink(uplink, successor)
    assert successor.slot_count == 4


def test_delayed_report_does_not_displace_a_newer_incarnation(parent):
    delayed_reports = attach_uplink(build_uplink("first"), parent)
    attach_uplink(build_uplink("second", slot_count=4), parent)
    for report in delayed_reports:
        parent.answer_report(report)
    assert parent.slot_count == 4


def test_messages_list_only_the_jobs_that_changed(parent, uplink):
    job_reports = parent.add_jobs(300)
    assert len(exchange_job_reports(uplink, parent, job_reports)[0].job_reports) == 300
    job_reports["100"] = JobReport(BitMap([1]))
    del job_reports["101"]
    parent.remove_chunks("102", BitMap([0]))
    report, directive = exchange_job_reports(uplink, parent, job_reports)
    assert (list(report.job_reports), report.removed_job_ids) == (["100"], ["101"])
    assert (len(directive.job_directives), directive.job_directives["102"].revoked) == (3, BitMap([0]))
    assert [len(parent.jobs[job_id].ledger.pending) for job_id in ("100", "101", "103")] == [9, 10, 8]
    report, directive = exchange_job_reports(uplink, parent, job_reports)
    assert (report.job_reports, report.removed_job_ids, len(directive.job_directives)) == ({}, [], 2)


def test_unacknowledged_changes_are_not_repeated(parent, uplink):
    job_reports = parent.add_jobs(300)
    reports = [uplink.build_report(job_reports, 0, 0.0) for _ in range(3)]
    assert [len(report.job_reports) for report in reports] == [300, 0, 0]
    assert [len(parent.answer_report(report).job_directives) for report in reports] == [300, 1, 1]


def test_lease_is_not_extended_until_a_lost_revocation_has_been_repeated(parent, uplink):
    job_reports = parent.add_jobs(10)
    exchange_job_reports(uplink, parent, job_reports)
    parent.remove_chunks("9", BitMap([0]))
    assert parent.take_directives(LEASE_SECONDS, 0.0)
    for expected_deadline in (LEASE_SECONDS, 1.0 + LEASE_SECONDS):
        directive = parent.answer_report(uplink.build_report(job_reports, 0, 1.0))
        assert uplink.accept_directive(directive, 1.0) and uplink.lease_deadline == expected_deadline
    assert directive.job_directives["9"].revoked == BitMap([0])


def test_job_that_is_not_covered_keeps_its_state_and_its_events(parent, uplink):
    job_reports = parent.add_jobs(1)
    exchange_job_reports(uplink, parent, job_reports)
    uplink.add_events(JobEvents("0"))
    report = uplink.build_report({}, 0, 0.0, other_job_ids={"0"})
    assert (report.removed_job_ids, report.job_events) == ([], [])
    parent.answer_report(report)
    assert len(parent.receive_report(uplink.build_report(job_reports, 0, 0.0), 0.0)) == 1


@pytest.mark.parametrize("seed", range(30))
def test_parent_knows_the_state_of_each_report_despite_loss_reordering_and_changes_of_parent(seed):
    generator, uplink, parents = random.Random(seed), build_uplink(), [IdleParent("first"), IdleParent("second")]
    job_reports = parents[0].add_jobs(20) | parents[1].add_jobs(20)
    states, reports, directives, checked_count = {}, [], [], 0
    members, member_states = {"worker": build_member("worker", 1)}, {}
    for _ in range(500):
        job_id = str(generator.randrange(20))
        job_reports[job_id] = JobReport(BitMap([generator.randrange(3)]))
        if generator.random() < 0.3:
            del job_reports[job_id]
        if generator.random() < 0.05:
            parents.reverse()
        uplink.set_member(members.setdefault(job_id, build_member(job_id, generator.randrange(3))))
        if generator.random() < 0.4:
            uplink.remove_member(members.pop(job_id).name)
        report = uplink.build_report(job_reports, 0, 0.0)
        states[report.sequence], member_states[report.sequence] = dict(job_reports), dict(members)
        reports.append(encode(report))
        directives += filter(None, [parents[0].answer_report(decode(generator.choice(reports[-5:]), Report))])
        uplink.accept_directive(generator.choice(directives[-3:]), 0.0)
        if child := parents[0].children.get("worker"):
            holders = {job_id: job.ledger.holders.get("worker") for job_id, job in parents[0].jobs.items()}
            assert {job_id: item.reported for job_id, item in holders.items() if item} == states[child.report.sequence]
            assert child.capacity.members == member_states[child.report.sequence]
            checked_count += 1
    assert checked_count > 100


def test_silent_child_needs_a_new_handshake(parent):
    uplink = build_uplink()
    delayed_reports = attach_uplink(uplink, parent)
    for tick in range(round(SILENCE_TIMEOUT_SECONDS * 10) + 2):
        parent._remove_silent_children(tick / 10)
    for report in delayed_reports:
        parent.answer_report(report)
    assert parent.slot_count == 0
    attach_uplink(uplink, parent)
    assert parent.slot_count == 1
