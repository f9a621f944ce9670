"""The CPU time, disk writes and memory of a local cluster's nodes."""

import contextlib
import time
from collections import Counter

import psutil


def _read_counters(node):
    daemon, counters = psutil.Process(node.pid), Counter()
    counters["daemon_seconds"] = sum(daemon.cpu_times()[:2])
    for process in [daemon, *daemon.children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess):
            counters["cpu_seconds"] += sum(process.cpu_times()[:4])
            counters["written_bytes"] += process.io_counters().write_bytes
            counters["memory_bytes"] += process.memory_full_info().pss
    return counters


@contextlib.contextmanager
def measure_usage(cluster):
    """Print the usage of the busiest node of each role during the `with` block, with that of its child processes."""
    started_at, initial = time.monotonic(), {node: _read_counters(node) for node in cluster.nodes}
    yield
    seconds, final = time.monotonic() - started_at, {node: _read_counters(node) for node in cluster.nodes}
    for role in dict.fromkeys(node.role for node in cluster.nodes):
        changes = {node: final[node] - initial[node] for node in cluster.nodes if node.role == role}
        node, change = max(changes.items(), key=lambda item: item[1]["cpu_seconds"])
        print(
            f"busiest {role} in {seconds:.1f} s: {change['cpu_seconds']:.2f} CPU s, of which its daemon "
            f"{change['daemon_seconds']:.2f}; {change['written_bytes'] / 1e6:.0f} MB written; "
            f"{final[node]['memory_bytes'] / 1e6:.0f} MB of memory"
        )
