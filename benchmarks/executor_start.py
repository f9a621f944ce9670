"""What a new or resumed executor adds to a chunk: taskset -c 0 python -m benchmarks.executor_start DIRECTORY"""

import argparse
import asyncio
from contextlib import AsyncExitStack
from pathlib import Path

import psutil
import uvloop

from benchmarks import workloads
from benchmarks.executors import Node, plan_chunks, report_times
from examples import adl_compiled
from livehist.model.files import StorageRoot

ANALYSES = {
    "light": workloads.process_light,
    "typical": workloads.process_typical,
    "heavy": workloads.HeavyAnalysis(2),
    "compiled": adl_compiled.process_q5,
}
PAUSE_SECONDS = 2.5
USER_COUNT = 40


async def measure_analysis(root, chunks, name):
    results = set()

    async def time_user(index, pause_seconds=0):
        await asyncio.sleep(pause_seconds)
        seconds = await node.time_packet(jobs[index], chunks)
        results.add(b"".join(node.partial.encode()))
        return seconds

    async with AsyncExitStack() as stack:
        node = Node(root, stack)
        jobs = [node.build_job(ANALYSES[name], f"user{index}") for index in range(USER_COUNT)]
        await node.pool.start()
        report_times(f"{name}: first chunk of the worker", [await time_user(0)])
        report_times(f"{name}: warm executor", [await time_user(0) for _ in range(9)])
        report_times(f"{name}: new user, idle worker", [await time_user(index, PAUSE_SECONDS) for index in (1, 2, 3)])
        report_times(f"{name}: new user, busy worker", [await time_user(index) for index in range(4, USER_COUNT)])
        report_times(f"{name}: {USER_COUNT} users in turn", [await time_user(index) for index in range(USER_COUNT)])
        report_times(f"{name}: 2 users in turn", [await time_user(index % 2) for index in range(20)])
        memory_bytes = sum(child.memory_full_info().pss for child in psutil.Process().children(recursive=True))
        print(f"{name}: the template and the executors hold {memory_bytes / 1e6:.0f} MB")
    assert len(results) == 1, "the results differ"


async def run_benchmarks(directory, names):
    root = StorageRoot("root", str(directory), str(directory / "index"))
    chunks = plan_chunks(root, "start", file_count=1, event_count=40_000)
    for name in names:
        await measure_analysis(root, chunks, name)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="where one generated file is written")
    parser.add_argument("--analyses", nargs="+", choices=list(ANALYSES), default=list(ANALYSES))
    arguments = parser.parse_args()
    uvloop.run(run_benchmarks(arguments.directory.resolve(), arguments.analyses))
