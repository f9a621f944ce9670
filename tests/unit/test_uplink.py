"""Both sides of the control protocol, connected in memory."""

import pytest

from livehist.control.parent import LEASE_SECONDS, SILENCE_TIMEOUT_SECONDS, Parent
from livehist.control.uplink import Uplink
from livehist.model.control_messages import Capacity, JobEvents
from livehist.model.queries import Usage


class IdleParent(Parent):
    def __init__(self, incarnation="parent"):
        super().__init__("parent:1", incarnation, {"numpy": "2"}, budget_bytes=1)

    def answer_report(self, report, now=0.0):
        self.receive_report(report, now)
        return next((command.message for command in self.take_directives(LEASE_SECONDS, now)), None)

    def _serve_child(self, child, job_events, now):
        """This parent has no jobs."""


def build_capacity(slot_count):
    return Capacity("site", {"worker": slot_count}, {})


def build_uplink(incarnation="first", slot_count=1):
    return Uplink("worker", "worker:1", incarnation, build_capacity(slot_count))


def build_report(uplink, now=0.0):
    return uplink.build_report({}, 0, now)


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
    assert (parent.slot_count, uplink.lease_deadline) == (0, 100.0)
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


def test_notices_and_capacity_are_repeated_until_acknowledged(parent, uplink):
    for _ in range(2):
        uplink.add_events(JobEvents("job", usage=Usage(chunk_count=1)))
    uplink.set_capacity(build_capacity(4))
    build_report(uplink)
    assert [events.usage.chunk_count for events in exchange_messages(uplink, parent).job_events] == [2]
    report = build_report(uplink)
    assert (report.job_events, report.capacity, parent.slot_count) == ([], None, 4)


def test_notice_is_never_offered_to_two_parents(uplink):
    handshake = IdleParent("successor").answer_report(build_report(uplink))
    uplink.add_events(JobEvents("job"))
    assert build_report(uplink).job_events
    assert uplink.accept_directive(handshake, 0.0)
    assert build_report(uplink).job_events == []


def test_delayed_report_does_not_give_a_new_parent_an_old_capacity(parent):
    uplink, successor = build_uplink(), IdleParent("successor")
    delayed_reports = attach_uplink(uplink, parent)
    uplink.set_capacity(build_capacity(4))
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
