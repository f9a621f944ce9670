"""What a new query costs a worker: taskset -c 0 python -m benchmarks.executor_start DIRECTORY"""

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


def process_with_pandas(events):
    import pandas

    return int(pandas.Series(events.MET_pt.to_numpy()).count())


ANALYSES = {
    "empty": len,
    "light": workloads.process_light,
    "typical": workloads.process_typical,
    "pandas": process_with_pandas,
    "compiled": adl_compiled.process_q5,
}
PAUSE_SECONDS_BY_LOAD = {"busy": 0.0, "idle": 0.3}
QUERY_COUNT = 15


def measure_cpu_seconds():
    """Include the templates, and their running and reaped executors."""
    processes = [psutil.Process(), *psutil.Process().children(recursive=True)]
    return sum(sum(process.cpu_times()[:4]) for process in processes)


async def measure_analysis(node, chunks, name):
    results = set()

    async def time_job(job):
        seconds = await node.time_packet(job, chunks)
        results.add(b"".join(node.partial.encode()))
        return seconds

    job = node.build_job(ANALYSES[name])
    report_times(f"{name}: first query of the worker", [await time_job(job)])
    report_times(f"{name}: warm executor", [await time_job(job) for _ in range(9)])
    for load, pause_seconds in PAUSE_SECONDS_BY_LOAD.items():
        jobs = [node.build_job(ANALYSES[name], f"{load}{index}") for index in range(QUERY_COUNT)]
        times, initial_cpu_seconds = [], measure_cpu_seconds()
        for job in jobs:
            node.pool.end_jobs([job.id])
            await asyncio.sleep(pause_seconds)
            times.append(await time_job(job))
        cpu_seconds = (measure_cpu_seconds() - initial_cpu_seconds) / QUERY_COUNT
        report_times(f"{name}: new query, {load}; CPU {cpu_seconds * 1e3:.0f} ms", times)
    assert len(results) == 1, "the results differ"


async def run_benchmarks(directory, names):
    root = StorageRoot("root", str(directory), str(directory / "index"))
    chunks = plan_chunks(root, "start", file_count=1, event_count=40_000)
    async with AsyncExitStack() as stack:
        node = Node(root, stack)
        await node.pool.start()
        for name in names:
            await measure_analysis(node, chunks, name)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="where one generated file is written")
    parser.add_argument("--analyses", nargs="+", choices=list(ANALYSES), default=list(ANALYSES))
    arguments = parser.parse_args()
    uvloop.run(run_benchmarks(arguments.directory.resolve(), arguments.analyses))
