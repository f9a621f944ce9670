"""Injects a seeded schedule of faults into a `LocalCluster`, and records when each was in force."""

import contextlib
import math
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from tests.history import faults

NODE_KINDS = ("kill", "pause", "empty_disk", "old_disk")
# The three sequences run concurrently. Every fault that affects a master is in the first, so those do not overlap.
FAULT_SEQUENCES = (
    [*(("master", kind) for kind in (*NODE_KINDS, "full_disk")), ("site", "partition"), ("site", "kill")],
    [*(("submaster", kind) for kind in (*NODE_KINDS, "full_disk")), ("site", "slow_link")],
    [("worker", kind) for kind in NODE_KINDS],
)
# With five masters, this one runs too, so that two masters have faults at once.
SECOND_MASTER_SEQUENCE = [("master", kind) for kind in ("kill", "pause", "empty_disk") * 2 + ("full_disk",)]
FAULT_SEQUENCES_WITH_DRAIN = [[*sequence, (sequence[0][0], "drain")] for sequence in FAULT_SEQUENCES]
ROUND_SECONDS = 70.0
DURATION_RANGE_SECONDS = (1.0, 7.0)  # On both sides of the leases and failure detectors.
SNAPSHOT_AGE_SECONDS = 3.0
LEADER_PROBABILITY = 0.75
# Losing a majority of the masters' disks at once is outside the failure model. Until this long after one replacement,
# the next of that sequence replaces the same master's disk again.
CATCH_UP_SECONDS = 45.0
# The number of masters that reboot together, in each step after the last round. The leader is always among them.
# The last step has all masters, however many there are.
REBOOT_COUNTS = (1, 2, 3)
REBOOT_INTERVAL_SECONDS = 5.0
LINK = {"rtt_ms": 40, "mbit_s": 1000}
SLOW_LINK = {"rtt_ms": 200, "mbit_s": 50}


class Fault(NamedTuple):
    """`offset` is the earliest start, in seconds of the run. `target_index` applies unless it targets the leader."""

    offset: float
    role: str
    kind: str
    duration: float
    target_index: int
    targets_leader: bool


def draw_schedule(seed, sequence, round_count, round_seconds=ROUND_SECONDS):
    """Yield each (role, kind) of `sequence` once per round, in random order."""
    rng = random.Random(f"{seed} {sequence[0][0]}")
    for round_index in range(round_count):
        for index, (role, kind) in enumerate(rng.sample(sequence, len(sequence))):
            offset = (round_index + (index + rng.uniform(0.1, 0.4)) / len(sequence)) * round_seconds
            targets_leader = rng.random() < LEADER_PROBABILITY or (role, kind) == ("site", "kill")
            yield Fault(offset, role, kind, rng.uniform(*DURATION_RANGE_SECONDS), rng.randrange(2**16), targets_leader)


