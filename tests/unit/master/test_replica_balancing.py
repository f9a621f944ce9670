"""The leader chooses among replicas by the finish times of the workers that store them."""

from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from livehist.master.cluster_job import ClusterJob
from livehist.master.machine import MasterMachine
from livehist.model.job_events import JobEvents
from livehist.model.job_reports import Backlog, JobReport
from livehist.model.queries import Usage
from tests.unit.scheduling_fakes import CHUNK_WEIGHT, FakeChild, build_job, build_member, deliver_directives


class Cluster:
    """Sites "a" and "b". Each worker has one slot, and a storage root with its own name, such as "a0"."""

    def __init__(self, replicas_by_file, worker_count):
        self.machine = MasterMachine("master", 1, ["a", "b"])
        self.sites = {name: FakeChild(self.machine, name) for name in "ab"}
        self.workers = {site: [f"{site}{index}" for index in range(worker_count)] for site in "ab"}
        for name, site in self.sites.items():
            site.uplink.set_member(replace(build_member(name), roots=()))
            for worker in self.workers[name]:
                site.uplink.set_member(build_member(worker, 1, roots=(worker,)))
            site.send_report(None, now=0.0)
        spec, plan = build_job(replicas_by_file)
        self.job = ClusterJob(spec, BitMap(), Usage())
        self.job.set_plan(plan)
        self.machine.start_job(self.job, now=0.0)
        deliver_directives(self.machine, self.sites.values(), now=0.0)

    def report_speeds(self, seconds_by_worker, now=0.5):
        """Each worker has taken one second per chunk by default. A transfer costs more than that."""
        for name, site in self.sites.items():
            progress = {
                item: (int(40 * CHUNK_WEIGHT / seconds_by_worker.get(item, 1)), 40.0) for item in self.workers[name]
            }
            events = JobEvents("job", usage=Usage(1, node_bytes=10**8), weight=CHUNK_WEIGHT, service_seconds=1.0)
            site.uplink.add_events(replace(events, progress_by_worker=progress))
            site.send_report(JobReport(site.assigned.copy(), backlog=Backlog(site.assigned.copy())), now)
        self.machine.review_job(self.job, now)

    def count_planned_chunks(self):
        chunks_by_root = self.job.plan.chunks_by_replica
        counts = {root: len(chunks & self.job.planned[root[0]]) for root, chunks in chunks_by_root.items()}
        assert sum(counts.values()) == len(self.job.plan.all_chunks)
        return Counter(counts)


@pytest.mark.parametrize("seed", range(3))
def test_first_plan_gives_equal_workers_equal_parts(seed):
    generator = Random(seed)
    files = [(f"a{generator.randrange(10)}", f"b{generator.randrange(10)}") for _ in range(600)]
    assert max(Cluster(files, 10).count_planned_chunks().values()) <= 31


def test_equal_sites_exchange_the_chunks_of_their_slow_workers():
    cluster = Cluster([(f"a{index % 4}", f"b{index // 4 % 4}") for index in range(520)], 4)
    cluster.report_speeds({"a0": 4, "b0": 4})
    counts = cluster.count_planned_chunks()
    assert all(18 <= counts[name] <= 25 if name.endswith("0") else counts[name] <= 82 for name in counts)


def test_chunks_move_along_a_chain_of_replicas():
    cluster = Cluster([("a0", "b0")] * 100 + [("b0", "a1")] * 100 + [("a1", "b1")] * 100, 2)
    cluster.report_speeds({"a0": 20})
    counts = cluster.count_planned_chunks()
    assert counts["a0"] <= 10 and max(counts.values()) <= 108


def test_small_difference_in_speed_recalls_nothing():
    cluster = Cluster([(f"a{index % 4}", f"b{index // 4 % 4}") for index in range(520)], 4)
    cluster.report_speeds({"a0": 1.02})
    assert cluster.job.recalled == {}


def test_balancing_waits_while_its_cpu_budget_is_exhausted():
    cluster = Cluster([(f"a{index % 4}", f"b{index // 4 % 4}") for index in range(520)], 4)
    cluster.machine._balancing_budget.charge_seconds(1.0, now=0.0)
    cluster.job.replicas._due_at = 0.0
    cluster.report_speeds({"a0": 4, "b0": 4})
    assert cluster.job.recalled == {}
