"""Finds the site of the process that opened a loopback connection, for programs such as etcd that take no routes."""

import asyncio
import contextlib
import os
import socket
import sys
from collections.abc import Iterator, Mapping
from pathlib import Path

import psutil

Endpoint = tuple[str, int]


class SocketOwners:
    """Each node leads a session, to which its child processes belong."""

    def __init__(self) -> None:
        self.site_by_session_id: Mapping[int, str] = {}
        self._site_by_endpoints: dict[tuple[str, str], str] = {}
        self._lock = asyncio.Lock()
        self._started_scan_count = 0

    async def find_site(self, source: Endpoint, target: Endpoint) -> str | None:
        key = (_format_endpoint(source), _format_endpoint(target))
        # /proc/net/tcp is not a snapshot: it can omit a socket while others are being closed.
        return await self._look_up_site(key) or await self._look_up_site(key)

    async def _look_up_site(self, key: tuple[str, str]) -> str | None:
        """A scan is slow on a busy machine, so each one answers every lookup that was waiting when it began."""
        scan_count = self._started_scan_count
        async with self._lock:
            if scan_count == self._started_scan_count:
                self._started_scan_count += 1
                self._site_by_endpoints = await asyncio.to_thread(self._scan_connections)
            return self._site_by_endpoints.get(key)

    def _scan_connections(self) -> dict[tuple[str, str], str]:
        site_by_inode: dict[str, str] = {}
        for pid in psutil.pids():
            with contextlib.suppress(OSError):
                if site := self.site_by_session_id.get(os.getsid(pid)):
                    site_by_inode |= dict.fromkeys(_list_socket_inodes(pid), site)
        rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
        return {(row[1], row[2]): site_by_inode[row[9]] for row in rows if row[9] in site_by_inode}


def _list_socket_inodes(pid: int) -> Iterator[str]:
    for descriptor in os.listdir(f"/proc/{pid}/fd"):
        with contextlib.suppress(FileNotFoundError):
            kind, _, inode = os.readlink(f"/proc/{pid}/fd/{descriptor}").partition(":")
            if kind == "socket":
                yield inode.strip("[]")


def _format_endpoint(endpoint: Endpoint) -> str:
    """Return `endpoint` as /proc/net/tcp writes it."""
    host, port = endpoint
    return f"{int.from_bytes(socket.inet_aton(host), sys.byteorder):08X}:{port:04X}"
