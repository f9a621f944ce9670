"""The leader's priorities and a worker's slots together, with jobs whose remaining time is constant."""

import itertools
from collections import Counter
from dataclasses import dataclass

import numpy as np
import pytest
from msgspec.structs import replace

from livehist.model.job_directives import Assignment
from livehist.model.queries import Job
from livehist.scheduling.chunk_queue import ChunkQueue
from livehist.scheduling.constants import RUN_SECONDS
from livehist.scheduling.priorities import Priorities
from livehist.scheduling.slots import SlotScheduler
from tests.unit.scheduling_fakes import build_estimate, build_job

SPEC, PLAN = build_job("aa")


@dataclass(eq=False)
class FakeJob:
    spec: Job
    slot_seconds: float
    unfinished_count: int
    priority: float = 1.0
    used_seconds: float = 0.0
    starved_seconds: float = 0.0

    def compute_starved_seconds(self, max_slot_seconds, now):
        return self.starved_seconds

    def estimate_remaining_seconds(self):
        return self.slot_seconds


class FakeCluster:
    def __init__(self, worker_count=4):
        self._workers = [SlotScheduler(str(index), 1) for index in range(worker_count)]
        self._priorities = Priorities()
        self._priorities.slot_count = worker_count
        self._job_by_queue = {}
        self._job_ids = map(str, itertools.count())
        self._now = 0.0

    def add_job(self, user, cluster_seconds=100.0, worker_count=None):
        spec = replace(SPEC, id=next(self._job_ids), user=user)
        job = FakeJob(spec, cluster_seconds * len(self._workers), worker_count or 10_000)
        for worker in self._workers[:worker_count]:
            self._job_by_queue[queue := ChunkQueue(spec)] = job
            queue.estimator.set_prior(build_estimate(RUN_SECONDS))
            worker.add_packet(queue, Assignment(PLAN.chunks), self._now)
        return job

    def measure_shares(self, seconds):
        """Return each job's fraction of the runs in the next `seconds`."""
        counts = Counter()
        for _ in range(round(seconds / RUN_SECONDS)):
            self._priorities.update_priorities(dict.fromkeys(self._job_by_queue.values()), self._now)
            priorities = {job.spec.id: job.priority for job in self._job_by_queue.values()}
            for worker in self._workers:
                worker.set_priorities(priorities)
                if not (commands := worker.take_commands(True, self._now)):
                    continue
                [start] = commands
                counts[job := self._job_by_queue[start.run.queue]] += 1
                self._priorities.charge_user(job, RUN_SECONDS)
                worker.charge_queues(self._now + RUN_SECONDS)
                worker.remove_run(start.run)
                worker.add_packet(start.run.queue, Assignment(start.run.chunks), self._now + RUN_SECONDS)
            self._now += RUN_SECONDS
        return Counter({job: count / counts.total() for job, count in counts.items()})


@pytest.mark.parametrize("job_count", [5, 40])
def test_users_share_equally_however_many_jobs_they_run(job_count):
    cluster = FakeCluster()
    job = cluster.add_job("bob")
    for _ in range(job_count):
        cluster.add_job("alice")
    cluster.measure_shares(50)
    assert cluster.measure_shares(50)[job] == pytest.approx(0.5, abs=0.03)


def test_shortest_job_of_a_user_gets_most_of_the_share():
    cluster = FakeCluster(worker_count=60)
    jobs = [cluster.add_job("alice", cluster_seconds=seconds) for seconds in (100.0, 110.0, 120.0)]
    shares = cluster.measure_shares(10)
    assert [shares[job] for job in jobs] == pytest.approx(np.array([36, 9, 4]) / 49, abs=0.02)


def test_scan_precedes_the_last_chunks_of_long_jobs_on_a_large_cluster():
    cluster = FakeCluster(worker_count=480)
    for index in range(6):
        cluster.add_job(f"user{index}", cluster_seconds=0.01, worker_count=1).used_seconds = 480 * 5.0
    cluster.measure_shares(10)
    scan = cluster.add_job("alice", cluster_seconds=0.03, worker_count=1)
    assert cluster.measure_shares(2)[scan] == 1


def test_new_user_gets_no_credit_for_the_past():
    cluster = FakeCluster()
    cluster.add_job("alice")
    cluster.measure_shares(100)
    job = cluster.add_job("bob")
    assert cluster.measure_shares(25)[job] == pytest.approx(0.5, abs=0.01)


