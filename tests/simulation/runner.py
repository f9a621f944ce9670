"""Runs one seed: set-up, queries under faults, recovery, and the search for leaks."""

import asyncio
import contextlib
import logging
import traceback
from collections import Counter
from typing import NamedTuple
from unittest.mock import patch

from livehist.outputs.partial import Partial, warm_up
from livehist.tasks import get_time
from tests.simulation.analysis import get_nominal_size
from tests.simulation.checker import Checker
from tests.simulation.clients import QueryClient
from tests.simulation.cluster import RETENTION_SECONDS, Cluster, get_parent
from tests.simulation.derived_data import MemoryStore
from tests.simulation.faults import FaultInjector
from tests.simulation.invariants import check_invariants, list_leaks
from tests.simulation.kernel import Violation
from tests.simulation.probes import build_probe_patches
from tests.simulation.scenario import Scenario
from tests.simulation.tracing import TraceHandler
from tests.simulation.world import World

CHECK_INTERVAL_SECONDS = 0.2
STARTUP_TIMEOUT_SECONDS = 5.0
# Once the faults have stopped, a longer time without a commit or a chunk failure counts as a deadlock. The longest
# timeouts that can follow each other are a worker's first attachment, a remote read and `unavailable_timeout`.
STALL_TIMEOUT_SECONDS = 65.0
COMPLETION_TIMEOUT_SECONDS = 600.0
EXPIRY_STEP_SECONDS = 5.0
CLEANUP_TIMEOUT_SECONDS = 60.0


class Outcome(NamedTuple):
    """`rule` and `error` are None if the seed passed. `digest` covers the time and content of every message."""

    seed: int
    rule: str | None
    error: str | None
    digest: int
    simulated_seconds: float
    counts: Counter


class Simulation:
    def __init__(self, world):
        self._world = world
        self._checker = Checker(world)
        self._cluster = Cluster(world, self._checker)
        if self._checker.derived is not None:
            for host in world.list_hosts("submaster") + world.list_hosts("worker"):
                host.store = MemoryStore(world, host, self._checker.derived)

    async def run(self):
        await self._start_cluster()
        FaultInjector(self._world, self._cluster).start_faults()
        await self._run_queries()
        await self._wait_for_cleanup()
        if self._world.scenario.expires_queries:
            await self._expire_queries()
        await self._restore_last_submaster()

    async def _start_cluster(self):
        for host in self._world.hosts.values():
            self._cluster.start_host(host)
        await self._wait_until(self._cluster.list_leaders, STARTUP_TIMEOUT_SECONDS, "no master leads")
        host = self._cluster.list_leaders()[0]
        task = host.process.create_task(self._register_datasets(host.server))
        await self._wait_until(task.done, STARTUP_TIMEOUT_SECONDS, "the registration has not ended")
        task.result()
        # A shorter `unavailable_timeout` may rightly end a query before the workers have first attached.
        queries = self._world.scenario.queries.values()
        if any(query.options.unavailable_timeout < STARTUP_TIMEOUT_SECONDS for query in queries):
            await self._wait_for_workers(host)

    async def _wait_for_workers(self, host):
        slot_count = sum(worker.slot_count for worker in self._world.list_hosts("worker"))
        await self._wait_until(
            lambda: get_parent(host).slot_count == slot_count, STARTUP_TIMEOUT_SECONDS, "a worker has not attached"
        )

    async def _register_datasets(self, server):
        datasets = self._world.scenario.datasets
        await asyncio.gather(*(server.leader.catalog.add_dataset(name, "admin", datasets[name]) for name in datasets))

    async def _run_queries(self):
        world = self._world
        clients = [QueryClient(world, self._cluster, self._checker, query) for query in world.scenario.queries.values()]
        tasks = [world.hosts["client"].process.create_task(client.run()) for client in clients]

        def have_clients_ended():
            self._check_progress()
            return all(task.done() for task in tasks)

        await self._wait_until(have_clients_ended, COMPLETION_TIMEOUT_SECONDS, "a query has not ended")
        for task in tasks:
            task.result()

    def _check_progress(self):
        if self._world.kernel.now > max(self._world.faults_end_at, self._checker.progressed_at) + STALL_TIMEOUT_SECONDS:
            raise Violation("liveness", f"no query has made progress for {STALL_TIMEOUT_SECONDS:g} s")

    async def _wait_for_cleanup(self):
        world, checker = self._world, self._checker
        deadline = max(world.kernel.now, world.faults_end_at) + CLEANUP_TIMEOUT_SECONDS
        while leaks := list_leaks(world, checker.list_referenced_blobs()) or (
            checker.derived and checker.derived.list_leaks()
        ):
            if world.kernel.now > deadline:
                raise Violation("leak", "; ".join(leaks))
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)

    async def _expire_queries(self):
        world, histories = self._world, self._checker.histories.values()
        # No delayed request outlives the retention time.
        await asyncio.sleep(world.faults_end_at + 1.0 - world.kernel.now)
        await self._wait_for_cleanup()
        for host in world.hosts.values():
            host.clock.wall_offset += 2 * RETENTION_SECONDS
        deadline = world.kernel.now + CLEANUP_TIMEOUT_SECONDS
        for _ in range(2):  # The retention clock needs a reading at the start of the period that it measures.
            await asyncio.sleep(EXPIRY_STEP_SECONDS)
            if not world.skipped_seconds and any(history.is_expired for history in histories):
                raise Violation("P2", "a query expired before the retention clock had advanced")
            world.skipped_seconds += RETENTION_SECONDS
        await self._wait_until(
            lambda: all(history.is_expired for history in histories),
            deadline - world.kernel.now,
            "a query has not expired",
        )
        await self._wait_for_cleanup()

    async def _restore_last_submaster(self):
        """`list_leaks` exempts some resources of workers without any sub-master. Its return must free them."""
        submasters = self._world.list_hosts("submaster")
        if all(host.is_destroyed for host in submasters):
            await asyncio.sleep(self._world.faults_end_at - self._world.kernel.now)
            self._world.counts["last sub-master restored"] += 1
            submasters[0].is_destroyed = False
            self._cluster.start_host(submasters[0])
            await self._wait_for_cleanup()

    async def _wait_until(self, predicate, timeout, description):
        deadline = self._world.kernel.now + timeout
        while not predicate():
            if self._world.kernel.now > deadline:
                raise Violation("liveness", f"{description} after {timeout:g} s")
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            check_invariants(self._world)


