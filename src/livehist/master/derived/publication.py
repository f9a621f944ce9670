"""The stages between a query's last batch and its data sets: combine small parts, audit, and recompute lost parts."""

import logging
import math
from collections import Counter, deque
from collections.abc import Callable, Container, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace
from pyroaring import BitMap

from livehist.catalog.derived import PartGroup, group_products, group_small_parts, list_group_files
from livehist.master.derived.audit import Audit, Copy, ReplicasByName
from livehist.master.derived.lost_parts import list_lost_chunks, replace_parts
from livehist.master.derived.placement import MIN_COPY_COUNT
from livehist.master.derived.query_files import RepairOutcome
from livehist.migrations.catalog.parts import list_outdated_parts
from livehist.model.chunks import Chunk, ChunkPlan
from livehist.model.derived import OUTDATED_PART_ERROR, DerivedPart, PartsByTarget, Target, list_part_files
from livehist.model.derived_messages import CombineParts, RecomputeChunk
from livehist.model.files import FileRecord
from livehist.model.queries import Job
from livehist.model.view import list_missing_ranges
from livehist.outputs.encoding.partial_codec import Splits

MAX_RUNNING_ATTEMPTS = 512
MAX_ATTEMPTS_PER_TASK = 3
DUPLICATION_DELAY_SECONDS = 3.0  # Multiplied by the number of a task's attempts.
RETRY_SECONDS = 2.0
COMBINATION_TIMEOUT = 30.0  # After this long without a result, the remaining parts stay uncombined.
MIN_UNAVAILABLE_TIMEOUT = 10.0  # Long enough for the sites to find a new leader.
MAX_FAILED_REPAIR_COUNT = 2  # After that, a file is published with the verified copies that it has.
MAX_LISTED_RANGE_COUNT = 50
LOST_FILES_REASON = "its derived files have no intact, reachable copy in the current layout"

logger = logging.getLogger(__name__)


@dataclass(eq=False)
class Task:
    """`byte_counts` has the size of its input on each root."""

    request: CombineParts | RecomputeChunk
    byte_counts: Counter[str]
    group: PartGroup | None = None  # Of a combination.
    row_counts: Counter[Target] | None = None  # That a recomputation must give.
    tried_roots: set[str] = field(default_factory=set)
    running_roots: set[str] = field(default_factory=set)
    next_attempt_at: float = -math.inf
    failed_since: float = math.inf
    error: str = "no worker is attached"

    @property
    def is_required(self) -> bool:
        """A combination that changes no type only saves files."""
        return self.group is None or bool(self.group.templates)


def _count_bytes_by_root(files: list[FileRecord]) -> Counter[str]:
    byte_counts = Counter[str]()
    for file in files:
        byte_counts.update(dict.fromkeys(file.replicas, file.size))
    return byte_counts


def _count_rows(parts_by_target: PartsByTarget) -> Counter[Target]:
    return Counter({target: sum(part.file.entry_count for part in parts) for target, parts in parts_by_target.items()})


