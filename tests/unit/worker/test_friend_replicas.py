"""The choice of a friend's replica after a chunk has failed."""

import asyncio
from types import SimpleNamespace

from livehist.errors import ReadError
from livehist.executor.protocol import ReadRemote, RunSpec
from livehist.model.chunks import Chunk
from livehist.model.failures import build_read_failure
from livehist.model.files import FileRecord, FriendPart
from livehist.worker.reads.friends import FriendReader
from tests.unit.scheduling_fakes import build_job


def test_each_replica_is_tried_in_turn_after_checksum_errors():
    async def return_replica(spec, servers, request):
        return spec.chunks[0].file.replicas[0]

    async def locate_roots(roots):
        return {root: [root] for root in roots or ["near"]}

    friend = FileRecord("friend.root", "Events", 1, 10, b"", (0, 10), ("far", "near", "own"))
    file = FileRecord("main.root", "Events", 1, 10, b"", (0, 10), ("own",), friends=(FriendPart("friend", friend, 0),))
    spec = RunSpec(build_job("ab")[0], [chunk := Chunk(0, 0, "data", file, 0, 10)], [None])
    reads = SimpleNamespace(locate_file=lambda *_: None, serve_read=return_replica)
    reader, replicas = FriendReader(reads, {"own"}, SimpleNamespace(locate_roots=locate_roots)), []
    for has_failed in (False, True, True, True, True):
        replicas.append(asyncio.run(reader.serve_read(spec, ReadRemote(0, friend_index=0))))
        reader.record_failures(spec, [build_read_failure(chunk, "incorrect checksum")] * has_failed)
    assert replicas == ["own", "own", "near", "far", "own"]


def test_friend_is_read_through_the_submaster_if_workers_lack_its_mount():
    async def read_at_submaster(spec, servers, request):
        if servers != {"own": "submaster"}:
            raise ReadError("no such file")
        return "content"

    async def locate_roots(roots):
        return {"own": ["worker"]}

    friend = FileRecord("friend.root", "Events", 1, 10, b"", (0, 10), ("own",))
    file = FileRecord("main.root", "Events", 1, 10, b"", (0, 10), ("far",), friends=(FriendPart("friend", friend, 0),))
    spec = RunSpec(build_job("ab")[0], [Chunk(0, 0, "data", file, 0, 10)], [None])
    reads = SimpleNamespace(locate_file=lambda *_: None, serve_read=read_at_submaster)
    directory = SimpleNamespace(locate_roots=locate_roots, get_parent_address=lambda: "submaster")
    assert (
        asyncio.run(FriendReader(reads, {"own"}, directory).serve_read(spec, ReadRemote(0, friend_index=0)))
        == "content"
    )
