"""Seeds in which a user's second job is deferred, also across a change of leader."""

from livehist.master import job_queues
from livehist.master.machine import MasterMachine
from tests.simulation.runner import run_seed

SEED_COUNT = 40


def test_deferred_jobs_keep_every_promise(monkeypatch):
    start_job, deferrals = MasterMachine.start_job, []

    def record_deferral(machine, job, now):
        start_job(machine, job, now)
        deferrals.append(job.spec.id not in machine.jobs)

    monkeypatch.setattr(MasterMachine, "start_job", record_deferral)
    for name, value in {"SATURATING_JOB_COUNT": 1, "SATURATING_CHUNKS_PER_SLOT": 0, "MAX_JOB_COUNT": 1}.items():
        monkeypatch.setattr(job_queues, name, value)
    assert [outcome.error for outcome in map(run_seed, range(SEED_COUNT)) if outcome.error] == []
    assert any(deferrals)
