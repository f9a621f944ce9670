"""A query that reads many derived data sets gets their new manifests together."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from livehist.catalog.manifest_codec import decode_manifest
from livehist.errors import NotFoundError, UnavailableError
from livehist.master.derived.machine import UpdateManifests
from livehist.master.derived.manager import DerivedManager
from livehist.master.derived.references import ReferenceIndex
from livehist.master.queries.records import QueryDefinition, QueryState
from livehist.master.queries.stored_query import QueryStorage, StoredQuery
from livehist.model.files import DatasetInfo, FileRecord, Manifest
from livehist.model.queries import Code, QueryInfo, QueryOptions, Status
from livehist.tasks import TaskSet
from tests.unit.storage_fakes import run_with_virtual_clock

BLOBS = ["a", "b", "c"]


async def get_manifest(blob):
    if blob not in BLOBS:
        raise NotFoundError(blob)
    return Manifest([FileRecord(blob, "Events", 1, 10, b"", (0, 10), ("old",))])


async def update_manifests(put_blob, restarts_jobs=True):
    """Return the running query, and its blob store. The files of `a` and `b` have moved."""
    datasets = [DatasetInfo(blob, "user", blob, 1, 10, 1, 0.0) for blob in [*BLOBS, "0-lost"]]
    state = QueryState(2, QueryInfo("id", "user", "name", [], QueryOptions(), 0, 0, 0, Status.RUNNING))
    store, blobs = AsyncMock(), Mock(put=put_blob)
    query = StoredQuery(QueryDefinition(2, datasets, {}, Code(""), {}, {}), state, QueryStorage(store, blobs, None))
    query.on_new_manifest = Mock()
    references = ReferenceIndex(SimpleNamespace(get_manifest=get_manifest, list_entries=list), None)
    references._list_resumable_queries = lambda: [query]
    manager = DerivedManager(
        store, SimpleNamespace(has_job=None, is_inherited=None), references, None, TaskSet(), lambda _: None
    )
    manager._steps = Mock()
    old_blobs = frozenset(info.manifest_blob for info in datasets)
    await manager._execute_command(UpdateManifests("writer", old_blobs, dict.fromkeys("ab", ("new",)), restarts_jobs))
    return query, blobs


async def put_manifest(_, content):
    [file] = decode_manifest("", content[0])
    return f"{file.name} on {file.replicas[0]}"


@pytest.mark.parametrize(("restarts_jobs", "expected_blobs"), [(True, ["a on new", "b on new"]), (False, ["a", "b"])])
@run_with_virtual_clock
async def test_job_restarts_once_for_all_manifests(restarts_jobs, expected_blobs):
    query, blobs = await update_manifests(put_manifest, restarts_jobs)
    assert query.list_blobs() == [*expected_blobs, "c", "0-lost"]
    assert (query.on_new_manifest.call_count, blobs.release.call_count) == (restarts_jobs, 2 * restarts_jobs)


@run_with_virtual_clock
async def test_failed_update_releases_its_blobs_and_changes_nothing():
    query, blobs = await update_manifests(AsyncMock(side_effect=["first", UnavailableError("no majority")]))
    assert query.list_blobs() == [*BLOBS, "0-lost"]
    blobs.release.assert_called_once_with("first")
