"""The parts of a combination are read ahead of its executor."""

import asyncio
from types import SimpleNamespace

import pytest

from livehist.errors import ReadError
from livehist.executor.protocol import ReadRemote
from livehist.model.derived import DerivedPart
from livehist.model.files import FileRecord
from livehist.worker.derived.part_reads import READ_AHEAD_PART_COUNT, PartReads

PART_COUNT, PART_BYTES = 30, 1000


def create_reads(read_friend, parts_per_writer=PART_COUNT):
    roots = (str(index // parts_per_writer) for index in range(PART_COUNT))
    files = (FileRecord(str(index), "Events", PART_BYTES, 10, b"", (), (root,)) for index, root in enumerate(roots))
    parts = tuple(DerivedPart(file, 0, 0, b"") for file in files)
    return PartReads(SimpleNamespace(job=SimpleNamespace(combination=(None, parts))), read_friend)


def test_each_request_is_sent_once_and_within_the_window():
    requests = []

    async def read_friend(_, request):
        requests.append(request)
        return [request]

    async def read_parts():
        reads = create_reads(read_friend)
        for index in range(PART_COUNT):
            for request in (ReadRemote(0, [(0, PART_BYTES)], friend_index=index), ReadRemote(0, friend_index=index)):
                assert await reads.serve_read(request) == [request]
                await asyncio.sleep(0)
            assert len(requests) == 2 * min(PART_COUNT, index + READ_AHEAD_PART_COUNT)

    asyncio.run(read_parts())


def test_error_reaches_only_the_request_for_its_part():
    async def read_friend(_, request):
        if request.friend_index == 1:
            raise ReadError("no replica is reachable")
        return [b"index"]

    async def read_parts():
        reads = create_reads(read_friend)
        assert await reads.serve_read(ReadRemote(0, friend_index=0)) == [b"index"]
        with pytest.raises(ReadError):
            await reads.serve_read(ReadRemote(0, friend_index=1))

    asyncio.run(read_parts())


def test_first_part_of_each_writer_is_requested_at_once():
    async def read_friend(_, request):
        indexes.add(request.friend_index)
        return [b"index"]

    indexes, reads = set(), create_reads(read_friend, parts_per_writer=10)
    asyncio.run(reads.serve_read(ReadRemote(0, friend_index=0)))
    assert indexes == {*range(READ_AHEAD_PART_COUNT), 20}
