"""What a worker does between SIGTERM and its exit, so that neither outputs nor derived files leave with it."""

import asyncio
import contextlib
import logging
from collections.abc import Callable

from livehist.control.relay import CALL_TIMEOUT_SECONDS
from livehist.errors import LivehistError
from livehist.file_service.derived_store import DerivedStore
from livehist.model.client_messages import DrainProgress
from livehist.model.derived_messages import HandOverFiles
from livehist.tasks import get_time, run_all
from livehist.transport.interface import Network
from livehist.worker.server import WorkerServer

FLUSH_FRACTION = 0.25  # Of the timeout. Chunks that still run then are abandoned, so that the finished ones get out.
MAX_OUTAGE_SECONDS = 8.0  # Longer than a failover. After that, the whole cluster is taken to be stopping.
POLL_SECONDS = 0.05
HAND_OVER_POLL_SECONDS = 0.25
IDLE_POLL_SECONDS = 0.5

logger = logging.getLogger(__name__)


async def leave_cluster(
    name: str, server: WorkerServer, store: DerivedStore | None, network: Network, timeout: float
) -> None:
    """Return within `timeout` seconds. `store` is None if the worker holds no copies of derived files."""
    logger.info("draining for up to %g s", timeout)
    steps = [_deliver_outputs(server, get_time() + (1 - FLUSH_FRACTION) * timeout)]
    try:
        async with asyncio.timeout(timeout):
            await run_all([*steps, _hand_over_files(name, server, store, network)] if store else steps)
    except TimeoutError:
        logger.warning("the drain has not ended within drain_timeout=%g s", timeout)


async def call_when_idle(server: WorkerServer, timeout: float | None, callback: Callable[[], None]) -> None:
    """Call `callback` once the worker has had no chunk for `timeout` seconds."""
    busy_at = get_time()
    while timeout is not None:
        await asyncio.sleep(IDLE_POLL_SECONDS)
        if server.has_worked_since(busy_at):
            busy_at = get_time()
        elif get_time() >= busy_at + timeout:
            logger.info("no chunk has run for idle_timeout=%g s", timeout)
            callback()
            return


async def _deliver_outputs(server: WorkerServer, run_deadline: float) -> None:
    while not server.drain_chunks(abandons_runs=get_time() >= run_deadline):
        if server.measure_detached_seconds() > (MAX_OUTAGE_SECONDS if server.has_chunks() else 0):
            return
        await asyncio.sleep(POLL_SECONDS)


async def _hand_over_files(name: str, server: WorkerServer, store: DerivedStore, network: Network) -> None:
    if not await store.list_files():
        return
    answered_at = get_time()
    while server.get_parent_address() and get_time() < answered_at + MAX_OUTAGE_SECONDS:
        with contextlib.suppress(LivehistError):
            request = HandOverFiles(name)
            response = await network.call(server.get_parent_address(), request, timeout=CALL_TIMEOUT_SECONDS)
            if response.get_message(DrainProgress).is_drained:
                return
            answered_at = get_time()
        await asyncio.sleep(HAND_OVER_POLL_SECONDS)
    logger.warning("no leader has confirmed that the derived files of this worker have other copies")
