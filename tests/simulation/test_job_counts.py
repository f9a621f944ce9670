"""A leader may end at any time, and the query's record may be gone before its job's files are found."""

from livehist.master.queries.runner import QueryRunner
from livehist.master.term_log import TermLog
from tests.simulation.runner import run_seed
from tests.simulation.scenario import DERIVED_SEEDS


def test_job_is_in_the_stored_history_once_its_submission_is_saved(monkeypatch):
    async def start_submission(runner, submission, commit):
        async def record_commit(writes, response=None):
            tag = runner.committers[submission.query.id].job.spec.tag
            successor = TermLog(FakeStore(writes), "token")
            await successor.load()
            has_jobs.append(successor.has_job(tag, has_query_record=False))
            await commit(writes, response)

        await original(runner, submission, record_commit)

    class FakeStore(dict):
        async def get_prefix(self, prefix):
            return {key: value for key, value in self.items() if key.startswith(prefix)}

        async def commit(self, writes):
            pass

    has_jobs, original = [], QueryRunner._start_submission
    monkeypatch.setattr(QueryRunner, "_start_submission", start_submission)
    run_seed(DERIVED_SEEDS[0])
    assert set(has_jobs) == {True}
