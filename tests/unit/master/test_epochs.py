"""The leader's schedule of epochs and samples."""

from collections import defaultdict

import pytest
from pyroaring import BitMap

from livehist.master.cluster_job import ClusterJob
from livehist.master.epochs import FlushSchedule, space_epochs
from livehist.model.job_events import JobEvents
from livehist.model.job_reports import Backlog, JobReport
from livehist.model.queries import Usage
from tests.unit.scheduling_fakes import build_job

CHUNKS_BY_SITE = {"a": BitMap(range(10)), "b": BitMap(range(10, 20))}


def start_schedule(result_bytes=20_000_000, queued_count=5, sampled_times=None):
    """Each site has finished 4 chunks, and an epoch costs the workers of both 1 s in total."""
    spec, plan = build_job("ab" * 10 + "a" * 100)
    job = ClusterJob(spec, BitMap(range(20, 120)), Usage())
    job.set_plan(plan)
    for name, chunks in CHUNKS_BY_SITE.items():
        backlog = Backlog(BitMap(list(chunks)[10 - queued_count :]))
        job.ledger.reconcile(
            name, JobReport(chunks[4:], chunks[:4], result_bytes, backlog=backlog, flush_seconds=0.5), 0
        )
    return job, FlushSchedule(job, 1, defaultdict(float) if sampled_times is None else sampled_times)


def run_schedule(job, schedule, seconds, slot_count):
    for tick in range(10 * seconds):
        job.usage.slot_seconds += slot_count / 10
        schedule.tick(1, tick / 10)
    return [schedule.get_order(name) for name in CHUNKS_BY_SITE]


@pytest.mark.parametrize(("slot_count", "expected_epoch"), [(100, 3), (0.5, 1), (0.1, 0)])
def test_job_with_fewer_slots_has_fewer_epochs(slot_count, expected_epoch):
    orders = run_schedule(*start_schedule(), 30, slot_count)
    assert [(order.epoch, order.is_draining) for order in orders] == [(expected_epoch, False)] * 2


def list_epoch_times(job, schedule, seconds):
    times_by_site = {name: [] for name in CHUNKS_BY_SITE}
    for tick in range(4 * seconds):
        job.usage.slot_seconds += 25
        schedule.tick(1, tick / 4)
        for name, times in times_by_site.items():
            times += [tick / 4] * (schedule.get_order(name).epoch - len(times))
    return times_by_site


def test_sites_have_their_periodic_epochs_in_turn():
    assert list_epoch_times(*start_schedule(), 28) == {"a": [6, 14, 22], "b": [10, 18, 26]}


@pytest.mark.parametrize(
    ("remaining_seconds", "is_watched", "expected_times"),
    [
        (1000, True, [1.5, 3.5, 7, 14, 22]),
        (50, True, [3, 7, 14, 22]),
        (20, True, [6, 14, 22]),
        (1000, False, [6, 14, 22]),
    ],
)
def test_long_watched_job_begins_with_shorter_intervals(remaining_seconds, is_watched, expected_times):
    job, schedule = start_schedule()
    job.estimator.add_sample("a", 1, JobEvents(job.spec.id, weight=1))
    job.estimate_remaining_seconds, schedule.is_watched = lambda: remaining_seconds, is_watched
    assert list_epoch_times(job, schedule, 28)["a"] == expected_times


def test_site_without_chunks_flushes_out_of_turn_once_per_interval():
    job, schedule = start_schedule()
    job.ledger.holders["b"].reported.is_final = True
    assert list_epoch_times(job, schedule, 12) == {"a": [6], "b": [0.5, 8.5]}


def test_unwatched_large_result_has_fewer_epochs():
    job, schedule = start_schedule()
    schedule.is_watched, schedule.epoch_bytes = False, 40_000_000
    space_epochs([schedule])
    assert list_epoch_times(job, schedule, 45) == {"a": [18, 42], "b": [30]}


@pytest.mark.parametrize(
    ("transfer_seconds", "finish_seconds", "expected_seconds"), [(4, 99, 12), (30, 99, 67), (4, 10, 36)]
)
def test_next_sample_of_a_huge_result_follows_the_speed_of_the_last(transfer_seconds, finish_seconds, expected_seconds):
    job, schedule = start_schedule(1_999_000_000)
    schedule.epoch_interval, schedule._detect_stall, times = 1000, lambda *_: False, []
    for now in range(100):
        schedule.tick(1, now)
        times += [now] * (sum(schedule.get_order(name).sample for name in "ab") - len(times))
        if now == 1 + transfer_seconds:
            schedule.record_batch("a", now)
            job.finish_seconds = finish_seconds
    assert times[:2] == [1, 1 + expected_seconds]


