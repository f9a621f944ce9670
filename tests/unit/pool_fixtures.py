"""An `ExecutorPool` with real processes."""

import asyncio
import socket
import time
from contextlib import contextmanager, suppress

import msgspec
import numpy as np
import psutil
import uproot
import uvloop

from livehist.errors import UnavailableError
from livehist.events.cache.column_cache import ColumnCache
from livehist.events.files import describe_file
from livehist.file_service.service import FileService
from livehist.model.chunks import Chunk
from livehist.model.files import StorageRoot
from livehist.model.queries import Job, QueryOptions
from livehist.shipping.bundle import build_bundle
from livehist.system.hash_secret import get_hash_secret
from livehist.tasks import run_all
from livehist.transport.handover import Handover, Transfer
from livehist.transport.interface import Request, Response
from livehist.worker.executors.pool import ExecutorPool

MEMORY_LIMIT_BYTES = 512 << 20
MAX_IDLE_COUNT = 4


class ServiceNetwork:
    """Routes every call to one file service. An external payload crosses a pair of sockets."""

    def __init__(self, service):
        self.service = service
        self.fault = None
        self.call_count = 0

    async def call(self, address, message, payload=(), *, timeout, receive_externally=None):
        self.call_count += 1
        if self.fault is not None:
            await self.fault()
        reply = await self.service.handle_request(Request(message, b"".join(payload), None))
        reply = await reply.deferred if reply.deferred else reply
        if reply.external is not None:
            transfer, (sender, receiver) = Transfer(reply.external.byte_count, bytes(32), timeout), socket.socketpair()
            with sender, receiver:
                sending = reply.external.send(Handover(sender, transfer))
                if error := (await run_all([sending, receive_externally(Handover(receiver, transfer))]))[0]:
                    raise error
        return Response(reply.message, bytearray().join(reply.payload))


class Node:
    """A pool with one file of 4 chunks of 10 events, readable as the roots "local" and "remote"."""

    def __init__(self, directory, runner, **pool_arguments):
        self.directory, self.runner, self.artifacts = directory, runner, {}
        for name in ("data", "state"):
            (directory / name).mkdir()
        (directory / "state/key").write_text("secret")
        root = StorageRoot("local", str(directory / "data"), str(directory / "state/index"))
        with uproot.recreate(directory / "data/a.root") as file:
            tree = file.mktree("Events", {"x": np.int64, "y": np.int64})
            for values in np.arange(40).reshape(4, 10):
                tree.extend({"x": values, "y": 2 * values})
        self.file = describe_file(str(directory / "data/a.root"), "a.root", "Events", root.index_directory)
        self.network = ServiceNetwork(FileService([msgspec.structs.replace(root, name="remote")], 1))
        self.pool = ExecutorPool(
            self.fetch_artifacts,
            node_name="node",
            template_hash_secret=get_hash_secret(),
            slot_count=1,
            storage_roots=[root],
            network=self.network,
            column_cache=ColumnCache(slot_count=0),  # It keeps nothing, so injected faults affect every read.
            scratch_directory=directory / "state/scratch",
            hidden_paths=[str(directory / "state")],
            memory_limit_bytes=MEMORY_LIMIT_BYTES,
            execution_log=directory / "state/execution.jsonl",
            idle_executors_per_slot=MAX_IDLE_COUNT,
            **pool_arguments,
        )

    async def fetch_artifacts(self, digests):
        if not self.artifacts.keys() >= set(digests):
            raise UnavailableError("the sub-master is down")
        return {digest: self.artifacts[digest] for digest in digests}

    def build_job(self, analysis, user="alice", job_id="job", **options):
        code, artifacts = build_bundle(analysis)
        self.artifacts |= artifacts
        return Job(job_id, "query", user, code, QueryOptions(**options), {"dy": {"year": 2018}})

    def build_chunks(self, replica="local"):
        file = msgspec.structs.replace(self.file, replicas=(replica,))
        return [Chunk(index, index, "dy", file, 10 * index, 10 * index + 10) for index in range(4)]

    def run_job(self, job, replica="local"):
        return self.runner.run(self.pool.execute_run(job, self.build_chunks(replica), {"remote": "peer"}))

    def run_analysis(self, analysis, replica="local", **arguments):
        return self.run_job(self.build_job(analysis, **arguments), replica)

    def compute_outputs(self, analysis, **arguments):
        result = self.run_analysis(analysis, **arguments)
        assert result.failures == []
        return result.partial.outputs.to_user()


@contextmanager
def start_node(directory, **pool_arguments):
    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        node = Node(directory, runner, **pool_arguments)
        runner.run(node.pool.start())
        yield node
        runner.run(node.pool.close())
        node.network.service.close()


def wait_until_exited(pid):
    deadline = time.monotonic() + 30
    with suppress(psutil.NoSuchProcess):
        while psutil.Process(pid).status() != psutil.STATUS_ZOMBIE:
            assert time.monotonic() < deadline, f"process {pid} is still running"
            time.sleep(0.01)
