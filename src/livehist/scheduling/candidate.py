"""A child as one revision of a job's plan sees it."""

from dataclasses import dataclass, field

from pyroaring import BitMap

from livehist.model.job_reports import Backlog
from livehist.scheduling import constants


@dataclass(slots=True, eq=False)
class Candidate:
    """A child that can run a job. It reads the chunks in `local` without another child's help.

    It is a partner of the children that store the chunks in `nearby`. It must not get the chunks in `excluded`.
    `delay_seconds` is added to its finish time, for a slow link or for the time since it stopped responding.
    `Placement` sets the later fields. `load` counts the other jobs that keep it busy. `contention` is the slot time
    that they would get there per second of this job's, and `other_seconds` their backlog per slot.
    """

    name: str
    slot_count: int
    local: BitMap
    nearby: BitMap
    delay_seconds: float = 0.0
    is_responsive: bool = True
    excluded: BitMap = field(default_factory=BitMap)
    load: float = 0.0
    contention: float = 0.0
    other_seconds: float = 0.0
    slowdown: float = 1.0
    planned: BitMap = field(default_factory=BitMap)
    started: BitMap = field(default_factory=BitMap)
    stalled: BitMap = field(default_factory=BitMap)  # The started chunks that make no progress.
    is_overdue: bool = False  # All started chunks are.
    slot_seconds: float = 0.0
    finish_seconds: float = 0.0

    @property
    def slot_share(self) -> float:
        return self.slot_count / (1 + self.contention)

    @property
    def is_slow(self) -> bool:
        return self.slowdown > constants.SLOWDOWN_FACTOR

    @property
    def is_impaired(self) -> bool:
        return self.is_overdue or self.is_slow or not self.is_responsive

    def record_backlog(self, backlog: Backlog) -> None:
        self.is_overdue = bool(self.started) and self.started.issubset(backlog.overdue)
        self.stalled = (backlog.stalled or BitMap()) if self.is_responsive else self.started

    def add_slot_seconds(self, seconds: float) -> None:
        self.slot_seconds = max(0.0, self.slot_seconds + seconds)
        self.finish_seconds = self.delay_seconds + self.slot_seconds / self.slot_share
