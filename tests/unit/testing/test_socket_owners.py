import asyncio
import os
import socket

from livehist.testing.socket_owners import SocketOwners


def test_connection_has_the_site_of_its_owner_only_while_it_is_open():
    owners = SocketOwners()
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as client:
        endpoints = client.getsockname(), client.getpeername()
        assert asyncio.run(owners.find_site(*endpoints)) is None
        owners.site_by_session_id = {os.getsid(0): "cern"}
        assert asyncio.run(owners.find_site(*endpoints)) == "cern"
    assert asyncio.run(owners.find_site(*endpoints)) is None
