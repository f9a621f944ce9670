"""A split chunk whose derived files cannot be stored is a startup error, as a whole one is."""

import asyncio

from livehist.worker.executors.bisection import run_with_bisection
from livehist.worker.executors.interface import RunResult
from tests.unit.scheduling_fakes import build_job


def test_split_chunk_that_cannot_be_stored_counts_as_no_attempt():
    async def fail_to_store(*_):
        return RunResult(printed_text="cannot store a derived file\n")

    chunk = build_job("a")[1].chunks[0]
    result = asyncio.run(run_with_bisection([chunk], {chunk.index: (chunk.start + 1,)}, fail_to_store))
    assert (result.usage.chunk_count, result.printed_text) == (0, "cannot store a derived file\n")
