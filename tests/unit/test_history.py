"""The cluster ID of metadata without one, and the jobs whose files may be deleted after a restore."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from livehist.master.history import History


@pytest.mark.parametrize(("term", "expected_count"), [(1, 2), (7, 1)], ids=["new", "earlier release"])
def test_backups_of_an_earlier_release_get_one_id_and_new_clusters_their_own(term, expected_count):
    store = SimpleNamespace(term=term, get_prefix=AsyncMock(return_value={}), commit=AsyncMock())
    histories = [History(store), History(store)]
    for history in histories:
        asyncio.run(history.load())
    assert len({history.cluster_id for history in histories}) == expected_count


def test_jobs_before_a_term_that_the_metadata_lacks_lose_no_files(monkeypatch):
    async def commit(writes):
        records.update(writes)

    async def start_term():
        store = SimpleNamespace(term=1, commit=commit)
        store.get_prefix = AsyncMock(return_value={key: value for key, value in records.items() if value})
        await (history := History(store)).load()
        return history

    async def check_restore():
        tag = (await start_term()).create_job_tag()
        backup, lost_term = records.copy(), await start_term()
        assert lost_term.has_job(tag, has_query_record=True)
        records.clear()
        records.update(backup)
        (restored := await start_term()).check_term_token(lost_term.saved_token)
        assert (restored.has_job(tag, has_query_record=True), restored.saved_token) == (False, "")
        task = asyncio.create_task(restored.run())
        while not restored.saved_token:
            await asyncio.sleep(0)
        task.cancel()
        assert not (await start_term()).has_job(tag, has_query_record=True)

    records = {}
    monkeypatch.setattr("livehist.master.history.SAVE_INTERVAL_SECONDS", 0)
    asyncio.run(check_restore())
