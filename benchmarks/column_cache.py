"""Time to read 18 columns of NanoAOD without the column cache, and in three queries with it, all on one core.

A small query fills the cache at the first read, and a large one at the second. The third read is a hit in both cases.

python -m benchmarks.column_cache FILE FILE...

`livehist.testing.nanoaod.write_nanoaod` writes such files. Files and cache entries are in the page cache.
"""

import asyncio
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

import awkward as ak
import numpy as np
import uvloop
import xxhash
from msgspec.structs import replace

from benchmarks.single_worker import build_job, start_pool
from livehist.deploy.allocator import configure_allocator
from livehist.events.cache.column_cache import ColumnCache
from livehist.events.files import describe_file
from livehist.model.chunks import ChunkPlan
from livehist.model.files import StorageRoot

FIELDS = {
    "Jet": "pt eta phi mass jetId btagCSVV2",
    "Electron": "pt eta cutBased sip3d",
    "Muon": "pt eta tightId sip3d pfRelIso04_all",
}
NAMES = [
    name for key, fields in FIELDS.items() for name in (f"n{key}", *(f"{key}_{field}" for field in fields.split()))
]
REPEAT_COUNT = 5
EDIT_SECONDS = 0.5  # Between queries. The last executor exits, and the next one is forked.


def read_columns(events):
    start_time = time.perf_counter()
    columns = [events[name] for name in NAMES]
    seconds = time.perf_counter() - start_time
    buffers = (buffer for column in columns for buffer in ak.to_buffers(column)[2].values())
    return {
        "milliseconds": [1e3 * seconds],
        "checksum": sum(map(xxhash.xxh3_64_intdigest, map(np.ascontiguousarray, buffers))),
    }


async def compare_cases(directory, paths):
    root = StorageRoot("local", str(directory / "data"), str(directory / "index"))
    cache = ColumnCache(0, directory / "columns", 10 << 30)  # Without its memory, every hit is read from a file.
    times_by_case, checksums = {}, set()
    async with (
        start_pool(directory / "plain", [root]) as plain_pool,
        start_pool(directory / "cached", [root], column_cache=cache) as cached_pool,
    ):
        pool_by_case = {"no cache": plain_pool} | dict.fromkeys(["read 1", "read 2", "read 3"], cached_pool)
        for repeat in range(REPEAT_COUNT):
            files = []
            for index, path in enumerate(paths):  # A new name makes each repeat start with a miss.
                (link := Path(root.location, f"{repeat}-{index}.root")).symlink_to(path.resolve())
                record = describe_file(str(link), link.name, "Events", root.index_directory)
                files.append(replace(record, replicas=(root.name,)))
            chunks = ChunkPlan({"data": files}).chunks
            for case, pool in pool_by_case.items():
                start_times = np.array([time.process_time(), time.thread_time()])
                result = await pool.execute_run(build_job(read_columns), chunks, {})
                daemon_seconds = [time.process_time(), time.thread_time()] - start_times
                await pool._reads.idle_queue.wait_until_empty()
                await asyncio.sleep(EDIT_SECONDS)
                assert not result.failures, result.failures
                outputs, usage = result.partial.outputs.to_user(), result.usage
                checksums.add(outputs["checksum"])
                times, slot_seconds = outputs["milliseconds"], usage.slot_seconds - usage.startup_seconds
                row = (
                    times[0],
                    statistics.mean(times[1:]),
                    *(np.array([slot_seconds, *daemon_seconds]) * 1e3 / len(chunks)),
                )
                times_by_case.setdefault(case, []).append(row)
    cache.close()
    assert len(checksums) == 1
    for case, rows in times_by_case.items():
        first, later, slot, daemon, event_loop = (
            f"{statistics.median(times):.1f} ({min(times):.1f} to {max(times):.1f})" for times in np.transpose(rows)
        )
        print(f"{case}: first chunk {first}, later chunks {later}, slot time per chunk {slot} ms")
        print(f"  daemon CPU time per chunk {daemon}, of which in its event loop {event_loop} ms")
    cache_bytes = sum(512 * path.stat().st_blocks for path in (directory / "columns").iterdir()) / REPEAT_COUNT
    print(f"cache {cache_bytes / 1e6:.1f} MB, baskets {usage.node_bytes / 1e6:.1f} MB")


def main():
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    configure_allocator()
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "data").mkdir()
        uvloop.run(compare_cases(Path(directory), list(map(Path, sys.argv[1:])) or sys.exit(__doc__)))


if __name__ == "__main__":
    main()