def test_huge_result_of_a_job_that_is_about_to_end_has_no_sample_and_no_stall_between_its_runs():
    job, schedule = start_schedule(2_000_000_000)
    job.finish_seconds = 10
    assert [(order.epoch, order.sample) for order in run_schedule(job, schedule, 20, slot_count=0)] == [(0, 0)] * 2


def test_job_without_progress_has_an_epoch():
    assert run_schedule(*start_schedule(), 10, slot_count=0)[0].epoch == 1


@pytest.mark.parametrize(("seconds", "expected_epoch"), [(2, 0), (4, 1), (7, 1)])
def test_straggler_of_a_draining_job_starts_an_epoch_after_a_growing_timeout(seconds, expected_epoch):
    [order, _] = run_schedule(*start_schedule(queued_count=0), seconds, slot_count=0.1)
    assert (order.epoch, order.is_draining) == (expected_epoch, True)


@pytest.mark.parametrize(("result_bytes", "expected_count"), [(1000, 56), (22_000_000, 4), (300_000_000, 1.5)])
def test_sites_supply_samples_in_turn(result_bytes, expected_count):
    orders = run_schedule(*start_schedule(result_bytes), 28, slot_count=0.1)
    assert [order.sample for order in orders] == pytest.approx([expected_count] * 2, rel=0.05, abs=0.5)


@pytest.mark.parametrize(("epoch_seconds", "expected_times"), [(0.0, []), (10.0, [6.75])])
def test_epoch_replaces_a_sample_unless_its_batch_is_late(epoch_seconds, expected_times):
    """The last sample before the first epoch is at 5.25 s, and that epoch starts at 6.5 s."""
    job, schedule = start_schedule()
    schedule.max_sample_interval, sample_times = 1.5, []
    for now in (tick / 4 for tick in range(2, 32)):
        job.usage.slot_seconds += 25
        schedule.tick(1, now)
        if sum(schedule.get_order(name).sample for name in CHUNKS_BY_SITE) > len(sample_times):
            sample_times.append(now)
            schedule.record_batch("b", now)
        if now == 6.5 + epoch_seconds:
            schedule.record_batch("a", now)
    assert schedule.get_order("a").epoch == 1
    assert [now for now in sample_times if now > 6] == expected_times


def test_jobs_sample_different_sites():
    sampled_times = defaultdict(float)
    orders = [run_schedule(*start_schedule(sampled_times=sampled_times), 1, slot_count=100) for _ in range(2)]
    assert [[order.sample for order in job_orders] for job_orders in orders] == [[1, 0], [0, 1]]


@pytest.mark.parametrize(("finish_seconds", "expects_draining"), [(0.5, True), (1.0, False)])
def test_job_drains_once_no_chunk_would_move_to_another_site(finish_seconds, expects_draining):
    job, schedule = start_schedule()
    job.finish_seconds, job.estimator.partial_bytes = finish_seconds, 20_000_000
    orders = run_schedule(job, schedule, 5, slot_count=100)
    assert [(order.epoch, order.is_draining) for order in orders] == [(0, expects_draining)] * 2


def test_batches_beyond_the_budget_wait_for_the_commit_of_earlier_ones():
    _, schedule = start_schedule(result_bytes=2_000_000_000, queued_count=0)
    schedule.update_orders(now=0.0)
    schedule.record_batch("a", now=0.5)
    schedule.backlog_bytes = 2_000_000_000
    schedule.update_orders(now=1.0)
    assert [schedule.get_order(name).is_draining for name in "ab"] == [True, False]
    schedule.backlog_bytes = 0
    schedule.update_orders(now=2.0)
    assert schedule.get_order("b").is_draining


@pytest.mark.parametrize(("result_bytes", "has_samples"), [(1000, True), (22_000_000, False)])
def test_unwatched_job_has_epochs_and_only_small_samples(result_bytes, has_samples):
    job, schedule = start_schedule(result_bytes)
    schedule.needs_large_samples = False
    orders = run_schedule(job, schedule, 11, slot_count=100)
    assert [(order.epoch, order.sample > 0) for order in orders] == [(1, has_samples)] * 2


@pytest.mark.parametrize(("job_count", "expected_epoch"), [(1, 3), (4, 3), (16, 1)])
def test_many_large_jobs_have_fewer_epochs_and_do_not_delay_those_of_a_small_one(job_count, expected_epoch):
    items = [start_schedule(1000), *(start_schedule() for _ in range(job_count))]
    for job, schedule in items:
        run_schedule(job, schedule, 1, slot_count=100)
    space_epochs([schedule for _, schedule in items])
    assert [run_schedule(*item, 30, slot_count=100)[0].epoch for item in items[:2]] == [3, expected_epoch]