def raise_job_error(*_, exc_info):
    """A server would fail only the query, which would hide the exception or the violated rule."""
    raise exc_info


@contextlib.contextmanager
def _patch_environment(world):
    """Replace the sources of time and randomness, and apply the scenario's sizes and limits."""
    logger = logging.getLogger("livehist")
    patches = [
        patch("time.time", lambda: (asyncio._get_running_loop() or world.loop).get_wall_time()),
        patch("secrets.token_hex", lambda byte_count: world.random.randbytes(byte_count).hex()),
        patch("livehist.master.leader.MAX_EXPIRY_INTERVAL_SECONDS", 1.0),
        patch("livehist.master.queries.retention.get_time", lambda: get_time() + world.skipped_seconds),
        patch("livehist.control.job_errors.logger.error", raise_job_error),
        patch("livehist.submaster.shard_gather.logger.error", raise_job_error),
        patch.object(Partial, "byte_count", property(get_nominal_size)),
        patch.multiple(logger, handlers=[TraceHandler(world)], propagate=False),
        *(patch(name, value) for name, value in world.scenario.limits.items()),
        *build_probe_patches(world),
    ]
    with contextlib.ExitStack() as stack:
        for item in patches:
            stack.enter_context(item)
        stack.callback(logger.setLevel, logger.level)
        logger.setLevel(logging.INFO if world.is_tracing else logging.CRITICAL)
        yield


def run_seed(seed, write_trace=None):
    warm_up()
    world = World(Scenario(seed), write_trace)
    rule = description = None
    with _patch_environment(world), contextlib.closing(world.kernel):
        try:
            world.kernel.run_until_complete(world.loop.create_task(Simulation(world).run()))
        except Exception as error:
            cause = error.exceptions[0] if isinstance(error, ExceptionGroup) else error
            rule = cause.rule if isinstance(cause, Violation) else "exception"
            description = "".join(traceback.format_exception(cause))
        world.is_tracing = False
        return Outcome(seed, rule, description, world.digest, world.kernel.now, +world.counts)
