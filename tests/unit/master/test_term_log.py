"""The cluster ID of metadata without one, and the jobs whose files may be deleted after a restore."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from livehist.control.cluster_identity import ClusterIdentity
from livehist.master.foreign_sites import ForeignSites
from livehist.master.term_log import TermLog
from livehist.model.codec import encode
from livehist.model.control_messages import Report


def build_store(records):
    async def get_prefix(prefix):
        return {key: value for key, value in records.items() if key.startswith(prefix)}

    return SimpleNamespace(term=7, get_prefix=get_prefix, commit=AsyncMock())


@pytest.mark.parametrize(("key", "expected_count"), [("election/leader", 2), ("workers/a", 1)], ids=["new", "earlier"])
def test_backups_of_an_earlier_release_get_one_id_and_new_clusters_their_own(key, expected_count):
    store = build_store({key: b""})
    term_logs = [TermLog(store, "token"), TermLog(store, "token")]
    for term_log in term_logs:
        asyncio.run(term_log.load())
    assert len({term_log.cluster_id for term_log in term_logs}) == expected_count


@pytest.mark.parametrize("stored_id", ["", "upgraded"], ids=["188a457", "ea5baec"])
def test_upgraded_clusters_refuse_each_other(stored_id):
    async def check_clusters():
        record = encode({"format_version": 1, "cluster_id": stored_id, "index": 0, "job_count": 0})
        store = build_store({"history/abcdef01": record} if stored_id else {"workers/a": b""})
        own, other = term_logs = [TermLog(store, "first token"), TermLog(store, "second token")]
        identity = ClusterIdentity(cluster_id=stored_id)

        def is_accepted(term_log):
            report = Report("site", "", "", 1, 0.0, "", 0, cluster_id=identity.cluster_id)
            return ForeignSites().accept_report(report, term_log.cluster_id)

        for term_log in term_logs:
            await term_log.load()
        assert is_accepted(own)
        for term_log in term_logs:
            identity = identity.adopt_term(term_log.cluster_id, term_log.saved_token)
        assert (is_accepted(own), is_accepted(other)) == (True, False)

    asyncio.run(check_clusters())


def test_jobs_before_a_term_that_the_metadata_lacks_lose_no_files(monkeypatch):
    async def commit(writes):
        records.update(writes)

    async def start_term():
        store = SimpleNamespace(term=1, commit=commit)
        store.get_prefix = AsyncMock(return_value={key: value for key, value in records.items() if value})
        await (term_log := TermLog(store, "token")).load()
        return term_log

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
    monkeypatch.setattr("livehist.master.term_log.SAVE_INTERVAL_SECONDS", 0)
    asyncio.run(check_restore())


def test_backup_from_before_a_checkpoint_of_its_term_loses_no_files(monkeypatch):
    async def start_term(records):
        store = build_store(records)
        store.commit.side_effect = records.update
        await (term_log := TermLog(store, "token")).load()
        return term_log

    async def check_backups():
        term_log = await start_term(records := {})
        tag, first_token, backup = term_log.create_job_tag(), term_log.saved_token, records.copy()
        term_log.add_checkpoint()
        assert term_log.saved_token == first_token
        task = asyncio.create_task(term_log.run())
        while term_log.saved_token == first_token:
            await asyncio.sleep(0)
        task.cancel()
        for stored, token, expected in [
            (records, term_log.saved_token, True),
            (backup, first_token, True),
            (backup, tag.token, True),
            (backup, term_log.saved_token, False),
        ]:
            (successor := await start_term(stored.copy())).check_term_token(token)
            assert successor.has_job(tag, has_query_record=True) == expected

    monkeypatch.setattr("livehist.master.term_log.SAVE_INTERVAL_SECONDS", 0)
    asyncio.run(check_backups())
