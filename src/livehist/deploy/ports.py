"""Loopback ports that no other cluster on this machine can take, even while their node is down."""

import contextlib
import secrets
import socket
from pathlib import Path
from typing import Literal

import msgspec

from livehist.deploy.config import read_toml
from livehist.errors import LivehistError
from livehist.system.durable_files import write_private_file
from livehist.transport.addresses import join_address, split_address


class _SavedAddresses(msgspec.Struct):
    private_host: str
    address_by_name: dict[str, str] = {}
    format_version: Literal[1] = 1


class PortReservations:
    """Holds a bound, non-listening socket on each port, and remembers the addresses in `path` for the next run.

    Linux assigns such a port to no other socket, yet lets a server that sets SO_REUSEADDR listen on it.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._sockets: list[socket.socket] = []
        if path.exists():
            self._saved: _SavedAddresses = read_toml(path, _SavedAddresses)
        else:
            self._saved = _SavedAddresses(".".join(["127", *(str(1 + secrets.randbelow(254)) for _ in range(3))]))

    def reserve_address(self, name: str) -> str:
        """Reserve the address that `name` had in the previous run if it is free, and otherwise a new one."""
        try:
            return self._bind_address(name, self._saved.address_by_name[name])
        except (KeyError, OSError):
            return self._bind_address(name, "127.0.0.1:0")

    def reserve_permanent_address(self, name: str) -> str:
        """Reserve an address that never changes. Its host is a random loopback address, where the port stays free."""
        address = self._saved.address_by_name.get(name, f"{self._saved.private_host}:0")
        try:
            return self._bind_address(name, address)
        except OSError as error:
            raise LivehistError(f"cannot reserve {address} for {name}: {error}") from error

    def close(self) -> None:
        for reservation in self._sockets:
            reservation.close()

    def _bind_address(self, name: str, address: str) -> str:
        host, port = split_address(address)
        with contextlib.ExitStack() as on_error:
            reservation, lock = (
                on_error.enter_context(socket.socket(family)) for family in (socket.AF_INET, socket.AF_UNIX)
            )
            # SO_REUSEADDR ignores the TIME_WAIT sockets of the previous run, but also another cluster's reservation.
            # Only `lock`, an abstract Unix socket, detects that.
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, port != 0)
            reservation.bind((host, port))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
            address = join_address(*reservation.getsockname())
            lock.bind(f"\0livehist-{address}")
            on_error.pop_all()
        self._sockets += reservation, lock
        self._saved.address_by_name[name] = address
        write_private_file(self._path, msgspec.toml.encode(self._saved))
        return address
