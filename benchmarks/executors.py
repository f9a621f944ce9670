"""Costs of the executor pool, and the gain of each allocator setting: python -m benchmarks.executors DIRECTORY"""

import argparse
import statistics
import tempfile
import time
from contextlib import AsyncExitStack
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np
import uvloop

from benchmarks import workloads
from examples import adl_awkward
from livehist.events.files import describe_file
from livehist.executor import spawn
from livehist.model.chunks import ChunkPlan
from livehist.model.files import StorageRoot
from livehist.model.queries import Job, QueryOptions
from livehist.shipping.bundle import build_bundle
from livehist.system.hash_secret import get_hash_secret
from livehist.testing.generator import WIDE_FILLER_COUNT, generate_dataset
from livehist.worker.executors.pool import ExecutorPool

DEFAULT_TUNABLES = dict(spawn.ALLOCATOR_TUNABLES)
TUNABLES_BY_LABEL = {
    "stock glibc": {},
    "huge pages only": {"hugetlb": 1},
    "no trimming only": {name: value for name, value in DEFAULT_TUNABLES.items() if name != "hugetlb"},
    "default": DEFAULT_TUNABLES,
}


class Node:
    def __init__(self, root, stack):
        self.artifacts = {}
        self.pool = ExecutorPool(
            self.fetch_artifacts,
            node_name="node",
            template_hash_secret=get_hash_secret(),
            slot_count=1,
            storage_roots=[root],
            network=None,
            scratch_directory=stack.enter_context(tempfile.TemporaryDirectory()),
            hidden_paths=[],
            memory_limit_bytes=8 << 30,
        )
        stack.push_async_callback(self.pool.close)

    async def fetch_artifacts(self, digests):
        return {digest: self.artifacts[digest] for digest in digests}

    def build_job(self, analysis, user="user"):
        code, artifacts = build_bundle(analysis)
        self.artifacts |= artifacts
        return Job("job", "query", user, code, QueryOptions(), {})

    async def time_packet(self, job, chunks):
        start = time.perf_counter()
        result = await self.pool.execute_run(job, chunks, {})
        seconds = time.perf_counter() - start
        assert not result.failures and len(result.partial.coverage) == len(chunks), result.failures
        self.partial = result.partial
        return seconds


def plan_chunks(root, name, **options):
    names = generate_dataset({root.name: root.location}, name, **options)
    files = [describe_file(f"{root.location}/{name}", name, "Events", root.index_directory) for name in names]
    return ChunkPlan({name: [msgspec.structs.replace(file, replicas=(root.name,)) for file in files]}).chunks


def report_times(label, times):
    print(f"{label:48} {statistics.median(times) * 1e3:8.2f} ms ({min(times) * 1e3:.2f} to {max(times) * 1e3:.2f})")


async def measure_overheads(node, chunks):
    many_chunks = [msgspec.structs.replace(chunks[0], index=index, rank=index) for index in range(1000)]
    for label, analysis, packet, repeat_count in [
        ("packet of one empty chunk", len, chunks[:1], 500),
        ("packet of 1,000 empty chunks", lambda events: 1, many_chunks, 5),
        ("packet with a 20 MB array", lambda events: np.arange(2.5e6), chunks[:1], 9),
    ]:
        job = node.build_job(analysis)
        report_times(label, [await node.time_packet(job, packet) for _ in range(repeat_count + 1)][1:])
    jobs = [node.build_job(workloads.process_light, user=f"user{index}") for index in range(7)]
    for label in ("first", "second"):
        report_times(f"{label} light chunk of an executor", [await node.time_packet(job, chunks[:1]) for job in jobs])


async def compare_allocators(nodes, name, analysis, chunks):
    times = {label: [] for label in nodes}
    for _ in range(8):
        for label, node in nodes.items():
            times[label].append(await node.time_packet(node.build_job(analysis), chunks) / len(chunks))
    assert len({b"".join(node.partial.encode()) for node in nodes.values()}) == 1, "the results differ"
    for label in nodes:
        report_times(f"{name} per chunk, {label}", times[label][1:])


async def run_benchmarks(directory):
    root = StorageRoot("root", str(directory), str(directory / "index"))
    wide = plan_chunks(root, "wide", file_count=8, event_count=40_000, filler_count=WIDE_FILLER_COUNT)
    narrow = plan_chunks(root, "narrow", file_count=1, event_count=500_000)
    async with AsyncExitStack() as stack:
        nodes, start_times = {label: Node(root, stack) for label in TUNABLES_BY_LABEL}, []
        for label, node in nodes.items():
            start = time.perf_counter()
            with mock.patch.dict(spawn.ALLOCATOR_TUNABLES, TUNABLES_BY_LABEL[label], clear=True):
                await node.pool.start()
            start_times.append(time.perf_counter() - start)
        report_times("template start", start_times)
        await measure_overheads(nodes["default"], wide)
        await compare_allocators(nodes, "light, wide", workloads.process_light, wide)
        await compare_allocators(nodes, "typical, wide", workloads.process_typical, wide)
        await compare_allocators(nodes, "Q6, narrow", adl_awkward.process_q6, narrow)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="where 0.7 GB of generated files are written")
    uvloop.run(run_benchmarks(parser.parse_args().directory.resolve()))
