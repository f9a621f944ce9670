import pytest
from pyroaring import BitMap

from livehist.model.job_directives import Estimate
from livehist.model.job_events import JobEvents
from livehist.model.job_reports import Backlog, JobReport
from livehist.model.queries import Usage
from livehist.scheduling.candidate import Candidate
from livehist.scheduling.job import PlannedJob
from livehist.scheduling.planner import Planner
from tests.unit.scheduling_fakes import CHUNK_WEIGHT, build_job


def create_job(replicas_by_file, chunk_seconds=1.0, transfer_seconds=0.01):
    spec, plan = build_job(replicas_by_file)
    job = PlannedJob(spec)
    job.ledger.add_chunks(plan.all_chunks)
    job.table.add_chunks(plan.chunks, {})
    job.estimator.set_prior(Estimate(chunk_seconds / CHUNK_WEIGHT, transfer_seconds / CHUNK_WEIGHT, True))
    return job, plan


def plan_job(job, plan, names, planner=None, partners=None):
    """Return the duplicates. Each child stores the root of its name, and the root "*"."""
    chunks_by_root = plan.chunks_by_replica
    candidates = [
        Candidate(
            name,
            1,
            chunks_by_root.get(name, BitMap()) | chunks_by_root.get("*", BitMap()),
            plan.all_chunks if name in (partners or names) else BitMap(),
        )
        for name in names
    ]
    overdue = {name: job.get_backlog(name).overdue for name in job.ledger.holders}
    return (
        (planner or Planner(is_cross_site=False))
        .plan_job(job, candidates, plan.all_chunks, overdue, now=0.0)
        .duplicates
    )


def count_planned(job, names):
    return [len(job.planned[name]) for name in names]


def report_chunks(job, name, chunks, **backlog):
    job.ledger.reconcile(name, JobReport(BitMap(chunks), backlog=Backlog(**backlog)), acknowledged_sequence=0)


def test_replicated_chunks_go_to_the_children_with_the_least_data():
    job, plan = create_job(["a"] * 10 + ["ab"] * 10 + ["bc"] * 10)
    plan_job(job, plan, "abc")
    assert (count_planned(job, "abc"), len(job.non_local)) == ([10, 10, 10], 0)


@pytest.mark.parametrize(
    ("chunk_seconds", "transfer_seconds", "expected"),
    [(1.0, 0.01, [11, 9]), (1.0, 1.0, [20, 0]), (1e-3, 0.0, [20, 0])],
)
def test_chunks_are_read_non_locally_only_if_that_saves_time(chunk_seconds, transfer_seconds, expected):
    job, plan = create_job("a" * 20, chunk_seconds, transfer_seconds)
    plan_job(job, plan, "ab")
    assert count_planned(job, "ab") == expected


@pytest.mark.parametrize(("transfer_seconds", "expected_names"), [(0.4, "ab"), (0.01, "abc")])
def test_only_a_cpu_bound_job_moves_chunks_beyond_the_partners(transfer_seconds, expected_names):
    job, plan = create_job("a" * 30, transfer_seconds=transfer_seconds)
    plan_job(job, plan, "abc", partners="b")
    assert "".join(name for name in "abc" if job.planned[name]) == expected_names


@pytest.mark.parametrize(("fits_column_cache", "expected"), [(False, [20, 0, 0]), (True, [11, 9, 0])])
def test_scan_moves_to_a_partner_only_if_its_data_is_popular(fits_column_cache, expected):
    job, plan = create_job("a" * 20, transfer_seconds=1.0)
    job.fits_column_cache = fits_column_cache
    plan_job(job, plan, "abc", partners="b")
    assert count_planned(job, "abc") == expected


def test_child_with_local_chunks_of_another_job_reads_none_non_locally():
    planner = Planner(is_cross_site=False)
    plan_job(*create_job("ab" * 50), "ab", planner)
    job, plan = create_job("a" * 30 + "b" * 15)
    plan_job(job, plan, "ab", planner)
    assert not job.non_local
    plan_job(job, plan, "ab")
    assert job.non_local


def test_short_job_moves_from_a_child_with_other_short_jobs_to_one_with_many_long_jobs():
    planner = Planner(is_cross_site=False)
    for replicas, priority in [("ab" * 9, 1.0)] * 20 + [("a" * 9, 1000.0)] * 3:
        other, plan = create_job(replicas, chunk_seconds=1.0, transfer_seconds=1.0)
        other.priority = priority
        plan_job(other, plan, "ab", planner)
    job, plan = create_job("a" * 20, chunk_seconds=0.1, transfer_seconds=0.05)
    job.priority = 1000.0
    plan_job(job, plan, "ab", planner)
    assert job.planned["b"]


def test_chunk_avoids_a_child_with_a_long_chunk_of_a_preceding_job():
    planner = Planner(is_cross_site=False)
    first, plan = create_job("ab")
    first.priority = 10.0
    report_chunks(first, "a", [0], started_seconds=5.0)
    report_chunks(first, "b", [1], started_seconds=0.2)
    plan_job(first, plan, "ab", planner)
    job, plan = create_job("a")
    plan_job(job, plan, "ab", planner)
    assert count_planned(job, "ab") == [0, 1]


def test_queue_behind_a_long_chunk_is_recalled():
    job, plan = create_job("aa")
    report_chunks(job, "a", [0, 1], queued=BitMap([1]), started_seconds=5.0)
    plan_job(job, plan, "ab")
    assert (job.recalled, job.planned["b"]) == ({"a": BitMap([1])}, BitMap([1]))


@pytest.mark.parametrize(("cpu_seconds", "expected"), [(20.0, [21, 21]), (1.0, [40, 2])])
def test_one_costly_chunk_does_not_make_a_child_slow(cpu_seconds, expected):
    job, plan = create_job("*" * 42)
    for name, usage in (("a", Usage(1, slot_seconds=1.0)), ("b", Usage(1, slot_seconds=20.0, cpu_seconds=cpu_seconds))):
        job.estimator.add_sample(
            name, 1, JobEvents("job", usage=usage, weight=CHUNK_WEIGHT, service_seconds=usage.slot_seconds)
        )
    plan_job(job, plan, "ab")
    assert count_planned(job, "ab") == expected


def test_overdue_chunk_gets_a_limited_number_of_copies():
    job, plan = create_job(["ac"])
    report_chunks(job, "a", [0], overdue=BitMap([0]))
    assert plan_job(job, plan, "abc") == [("c", BitMap([0]))]
    report_chunks(job, "c", [0], overdue=BitMap([0]))
    assert plan_job(job, plan, "abc") == []


def test_most_files_of_a_shared_root_stay_with_their_child_when_another_leaves():
    (first, plan), (second, _) = create_job("*" * 1000), create_job("*" * 1000)
    plan_job(first, plan, "abcdefgh")
    plan_job(second, plan, "abcdfgh")
    assert sum(len(first.planned[name] & second.planned[name]) for name in "abcdfgh") > 700
