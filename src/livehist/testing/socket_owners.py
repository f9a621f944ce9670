"""Finds the site of the process that opened a loopback connection, for programs such as etcd that take no routes."""

import asyncio
import contextlib
import os
import socket
import struct
from collections.abc import Iterator, Mapping

import psutil

Endpoint = tuple[str, int]

_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST = 4, 20, 1
_ALL_BITS = 0xFFFFFFFF
_INODE_OFFSET = 84  # Of `idiag_inode`, from the start of the netlink header.


class SocketOwners:
    """Each node leads a session, to which its child processes belong."""

    def __init__(self) -> None:
        self.site_by_session_id: Mapping[int, str] = {}
        self._owner_pids: frozenset[int] = frozenset()
        self._lock = asyncio.Lock()

    async def find_site(self, source: Endpoint, target: Endpoint) -> str | None:
        """A restarted etcd opens dozens of connections at once. With the lock, only the first needs a full scan."""
        async with self._lock:
            inode = _find_socket_inode(source, target)
            return await asyncio.to_thread(self._find_owner_site, f"socket:[{inode}]") if inode else None

    def _find_owner_site(self, link: str) -> str | None:
        """A scan of all nodes takes seconds on a busy machine, so the owners of earlier connections come first."""
        for pid in self._iter_candidate_pids():
            with contextlib.suppress(OSError):
                if (site := self.site_by_session_id.get(os.getsid(pid))) and _has_descriptor(pid, link):
                    self._owner_pids = frozenset(filter(psutil.pid_exists, self._owner_pids | {pid}))
                    return site
        return None

    def _iter_candidate_pids(self) -> Iterator[int]:
        yield from self._owner_pids
        yield from psutil.pids()


def _has_descriptor(pid: int, link: str) -> bool:
    for descriptor in os.listdir(f"/proc/{pid}/fd"):
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(f"/proc/{pid}/fd/{descriptor}") == link:
                return True
    return False


def _find_socket_inode(source: Endpoint, target: Endpoint) -> int:
    """Return 0 if the socket is closed. Unlike /proc/net/tcp, sock_diag(7) does not list all of the machine's."""
    addresses = (socket.inet_aton(host) for host, _ in (source, target))
    request = struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, _ALL_BITS)
    request += struct.pack("!HH16s16sIII", source[1], target[1], *addresses, 0, _ALL_BITS, _ALL_BITS)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as netlink:
        netlink.send(struct.pack("=IHHII", 16 + len(request), _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, 0, 0) + request)
        response = netlink.recv(4096)
    is_found = struct.unpack_from("=H", response, 4)[0] == _SOCK_DIAG_BY_FAMILY
    return struct.unpack_from("=I", response, _INODE_OFFSET)[0] if is_found else 0
