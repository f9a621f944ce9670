"""TCP settings and statistics. Nodes run on Linux; a client on another system uses only the portable part."""

import contextlib
import fcntl
import socket
import struct
import sys
import termios

DEAD_PEER_TIMEOUT_SECONDS = 5
# The silence before the first keepalive probe, and the interval between probes, in seconds.
_BUSY_KEEPALIVE = (2, 1)
_IDLE_KEEPALIVE = (20, DEAD_PEER_TIMEOUT_SECONDS)
_TCP_RTO_MAX_MS = 44
_TCP_INFO_MIN_RTT = struct.Struct("148xI")  # tcpi_min_rtt of struct tcp_info, in microseconds


def configure_socket(tcp_socket: socket.socket) -> None:
    """Send without delay, and fail after `DEAD_PEER_TIMEOUT_SECONDS` without an acknowledgement."""
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    set_keepalive(tcp_socket, is_busy=False)
    if sys.platform == "linux":
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, DEAD_PEER_TIMEOUT_SECONDS * 1000)
        with contextlib.suppress(OSError):  # Linux 6.15 added this cap on the retransmission back-off.
            tcp_socket.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MAX_MS, 1000)


def set_keepalive(tcp_socket: socket.socket, is_busy: bool) -> None:
    """Probe often only while a response is awaited: a node has hundreds of idle connections."""
    if sys.platform == "linux":
        silence_seconds, interval_seconds = _BUSY_KEEPALIVE if is_busy else _IDLE_KEEPALIVE
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, silence_seconds)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, interval_seconds)


def get_round_trip_seconds(tcp_socket: socket.socket) -> float:
    """Return the lowest round-trip time of the connection, which excludes queueing delay."""
    tcp_info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO_MIN_RTT.size)
    return float(_TCP_INFO_MIN_RTT.unpack(tcp_info.ljust(_TCP_INFO_MIN_RTT.size, b"\0"))[0] / 1e6)


def count_unacknowledged_bytes(tcp_socket: socket.socket) -> int:
    if sys.platform != "linux":
        return 0
    return int.from_bytes(fcntl.ioctl(tcp_socket.fileno(), termios.TIOCOUTQ, bytes(4)), sys.byteorder)
