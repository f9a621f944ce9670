"""Combines small parts in an executor, which reads them like friends and writes the new file like any other."""

from msgspec.structs import replace

from livehist.errors import UnavailableError
from livehist.executor.protocol import FileLocation, RunPacket
from livehist.model.chunks import MAX_CHUNK_COUNT, Chunk
from livehist.model.derived import list_part_files
from livehist.model.derived_messages import CombineParts
from livehist.model.files import FileRecord, FriendPart
from livehist.worker.executors.pool import ExecutorPool

_CHUNK_INDEX = MAX_CHUNK_COUNT - 1  # The splits of the job's own chunks must not apply.
_RUN_ID = -1  # The scheduler does not know the run.


async def combine_parts(pool: ExecutorPool, request: CombineParts) -> FileRecord:
    first = request.parts[0]
    assert first.encoding is not None
    file = replace(first.file, friends=tuple(FriendPart("", part.file, 0) for part in request.parts))
    chunk = Chunk(_CHUNK_INDEX, first.rank, request.target.source, file, first.start, first.start + 1)
    job = replace(request.job, combination=(request.target, first.encoding))
    result = await pool.run_located_packet(RunPacket(job, [chunk], [FileLocation(file.name, None)]), run_id=_RUN_ID)
    files = list_part_files(result.partial.derived) if result.partial else []
    if [file.entry_count for file in files] != [sum(part.file.entry_count for part in request.parts)]:
        reason = result.failures[0].message if result.failures else result.printed_text
        raise UnavailableError(f"cannot combine {len(request.parts)} parts of {request.target.name!r}: {reason}")
    return files[0]
