"""No chunk or publication task waits or fails while a worker that could run it is never asked."""

from collections import Counter

import pytest
from pyroaring import BitMap

from livehist.model.job_events import JobEvents
from livehist.model.job_reports import Backlog, JobReport
from livehist.model.queries import Usage
from livehist.scheduling.candidate import Candidate
from livehist.scheduling.constants import STALL_TIMEOUT_SECONDS
from livehist.scheduling.planner import Planner
from tests.unit.derived_fakes import FakeStores
from tests.unit.master.test_publication import create_publication
from tests.unit.scheduling.test_scheduling_deadlines import build_planned_job


@pytest.mark.parametrize(
    ("third_state", "expected_names"), [("absent", ["slow"]), ("stalled", ["slow"]), ("busy", []), ("idle", ["third"])]
)
def test_slow_idle_site_duplicates_a_stalled_chunk_unless_a_healthy_one_will(third_state, expected_names):
    planner, job, chunks = Planner(is_cross_site=True), build_planned_job(1.0, 2), BitMap([0, 1])
    for name, seconds in [*[("third", 0.1)] * 5, *[("slow", 10.0)] * 2]:
        job.estimator.add_sample(name, 1, JobEvents("job", usage=Usage(1), weight=1000, service_seconds=seconds))
    overdue_by_name = {"stalled": BitMap([0])}
    if third_state in ("stalled", "busy"):
        overdue_by_name["third"] = BitMap([1] if third_state == "stalled" else [])
    else:
        job.ledger.remove_chunks(BitMap([1]))
    for index, (name, overdue) in enumerate(overdue_by_name.items()):
        job.ledger.reconcile(name, JobReport(BitMap([index]), backlog=Backlog(overdue=overdue)), 0)
    names = ["stalled", "slow", *(["third"] if third_state != "absent" else [])]
    for now in (0.0, STALL_TIMEOUT_SECONDS + 1):
        candidates = [Candidate(name, 1, chunks, chunks) for name in names]
        duplicates = planner.plan_job(job, candidates, chunks, overdue_by_name, now).duplicates
        assert now or "slow" not in dict(duplicates)
    assert [name for name, _ in duplicates] == expected_names


@pytest.mark.parametrize("attempt_seconds", [0.1, 10.0])
def test_failed_promotion_is_tried_at_every_worker_before_it_is_abandoned(attempt_seconds):
    publication, now = create_publication([b"int64", b"float64"]), 0.0
    slots_by_root, tried_roots = dict.fromkeys("abcdefghijklmnopqrst", 2), set()
    while publication.unaudited_files is None:
        attempts = list(publication.start_attempts(slots_by_root, Counter(), now))
        now += attempt_seconds
        for task, root in attempts:
            tried_roots.add(root)
            publication.finish_attempt(task, root, "the disk is full", now)
    assert tried_roots == slots_by_root.keys()
    assert now < publication.job.options.chunk_timeout


@pytest.mark.parametrize("free_index", [2, 5, 8])
def test_drain_tries_every_node_before_it_reports_full_disks(free_index):
    stores = FakeStores(" ".join(f"a{index}" for index in range(10)))
    stores.add_published_file("a0 a1")
    stores.full_roots |= {f"a{index}" for index in range(2, 10) if index != free_index}
    stores.advance(5)
    stores.machine.set_draining_roots(frozenset({"a0"}), stores.now)
    for _ in range(60):
        stores.advance(1)
        assert stores.machine.find_drain_error("a0") is None
    assert not stores.machine.is_needed("a0")


@pytest.mark.parametrize("free_index", range(2, 10))
def test_repeated_drain_tries_every_node_again(free_index):
    stores = FakeStores(" ".join(f"a{index}" for index in range(10)))
    stores.add_published_file("a0 a1")
    stores.full_roots |= {f"a{index}" for index in range(2, 10)}
    stores.advance(5)
    stores.machine.set_draining_roots(frozenset({"a0"}), stores.now)
    stores.advance(60)
    assert stores.machine.find_drain_error("a0")
    stores.full_roots.remove(f"a{free_index}")
    stores.machine.restart_drain("a0", stores.now)
    for _ in range(60):
        stores.advance(1)
        assert stores.machine.find_drain_error("a0") is None
    assert not stores.machine.is_needed("a0")