class FaultDriver:
    def __init__(self, cluster, writer, root_by_worker):
        self._cluster = cluster
        self._writer = writer
        self._root_by_worker = root_by_worker
        self._client = cluster.connect()
        self._locks = {node.name: threading.Lock() for node in cluster.nodes}

    def run_schedule(self, seed, round_count, sequences=FAULT_SEQUENCES):
        """Return once every fault has been injected and has ended."""
        schedules = [draw_schedule(seed, sequence, round_count) for sequence in sequences]
        with ThreadPoolExecutor(len(schedules)) as pool:
            list(pool.map(self._run_sequence, schedules))

    def run_reboots(self):
        """A rebooted master waits for its peers, and one with an early log also for a commit of theirs."""
        for count in (*REBOOT_COUNTS[:-1], None):
            leader = self._client.get_cluster_status().leader
            time.sleep(REBOOT_INTERVAL_SECONDS)
            masters = [node for node in self._cluster.nodes if node.role == "master"]
            counter_paths = (faults.find_volatile_path(node.state_directory / "etcd") for node in masters)
            assert any(path.exists() for path in counter_paths), "a reboot would be a mere kill"
            masters = sorted(masters, key=lambda node: node.name != leader)[:count]
            with contextlib.ExitStack() as stack:
                for node in masters:
                    fields = {"kind": "reboot", "role": "master", "target": node.name}
                    stack.enter_context(self._writer.record_interval("fault", **fields))
                stack.enter_context(faults.reboot_masters(self._cluster, masters))

    def _run_sequence(self, schedule):
        start, replaced_master, replaced_at = time.monotonic(), None, -math.inf
        for fault in schedule:
            time.sleep(max(0.0, start + fault.offset - time.monotonic()))
            is_catching_up = _replaces_master_disk(fault) and time.monotonic() < replaced_at + CATCH_UP_SECONDS
            node = replaced_master if is_catching_up else self._select_node(fault)
            if fault.role == "site":
                self._inject_site_fault(fault, node.site)
            else:
                with self._locks[node.name]:
                    self._inject_node_fault(fault, self._cluster.get_node(node.name))
            if _replaces_master_disk(fault):
                replaced_master, replaced_at = node, time.monotonic()

    def _select_node(self, fault):
        if fault.role in ("master", "site") and fault.targets_leader:
            return self._cluster.get_node(self._client.get_cluster_status().leader)
        role = "submaster" if fault.role == "site" else fault.role
        nodes = [node for node in self._cluster.nodes if node.role == role]
        return nodes[fault.target_index % len(nodes)]

    def _inject_node_fault(self, fault, node):
        fields = {"role": node.role, "target": node.site if node.role == "submaster" else node.name}
        snapshot_directory = None
        if fault.kind == "drain":
            with self._writer.record_interval("drain", **fields) as record:
                self._client.drain_node(node.name)
                record["drained_at"] = time.time()
                time.sleep(fault.duration)
            fault = fault._replace(kind="kill" if node.role == "master" else "empty_disk", duration=0.0)
        if fault.kind == "old_disk":
            snapshot_directory = self._cluster.state_directory / f"{node.name}.snapshot"
            with self._writer.record_interval("fault", kind="snapshot", **fields):
                faults.copy_state(node, snapshot_directory)
            time.sleep(SNAPSHOT_AGE_SECONDS)
        with (
            self._writer.record_interval("fault", kind=fault.kind, **fields),
            self._create_node_fault(fault.kind, node, snapshot_directory),
        ):
            time.sleep(fault.duration)

    def _create_node_fault(self, kind, node, snapshot_directory):
        match kind:
            case "kill":
                return faults.kill_nodes(self._cluster, [node])
            case "pause":
                return faults.pause_node(node)
            case "full_disk":
                return faults.refuse_writes(node)
            case "empty_disk" if node.role == "worker":
                index_directory = self._cluster.state_directory / "indexes" / node.name
                return faults.replace_worker_disk(self._cluster, node, self._root_by_worker[node.name], index_directory)
        return faults.replace_state(self._cluster, node, snapshot_directory)

    def _inject_site_fault(self, fault, site):
        nodes = [node for node in self._cluster.nodes if node.site == site]
        with contextlib.ExitStack() as stack:
            for node in nodes if fault.kind == "kill" else []:
                stack.enter_context(self._locks[node.name])
            fields = {"kind": fault.kind, "role": "site", "target": site}
            record = stack.enter_context(self._writer.record_interval("fault", **fields))
            if fault.kind == "kill":
                stack.enter_context(faults.kill_nodes(self._cluster, nodes))
            elif fault.kind == "partition":
                self._cluster.partition_site(site)
                stack.callback(self._cluster.heal_network)
                record["isolation_interval"] = [time.time(), time.time() + fault.duration]
            else:
                self._cluster.set_link(site, **SLOW_LINK)
                stack.callback(self._cluster.set_link, site, **LINK)
            time.sleep(fault.duration)


def _replaces_master_disk(fault):
    return fault.role == "master" and fault.kind in ("empty_disk", "old_disk")
