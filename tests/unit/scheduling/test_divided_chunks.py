"""A chunk's subchunks in the queue of its worker, and in the ledger of its sub-master."""

import pytest
from pyroaring import BitMap

from livehist.model.job_directives import Assignment
from livehist.model.job_events import JobEvents
from livehist.model.job_reports import JobReport
from livehist.model.queries import Usage
from livehist.model.subchunks import ChunkDivision
from livehist.outputs.partial import Partial
from livehist.scheduling.chunk_queue import ChunkQueue
from livehist.submaster.site_job import SiteJob
from tests.unit.scheduling_fakes import CHUNK_WEIGHT, build_estimate, build_job

JOB, PLAN = build_job("aa")
SUBCHUNKS = BitMap(chunk.index for chunk in PLAN.chunks[0].list_subchunks(2))


def start_site_job():
    (job := SiteJob(JOB)).add_grant(Assignment(PLAN.chunks))
    return job


@pytest.mark.parametrize(("predicted_seconds", "expected_factor"), [(0.0, 1), (0.02, 1), (5.0, 500)])
def test_subchunks_run_first_and_their_cost_reaches_the_site(predicted_seconds, expected_factor):
    queue, job, events = ChunkQueue(JOB), start_site_job(), JobEvents(JOB.id)
    queue.estimator.set_prior(build_estimate(0.01))
    queue.add_packet(Assignment(PLAN.chunks))
    queue.divide_chunk(queue.cut_run(1, 1, 0.0), ChunkDivision(0, 2, predicted_seconds), BitMap([1]), events)
    job.ledger.reconcile("worker", JobReport(working=queue.compute_working_chunks()), 0)
    job.apply_cost_factors("worker", events.cost_factors)
    assert queue.cut_run(2, 1, 0.0).indexes == (SUBCHUNKS if expected_factor == 1 else SUBCHUNKS[:1])
    assert job.ledger.owned == job.chunks_by_root["a"] == SUBCHUNKS | BitMap([1])
    assert not job.ledger.pending
    assert job.table.sum_weights(SUBCHUNKS) == pytest.approx(expected_factor * CHUNK_WEIGHT, rel=0.01)


def test_division_revokes_the_duplicate_of_its_chunk():
    ledger = start_site_job().ledger
    ledger.reconcile("duplicate", JobReport(working=BitMap([0])), 0)
    ledger.reconcile("worker", JobReport(working=SUBCHUNKS), 0)
    assert ledger.compute_revoked(ledger.holders["duplicate"]) == BitMap([0])
    assert not ledger.accept_delivery("duplicate", BitMap([0]))


def test_claimed_chunk_is_not_divided():
    ledger = start_site_job().ledger
    ledger.reconcile("duplicate", JobReport(finished=BitMap([0])), 0)
    ledger.reconcile("worker", JobReport(working=SUBCHUNKS), 0)
    assert ledger.compute_revoked(ledger.holders["worker"]) == SUBCHUNKS
    assert not ledger.accept_delivery("worker", SUBCHUNKS)


@pytest.mark.parametrize(("seconds", "expected_factor"), [(0.3, 30), (0.01, 1), (3.0, 30)])
def test_run_of_a_file_that_was_costly_counts_its_factor_as_far_as_its_time_confirms_it(seconds, expected_factor):
    queue, events = ChunkQueue(JOB), JobEvents(JOB.id, usage=Usage(1, slot_seconds=seconds, cpu_seconds=seconds))
    queue.estimator.set_prior(build_estimate(0.01))
    queue.add_packet(Assignment(PLAN.chunks[:1], cost_factors={PLAN.chunks[0].file.name: 30.0}))
    queue.record_result(queue.cut_run(1, 1, 0.0), Partial(BitMap([0])), events)
    assert queue.estimator.estimate.seconds_per_weight * CHUNK_WEIGHT == pytest.approx(seconds / expected_factor)


def test_cost_factor_does_not_change_the_size_of_a_transfer():
    (job := SiteJob(JOB)).add_grant(Assignment(PLAN.chunks, cost_factors={PLAN.chunks[0].file.name: 30.0}))
    assert (job.table.sum_weights(PLAN.all_chunks), job.table.sum_sizes(PLAN.all_chunks)) == (
        31 * CHUNK_WEIGHT,
        2 * CHUNK_WEIGHT,
    )
    assert job.table.select_costly(PLAN.all_chunks, min_factor=3.0) == BitMap([0])
