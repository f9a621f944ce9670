"""The control protocol between a parent and a child: master and sub-master, or sub-master and worker.

A `Report` is heartbeat, pull and claim in one, and a `Directive` answers it. Each lists the jobs and members that
have changed since the previous one. Both are numbered, and a receiver ignores any that is older than one it has seen,
so duplication and reordering become loss. A loss in either direction is repaired by a snapshot: a report and its
directive that list all of them.
"""

from livehist.model.job_directives import JobDirective
from livehist.model.job_events import JobEvents
from livehist.model.job_reports import JobReport
from livehist.model.members import Member
from livehist.model.message import Message
from livehist.model.telemetry import Telemetry

CLUSTER_ID_FILE_NAME = "cluster-id.json"  # In the state directory of a sub-master or a worker.


class Report(Message):
    """`acknowledged_sequence` is that of the last directive applied, which came from `parent_incarnation`.

    If it `is_snapshot`, `job_reports` lists every job, and `members` the sender and every worker below it. Otherwise a
    job or a member that is neither listed nor removed is unchanged.
    `partials` has small encoded partials by job ID. The child keeps each until it is accepted, claimed or revoked.
    `executor_job_ids` are the jobs for which a worker has executors. The parent replies with those that have ended.
    `cluster_id` is that of the first directive that the child ever got. A parent with another one ignores it.
    `term_token` is that of the last directive, also from before a restart. A sub-master adds the `worker_term_tokens`
    that no leader has checked, and the cluster IDs of the `ignored_workers`, by name.
    """

    name: str
    address: str
    incarnation: str
    sequence: int
    sent_at: float
    parent_incarnation: str
    acknowledged_sequence: int
    job_reports: dict[str, JobReport] = {}
    removed_job_ids: list[str] = []
    job_events: list[JobEvents] = []
    busy_slot_count: int = 0
    is_snapshot: bool = False
    members: list[Member] = []
    removed_members: list[str] = []
    partials: dict[str, bytes] = {}
    executor_job_ids: list[str] = []
    telemetry: list[Telemetry] = []  # A sub-master passes on that of its workers.
    cpu_slowdown: float = 1.0  # Of a worker's daemon, caused by other programs.
    read_seconds_per_byte: float = 0.0  # See `ReadTimes`. A sub-master combines those of its workers.
    cluster_id: str = ""
    term_token: str = ""
    worker_term_tokens: list[str] = []
    ignored_workers: dict[str, str] = {}
    slowdowns: dict[str, float] = {}  # Of a sub-master's slow workers. See `Slowdowns`.
    congested_roots: list[str] = []  # See `CongestedRoots`.
    starved_roots: list[str] = []  # Those that only a starved worker serves.


class Directive(Message):
    """`lease_deadline` is on the child's clock.

    A child that has not applied directive `base_sequence` sends a snapshot, and does not extend its lease until the
    answer, since it may have missed a revocation. `base_sequence` is 0 in that answer, and `sequence` if the parent has
    missed a report.

    A directive with `needs_capacity` is the handshake for a child that is not attached.
    """

    address: str
    incarnation: str
    sequence: int
    child_incarnation: str
    acknowledged_sequence: int
    lease_deadline: float
    job_directives: dict[str, JobDirective] = {}
    ended_job_ids: list[str] = []
    priorities: dict[str, float] = {}  # Of the jobs that the child holds. If they are many, most are omitted.
    base_sequence: int = 0
    needs_capacity: bool = False
    report_interval: float = 0.0  # Between a worker's reports of mere progress, in seconds.
    cluster_id: str = ""  # These two come from the leader. See `TermLog`.
    term_token: str = ""
    source_addresses: list[str] = []  # File services that the worker is a partner of, and should stay connected to.
    is_starved: bool = False  # Late directives are then more likely the worker's fault than the sub-master's.


class Probe(Message):
    """From a worker to entry `index` of its `submaster_addresses`, while it is attached to another sub-master."""

    address: str
    index: int = 0
    cluster_id: str = ""


class ProbeReply(Message):
    """The sub-master holds a lease, and belongs to the worker's cluster. `index` is that of the `Probe`."""

    index: int = 0
