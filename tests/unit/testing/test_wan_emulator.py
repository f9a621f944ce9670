"""Durations are checked only against lower bounds, which hold on a machine of any speed."""

import asyncio
import contextlib
import os
import random
import socket
import time

import pytest
import uvloop

from livehist.deploy.ports import PortReservations
from livehist.testing import wan
from livehist.transport.addresses import split_address


async def echo_stream(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            writer.write(data)


async def time_echo(connection, data=b"ping"):
    reader, writer = connection
    start_time = time.monotonic()
    writer.write(data)
    assert await reader.readexactly(len(data)) == data
    return time.monotonic() - start_time


def run_scenario(scenario):
    """Run `scenario(emulator, connect_from)` with sites a, b and c, and an echo server at site a."""

    async def run_with_emulator():
        with contextlib.ExitStack() as resources:
            server = resources.enter_context(
                contextlib.closing(await asyncio.start_server(echo_stream, "127.0.0.1", 0))
            )
            emulator = resources.enter_context(contextlib.closing(wan.WanEmulator()))
            await emulator.create_links(["a", "b", "c"], 0, 0)

            async def connect_from(site):
                address = await emulator.add_route(site, "a", f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
                reader, writer = await asyncio.open_connection(*split_address(address))
                resources.callback(writer.close)
                return reader, writer

            await asyncio.wait_for(scenario(emulator, connect_from), 60)

    uvloop.run(run_with_emulator())


def test_delay_changes_on_an_open_connection():
    async def scenario(emulator, connect_from):
        connection = await connect_from("b")
        await time_echo(connection)
        await emulator.set_link("a", "b", 120, None)
        assert await time_echo(connection) >= 0.120

    run_scenario(scenario)


def test_connections_share_the_bandwidth_cap():
    async def scenario(emulator, connect_from):
        await emulator.set_link("a", "b", None, 80)
        data, start_time = random.Random(1).randbytes(1_000_000), time.monotonic()
        await asyncio.gather(*[time_echo(await connect_from("b"), data) for _ in range(4)])
        assert time.monotonic() - start_time >= 0.4

    run_scenario(scenario)


@pytest.mark.parametrize("source_site", ["b", None], ids=["site of the route", "site of the process"])
def test_partition_holds_only_the_traffic_of_its_site(source_site):
    async def scenario(emulator, connect_from):
        await emulator.set_session_sites({os.getsid(0): "b"})
        await emulator.partition_site("b")
        held_echo = asyncio.create_task(time_echo(await connect_from(source_site)))
        await time_echo(await connect_from("c"))
        await asyncio.sleep(0.3)
        assert not held_echo.done()
        await emulator.heal_network()
        await held_echo

    run_scenario(scenario)


def test_long_partition_ends_connections(monkeypatch):
    async def scenario(emulator, connect_from):
        connection = await connect_from("b")
        await emulator.partition_site("a")
        with pytest.raises((asyncio.IncompleteReadError, ConnectionError)):
            await time_echo(connection)

    monkeypatch.setattr(wan, "DEAD_PEER_TIMEOUT_SECONDS", 0.1)
    run_scenario(scenario)


def test_reserved_port_is_usable_by_its_node_but_not_by_another_cluster(tmp_path):
    with contextlib.closing(PortReservations(tmp_path / "addresses.toml")) as ports:
        address, permanent_address = ports.reserve_address("node"), ports.reserve_permanent_address("etcd")
        socket.create_server(split_address(address)).close()
        with contextlib.closing(PortReservations(tmp_path / "addresses.toml")) as other_ports:
            assert other_ports.reserve_address("node") != address
    with contextlib.closing(PortReservations(tmp_path / "addresses.toml")) as ports:
        assert ports.reserve_permanent_address("etcd") == permanent_address
