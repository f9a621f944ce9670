import asyncio
from contextlib import ExitStack

import pytest

from livehist.system.memory import SystemMemory
from livehist.worker.executors.memory_budget import MemoryBudget
from livehist.worker.executors.shares import Reservation, Termination
from tests.simulation.memory import ExecutorMemory

CGROUP_FILES = {
    "none": {"proc/self/cgroup": "0::/job\n", "sys/fs/cgroup/job/memory.max": "max\n"},
    "version 2, limited by an ancestor": {
        "proc/self/cgroup": "0::/job/step\n",
        "sys/fs/cgroup/job/memory.max": "5000\n",
        "sys/fs/cgroup/job/memory.current": "4500\n",
        "sys/fs/cgroup/job/memory.stat": "shmem 900\ninactive_file 200\nactive_file 100\n",
    },
    "version 1, in a container": {
        "proc/self/cgroup": "4:memory:/docker/abc\n1:cpu:/\n",
        "sys/fs/cgroup/memory/memory.limit_in_bytes": "5000\n",
        "sys/fs/cgroup/memory/memory.usage_in_bytes": "4500\n",
        "sys/fs/cgroup/memory/memory.stat": "active_file 1\ntotal_inactive_file 200\ntotal_active_file 100\n",
    },
}


@pytest.mark.parametrize("cgroup", CGROUP_FILES)
def test_memory_is_that_of_the_machine_or_its_cgroup(tmp_path, cgroup):
    for name, text in (CGROUP_FILES[cgroup] | {"proc/meminfo": "MemTotal: 8 kB\nMemAvailable: 4 kB\n"}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    memory = SystemMemory(tmp_path)
    assert (memory.total_bytes, memory.measure_available_bytes()) == ((8192, 4096) if cgroup == "none" else (5000, 800))


class FakeNode:
    def __init__(self, idle_sizes=(), partial_bytes=0):
        self.idle_sizes, self.partial_bytes, self.executors = list(idle_sizes), partial_bytes, []

    def measure_headroom(self):
        return 100 - self.partial_bytes - sum(self.idle_sizes) - sum(item.byte_count for item in self.executors)

    def has_large_partials(self):
        return self.partial_bytes > 0

    def evict_idle_process(self):
        return bool(self.idle_sizes and self.idle_sizes.pop())

    async def list_terminations(self, size_by_reservation):
        budget, self.executors = MemoryBudget(self, 150, 1), list(map(ExecutorMemory, size_by_reservation.values()))
        with ExitStack() as stack:
            for reservation, executor in zip(size_by_reservation, self.executors, strict=True):
                stack.enter_context(budget.hold_reservation(reservation))
                reservation.executor = executor
            budget.enforce_limits()
        return [executor.termination for executor in self.executors]


def test_idle_executors_are_evicted_first_and_then_only_the_largest():
    node = FakeNode(idle_sizes=[30, 30])
    assert asyncio.run(node.list_terminations({Reservation(): 60})) == [None] and node.idle_sizes == [30]
    assert asyncio.run(node.list_terminations({Reservation(): 30, Reservation(): 80})) == [None, Termination.EVICTED]


def test_user_who_holds_the_most_is_evicted_although_another_has_the_largest_executor():
    sizes = {Reservation(user="bob"): 45, Reservation(user="alice"): 31, Reservation(0, "alice", is_suspended=True): 30}
    assert asyncio.run(FakeNode().list_terminations(sizes)) == [None, None, Termination.EVICTED]


@pytest.mark.parametrize(("user", "byte_count", "eviction_count"), [("bob", 40, 2), ("alice", 40, 0), ("bob", 90, 0)])
def test_admission_evicts_suspended_executors_only_up_to_an_equal_share(user, byte_count, eviction_count):
    node = FakeNode()
    budget, node.executors = MemoryBudget(node, 150, 1), [ExecutorMemory(20) for _ in range(5)]
    with ExitStack() as stack:
        for executor in node.executors:
            stack.enter_context(budget.hold_reservation(Reservation(0, "alice", True, 20, executor=executor)))
        assert budget.can_admit(Reservation(byte_count, user)) == bool(eviction_count)
    assert sum(executor.termination is not None for executor in node.executors) == eviction_count


@pytest.mark.parametrize(("partial_bytes", "expected"), [(0, Termination.OVERSIZED), (50, Termination.EVICTED)])
def test_lone_chunk_is_eventually_split_unless_partials_cause_the_pressure(partial_bytes, expected):
    node, reservation = FakeNode(partial_bytes=partial_bytes), Reservation()
    terminations = [asyncio.run(node.list_terminations({reservation: 120})) for _ in range(3)]
    assert terminations == [[Termination.EVICTED], [Termination.EVICTED], [expected]]
