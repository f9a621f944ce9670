import itertools
import math

import hist
import numpy as np
import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from livehist.control.commands import Send
from livehist.model.control_messages import Directive
from livehist.model.job_directives import Assignment, JobDirective
from livehist.model.job_events import JobEvents
from livehist.model.queries import Usage
from livehist.outputs.partial import Partial
from livehist.outputs.tree import Outputs
from livehist.scheduling.slots import PrepareEnvironment, ResumeRun, StartRun, SuspendRun, TruncateRun
from livehist.worker.machine import DRAIN_TIMEOUT_SECONDS, WorkerMachine
from tests.unit.scheduling_fakes import build_estimate, build_job, build_member

SEQUENCES = itertools.count(1)


def take_commands(machine, command_type, now=0.0):
    return [command for command in machine.take_commands(now) if isinstance(command, command_type)]


def take_job_reports(machine):
    return [command.message.job_reports["job"] for command in take_commands(machine, Send)]


def build_packet(indexes, chunk_seconds=0.1, user="user", servers=()):
    spec, plan = build_job("a" * 100)
    spec = replace(spec, id="job" if user == "user" else user, user=user)
    assignment = Assignment(plan.build_chunks(BitMap(indexes)), dict(servers))
    return {spec.id: JobDirective(spec, [assignment], estimate=build_estimate(chunk_seconds))}


def send_directive(machine, job_directives, lease_deadline=math.inf, priorities=()):
    directive = Directive("site", "site", next(SEQUENCES), "first", math.inf, lease_deadline, job_directives)
    directive.priorities = dict(priorities)
    machine.receive_directive(directive, now=0.0)


def start_worker(job_directives, slot_count=1, priorities=()):
    """Return a worker that has sent its heartbeat, and the runs that it has started."""
    machine = WorkerMachine(build_member("a", slot_count), ["site"])
    send_directive(machine, job_directives, priorities=priorities)
    machine.tick(0.0, is_stalled=False)
    return machine, [command.run for command in take_commands(machine, StartRun)]


def finish_run(machine, run, coverage=None, value=1):
    partial = Partial(coverage or run.indexes, Outputs.from_user(value, 0))
    machine.finish_run(
        run, partial, JobEvents(run.queue.spec.id, usage=Usage(slot_seconds=run.estimate_seconds())), 0.0
    )


def finish_packet(machine, run, value):
    """Return the reports that follow."""
    finish_run(machine, run, value=value)
    return [command.message for command in take_commands(machine, Send)]


@pytest.mark.parametrize(("priority", "expected_count"), [(1.0, 0), (100.0, 1)])
def test_worker_with_many_jobs_reports_the_last_run_at_once_only_for_a_short_job(priority, expected_count):
    machine, [run] = start_worker(build_packet([0]), priorities={"job": priority})
    send_directive(machine, build_packet(range(50), user="second") | build_packet(range(50), user="third"))
    assert len(finish_packet(machine, run, 7)) == expected_count


def test_only_packet_of_a_job_travels_in_its_report():
    machine, [run] = start_worker(build_packet([0]))
    [report] = finish_packet(machine, run, 7)
    assert Partial.decode(report.partials["job"]).outputs.to_user() == 7


def test_claimed_and_unclaimed_partials_travel_as_one_and_are_kept_until_accepted():
    machine, runs = start_worker(build_packet([0, 1]), slot_count=2)
    finish_packet(machine, runs[0], 3)
    send_directive(machine, {"job": JobDirective(claimed=runs[0].indexes)})
    [report] = finish_packet(machine, runs[1], 4)
    attached = Partial.decode(report.partials["job"])
    assert (attached.coverage, attached.outputs.to_user()) == (BitMap([0, 1]), 7)
    assert machine.outputs.has_chunks()
    send_directive(machine, {"job": JobDirective(accepted=attached.coverage)})
    assert not machine.outputs.has_chunks()


def test_refused_claim_on_an_attachment_costs_only_its_own_run():
    machine, runs = start_worker(build_packet([0, 1]), slot_count=2)
    finish_packet(machine, runs[0], 3)
    finish_packet(machine, runs[1], 4)
    send_directive(machine, {"job": JobDirective(revoked=runs[1].indexes)})
    [send] = take_commands(machine, Send)
    attached = Partial.decode(send.message.partials["job"])
    assert (attached.coverage, attached.outputs.to_user()) == (runs[0].indexes, 3)


