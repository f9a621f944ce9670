"""The cumulative counters of a worker's machine."""

import os
import time
from enum import IntEnum, auto
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Counters = NDArray[np.float64]


class Counter(IntEnum):
    """An index into `Counters`, in the order of the fields of `MachineUsage`. `CORE_TIMES` are in core seconds."""

    SECONDS = 0  # The Unix time.
    COMPUTING = auto()
    KERNEL = auto()
    DISK = auto()
    SENDING = auto()
    STOLEN = auto()
    BLOCKED = auto()
    WITHOUT_CHUNKS = auto()
    DISK_READ_BYTES = auto()
    DISK_WRITTEN_BYTES = auto()
    RECEIVED_BYTES = auto()
    SENT_BYTES = auto()
    EVENT_COUNT = auto()


CORE_TIMES = slice(Counter.COMPUTING, Counter.WITHOUT_CHUNKS + 1)
BYTE_COUNTS = slice(Counter.DISK_READ_BYTES, Counter.SENT_BYTES + 1)


def create_counters() -> Counters:
    return np.zeros(len(Counter))


def read_counters(directory: Path = Path("/proc")) -> Counters:
    """Return the counters of the cores that this process may use, with all their idle time as `BLOCKED`.

    It takes 0.15 ms. psutil takes over twice as long, and counts stacked block devices twice.
    """
    counters, daemon = create_counters(), os.times()
    names = {b"cpu%d" % core for core in os.sched_getaffinity(0)}
    rows = [line.split(maxsplit=9) for line in (directory / "stat").read_bytes().split(b"\nintr")[0].splitlines()]
    ticks = np.array([row[1:9] for row in rows if row[0] in names] or [rows[0][1:9]], float).sum(axis=0)
    user, nice, system, idle, iowait, irq, softirq, steal = ticks / os.sysconf("SC_CLK_TCK")
    counters[Counter.COMPUTING] = user + nice - daemon.user
    counters[Counter.KERNEL] = system - daemon.system
    counters[Counter.SENDING] = irq + softirq + daemon.user + daemon.system
    counters[[Counter.SECONDS, Counter.DISK, Counter.STOLEN, Counter.BLOCKED]] = time.time(), iowait, steal, idle
    _, read_kib, _, written_kib, _ = (directory / "vmstat").read_bytes().split(b"\npgpgi")[1].split(maxsplit=4)
    # The bytes of a bond, a VLAN or a tunnel also pass another interface, so only the busiest one counts.
    interfaces = [line.replace(b":", b" ").split() for line in (directory / "net/dev").read_bytes().splitlines()[2:]]
    received, sent = (max((int(row[i]) for row in interfaces if row[0] != b"lo"), default=0) for i in (1, 9))
    counters[BYTE_COUNTS] = 1024 * int(read_kib), 1024 * int(written_kib), received, sent
    return counters