def test_user_who_needs_few_slots_gets_them_and_gives_the_others_no_lead():
    cluster = FakeCluster()
    wide, narrow = cluster.add_job("alice"), cluster.add_job("bob", cluster_seconds=1.0, worker_count=1)
    assert cluster.measure_shares(50)[narrow] == pytest.approx(0.25, abs=0.03)
    new_job = cluster.add_job("carol")
    shares = cluster.measure_shares(10)
    assert shares[wide] == pytest.approx(shares[new_job], abs=0.03)


@pytest.mark.parametrize("user", ["alice", "bob", "carol"])
def test_short_job_of_any_user_precedes_long_ones(user):
    cluster = FakeCluster()
    for name in ("alice", "bob"):
        cluster.add_job(name)
    cluster.measure_shares(25)
    short = cluster.add_job(user, cluster_seconds=0.1)
    assert cluster.measure_shares(1)[short] == 1


def test_user_who_has_exceeded_a_share_with_long_jobs_still_gets_a_trial_first():
    cluster = FakeCluster()
    cluster.add_job("alice")
    cluster.add_job("bob", worker_count=1).unfinished_count = 10_000
    cluster.measure_shares(60)
    trial = cluster.add_job("alice", cluster_seconds=0.01)
    assert cluster.measure_shares(1)[trial] == 1


@pytest.mark.parametrize(("user", "burst_seconds", "job_seconds"), [("bob", 0.05, 0.2), ("alice", 0.5, 0.05)])
def test_short_job_precedes_a_burst_that_is_long_in_total(user, burst_seconds, job_seconds):
    cluster = FakeCluster()
    for _ in range(60):
        cluster.add_job("alice", cluster_seconds=burst_seconds)
    job = cluster.add_job(user, cluster_seconds=job_seconds)
    assert cluster.measure_shares(RUN_SECONDS)[job] == 1


def test_stream_of_short_jobs_gets_no_larger_share():
    cluster = FakeCluster()
    long_job, _ = cluster.add_job("bob"), cluster.add_job("alice", cluster_seconds=0.01)
    cluster.measure_shares(30)
    assert cluster.measure_shares(30)[long_job] == pytest.approx(0.5, abs=0.03)


@pytest.mark.parametrize("worker_count", [1, 60])
def test_long_job_advances_every_few_seconds_while_shorter_ones_saturate_the_cluster(worker_count):
    cluster = FakeCluster(worker_count=60)
    long_job = cluster.add_job("bob", cluster_seconds=600.0, worker_count=worker_count)
    for index in range(30):
        cluster.add_job(f"user{index}", cluster_seconds=0.3)
    assert all(cluster.measure_shares(4)[long_job] for _ in range(5))


def test_stalled_jobs_lend_their_slot_until_their_bytes_arrive():
    worker, queues = SlotScheduler("worker", 1), [ChunkQueue(replace(SPEC, id=name, user=name)) for name in "abc"]
    for queue, priority in zip(queues, (1e6, 1e5, 1.0), strict=True):
        queue.priority = priority
        worker.add_packet(queue, Assignment(PLAN.chunks[:1]), 0.0)

    def find_active_queue(now):
        worker.take_commands(True, now)
        [run] = worker.active_runs
        return run.queue

    for step in range(3):
        queue = find_active_queue(0.1 * step)
        assert not queue.is_stalled
        queue.runs[0].is_stalled = True
    assert find_active_queue(0.3) is queues[2]
    queues[2].runs[0].is_stalled = queues[1].runs[0].is_stalled = False
    assert find_active_queue(0.4) is queues[1]


@pytest.mark.parametrize(
    ("starved_seconds", "short_chunk_count", "used_seconds", "expected"),
    [(2.0, 4, 0.0, True), (1.0, 4, 0.0, False), (2.0, 3, 0.0, False), (2.0, 4, 10.0, False)],
)
def test_starved_job_competes_only_with_short_jobs_that_fill_the_cluster_and_only_without_a_lead(
    starved_seconds, short_chunk_count, used_seconds, expected
):
    priorities = Priorities()
    priorities.slot_count = 4
    short = FakeJob(replace(SPEC, user="alice"), 1.0, short_chunk_count)
    long = FakeJob(replace(SPEC, user="bob"), 1000.0, 1000, starved_seconds=starved_seconds)
    priorities.charge_user(long, used_seconds)
    priorities.update_priorities([short, long], now=0.1)
    assert (long.priority == short.priority) == expected
