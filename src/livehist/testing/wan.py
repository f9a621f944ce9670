"""A TCP proxy that adds delay, bandwidth caps and partitions to the traffic between the sites of one machine."""

import asyncio
import contextlib
import functools
import itertools
import math
import threading
import time
from collections.abc import Sequence

import uvloop

from livehist.deploy.files import raise_file_limit
from livehist.deploy.service_process import serve_parent
from livehist.testing.socket_owners import SocketOwners
from livehist.testing.wan_link import Link
from livehist.transport.addresses import join_address, split_address
from livehist.transport.socket_options import DEAD_PEER_TIMEOUT_SECONDS

_STREAM_BUFFER_BYTES = 256 << 10
_PARTITION_POLL_SECONDS = 0.5


class WanEmulator:
    """A partition is silent: bytes are held, and a connection is reset only when real TCP would have timed out."""

    def __init__(self) -> None:
        self._links: dict[tuple[str, str], Link] = {}
        self._socket_owners = SocketOwners()
        self._servers: list[asyncio.Server] = []

    async def create_links(self, sites: Sequence[str], rtt_ms: float, mbit_s: float) -> None:
        self._links = {(source, target): Link() for source, target in itertools.product(sites, sites)}
        for first_site, second_site in itertools.combinations(sites, 2):
            await self.set_link(first_site, second_site, rtt_ms, mbit_s)

    async def set_link(self, first_site: str, second_site: str, rtt_ms: float | None, mbit_s: float | None) -> None:
        for link in (self._links[first_site, second_site], self._links[second_site, first_site]):
            if rtt_ms is not None:
                link.delay_seconds = rtt_ms / 2000
            if mbit_s is not None:
                link.bytes_per_second = mbit_s * 1e6 / 8 or math.inf

    async def partition_site(self, site: str) -> None:
        for (source, target), link in self._links.items():
            if (source == site) != (target == site):
                link.start_partition()

    async def heal_network(self) -> None:
        for link in self._links.values():
            link.end_partition()

    async def set_session_sites(self, site_by_session_id: dict[int, str]) -> None:
        self._socket_owners.site_by_session_id = site_by_session_id

    async def add_route(
        self, source_site: str | None, target_site: str, target_address: str, listen_address: str = "127.0.0.1:0"
    ) -> str:
        """Return an address that leads to `target_address` over the link from `source_site`.

        If `source_site` is None, it is looked up for each connection from the process that opened it.
        """
        serve = functools.partial(self._serve_connection, source_site, target_site, target_address)
        host, port = split_address(listen_address)
        server = await asyncio.start_server(serve, host, port, limit=_STREAM_BUFFER_BYTES, backlog=1024)
        self._servers.append(server)
        return join_address(host, server.sockets[0].getsockname()[1])

    def close(self) -> None:
        for server in self._servers:
            server.close()

    async def _serve_connection(
        self,
        source_site: str | None,
        target_site: str,
        target_address: str,
        source_reader: asyncio.StreamReader,
        source_writer: asyncio.StreamWriter,
    ) -> None:
        endpoints = [source_writer.get_extra_info(name) for name in ("peername", "sockname")]
        with contextlib.suppress(OSError), contextlib.ExitStack() as resources:
            resources.callback(source_writer.close)
            host, port = split_address(target_address)
            target_reader, target_writer = await asyncio.open_connection(host, port, limit=_STREAM_BUFFER_BYTES)
            resources.callback(target_writer.close)
            if source_site is None and all(endpoints):
                source_site = await self._socket_owners.find_site(*endpoints)
            if source_site is None:
                return
            link = self._links[source_site, target_site]
            tasks = [
                asyncio.create_task(link.forward_stream(source_reader, target_writer)),
                asyncio.create_task(self._links[target_site, source_site].forward_stream(target_reader, source_writer)),
                asyncio.create_task(_wait_for_dead_peer_timeout(link)),
            ]
            for task in tasks:
                resources.callback(task.cancel)
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)


async def _wait_for_dead_peer_timeout(link: Link) -> None:
    start_time = time.monotonic()
    while time.monotonic() < max(start_time, link.partition_time) + DEAD_PEER_TIMEOUT_SECONDS:
        await asyncio.sleep(_PARTITION_POLL_SECONDS)


def main() -> None:
    raise_file_limit()
    loop, emulator = uvloop.new_event_loop(), WanEmulator()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    serve_parent(
        lambda name, arguments: asyncio.run_coroutine_threadsafe(getattr(emulator, name)(*arguments), loop).result()
    )


if __name__ == "__main__":
    main()
