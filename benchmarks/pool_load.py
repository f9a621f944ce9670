"""Pools under load: python -m benchmarks.pool_load {joins,churn} DIRECTORY

A real master and sub-master serve workers that join over TLS, run the production server, and share a few processes.
Their executors sleep instead of computing. `joins` starts and stops workers in waves. `churn` runs one query while a
tenth of the workers are replaced every 10 s.
"""

import argparse
import asyncio
import contextlib
import gc
import itertools
import multiprocessing
import os
import sqlite3
import threading
import time
from pathlib import Path
from types import SimpleNamespace

import psutil
import uvloop

import livehist
from benchmarks.process_usage import measure_usage
from benchmarks.reference import check_outputs
from benchmarks.simulated_workers import FleetSettings, Samples, SleepingExecutors, compute_checksum
from livehist.deploy.allocator import configure_allocator
from livehist.deploy.files import raise_file_limit
from livehist.environment.profile import get_profile
from livehist.membership.join import PoolWorker
from livehist.membership.token_file import read_token_file
from livehist.membership.trust import PoolGate
from livehist.tasks import TaskSet, run_with_background
from livehist.testing.generator import write_file
from livehist.transport.tcp import TcpNetwork
from livehist.worker.departure import leave_cluster
from livehist.worker.server import WorkerServer

REPLACEMENT_INTERVAL_SECONDS = 10.0
START_SECONDS = 3.0  # Of a real worker, from the start of its job.


class SimulatedWorkers:
    """The workers of one process."""

    def __init__(self, arguments):
        self._stop_events = []  # The oldest first.
        self._tasks = TaskSet()
        self._token = read_token_file(arguments.directory / "token")
        self._ports = None if arguments.outbound_only else range(1)
        large_datasets = ("main",) if arguments.large_results else ()
        self._settings = FleetSettings(0, 1, 1, 0, arguments.chunk_seconds, large_result_datasets=large_datasets)

    async def serve_commands(self, connection):
        """A number starts a worker after that delay. None stops the oldest."""

        async def receive_commands():
            while True:
                if (delay := await asyncio.to_thread(connection.recv)) is None:
                    self._stop_events.pop(0).set()
                else:
                    self._stop_events.append(event := asyncio.Event())
                    self._tasks.spawn(self._run_worker(event, delay))

        connection.send("ready")
        await run_with_background(receive_commands(), self._tasks.supervise())

    async def _run_worker(self, stop_event, delay):
        await asyncio.sleep(delay)
        membership = await PoolWorker(self._token, "simulated").join_pool(self._ports)
        admission, network = membership.admission, TcpNetwork(membership.credentials)
        server = WorkerServer(
            name=admission.name,
            site=admission.site,
            address=membership.address,
            submaster_addresses=admission.submaster_addresses,
            slot_count=1,
            profile=get_profile(),
            network=network,
            file_service=SimpleNamespace(root_names=["site"]),
            create_executors=lambda _: SleepingExecutors(self._settings, Samples()),
            pool=self._token.pool,
        )
        gate = PoolGate(server, network, membership.credentials, None)
        await network.listen(membership.listening_socket, gate, gate)

        async def leave_when_stopped():
            await stop_event.wait()
            await leave_cluster(admission.name, server, None, network, timeout=25.0)

        try:
            await run_with_background(leave_when_stopped(), server.run())
        finally:
            await network.close()


def run_workers(arguments, connection):
    raise_file_limit()
    configure_allocator()
    gc.freeze()
    uvloop.run(SimulatedWorkers(arguments).serve_commands(connection))


class SimulatedPool:
    """Starts and stops the workers of its processes in turn."""

    def __init__(self, cluster, arguments, resources):
        self.client = cluster.connect()
        context = multiprocessing.get_context("spawn")
        pipes = [context.Pipe() for _ in range(arguments.processes)]
        for _, child_connection in pipes:
            (process := context.Process(target=run_workers, args=(arguments, child_connection))).start()
            resources.callback(process.kill)
        connections = [connection for connection, _ in pipes if connection.recv()]
        self._starters, self._stoppers = itertools.cycle(connections), itertools.cycle(connections)

    def start_workers(self, count, delay=0.0):
        for connection in itertools.islice(self._starters, count):
            connection.send(delay)

    def stop_workers(self, count):
        for connection in itertools.islice(self._stoppers, count):
            connection.send(None)

    def wait_for_workers(self, count):
        while len(self.client.get_cluster_status().sites[0].slots_by_worker) != count:
            time.sleep(0.1)


