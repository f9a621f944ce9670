"""One slot against uproot or pyarrow, for each format, layout, protocol and emulated round-trip time.

Both sum the same columns of the same files. The peer opens each file and requests all columns in one call. livehist's
files are registered, its column cache is cold, and the start of its executor is not counted. "first" is a worker's
first query; "edited" follows another query of the same user. The servers' page cache is warm.
"""

import argparse
import asyncio
import contextlib
import itertools
import multiprocessing
import secrets
import shutil
import statistics
import tempfile
import time
import urllib.parse
from pathlib import Path

import awkward as ak
import fsspec
import numpy as np
import pyarrow.parquet
import uproot
import uvloop
from aiohttp import web
from msgspec.structs import replace

from benchmarks.single_worker import build_job, start_pool
from livehist.deploy.allocator import configure_allocator
from livehist.events.cache.column_cache import ColumnCache
from livehist.events.files import describe_file
from livehist.events.listing import join_location
from livehist.model.chunks import ChunkPlan
from livehist.model.files import StorageRoot
from livehist.testing.wan import WanEmulator
from livehist.worker.reads.prediction import ColumnPredictor
from tests.storage_servers import XrootdServer

FORMATS = ["ttree", "rntuple", "parquet"]
CLUSTER_COUNTS = [1, 20, 2000]
STORAGES = ["path", "http-0", "http-40", "root-0", "root-40"]  # The number is the round-trip time in ms.
NAMES = ["met", "weight", "jet_pt", "jet_eta"]
UNUSED_COLUMN_COUNT = 4
FILE_COUNT = 4  # Per query. They are one file, which both readers open anew each time.
MBIT_PER_SECOND = 10_000
CACHE_BYTES = 1 << 30


def sum_columns(events):
    return sum(int(np.asarray(ak.ravel(events[name])).view(np.uint32).sum()) for name in NAMES)


def write_file(path, file_format, cluster_count, event_count):
    generator = np.random.default_rng(1)
    counts, cluster_size = generator.poisson(3, event_count), event_count // cluster_count
    flat_names = [*NAMES[:2], *(f"unused_{index}" for index in range(UNUSED_COLUMN_COUNT))]
    columns = {name: generator.random(event_count, np.float32) for name in flat_names}
    columns |= {name: ak.unflatten(generator.random(counts.sum(), np.float32), counts) for name in NAMES[2:]}
    events = ak.Array(columns)
    if file_format == "parquet":
        ak.to_parquet(events, path, row_group_size=cluster_size, extensionarray=False)
        return
    with uproot.recreate(path, compression=uproot.ZSTD(1)) as file:
        create_tree = file.mktree if file_format == "ttree" else file.mkrntuple
        tree = create_tree("Events", {name: events[name].type.content for name in columns})
        for start in range(0, event_count, cluster_size):
            tree.extend({name: ak.to_packed(column[start : start + cluster_size]) for name, column in columns.items()})


def read_with_peer(location, file_format):
    if file_format == "parquet":
        with fsspec.open(location, cache_type="none") if "://" in location else pyarrow.OSFile(location) as file:
            table = pyarrow.parquet.ParquetFile(file, pre_buffer=True).read(NAMES, use_threads=False)
            return sum_columns(ak.from_arrow(table))
    with uproot.open(location) as file:
        return sum_columns(file["Events"].arrays(NAMES))


async def serve_files(directory, xrootd_address, connection):
    """Serve `directory` over HTTP, and send the URL prefix of each remote item of `STORAGES`."""
    application = web.Application()
    application.router.add_static("/", directory)
    await (runner := web.AppRunner(application, access_log=None)).setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    targets, prefixes = {"http": f"127.0.0.1:{runner.addresses[0][1]}", "root": xrootd_address}, {}
    for storage in STORAGES[1:]:
        scheme, round_trip_ms = storage.split("-")
        await (emulator := WanEmulator()).create_links(["a", "b"], float(round_trip_ms), MBIT_PER_SECOND)
        prefixes[storage] = f"{scheme}://{await emulator.add_route('a', 'b', targets[scheme])}/" + "/" * (
            scheme == "root"
        )
    connection.send(prefixes)
    await asyncio.Event().wait()


def run_servers(*arguments):
    uvloop.run(serve_files(*arguments))


async def time_query(pool, file, expected):
    # Another revision gives the file other cache keys.
    files = [replace(file, revisions=(*file.revisions, secrets.token_bytes(24))) for _ in range(FILE_COUNT)]
    chunks = ChunkPlan({str(index): [file] for index, file in enumerate(files)}).chunks
    result = await pool.execute_run(job := build_job(sum_columns), chunks, {})
    pool.end_jobs([job.id])
    assert not result.failures, result.failures
    assert result.partial.outputs.to_user() == expected
    return result.usage.slot_seconds - result.usage.startup_seconds


async def compare_readers(directory, roots, options):
    print("| Format | Clusters | Storage | Peer | livehist, first | livehist, edited |\n" + "| --- " * 6 + "|")
    cache = ColumnCache(1, directory / "columns", CACHE_BYTES)
    async with start_pool(directory / "scratch", roots, column_cache=cache) as pool:
        pool._reads.idle_queue.add_task = lambda _: None  # It starts after a run, and would slow the next one.
        for file_format, cluster_count in itertools.product(options.formats, options.clusters):
            name = f"{file_format}-{cluster_count}"
            write_file(directory / "data" / name, file_format, cluster_count, options.events)
            for root in roots:
                location, rows = join_location(root.location, name), []
                file = replace(describe_file(location, name, "Events", root.index_directory), replicas=(root.name,))
                for _ in range(options.repeats):
                    start_time = time.perf_counter()
                    expected = sum(read_with_peer(location, file_format) for _ in range(FILE_COUNT))
                    peer_seconds = time.perf_counter() - start_time
                    pool._reads.predictor = ColumnPredictor()
                    rows.append([peer_seconds, *[await time_query(pool, file, expected) for _ in range(2)]])
                cells = [f"{statistics.median(times):.2f} ({max(times):.2f})" for times in np.transpose(rows)]
                print(f"| {file_format} | {cluster_count} | {root.name} | {' | '.join(cells)} |", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--formats", nargs="+", choices=FORMATS, default=FORMATS)
    parser.add_argument("--clusters", nargs="+", type=int, default=CLUSTER_COUNTS, help="per file")
    parser.add_argument("--storages", nargs="+", choices=STORAGES, default=STORAGES)
    parser.add_argument("--events", type=int, default=1_000_000)
    parser.add_argument("--repeats", type=int, default=3, help="each cell has their median and worst seconds")
    options = parser.parse_args()
    configure_allocator()
    with (
        tempfile.TemporaryDirectory() as directory,
        contextlib.closing(XrootdServer(shutil.which("xrootd"), Path(directory))) as xrootd,
    ):
        context = multiprocessing.get_context("spawn")
        connection, peer = context.Pipe()
        arguments = xrootd.directory, urllib.parse.urlsplit(xrootd.url).netloc, peer
        context.Process(target=run_servers, args=arguments, daemon=True).start()
        prefixes = connection.recv() | {"path": str(xrootd.directory)}
        roots = [StorageRoot(storage, prefixes[storage], f"{directory}/index") for storage in options.storages]
        uvloop.run(compare_readers(Path(directory), roots, options))


if __name__ == "__main__":
    main()
