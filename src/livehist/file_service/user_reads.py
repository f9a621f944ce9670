"""Serves another node's read of a storage root with `credentials = "user"`, through a reader of that user."""

from livehist.events.index.block_ranges import (
    BlockRange,
    check_request_size,
    list_byte_ranges,
    pack_buffers,
    split_content,
)
from livehist.events.listing import join_location
from livehist.executor.file_reader import OpenFile, ReadFileIndex, ReadFileRanges
from livehist.executor.protocol import FileLocation
from livehist.file_service.index_requests import IndexRequests
from livehist.file_service.user_processes import UserSession
from livehist.model.catalog_messages import ReadBlocks, ReadIndex, ReadRanges
from livehist.model.codec import Buffer, decode
from livehist.model.files import StorageRoot


async def serve_user_read(
    session: UserSession,
    index_requests: IndexRequests,
    root: StorageRoot,
    message: ReadRanges | ReadBlocks | ReadIndex,
    payload: Buffer,
) -> list[Buffer]:
    """Return the parts of the response's payload. Nothing comes from the column cache."""
    file = message.file
    location = FileLocation(join_location(root.location, file.name), root.index_directory)
    opening = OpenFile(message.requester.scope, location, file)

    async def read_ranges(ranges: list[tuple[int, int]]) -> list[Buffer]:
        check_request_size(ranges)
        return await session.call_reader(ReadFileRanges(opening, ranges), affinity=file.name)

    if isinstance(message, ReadRanges):
        return await read_ranges(decode(payload, list[tuple[int, int]]))
    if isinstance(message, ReadBlocks):
        block_ranges = decode(payload, list[BlockRange])
        (content,) = await read_ranges(list_byte_ranges(block_ranges))
        return pack_buffers(split_content(content, (item.byte_count for item in block_ranges)))
    if not (buffers := await session.call_reader(ReadFileIndex(opening), affinity=file.name))[0]:
        await index_requests.request_index(root, file, session)
        buffers = await session.call_reader(ReadFileIndex(opening), affinity=file.name)
    return pack_buffers(buffers)
