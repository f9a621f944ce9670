"""In-memory `Executors` and file service. They report failures as `ExecutorPool` does."""

import asyncio
import functools
import math
from contextlib import suppress

from pyroaring import BitMap

from livehist.errors import LivehistError, OutputError, ReadError, UnavailableError
from livehist.file_service.remote import read_remote_ranges
from livehist.model.files import is_url
from livehist.model.queries import ChunkFailure, FailureKind
from livehist.model.subchunks import ChunkDivision
from livehist.outputs.partial import Partial
from livehist.tasks import get_time
from livehist.transport.interface import Reply
from livehist.worker.executors.bisection import run_with_bisection
from livehist.worker.executors.interface import RunResult
from livehist.worker.executors.shares import Reservation
from tests.simulation.analysis import analyze_chunk
from tests.simulation.divisions import draw_depth, get_chunk, get_defect, get_plan_index
from tests.simulation.held_sums import SimulatedSums
from tests.simulation.kernel import Violation
from tests.simulation.memory import SimulatedMemory
from tests.simulation.timed_executors import TimedExecutors

SLOW_WORKER_FACTOR = 20
STARTUP_RETRY_SECONDS = 0.5
PROBE_SECONDS = 0.05
BYTES_READ_PER_CHUNK = 1_000_000


def _compute_fraction(query, part):
    chunk = query.plan.chunks[get_plan_index(part.index)]
    return (part.stop - part.start) / (chunk.stop - chunk.start)


class SimulatedFileService:
    def __init__(self, host):
        self.root_names = host.root_names

    async def handle_request(self, request):
        if request.message.root not in self.root_names:
            raise Violation("invariant", f"a read of {request.message.root} went to a node with {self.root_names}")
        return Reply(payload=[b"\0"])


