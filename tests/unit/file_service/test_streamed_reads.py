"""Reads whose bytes pass from one node's reader process to another's, over real connections."""

import asyncio
import contextlib
import os
from types import SimpleNamespace

import numpy as np
import psutil
import pytest
import uvloop
from msgspec.structs import replace

from livehist.deploy.certificates import CertificateAuthority
from livehist.errors import ReadError
from livehist.events import streaming
from livehist.events.files import describe_file
from livehist.events.sources import open_source
from livehist.file_service import read_queue
from livehist.file_service.reader_pool import ReaderPool
from livehist.file_service.service import FileService
from livehist.model.credentials import Requester
from livehist.model.files import StorageRoot
from livehist.scheduling.transfer_cost import ReadTimes
from livehist.tasks import cancel_tasks
from livehist.testing.generator import write_file
from livehist.transport.credentials import Credentials, TlsFiles, load_node_credentials
from livehist.transport.handover import RECORD_BYTES
from livehist.transport.tcp import TcpNetwork
from livehist.worker.reads import replicas
from livehist.worker.reads.replicas import ServedReplica
from livehist.worker.reads.served_roots import ServedRoot
from livehist.worker.reads.shared_reads import Destination, SharedBuffer


@pytest.fixture
def sample(tmp_path):
    write_file(path := tmp_path / "disk/a.root", seed=1, file_index=0, event_count=30_000)
    root = StorageRoot("disk", str(path.parent), str(tmp_path / "index"))
    file = replace(describe_file(str(path), path.name, "Events", root.index_directory), replicas=("disk",))
    assert file.size > 2 * RECORD_BYTES
    return SimpleNamespace(path=path, root=root, file=file, content=path.read_bytes())


@contextlib.asynccontextmanager
async def serve_replica(sample, uses_tls=True):
    directory = sample.path.parents[1]
    tls_files = TlsFiles(*(str(directory / name) for name in ("ca.pem", "node.pem", "node.key")))
    CertificateAuthority(directory / "authority.pem").issue_certificate("node", ["127.0.0.1"], directory, tls_files)
    network = TcpNetwork(load_node_credentials(tls_files) if uses_tls else Credentials(cluster_secret="secret"))
    with contextlib.closing(FileService([sample.root], 1)) as service, contextlib.closing(ReaderPool(1)) as readers:
        address, root = await network.listen("127.0.0.1:0", service), ServedRoot("disk", network, 8)
        try:
            yield ServedReplica(0.0, sample.file, root, address, sample.file, Requester(), 1.0, ReadTimes(), readers)
        finally:
            await network.close()


async def copy_ranges(replica, ranges):
    buffer = SharedBuffer()
    await replica.copy_ranges(np.array(ranges, np.int64).tobytes(), Destination(buffer, 7))
    return os.pread(buffer.file.fileno(), sum(size for _, size in ranges), 7)


def join_ranges(content, ranges):
    return b"".join(content[offset : offset + size] for offset, size in ranges)


def list_cases(size):
    return [[(0, 1)], [(3, RECORD_BYTES)], [(0, size)] * 3, [(4000, RECORD_BYTES + 1), (1, 4), (9, 0), (size - 5, 5)]]


@pytest.mark.parametrize("uses_tls", [False, True])
def test_extents_arrive_and_an_error_leaves_the_connection_usable(sample, uses_tls):
    async def read_file():
        async with serve_replica(sample, uses_tls) as replica:
            for ranges in list_cases(size := sample.file.size):
                assert await copy_ranges(replica, ranges) == join_ranges(sample.content, ranges)
                with pytest.raises(ReadError, match="exceed its size"):
                    await copy_ranges(replica, [*ranges, (size, 1)])
                assert await replica.read_ranges([(0, 4)]) == b"root"
            sample.path.unlink()
            with pytest.raises(ReadError, match="cannot open"):
                await copy_ranges(replica, [(0, 4)])

    uvloop.run(read_file())


