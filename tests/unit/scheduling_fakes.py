"""A scripted child for the state machines of the master and the sub-master."""

from pyroaring import BitMap

from livehist.control.capacity import Capacity
from livehist.control.commands import Send
from livehist.control.uplink import Uplink
from livehist.model.chunks import ChunkPlan
from livehist.model.control_messages import Directive
from livehist.model.files import FileRecord
from livehist.model.job_directives import Estimate, JobDirective
from livehist.model.members import Member
from livehist.model.queries import Code, Job, QueryOptions
from livehist.scheduling.constants import CHUNK_OVERHEAD_EVENTS

CHUNK_WEIGHT = 10 + CHUNK_OVERHEAD_EVENTS


def build_job(replicas_by_file):
    """Return a job with the ID "job" and its plan, which has one chunk per file."""
    files = [
        FileRecord(f"{index}.root", "Events", 1, 10, str(index).encode(), (0, 10), tuple(replicas))
        for index, replicas in enumerate(replicas_by_file)
    ]
    return Job("job", "query", "user", Code(""), QueryOptions(), {}), ChunkPlan({"data": files}, version=4)


def build_estimate(chunk_seconds):
    return Estimate(chunk_seconds / CHUNK_WEIGHT, 0.0, is_measured=True)


def build_member(name, slot_count=0, incarnation="first", **fields):
    """Return a member of the site "site", whose address is its name."""
    return Member(name, "site", name or "site", incarnation, slot_count, **fields)


def build_capacity(*members):
    capacity = Capacity()
    for member in members:
        capacity.add_member(member)
    return capacity


class FakeChild:
    """`name` is also its address and its storage root. `assigned` has every chunk that `machine` has given it."""

    def __init__(self, machine, name, slot_count=1):
        self.uplink = Uplink(name, build_member(name, slot_count, roots=(name,)))
        self.assigned = BitMap()
        self._machine = machine
        for _ in ("handshake", "attachment"):
            self.send_report(None, now=0.0)

    def send_report(self, job_report, now, partials=()):
        """Return the job directive in the answer."""
        report = self.uplink.build_report({} if job_report is None else {"job": job_report}, 0, now)
        report.partials = dict(partials)
        self._machine.receive_report(report, now)
        return self.receive_job_directive(self._machine.take_commands(now), now)

    def receive_job_directive(self, commands, now):
        job_directive = JobDirective()
        for command in commands:
            match command:
                case Send(self.uplink.name, Directive() as directive):
                    self.uplink.accept_directive(directive, now)
                    job_directive = directive.job_directives.get("job", job_directive)
        for assignment in job_directive.assignments:
            self.assigned |= assignment.compute_indexes()
        return job_directive


def deliver_directives(machine, children, now):
    commands = machine.take_commands(now)
    for child in children:
        child.receive_job_directive(commands, now)