@pytest.mark.parametrize(
    "value",
    [np.ones(10_000), hist.Hist.new.Var(np.arange(1e5)).StrCat([], growth=True).Double()],
    ids=["bins", "edges"],
)
def test_large_partial_waits_for_a_request(value):
    machine, [run] = start_worker(build_packet([0]))
    [report] = finish_packet(machine, run, value)
    assert not report.partials
    assert report.job_reports["job"].ready_bytes


def test_slots_share_a_packet_in_shrinking_runs():
    _, runs = start_worker(build_packet(range(16), chunk_seconds=0.01), slot_count=4)
    assert [len(run.chunks) for run in runs] == [4, 3, 3, 2]


def build_packet_with_requirements(user):
    job_directives = build_packet([0], user=user)
    for item in job_directives.values():
        item.job = replace(item.job, code=replace(item.job.code, requirements=("tagger==1.0",)))
    return job_directives


def test_chunks_wait_for_an_environment_without_a_slot_and_report_the_age_of_its_build():
    machine, _ = start_worker({})
    send_directive(machine, build_packet_with_requirements("user"))
    [preparation] = take_commands(machine, PrepareEnvironment | StartRun)
    assert preparation.queue.build_backlog(10.0).started_seconds == 0

    job_directives = build_packet_with_requirements("other")
    machine.receive_directive(Directive("site", "site", next(SEQUENCES), "first", 1, math.inf, job_directives), 59.0)
    [later_preparation] = take_commands(machine, PrepareEnvironment | StartRun, now=59.0)
    backlog = preparation.queue.build_backlog(60.0)
    assert backlog == later_preparation.queue.build_backlog(60.0)
    assert (backlog.queued, backlog.overdue, backlog.started_seconds) == (BitMap([0]), BitMap(), 45)

    machine.slots.finish_preparation(preparation.queue)
    assert [command.run.queue for command in take_commands(machine, StartRun, now=60.0)] == [preparation.queue]


def test_runs_share_a_report_while_the_queue_is_long():
    machine, runs = start_worker(build_packet(range(100), chunk_seconds=0.01), slot_count=4)
    assert finish_packet(machine, runs[0], 1) == finish_packet(machine, runs[1], 1) == []
    machine.tick(0.2, is_stalled=False)
    assert [job_report.finished for job_report in take_job_reports(machine)] == [runs[0].indexes | runs[1].indexes]


def start_draining_worker():
    machine = WorkerMachine(build_member("worker", 1), ["own:1", "other:1"])
    for now in (0.0, 30.0):
        machine.tick(now, is_stalled=False)
    machine.receive_probe_reply(30.0)
    return machine


def test_draining_worker_returns_to_its_own_site_although_it_is_offered_packets():
    machine = start_draining_worker()
    for index in range(math.ceil(DRAIN_TIMEOUT_SECONDS) + 1):
        now = 30.0 + index
        directive = Directive("other:1", "parent", next(SEQUENCES), "first", math.inf, math.inf, build_packet([index]))
        machine.receive_directive(directive, now)
        machine.receive_probe_reply(now)
        machine.tick(now, is_stalled=False)
        assert machine.take_commands(now)[-1].address == ("other:1" if index < DRAIN_TIMEOUT_SECONDS else "own:1")


def test_worker_that_returns_to_its_own_site_first_withdraws_its_slots():
    machine = start_draining_worker()
    send = machine.take_commands(30.0)[-1]
    assert (send.address, send.message.members[0].slot_count) == ("other:1", 0)
    machine.tick(30.1, is_stalled=False)
    [send] = machine.take_commands(30.1)
    assert (send.address, send.message.members[0].slot_count) == ("own:1", 1)


def test_late_run_returns_its_unstarted_chunks_which_can_then_be_recalled():
    machine, [run] = start_worker(build_packet([0, 1, 2]))
    for now, expected in ((0.2, []), (0.5, [TruncateRun(run)])):
        machine.tick(now, is_stalled=False)
        assert take_commands(machine, TruncateRun) == expected
    machine.finish_truncation(run, BitMap([1, 2]))
    send_directive(machine, {"job": JobDirective(recalled=BitMap([0, 2]))})
    [job_report] = take_job_reports(machine)
    assert (list(job_report.working), list(job_report.backlog.queued)) == ([0, 1], [1])


def test_partial_with_a_returned_chunk_is_dropped():
    machine, [run] = start_worker(build_packet([0, 1]))
    machine.finish_truncation(run, BitMap([1]))
    finish_run(machine, run, coverage=BitMap([0, 1]))
    [job_report] = take_job_reports(machine)
    assert (list(job_report.working), list(job_report.finished)) == ([1], [])


