"""TCP settings and statistics. Nodes run on Linux; a client on another system uses only the portable part."""

import contextlib
import fcntl
import socket
import struct
import sys
import termios

DEAD_PEER_TIMEOUT_SECONDS = 5
_KEEPALIVE_IDLE_SECONDS = 2
_TCP_RTO_MAX_MS = 44
_TCP_INFO_MIN_RTT = struct.Struct("148xI")  # tcpi_min_rtt of struct tcp_info, in microseconds


def configure_socket(tcp_socket: socket.socket) -> None:
    """Send without delay, and fail after `DEAD_PEER_TIMEOUT_SECONDS` without an acknowledgement, idle or not."""
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    if sys.platform == "linux":
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _KEEPALIVE_IDLE_SECONDS)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, DEAD_PEER_TIMEOUT_SECONDS * 1000)
        with contextlib.suppress(OSError):  # Linux 6.15 added this cap on the retransmission back-off.
            tcp_socket.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MAX_MS, 1000)


def get_round_trip_seconds(tcp_socket: socket.socket) -> float:
    """Return the lowest round-trip time of the connection, which excludes queueing delay."""
    tcp_info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO_MIN_RTT.size)
    return float(_TCP_INFO_MIN_RTT.unpack(tcp_info.ljust(_TCP_INFO_MIN_RTT.size, b"\0"))[0] / 1e6)


def count_unacknowledged_bytes(tcp_socket: socket.socket) -> int:
    if sys.platform != "linux":
        return 0
    return int.from_bytes(fcntl.ioctl(tcp_socket.fileno(), termios.TIOCOUTQ, bytes(4)), sys.byteorder)