def describe_state(cluster):
    with contextlib.closing(
        sqlite3.connect(cluster.get_node("master-0").state_directory / "metadata.sqlite")
    ) as database:
        record_count = sum(line.startswith("INSERT") for line in database.iterdump())
    sizes = (f"{node.role} {psutil.Process(node.pid).memory_info().rss >> 20} MiB" for node in cluster.nodes)
    return f"{record_count} records, {', '.join(sizes)}"


def measure_joins(cluster, pool, arguments):
    print(f"at the start: {describe_state(cluster)}")
    for index in range(arguments.waves):
        started_at = time.monotonic()
        with measure_usage(cluster) if index == 0 else contextlib.nullcontext():
            pool.start_workers(arguments.workers)
            pool.wait_for_workers(arguments.workers)
        seconds = time.monotonic() - started_at
        pool.stop_workers(arguments.workers)
        pool.wait_for_workers(0)
        print(f"{arguments.workers} joined in {seconds:.1f} s; after they left: {describe_state(cluster)}")


def write_files(directory, count):
    """Each is one chunk. They have the same content, so they take the same time."""
    write_file(directory / "original", seed=1, file_index=0, event_count=100)
    for name in (names := [f"{index:06}.root" for index in range(count)]):
        (directory / name).unlink(missing_ok=True)
        (directory / name).write_bytes((directory / "original").read_bytes())
    return names


def measure_churn(cluster, pool, arguments):
    def replace_workers():
        while not has_ended.wait(REPLACEMENT_INTERVAL_SECONDS):
            pool.stop_workers(count := round(arguments.replaced_fraction * arguments.workers))
            pool.start_workers(count, START_SECONDS)

    has_ended = threading.Event()
    names = write_files(arguments.directory / "data", arguments.workers * arguments.chunks_per_worker)
    pool.client.register_dataset("main", names, allow_duplicates=True)
    chunk_seconds = arguments.chunk_seconds * (0.5 + pool.client.list_files("main")[0].fingerprint[-1] / 255)
    pool.start_workers(arguments.workers)
    pool.wait_for_workers(arguments.workers)
    with measure_usage(cluster):
        threading.Thread(target=replace_workers, daemon=True).start()
        times, query = [time.monotonic()], pool.client.submit(len, "main")
        times += (time.monotonic() for _ in query.iter_views())
        has_ended.set()
    view = query.result()
    check_outputs(view.outputs["checksum"], sum(map(compute_checksum, names)))
    seconds, ideal_seconds = times[-1] - times[0], arguments.chunks_per_worker * chunk_seconds
    gap, gap_end = max((end - start, end - times[0]) for start, end in itertools.pairwise(times))
    if arguments.timeline:
        print("views at", " ".join(f"{item - times[0]:.1f}" for item in times[1:]))
        print(*(f"{elapsed:.1f} s: {text}" for elapsed, text in query.get_timeline()), sep="\n")
    print(
        f"{seconds:.1f} s, {seconds / ideal_seconds:.2f} times the ideal; {view.info.usage.chunk_count} runs of "
        f"{len(names)} chunks; longest gap between views {gap:.1f} s, until {gap_end:.1f} s"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["joins", "churn"])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--workers", type=int, default=50)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--waves", type=int, default=1)
    parser.add_argument("--chunks-per-worker", type=int, default=45)
    parser.add_argument("--chunk-seconds", type=float, default=1.0)
    parser.add_argument("--replaced-fraction", type=float, default=0.1)
    parser.add_argument("--timeline", action="store_true", help="Also print the query's views and events.")
    parser.add_argument("--outbound-only", action="store_true")
    parser.add_argument("--large-results", action="store_true", help="Return 20 MB of histograms.")
    arguments = parser.parse_args()
    os.makedirs(arguments.directory / "data", exist_ok=True)
    with contextlib.ExitStack() as resources:
        cluster = resources.enter_context(livehist.LocalCluster({"site": arguments.directory / "data"}, 0, tls=True))
        cluster.create_pool("batch", "site", arguments.directory / "token")
        pool = SimulatedPool(cluster, arguments, resources)
        {"joins": measure_joins, "churn": measure_churn}[arguments.case](cluster, pool, arguments)


if __name__ == "__main__":
    main()
