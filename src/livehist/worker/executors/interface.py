"""What a worker needs from its executors. `ExecutorPool` implements it with processes."""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Container, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Protocol, TypeVar

from pyroaring import BitMap

from livehist.executor.protocol import CallCost
from livehist.model.chunks import Chunk
from livehist.model.job_events import WaitReason
from livehist.model.profiles import Profile
from livehist.model.queries import ChunkFailure, Job, Usage
from livehist.model.subchunks import ChunkDivision

if TYPE_CHECKING:
    from livehist.scheduling.transfer_cost import ReadTimes
from livehist.outputs.partial import Partial

FetchArtifacts = Callable[[list[str]], Awaitable[Mapping[str, bytes]]]

MAX_HELD_RUN_COUNT = 16  # Of one sum. It bounds the work that an executor's end can cost.


@dataclass(eq=False)
class HeldPartial(ABC):
    """A partial that stays in its executor, which adds it to others once its claim is confirmed.

    The worker sets `is_claimed` and `is_fetching`. The executors set `is_due` to have it fetched. Either side sets
    `is_dropped`: the worker if it needs the partial no more, and the executors if it is lost or part of another.
    """

    coverage: BitMap
    byte_count: int
    entry_count: int
    run_count: int = 1
    is_claimed: bool = False
    is_fetching: bool = False
    is_due: bool = False
    is_dropped: bool = False

    @abstractmethod
    async def fetch_outputs(self) -> Partial | None:
        """Return a copy, whatever the executor is doing, or None if the partial is lost."""

    def mark_lost(self) -> None:
        self.is_dropped = True


P = TypeVar("P", bound=HeldPartial)


def absorb_claimed_partials(partials: Sequence[P]) -> list[P]:
    """Return none, or at least two of one executor's partials. The first has taken over the others' chunks.

    A lost claim would cost the whole sum, so only confirmed ones are selected.
    """
    selected = [item for item in partials if item.is_claimed and not (item.is_fetching or item.is_dropped)]
    for other in selected[1:]:
        total = selected[0]
        total.coverage, other.coverage, other.is_dropped = total.coverage | other.coverage, BitMap(), True
        total.run_count += other.run_count
        total.is_due |= total.run_count >= MAX_HELD_RUN_COUNT
    return selected if selected[1:] else []


@dataclass
class RunResult:
    """`partial` or `held` covers the chunks that succeeded. Any other chunk that has no failure is issued again.

    `usage` counts every byte read as `node_bytes`; the worker knows the origin and reassigns them.
    `is_oversized` says that the last failure is that of a chunk which does not fit in memory.
    """

    partial: Partial | None = None
    failures: list[ChunkFailure] = field(default_factory=list)
    usage: Usage = field(default_factory=Usage)
    printed_text: str = ""
    is_oversized: bool = False
    column_names: frozenset[str] = frozenset()
    waiting_seconds: dict[WaitReason, float] = field(default_factory=dict)  # Parts of `usage.slot_seconds`.
    profile: Profile | None = None
    division: ChunkDivision | None = None
    call_cost: CallCost | None = None  # Of a timing run.
    held: HeldPartial | None = None

    def list_attempted_chunks(self) -> BitMap:
        chunks = BitMap(failure.chunk_index for failure in self.failures)
        partial = self.partial or self.held
        chunks.update([self.division.index] if self.division else [], partial.coverage if partial else [])
        return chunks


@dataclass(frozen=True)
class RunForecast:
    """What the scheduler expects of a run. `chunk_seconds` is per chunk, and may come from an earlier query."""

    chunk_seconds: float = 0.0
    next_chunk: Chunk | None = None  # The first of the job's next run on this worker.
    count_idle_slots: Callable[[], int] = int  # Of the site, for each running chunk of the job.
    release_slot: Callable[[], bool] = bool  # Call it once only copies remain. It returns whether the slot is now free.


NO_FORECAST = RunForecast()


class Executors(Protocol):
    read_times: ReadTimes

    async def execute_run(
        self,
        job: Job,
        chunks: Sequence[Chunk],
        servers: Mapping[str, str],
        run_id: int = 0,
        forecast: RunForecast = NO_FORECAST,
        may_hold: bool = False,
    ) -> RunResult:
        """Run some or all of `chunks`. The caller has at most one unsuspended run per slot at a time.

        Each chunk is read from `chunk.file.replicas[0]`: a URL, a storage root of this node, or a storage root
        that `servers` maps to the address of a file service. Cancellation frees the slot promptly.
        With `may_hold`, the outputs may stay in the executor.
        """

    async def prepare_environment(self, job: Job) -> None:
        """Return once the environment of `job` is built and started. If that fails, the job's next run reports it."""

    async def prefetch_chunk(self, job: Job, chunk: Chunk, servers: Mapping[str, str]) -> None:
        """Return once the bytes that `chunk` is expected to read are on this node. Never raises."""

    def truncate_run(self, run_id: int) -> BitMap:
        """End the run after its current chunk, or its first. Return the chunks that it will now not start."""

    def suspend_run(self, run_id: int) -> None:
        """Stop the run's executor, its `chunk_timeout` and its slot time, in any phase. An unknown ID is ignored."""

    def resume_run(self, run_id: int) -> None:
        """Undo `suspend_run` as soon as the lease is valid."""

    def measure_cpu_seconds(self, run_id: int) -> float:
        """Return the run's CPU time so far, or 0 for an unknown ID."""

    def measure_read_wait(self, run_id: int) -> float:
        """Return the age of the run's unanswered read through the daemon, or 0 if there is none."""

    def list_job_ids(self) -> list[str]:
        """Return the jobs for which this node keeps idle executors or a memory history."""

    def end_jobs(self, job_ids: Container[str]) -> None:
        """Discard the idle executors of `job_ids`, with their scratch directories."""

    def set_lease_deadline(self, deadline: float) -> None:
        """Start no chunk after `deadline` on the monotonic clock: a run then ends with the chunks that it has."""
