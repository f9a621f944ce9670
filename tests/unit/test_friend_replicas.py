"""The choice of a friend's replica after a chunk has failed."""

import asyncio
from types import SimpleNamespace

from livehist.executor.failures import build_read_failure
from livehist.executor.protocol import ReadRemote, RunSpec
from livehist.model.chunks import Chunk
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
        replicas.append(asyncio.run(reader.serve_read(spec, {}, ReadRemote(0, friend_index=0))))
        reader.record_failures(spec, [build_read_failure(chunk, "incorrect checksum")] * has_failed)
    assert replicas == ["own", "own", "near", "far", "own"]


def test_friend_is_read_through_the_server_that_replaces_its_mount():
    async def return_servers(spec, servers, request):
        return servers

    friend = FileRecord("friend.root", "Events", 1, 10, b"", (0, 10), ("own",))
    file = FileRecord("main.root", "Events", 1, 10, b"", (0, 10), ("own",), friends=(FriendPart("friend", friend, 0),))
    spec = RunSpec(build_job("ab")[0], [Chunk(0, 0, "data", file, 0, 10)], [None])
    reader = FriendReader(SimpleNamespace(locate_file=lambda *_: None, serve_read=return_servers), {"own"}, object())
    assert asyncio.run(reader.serve_read(spec, {"own": "site"}, ReadRemote(0, friend_index=0))) == {"own": "site"}
