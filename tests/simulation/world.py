"""The state that the simulated network, disks and executors share: hosts, active faults, counters and the trace."""

import math
import zlib
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from random import Random

from tests.simulation.kernel import Clock, Kernel, Process


@dataclass(eq=False, repr=False)
class Host:
    """A machine. Its name is also its address. `disturbed_until` is the end of the last fault that affected it."""

    name: str
    role: str
    site: str
    clock: Clock
    root_names: list[str] = field(default_factory=list)
    slot_count: int = 0
    process: Process | None = None
    server: object = None
    disk: object = None
    store: object = None  # Of derived files.
    derived_node: object = None
    is_destroyed: bool = False
    cpu_slowdown: float = 1.0  # That which a worker reports.
    disturbed_until: float = -math.inf

    def __repr__(self):
        return self.name


class World:
    def __init__(self, scenario, write_trace=None):
        self.scenario = scenario
        self.random = Random(f"schedule {scenario.seed}")
        self.kernel = Kernel(self.random)
        self.loop = Process(self.kernel, "world", Clock())  # Never paused or killed. Its clock has the true time.
        self.hosts = {host.name: host for host in scenario.hosts}
        self.faults_end_at = -math.inf
        self.skipped_seconds = 0.0  # What the leaders' retention clocks have advanced without being simulated.
        self.counts = Counter()
        self.digest = 0
        self.is_tracing = write_trace is not None
        self.step_listeners = []
        self._write_trace = write_trace
        self._condition_deadlines = defaultdict(float)

    def list_hosts(self, role):
        return [host for host in self.hosts.values() if host.role == role]

    def draw_fault(self, name):
        """Return whether the fault `name`, whose probability the scenario gives, affects the current operation."""
        rate = self.scenario.fault_rates[name]
        if rate and self.kernel.now < self.faults_end_at and self.random.random() < rate:
            self.counts[f"fault: {name}"] += 1
            self.trace(f"FAULT {name}")
            return True
        return False

    def draw_delay(self, min_seconds, max_seconds):
        """Return a log-uniform duration that does not extend past the end of the faults."""
        seconds = min_seconds * (max_seconds / min_seconds) ** self.random.random()
        return max(0.0, min(seconds, self.faults_end_at - self.kernel.now))

    def set_condition(self, key, seconds):
        self._condition_deadlines[key] = max(self._condition_deadlines[key], self.kernel.now + seconds)

    def has_condition(self, *key):
        """Return whether a lasting fault, such as ("full disk", host), is active."""
        return self.kernel.now < self._condition_deadlines.get(key, 0.0)

    def disturb_hosts(self, hosts, seconds=0.0):
        for host in hosts:
            host.disturbed_until = max(host.disturbed_until, self.kernel.now + seconds)

    def reach_step(self, step, host):
        """Announce a durability step, at which `host` may crash, pause or be isolated."""
        for listener in self.step_listeners:
            listener(step, host)

    def update_digest(self, data):
        self.digest = zlib.crc32(data, self.digest ^ round(self.kernel.now * 1000))

    def trace(self, text):
        if self.is_tracing:
            self._write_trace(f"{self.kernel.now:8.3f} {text}")
