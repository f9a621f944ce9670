"""An IP-level link for a private network namespace. Unlike a TCP proxy, it exposes the kernel's TCP to the delay."""

import fcntl
import multiprocessing
import os
import select
import socket
import struct
import subprocess
import time
from collections import deque

LOCAL_HOST, REMOTE_HOST = "192.0.2.1", "192.0.2.2"
MTU = 9000
_TUNSETIFF, _IFF_TUN_NO_PI = 0x400454CA, 0x1001
_MAX_ACKNOWLEDGEMENT_BYTES = 100


def start_packet_link(round_trip_seconds, bytes_per_second):
    """Make `REMOTE_HOST` lead back to this host over the link. Return a flag that drops every packet while set."""
    if subprocess.run(["ip", "route"], check=True, capture_output=True).stdout:
        raise SystemExit("run this in an empty network namespace: unshare --map-root-user --net COMMAND")
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH22x", b"wan", _IFF_TUN_NO_PI))
    subprocess.run(["ip", "address", "add", LOCAL_HOST, "peer", REMOTE_HOST, "dev", "wan"], check=True)
    subprocess.run(["ip", "link", "set", "wan", "mtu", str(MTU), "txqueuelen", "10000", "up"], check=True)
    context = multiprocessing.get_context("fork")
    is_partitioned = context.RawValue("b")
    arguments = (device, round_trip_seconds, bytes_per_second, is_partitioned)
    context.Process(target=_reflect_packets, args=arguments, daemon=True).start()
    return is_partitioned


def _reflect_packets(device, round_trip_seconds, bytes_per_second, is_partitioned):
    """Data packets share a queue of one round trip, with tail drop. Acknowledgements are only delayed."""
    data_packets, acknowledgements, idle_time = deque(), deque(), 0.0
    remote_address = socket.inet_aton(REMOTE_HOST)
    while True:
        now = time.monotonic()
        for queue in (data_packets, acknowledgements):
            while queue and queue[0][0] <= now:
                os.write(device, queue.popleft()[1])
        if not select.select([device], [], [], 0.0002)[0]:
            continue
        packet = bytearray(os.read(device, MTU))
        if is_partitioned.value or packet[16:20] != remote_address:
            continue
        packet[12:20] = packet[16:20] + packet[12:16]  # Swapping the addresses leaves both checksums valid.
        if len(packet) <= _MAX_ACKNOWLEDGEMENT_BYTES:
            acknowledgements.append((now + round_trip_seconds / 2, packet))
        elif idle_time - now < round_trip_seconds:
            idle_time = max(idle_time, now) + len(packet) / bytes_per_second
            data_packets.append((idle_time + round_trip_seconds / 2, packet))