class Publication:
    """It ends with `files_by_name`, each of which has a verified copy, or with `failed_chunks_by_reason`.

    `published_names` are the data sets that an earlier attempt has stored. `moved` is the last audit's result.
    `parts` also has the files of `empty_chunks`, which are not in `plan`.
    """

    def __init__(
        self,
        job: Job,
        plan: ChunkPlan,
        parts: PartsByTarget,
        splits: Splits,
        published_names: Container[str],
        now: float,
        empty_chunks: Sequence[Chunk] = (),
    ) -> None:
        self.job = job
        self.part_count = sum(map(len, parts.values()))
        self.unaudited_files: list[FileRecord] | None = None  # Set while no task is left.
        self.files_by_name: dict[str, list[FileRecord]] | None = None
        self.failed_chunks_by_reason: dict[str, BitMap] = {}
        self.started_tasks: list[Task] = []
        self.moved: ReplicasByName = {}
        self._plan, self._parts, self._splits = plan, parts, splits
        self._published_names = published_names
        self._empty_chunks = empty_chunks
        self._queued_tasks = deque[Task]()
        self._groups_by_name: dict[str, list[PartGroup]] = {}
        self._combined_files: dict[PartGroup, FileRecord | None] = {}
        self._promotion_errors: dict[PartGroup, str] = {}
        self._recomputed_parts: dict[int, PartsByTarget] = {}  # By rank. They have yet to replace those of `_parts`.
        self._outdated_parts: list[DerivedPart] = []  # Those that an executor could not convert.
        self._failure_counts: Counter[str] = Counter()  # Of the attempts of all tasks, by root.
        self._progressed_at, self._timeout = now, COMBINATION_TIMEOUT
        self._unavailable_timeout = max(job.options.unavailable_timeout, MIN_UNAVAILABLE_TIMEOUT)
        self._absent_since_by_name: dict[str, float] = {}  # Of the files that had no reachable copy at the last audit.
        self._started_at = self._combinations_planned_at = now
        self._failed_repair_count = 0
        self._failed_targets: set[str] = set()  # No third copy is awaited on these. Later audits add it.
        self._failed_sites: set[str] = set()  # Nor at these, which have failed to read a file.
        self._has_repaired_files = False  # Since the combinations were planned.

    @property
    def awaits_repair(self) -> bool:
        return self.unaudited_files is not None and self._failed_repair_count <= MAX_FAILED_REPAIR_COUNT

    @property
    def has_ended(self) -> bool:
        has_tasks = bool(self.started_tasks or self._queued_tasks)
        return self.files_by_name is not None or (bool(self.failed_chunks_by_reason) and not has_tasks)

    def describe_failure(self) -> str:
        """The ranges are not `missing`: they stay in the coverage, since the other outputs include them."""
        failures = {reason: chunks & self._plan.all_chunks for reason, chunks in self.failed_chunks_by_reason.items()}
        ranges = list_missing_ranges(self._plan, failures)
        lines = [f"{item.file} [{item.start}, {item.stop}): {item.reason}" for item in ranges[:MAX_LISTED_RANGE_COUNT]]
        return "\n".join([f"no data set was published, because of {len(ranges)} ranges; resume() tries again", *lines])

    def start_attempts(
        self, slots_by_root: Mapping[str, int], busy_counts: Counter[str], now: float
    ) -> Iterator[tuple[Task, str]]:
        """Yield tasks with the worker that should run each. `busy_counts` has the attempts of all publications."""
        if now > self._progressed_at + self._timeout:
            self.started_tasks += self._queued_tasks
            self._queued_tasks.clear()
            for task in self.started_tasks.copy():
                self._abandon_task(task, f"no worker has finished within {self._timeout:g} s")
        while self.unaudited_files is None and not self.has_ended:
            yield from self._assign_tasks(slots_by_root, busy_counts, now)
            if self.started_tasks or self._queued_tasks or self.has_ended:
                return
            self._plan_combinations(now)

    def finish_attempt(self, task: Task, root: str, result: PartsByTarget | str, now: float) -> None:
        """`result` has the new parts, or is an error message."""
        task.running_roots.discard(root)
        if task not in self.started_tasks:
            return
        if isinstance(result, str) and task.group and OUTDATED_PART_ERROR in result:
            self._outdated_parts += task.group.parts
            self._progressed_at = now
            self.started_tasks.remove(task)
            return
        if isinstance(result, str):
            task.next_attempt_at, task.error = now, result
            self._failure_counts[root] += 1
            return
        self._progressed_at = now
        match task.request:
            case CombineParts() if task.group:
                self._combined_files[task.group] = next(iter(list_part_files(result)), None)
                if self._combined_files[task.group] is None:
                    self._skip_equal_promotions(task.group)
            case RecomputeChunk(_, chunk):
                if _count_rows(result) != task.row_counts:
                    self._abandon_task(task, "the analysis has returned another number of rows")
                    return
                self._recomputed_parts[chunk.rank] = result
        self.started_tasks.remove(task)

    def receive_audit(
        self,
        audit: Audit,
        moved: ReplicasByName,
        get_change_time: Callable[[str], float],
        get_search_start: Callable[[str], float],
        now: float,
    ) -> None:
        """Decide on listings that have just been taken. `get_change_time` is that of `Placement`.

        `get_search_start` says, by file name, since when every node that may have an unknown copy has been unreachable.
        """
        self.moved = moved
        if self.unaudited_files is None or audit.new_files is not self.unaudited_files:
            return
        has_repair_failed = self._failed_repair_count >= MAX_FAILED_REPAIR_COUNT
        unverified_files = [file for file in self.unaudited_files if not audit.has_copy(file)]
        absent_files = [file for file in unverified_files if has_repair_failed or not audit.list_holders(file.name)]
        if reasons_by_name := self._find_lost_files(absent_files, audit, get_change_time, get_search_start, now):
            self._log_lost_files(reasons_by_name)
            self._plan_recomputations(set(reasons_by_name), now)
        elif unverified_files or (self._needs_repair(audit) and not has_repair_failed):
            return
        elif self._promotion_errors and self._have_inputs_changed(get_change_time):
            self._restart_combinations(now)
        else:
            self._set_outcome()

    def finish_repair(self, audit: Audit, moved: ReplicasByName, outcome: RepairOutcome) -> None:
        self.moved = moved
        self._has_repaired_files |= bool(outcome.durable_copies)
        if self.unaudited_files is not None and audit.new_files is self.unaudited_files:
            has_tried_new_target = bool(self._list_awaited_sites(audit, outcome.failed_copies))
            self._failed_repair_count += bool(outcome.errors) and not (outcome.has_progressed or has_tried_new_target)
            self._record_targets(audit, outcome)

    def _record_targets(self, audit: Audit, outcome: RepairOutcome) -> None:
        """A full disk concerns one node, and a cut link its whole site."""
        self._failed_targets.update(copy.target_root for copy in outcome.failed_copies)
        self._failed_targets.difference_update(copy.target_root for copy in outcome.durable_copies)
        self._failed_sites |= audit.list_target_sites(outcome.unreadable_copies)
        self._failed_sites -= audit.list_target_sites(outcome.durable_copies)

    def _list_awaited_sites(self, audit: Audit, copies: list[Copy]) -> set[str]:
        sites = audit.list_target_sites([copy for copy in copies if copy.target_root not in self._failed_targets])
        return sites - self._failed_sites

    def _needs_repair(self, audit: Audit) -> bool:
        if audit.unverified_files or self._list_awaited_sites(audit, audit.copies):
            return True
        return any(len(audit.list_holders(copy.file.name)) < MIN_COPY_COUNT for copy in audit.copies)

    def _skip_equal_promotions(self, group: PartGroup) -> None:
        """The part of `group` has needed no promotion, so no other single part with its types does."""

        def is_equal(other: PartGroup | None) -> bool:
            if other is None or (other.target, len(other.parts)) != (group.target, 1):
                return False
            return (other.parts[0].type_key, other.templates) == (group.parts[0].type_key, group.templates)

        self._queued_tasks = deque(task for task in self._queued_tasks if not is_equal(task.group))

    def _find_lost_files(
        self,
        files: list[FileRecord],
        audit: Audit,
        get_change_time: Callable[[str], float],
        get_search_start: Callable[[str], float],
        now: float,
    ) -> dict[str, str]:
        """Return the state of the copies of each lost file, by name.

        A file is lost at once if each of its nodes lacks it or is corrupt, and else after a timeout without a return.
        """
        previous, self._absent_since_by_name, reasons_by_name = self._absent_since_by_name, {}, {}
        for file in files:
            change_times = list(map(get_change_time, audit.list_unlisted_roots(file)))
            absent_since = max([previous.get(file.name, now), *change_times])
            if (left_at := audit.find_absence_start(file, now)) + self._unavailable_timeout <= self._started_at:
                absent_since = left_at  # Its nodes were lost while the query ran.
            may_return = bool(change_times or audit.list_holders(file.name))
            awaited_since = max(get_search_start(file.name), absent_since if may_return else -math.inf)
            if now >= awaited_since + self._unavailable_timeout:
                reasons_by_name[file.name] = audit.describe_copies(file, absent_since, now)
            else:
                self._absent_since_by_name[file.name] = absent_since
        return reasons_by_name

    def _log_lost_files(self, reasons_by_name: Mapping[str, str]) -> None:
        """A combined file is not logged, since it is only combined again."""
        chunk_by_rank = {chunk.rank: chunk for chunk in (*self._plan.chunks, *self._empty_chunks)}
        for part in (part for parts in self._parts.values() for part in parts if part.file.name in reasons_by_name):
            name, chunk = part.file.name, chunk_by_rank[part.rank]
            source = f"{chunk.file.name} [{chunk.start}, {chunk.stop})"
            logger.warning("recomputing lost file %s of %s: %s", name, source, reasons_by_name[name])

    def _have_inputs_changed(self, get_change_time: Callable[[str], float]) -> bool:
        """Return whether an outage or a corrupt copy, which have ended, can explain the failed promotions."""
        parts = (part for group in self._promotion_errors for part in group.parts + group.templates)
        roots = {root for part in parts for root in self._relocate_file(part.file).replicas}
        return self._has_repaired_files or max(map(get_change_time, roots)) > self._combinations_planned_at

    def _restart_combinations(self, now: float) -> None:
        for group in self._promotion_errors:
            self._combined_files.pop(group, None)
        self.unaudited_files, self._promotion_errors, self._progressed_at = None, {}, now

    def _relocate_file(self, file: FileRecord) -> FileRecord:
        return replace(file, replicas=self.moved.get(file.name, file.replicas))

    def _relocate_part(self, part: DerivedPart) -> DerivedPart:
        return replace(part, file=self._relocate_file(part.file))

    def _set_outcome(self) -> None:
        reasons_by_rank = {
            part.rank: f"its derived files could not get the data set's types: {self._promotion_errors[group]:.300}"
            for groups in self._groups_by_name.values()
            for group in filter(self._promotion_errors.__contains__, groups)
            for part in group.parts
        }
        if reasons_by_rank:
            for chunk in self._plan.chunks:
                if reason := reasons_by_rank.get(chunk.rank):
                    self.failed_chunks_by_reason.setdefault(reason, BitMap()).add(chunk.index)
            return
        self.files_by_name = {
            name: list(map(self._relocate_file, self._list_files(groups)))
            for name, groups in self._groups_by_name.items()
        }

    def _plan_combinations(self, now: float) -> None:
        self._parts, self._recomputed_parts = replace_parts(self._parts, self._recomputed_parts), {}
        products = group_products(self._parts, self.job.user).items()
        outdated_parts, self._outdated_parts = self._outdated_parts, []
        outdated_parts += (part for _, product in products for part in list_outdated_parts(product.parts))
        if outdated_parts:
            self._plan_recomputations({part.file.name for part in outdated_parts}, now)
            return
        self._groups_by_name = {
            name: group_small_parts(product) for name, product in products if name not in self._published_names
        }
        groups = [group for groups in self._groups_by_name.values() for group in groups]
        for group in groups:
            if group.needs_combination and group not in self._combined_files:
                self._combined_files[group] = None
                byte_counts = _count_bytes_by_root([self._relocate_file(part.file) for part in group.parts])
                self._queued_tasks.append(Task(group.build_request(self.job), byte_counts, group))
        changes_types = any(group.templates for group in groups)  # Such a combination also rewrites large parts.
        self._timeout = self.job.options.chunk_timeout if changes_types else COMBINATION_TIMEOUT
        self._progressed_at = now
        if self._queued_tasks:
            self._combinations_planned_at, self._has_repaired_files = now, False
            return
        template_names = {part.file.name for group in self._promotion_errors for part in group.templates}
        templates = [file for file in list_part_files(self._parts) if file.name in template_names]
        self.unaudited_files = list({file.name: file for file in self._list_files(groups) + templates}.values())
        self._failed_repair_count = 0

    def _plan_recomputations(self, lost_names: set[str], now: float) -> None:
        self._restart_combinations(now)
        self._timeout = self.job.options.chunk_timeout
        for group, file in list(self._combined_files.items()):
            if file is not None and file.name in lost_names:
                del self._combined_files[group]
        for chunk, row_counts in list_lost_chunks(self._parts, [*self._plan.chunks, *self._empty_chunks], lost_names):
            request = RecomputeChunk(self.job, chunk, tuple(self._splits.get(chunk.index, ())))
            self._queued_tasks.append(Task(request, _count_bytes_by_root([chunk.file]), row_counts=row_counts))

    def _list_files(self, groups: list[PartGroup]) -> list[FileRecord]:
        return [file for group in groups for file in list_group_files(group, self._combined_files.get(group))]

    def _assign_tasks(
        self, slots_by_root: Mapping[str, int], busy_counts: Counter[str], now: float
    ) -> Iterator[tuple[Task, str]]:
        """One attempt may always run, so that other publications cannot starve this one.

        A running task gets a duplicate only once no other is queued.
        """
        running_count = sum(len(task.running_roots) for task in self.started_tasks)
        free_count = sum(max(0, count - busy_counts[root]) for root, count in slots_by_root.items())
        due_tasks = deque(task for task in self.started_tasks if task.next_attempt_at <= now)
        while due_tasks or (self._queued_tasks and running_count < MAX_RUNNING_ATTEMPTS):
            if not due_tasks:
                self.started_tasks.append(self._queued_tasks.popleft())
            task = due_tasks.popleft() if due_tasks else self.started_tasks[-1]
            may_duplicate = free_count > 0 and not self._queued_tasks and len(task.tried_roots) < MAX_ATTEMPTS_PER_TASK
            if task.running_roots and not may_duplicate:
                continue
            if running_count and free_count <= 0 and not task.tried_roots:
                return
            roots = [root for root in slots_by_root if root not in task.tried_roots]
            if not roots or len(task.tried_roots) >= MAX_ATTEMPTS_PER_TASK:
                if not task.running_roots:
                    self._retry_or_abandon_task(task, roots, now)
                continue
            if task.failed_since < math.inf:  # Otherwise every round would try the same workers.
                min_count = min(self._failure_counts[root] for root in roots)
                roots = [root for root in roots if self._failure_counts[root] == min_count]
            root = min(roots, key=lambda root: (busy_counts[root] // slots_by_root[root], -task.byte_counts[root]))
            if busy_counts[root] >= slots_by_root[root] and running_count:
                if task.tried_roots:
                    continue
                return
            if isinstance(task.request, CombineParts):
                task.request = replace(task.request, parts=tuple(map(self._relocate_part, task.request.parts)))
            task.tried_roots.add(root)
            task.running_roots.add(root)
            task.next_attempt_at = now + DUPLICATION_DELAY_SECONDS * len(task.tried_roots)
            busy_counts[root] += 1
            running_count, free_count = running_count + 1, free_count - 1
            yield task, root

    def _retry_or_abandon_task(self, task: Task, untried_roots: list[str], now: float) -> None:
        """A required task continues at once while a worker has not failed any task."""
        task.failed_since = min(task.failed_since, now)
        if task.is_required and not all(self._failure_counts[root] for root in untried_roots):
            task.tried_roots = set()
        elif now < task.failed_since + (self._unavailable_timeout if task.is_required else MIN_UNAVAILABLE_TIMEOUT):
            task.tried_roots, task.next_attempt_at = set(), now + RETRY_SECONDS
        else:
            self._abandon_task(task, task.error)

    def _abandon_task(self, task: Task, error: str) -> None:
        self.started_tasks.remove(task)
        if isinstance(task.request, RecomputeChunk):
            reason = f"{LOST_FILES_REASON}, and they could not be recomputed: {error:.300}"
            self.failed_chunks_by_reason.setdefault(reason, BitMap()).add(task.request.chunk.index)
        elif task.group and task.is_required:
            self._promotion_errors[task.group] = error
