"""What a publication asks of a worker's executors: to combine small parts, or to recompute lost ones."""

import itertools

from msgspec.structs import replace

from livehist.errors import UnavailableError
from livehist.executor.protocol import FileLocation, RunSpec
from livehist.model.chunks import Chunk
from livehist.model.derived import PartsByTarget, list_part_files
from livehist.model.derived_messages import CombineParts, ExecutorRequest, RecomputeChunk
from livehist.model.files import FriendPart, is_url
from livehist.model.plan_rows import MAX_CHUNK_COUNT
from livehist.model.queries import FailureKind
from livehist.worker.executors.interface import RunResult
from livehist.worker.executors.pool import ExecutorPool
from livehist.worker.root_directory import RootDirectory

_CHUNK_INDEX = MAX_CHUNK_COUNT - 1  # The splits of the job's own chunks must not apply.
_run_ids = itertools.count(-1, -1)  # The scheduler does not know these runs.


def _describe_failure(result: RunResult) -> str:
    if result.failures:
        return result.failures[0].message
    return result.printed_text or "the executor has not started the call, as after the expiry of the worker's lease"


async def write_parts(pool: ExecutorPool, directory: RootDirectory, request: ExecutorRequest) -> PartsByTarget | None:
    if isinstance(request, RecomputeChunk):
        return await _recompute_chunk(pool, directory, request)
    async with directory.pin_roots(tuple(sorted({root for part in request.parts for root in part.file.replicas}))):
        return await combine_parts(pool, request)


async def combine_parts(pool: ExecutorPool, request: CombineParts) -> PartsByTarget:
    """The executor reads the parts like friends, and writes the new file like any other, if it differs."""
    first = request.parts[0]
    file = replace(first.file, friends=tuple(FriendPart("", part.file, 0) for part in request.parts))
    chunk = Chunk(_CHUNK_INDEX, first.rank, request.target.source, file, first.start, first.start + 1)
    job = replace(request.job, combination=(request.target, request.parts))
    result = await pool.execute_located_run(
        RunSpec(job, [chunk], [FileLocation(file.name, None)]), run_id=next(_run_ids)
    )
    parts = result.partial.derived if result.partial else {}
    row_counts = [file.entry_count for file in list_part_files(parts)]
    if not parts or row_counts not in ([], [sum(part.file.entry_count for part in request.parts)]):
        reason = _describe_failure(result)
        if result.failures and result.failures[0].kind is FailureKind.READ:
            # The prefix names the first part and its replica, whichever part has failed.
            reason = reason.split(f"entries [{chunk.start}, {chunk.stop}): ", 1)[-1]
        raise UnavailableError(f"cannot combine {len(request.parts)} parts of {request.target.name!r}: {reason}")
    return parts


async def _recompute_chunk(
    pool: ExecutorPool, directory: RootDirectory, request: RecomputeChunk
) -> PartsByTarget | None:
    """The chunk's other outputs are saved already, so they are discarded."""
    job, chunk, reason = request.job, request.chunk, "no replica is reachable"
    servers = {root: addresses[0] for root, addresses in (await directory.locate_roots(chunk.file.replicas)).items()}
    pool.set_splits(job.id, {chunk.index: request.splits} if request.splits else {})
    for replica in chunk.file.replicas:
        if replica in servers or is_url(replica):
            chunks = [chunk.restrict_replicas((replica,))]
            result = await pool.execute_run(job, chunks, servers, next(_run_ids), may_divide=False)
            if result.partial is not None:
                return result.partial.derived
            if request.may_raise and any(failure.kind is not FailureKind.READ for failure in result.failures):
                return None
            reason = _describe_failure(result)
    raise UnavailableError(f"cannot process {chunk.file.name}: {reason}")
