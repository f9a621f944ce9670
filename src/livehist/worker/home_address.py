"""Lets a worker follow the sub-masters to other addresses, which only the leader can tell it."""

import asyncio
import contextlib
import logging
import random
from collections.abc import Awaitable, Callable

from livehist.control.relay import CALL_TIMEOUT_SECONDS
from livehist.errors import LivehistError
from livehist.model.node_messages import LocateSubmaster, SubmasterAddress
from livehist.transport.interface import Network
from livehist.worker.server import WorkerServer

FIRST_PROBE_SECONDS, MAX_PROBE_SECONDS = 1.0, 30.0

logger = logging.getLogger(__name__)


async def ask_masters(network: Network, master_addresses: list[str], site: str) -> SubmasterAddress | None:
    for address in master_addresses:
        with contextlib.suppress(LivehistError):
            response = await network.call(address, LocateSubmaster(site), timeout=CALL_TIMEOUT_SECONDS)
            return response.get_message(SubmasterAddress)
    return None


async def follow_submaster(
    server: WorkerServer, first_address: str, locate_submaster: Callable[[], Awaitable[SubmasterAddress | None]]
) -> None:
    """Call `locate_submaster`, less and less often, while the worker has no lease from its own sub-master.

    `first_address` may be an alias of the one that the leader knows, so the worker tries the two in turn.
    """
    address, delay = first_address, FIRST_PROBE_SECONDS
    while True:
        was_at_home = server.is_at_home()
        await asyncio.sleep(delay if was_at_home else random.uniform(delay, 1.5 * delay))
        if was_at_home or server.is_at_home():
            delay = FIRST_PROBE_SECONDS
            continue
        located = await locate_submaster() or SubmasterAddress(None)
        server.add_fallback_addresses(located.other_addresses)
        next_address = first_address if located.address == address else located.address
        if next_address and next_address != address and not server.is_at_home():
            logger.info("trying the sub-master of this site at %s", next_address)
            server.set_home_address(address := next_address)
        delay = min(2 * delay, MAX_PROBE_SECONDS)
