"""In-memory `Executors` and file service. They report failures as `ExecutorPool` does."""

import asyncio
import math
from collections import deque

from pyroaring import BitMap

from livehist.errors import LivehistError, OutputError, ReadError
from livehist.file_service.remote import read_remote_ranges
from livehist.model.files import is_url
from livehist.model.queries import ChunkFailure, FailureKind
from livehist.outputs.partial import Partial
from livehist.transport.interface import Reply
from livehist.worker.executors.interface import PacketResult
from tests.simulation.analysis import analyze_chunk
from tests.simulation.kernel import Violation

SLOW_WORKER_FACTOR = 20
STARTUP_RETRY_SECONDS = 0.5
BYTES_READ_PER_CHUNK = 1_000_000


class SimulatedFileService:
    def __init__(self, host):
        self.root_names = host.root_names

    async def handle_request(self, request):
        if request.message.root not in self.root_names:
            raise Violation("invariant", f"a read of {request.message.root} went to a node with {self.root_names}")
        return Reply(payload=[b"\0"])


class SimulatedExecutors:
    def __init__(self, world, host, network, checker, fetch_artifacts):
        self._world = world
        self._host = host
        self._process = host.process
        self._network = network
        self._checker = checker
        self._fetch_artifacts = fetch_artifacts
        self._lease_deadline = math.inf
        self._fetched_digests = set()
        self._unstarted_by_packet = {}

    def set_lease_deadline(self, deadline):
        self._lease_deadline = deadline

    def shorten_packet(self):
        unstarted = max(self._unstarted_by_packet.values(), key=len, default=[])
        while len(unstarted) > 1:
            unstarted.pop()

    def list_job_ids(self):
        return []

    def end_jobs(self, job_ids):
        pass

    def release_chunks(self, job_id, chunks):
        candidates = (
            unstarted
            for (packet_job_id, _), unstarted in self._unstarted_by_packet.items()
            if packet_job_id == job_id and unstarted and unstarted[0].index in chunks
        )
        unstarted = max(candidates, key=len, default=deque())
        released = BitMap(chunk.index for chunk in unstarted)
        # For every third chunk index, the executor has already passed its check of the limit.
        while len(unstarted) > (bool(unstarted) and unstarted[0].index % 3 == 0):
            unstarted.pop()
        return released

    async def run_packet(self, job, chunks, servers):
        unstarted = self._unstarted_by_packet[key := (job.id, object())] = deque(chunks)
        try:
            return await self._run_chunks(job, unstarted, servers)
        finally:
            del self._unstarted_by_packet[key]

    async def _run_chunks(self, job, unstarted, servers):
        started_at = self._process.time()
        try:
            await self._fetch_code(job)
        except (LivehistError, OSError) as error:
            await asyncio.sleep(STARTUP_RETRY_SECONDS)
            return PacketResult(printed_text=f"cannot start an executor: {error}\n")
        result, partial = PacketResult(), Partial()
        result.usage.startup_seconds = self._process.time() - started_at
        while unstarted:
            chunk = unstarted.popleft()
            if self._process.time() > self._lease_deadline:
                break
            self._checker.check_chunk_start(self._host, job, chunk)
            result.usage.chunk_count += 1
            if failure := await self._run_chunk(job, chunk, servers, partial):
                self._checker.record_failure(job, failure)
                if failure.kind is FailureKind.CRASH:
                    result.failures, partial = [], Partial()
                result.failures.append(failure)
                if failure.kind is not FailureKind.READ:
                    break
        result.partial = partial if partial.coverage else None
        result.usage.node_bytes = len(partial.coverage) * BYTES_READ_PER_CHUNK
        result.usage.slot_seconds = self._process.time() - started_at
        return result

    async def _fetch_code(self, job):
        digest, query = job.code.function_digest, self._world.scenario.queries[job.query_id]
        if self._host.name in query.unstartable_workers:
            raise OSError("no space for the code")
        if digest not in self._fetched_digests:
            if (await self._fetch_artifacts([digest]))[digest] != query.artifact:
                raise Violation("P4", f"{self._host} received the wrong code for job {job.id}")
            self._fetched_digests.add(digest)

    async def _run_chunk(self, job, chunk, servers, partial):
        world = self._world
        query, replica = world.scenario.queries[job.query_id], chunk.file.replicas[0]
        try:
            await self._read_chunk(job, chunk, replica, servers)
        except ReadError as error:
            return ChunkFailure(chunk.index, FailureKind.READ, str(error), replica)
        seconds = query.chunk_seconds[chunk.index]
        if world.has_condition("slow worker", self._host):
            seconds += min(seconds * SLOW_WORKER_FACTOR, world.faults_end_at - world.kernel.now)
        await asyncio.sleep(seconds)
        defect = query.defects.get(chunk.index)
        if defect == "crash" or world.draw_fault("executor crash"):
            return ChunkFailure(chunk.index, FailureKind.CRASH, "the executor crashed")
        if defect == "exception":
            return ChunkFailure(chunk.index, FailureKind.USER, "the analysis raised an exception")
        try:
            partial.outputs.add_user(analyze_chunk(query, chunk), chunk.rank)
        except OutputError as error:
            return ChunkFailure(chunk.index, FailureKind.USER, str(error))
        partial.coverage = partial.coverage | BitMap([chunk.index])
        return None

    async def _read_chunk(self, job, chunk, replica, servers):
        world = self._world
        if replica not in self._host.root_names and not is_url(replica):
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