def test_waiting_reads_are_all_served(sample, monkeypatch):
    async def read_file():
        async with serve_replica(sample) as replica:
            reads = [copy_ranges(replica, [(0, sample.file.size)]) for _ in range(8)]
            reads += [replica.read_ranges([(0, sample.file.size)]) for _ in range(8)]
            assert await asyncio.gather(*reads) == [sample.content] * 16

    monkeypatch.setattr(read_queue, "MAX_BYTES_IN_FLIGHT", 1)
    uvloop.run(read_file())


def test_touched_file_is_served_and_a_modified_one_is_not(sample):
    async def read_file():
        async with serve_replica(sample) as replica:
            for _ in range(2):
                assert await copy_ranges(replica, [(0, sample.file.size)]) == sample.content
                sample.path.touch()
            sample.path.write_bytes(sample.content[:-1] + b"x")
            with pytest.raises(ReadError, match="changed after registration"):
                await copy_ranges(replica, [(0, 4)])

    uvloop.run(read_file())


@pytest.mark.parametrize("is_sender", [False, True])
def test_killed_reader_fails_its_transfer_and_is_replaced(sample, is_sender):
    async def read_file():
        other_children = set(psutil.Process().children())
        async with serve_replica(sample) as replica:
            await copy_ranges(replica, [(0, 4)])
            receiving_server = replica.readers.fork_client.start_server()[0].pid
            servers = set(psutil.Process().children()) - other_children
            (reader,) = next(item for item in servers if (item.pid != receiving_server) == is_sender).children()
            reader.suspend()
            while reader.status() != psutil.STATUS_STOPPED:
                await asyncio.sleep(0.01)
            read = asyncio.create_task(copy_ranges(replica, [(0, sample.file.size)]))
            while not (replica.readers._readers[0].call_count or read.done()):
                await asyncio.sleep(0.01)
            reader.kill()
            with pytest.raises(ReadError, match=r"cannot read a\.root"):
                await read
            assert await copy_ranges(replica, [(0, sample.file.size)]) == sample.content

    uvloop.run(read_file())


def test_cancelled_read_kills_a_reader_that_could_still_write(sample, monkeypatch):
    async def read_file():
        async with serve_replica(sample) as replica:
            await copy_ranges(replica, [(0, 4)])
            (reader,) = psutil.Process(replica.readers.fork_client.start_server()[0].pid).children()
            reader.suspend()
            while reader.status() != psutil.STATUS_STOPPED:
                await asyncio.sleep(0.01)
            reads = [asyncio.create_task(copy_ranges(replica, [(0, 4)])) for _ in range(2)]
            while replica.readers._readers[0].call_count < 2:
                await asyncio.sleep(0.01)
            await cancel_tasks(reads[:1])
            while reader.is_running():
                await asyncio.sleep(0.01)
            await asyncio.gather(*reads, return_exceptions=True)
            assert await copy_ranges(replica, [(0, 4)]) == b"root"

    monkeypatch.setattr(replicas, "READER_STOP_TIMEOUT", 0.01)
    uvloop.run(asyncio.wait_for(read_file(), 120))


@pytest.mark.parametrize("is_admitted", [False, True])
def test_parts_have_one_size_with_and_without_the_page_cache(sample, monkeypatch, is_admitted):
    monkeypatch.setattr(streaming, "MIN_DENSE_RANGE_BYTES", 0)
    monkeypatch.setattr(streaming.PageCacheShare, "admit_read", lambda *_: is_admitted)
    with contextlib.closing(open_source(str(sample.path), sample.file, sample.root.index_directory)) as source:
        for ranges in list_cases(sample.file.size):
            *parts, rest = streaming.stream_ranges(source, ranges, 5000, "job")
            assert b"".join([*parts, rest]) == join_ranges(sample.content, ranges)
            assert {len(part) for part in parts} <= {5000} and len(rest) < 5000