def test_short_job_suspends_a_long_chunk_which_resumes_only_under_a_lease():
    machine, [long_run] = start_worker(build_packet([0], chunk_seconds=100.0))
    send_directive(machine, build_packet([0], user="other"), lease_deadline=1.0, priorities={"other": 1000.0})
    suspension, start = take_commands(machine, SuspendRun | StartRun)
    assert suspension == SuspendRun(long_run)
    finish_run(machine, start.run)
    assert take_commands(machine, ResumeRun, now=2.0) == []
    send_directive(machine, {})
    assert take_commands(machine, ResumeRun, now=2.0) == [ResumeRun(long_run)]


@pytest.mark.parametrize("priority", [1.0, 4.0, 0.1])
def test_long_chunks_share_a_slot_in_proportion_to_their_priorities(priority):
    machine, [run] = start_worker(build_packet([0]), priorities={"job": priority})
    send_directive(machine, build_packet([0], user="other"))
    for step in range(1000):
        machine.take_commands(now=step / 10)
    assert run.active_seconds / 100 == pytest.approx(priority / (priority + 1), abs=0.02)


@pytest.mark.parametrize(("priority", "expected_suspension_count"), [(1.0, 0), (1000.0, 1)])
def test_late_first_run_yields_to_an_equal_priority_only_if_it_is_short(priority, expected_suspension_count):
    machine, _ = start_worker(build_packet([0]), priorities={"job": priority})
    send_directive(machine, build_packet([0], user="other"), priorities={"other": priority})
    assert take_commands(machine, SuspendRun, now=0.2) == []
    assert len(take_commands(machine, SuspendRun, now=0.6)) == expected_suspension_count


def test_second_job_of_a_user_starts_no_chunk_while_a_run_of_the_first_is_suspended():
    machine, [long_run] = start_worker(build_packet([0], chunk_seconds=100.0))
    machine.take_commands(now=1.0)
    [second] = build_packet([0]).values()
    second.job = replace(second.job, id="second")
    send_directive(machine, {"second": second} | build_packet([0], user="other"), priorities={"other": 1000.0})
    [start] = take_commands(machine, StartRun, now=1.0)
    finish_run(machine, start.run)
    assert take_commands(machine, StartRun | ResumeRun, now=1.0) == [ResumeRun(long_run)]


def test_local_chunks_run_while_the_bytes_of_others_are_fetched():
    remote = build_packet([0], user="other", servers={"a": "b:1"})
    _, [run] = start_worker(remote | build_packet([0]), priorities={"other": 10.0})
    assert run.queue.spec.user == "user"


@pytest.mark.parametrize(("servers", "expected"), [({}, True), ({"a": "b:1"}, False)])
def test_run_is_not_overdue_while_its_source_may_be_serving_other_readers(servers, expected):
    packet = build_packet([0], servers=servers)
    estimate = packet["job"].estimate
    packet["job"].estimate = replace(estimate, transfer_seconds_per_weight=2 * estimate.seconds_per_weight)
    machine, [run] = start_worker(packet)
    machine.take_commands(now=2.0)
    assert run.is_overdue(now=2.0) == expected


@pytest.mark.parametrize(("cpu_seconds", "expected"), [(0.1, True), (9.0, False)])
def test_run_is_overdue_only_if_a_duplicate_could_be_faster(cpu_seconds, expected):
    machine, [run] = start_worker(build_packet([0]))
    machine.take_commands(now=10.0)
    run.cpu_seconds = cpu_seconds
    assert run.is_overdue(now=10.0) == expected


@pytest.mark.parametrize(("users", "expected"), [("ab", [True, True, True]), ("abc", [False, False, True])])
def test_worker_with_many_jobs_reports_the_mere_progress_of_a_long_job_with_every_third_heartbeat(users, expected):
    packets = {user: build_packet(range(100), 1.0, user)[user] for user in users}
    machine, [run] = start_worker(packets, priorities=dict.fromkeys(users, 1e-6) | {"a": 1.0})
    is_reported = []
    for now in (0.7, 1.4, 2.1):
        finish_run(machine, run)
        machine.tick(now, is_stalled=False)
        commands = machine.take_commands(now)
        [run] = [command.run for command in commands if isinstance(command, StartRun)]
        is_reported += ["a" in command.message.job_reports for command in commands if isinstance(command, Send)]
    assert is_reported == expected