class SimulatedExecutors(TimedExecutors):
    def __init__(self, world, host, network, checker, fetch_artifacts):
        super().__init__()
        self._world = world
        self._host = host
        self._network = network
        self._checker = checker
        self._fetch_artifacts = fetch_artifacts
        self._fetched_digests = set()
        self._memory = SimulatedMemory(world, host)
        self._sums = SimulatedSums(world)

    def end_jobs(self, job_ids):
        self._sums.end_jobs(job_ids)

    def truncate_run(self, run_id):
        """Sometimes the executor has already begun the first released chunk, which requires a valid lease.

        The worker then discards the result, so once the faults have ended, this must not happen to every run.
        """
        chunks = list(self._runs[run_id].chunks) if run_id in self._runs else []
        released = super().truncate_run(run_id)
        may_race = self._world.kernel.now < self._world.faults_end_at or run_id % 2 == 0
        if may_race and released and released.min() % 3 == 0 and get_time() <= self._lease_deadline:
            self._runs[run_id].chunks.append(chunks[-len(released)])
            self._record_start(self._runs[run_id], chunks[-len(released)])
        return released

    async def prefetch_chunk(self, job, chunk, servers):
        with suppress(ReadError):
            await self._read_chunk(job, chunk, chunk.file.replicas[0], servers)

    def _record_start(self, run, chunk):
        if chunk.index not in run.begun_chunks:
            run.begun_chunks.add(chunk.index)
            self._checker.check_chunk_start(self._host, run.job, chunk)

    async def compute_result(self, job, run, servers):
        with self._sums.use_executor(job) as executor:
            await executor.merge_sums()
            started_at = self._world.kernel.now
            failed_runs = self._checker.histories[job.query_id].failed_store_runs[self._host]
            try:
                result = await self._compute_outputs(job, run, servers)
            except UnavailableError as error:  # A derived file could not be stored.
                failed_runs.append((started_at, self._world.kernel.now))
                return RunResult(printed_text=str(error))
            if result.partial:
                failed_runs.clear()
            return executor.hold_outputs(result, run.may_hold)

    async def _compute_outputs(self, job, run, servers):
        run.job, run.begun_chunks = job, set()
        try:
            await self._fetch_code(job)
        except (LivehistError, OSError) as error:
            await asyncio.sleep(STARTUP_RETRY_SECONDS)
            return RunResult(printed_text=f"cannot start an executor: {error}\n")
        result, partial = RunResult(), Partial()
        result.usage.startup_seconds = run.measure_active_seconds()
        while chunk := await self.start_next_chunk(run):
            self._record_start(run, chunk)
            if depth := draw_depth(self._world, self._host, chunk):
                self._world.counts["chunk divided"] += 1
                await run.spend_seconds(PROBE_SECONDS)
                result.division = ChunkDivision(chunk.index, depth)
                break
            result.usage.chunk_count += 1
            if failure := await self._run_chunk(job, run, chunk, servers, partial):
                self._checker.record_failure(job, failure)
                if failure.kind is FailureKind.CRASH:
                    result.failures, partial = [], Partial()
                result.failures.append(failure)
                if failure.kind is not FailureKind.READ:
                    break
        result.partial = partial if partial.coverage else None
        result.usage.node_bytes = len(partial.coverage) * BYTES_READ_PER_CHUNK
        if partial.derived and run.forecast.release_slot():
            self._world.counts["slot released during copies"] += 1
            run.is_suspended = True
            await asyncio.sleep(self._world.draw_delay(0.01, 0.5))
        return result

    async def _fetch_code(self, job):
        digest, query = job.code.function_digest, self._world.scenario.queries[job.query_id]
        if self._host.name in query.unstartable_workers:
            raise OSError("no space for the code")
        if digest not in self._fetched_digests:
            if (await self._fetch_artifacts([digest]))[digest] != query.artifact:
                raise Violation("P4", f"{self._host} received the wrong code for job {job.id}")
            self._fetched_digests.add(digest)

    async def _run_chunk(self, job, run, chunk, servers, partial):
        world = self._world
        query, replica = world.scenario.queries[job.query_id], chunk.file.replicas[0]
        run.read_interval = get_time(), math.inf
        try:
            await self._read_chunk(job, chunk, replica, servers)
        except ReadError as error:
            return ChunkFailure(chunk.index, FailureKind.READ, str(error), replica)
        finally:
            run.read_interval = 0.0, 0.0
        reservation = Reservation()
        result = await run_with_bisection(
            [chunk],
            self._memory.splits_by_job_id[job.id],
            lambda parts, _: self._run_part(query, run, reservation, *parts),
        )
        try:
            if result.partial is not None:
                partial.merge(result.partial)
            elif result.printed_text and not result.failures:
                raise UnavailableError(result.printed_text)
        except OutputError as error:
            return ChunkFailure(chunk.index, FailureKind.USER, str(error))
        return next(iter(result.failures), None)

    async def _run_part(self, query, run, reservation, part):
        if part.list_entries() != get_chunk(query, part.index).list_entries() and get_time() > self._lease_deadline:
            return RunResult()
        compute = functools.partial(self._compute_part, query, run, part)
        if not (byte_count := query.memory_per_entry.get(get_plan_index(part.index), 0) * (part.stop - part.start)):
            await compute()
        elif oversized := await self._memory.allocate_memory(run, reservation, part, byte_count, compute):
            return oversized
        defect = get_defect(query, part.index)
        if defect == "crash" or self._world.draw_fault("executor crash"):
            return RunResult(failures=[ChunkFailure(part.index, FailureKind.CRASH, "the executor crashed")])
        if defect == "exception":
            return RunResult(failures=[ChunkFailure(part.index, FailureKind.USER, "the analysis raised an exception")])
        partial = Partial(BitMap([part.index]))
        partial.outputs.add_user(analyze_chunk(query, part), part.rank)
        if self._host.derived_node is not None:
            ranges = [(part.file.name, part.start, part.stop)]
            return await self._host.derived_node.write_rows(run.job, part, ranges, RunResult(partial))
        return RunResult(partial)

    async def _compute_part(self, query, run, part):
        world = self._world
        seconds = cpu_seconds = query.chunk_seconds[get_plan_index(part.index)] * _compute_fraction(query, part)
        if world.has_condition("slow worker", self._host):
            seconds += min(seconds * SLOW_WORKER_FACTOR, world.faults_end_at - world.kernel.now)
        # Chunks with an odd index wait instead of computing, so long ones are duplicated.
        await run.spend_seconds(seconds, cpu_fraction=0.0 if part.index % 2 else cpu_seconds / max(seconds, 1e-9))
        if sum(not item.is_suspended for item in self._runs.values()) > self._host.slot_count:
            raise Violation("invariant", f"{self._host} has more unsuspended runs than slots")

    async def _read_chunk(self, job, chunk, replica, servers):
        world = self._world
        if replica in servers or not (replica in self._host.root_names or is_url(replica)):
            if replica not in servers:
                raise Violation("invariant", f"{self._host} was given no server for storage root {replica}")
            await read_remote_ranges(self._network, servers[replica], replica, chunk.file, [(0, 1)])
        if world.draw_fault("hung read"):
            await asyncio.sleep(min(job.options.chunk_timeout, world.faults_end_at - world.kernel.now))
            raise ReadError("the read timed out")
        is_corrupt = (chunk.file.name, replica) in world.scenario.corrupt_replicas
        if is_corrupt or world.has_condition("root outage", replica) or world.draw_fault("event read error"):
            await asyncio.sleep(0.01)
            raise ReadError(f"cannot read {chunk.file.name} from {replica}")
