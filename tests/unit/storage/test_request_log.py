import asyncio

import pytest

from livehist.errors import NotLeaderError, UnavailableError, UnknownOutcomeError
from livehist.model.client_messages import DeletedQueries, Mutation
from livehist.model.codec import encode
from livehist.storage.metadata import request_log
from livehist.storage.metadata.election import Election
from tests.unit.storage_fakes import MemoryMetadataStore, run_with_virtual_clock


class CountingService:
    """Answers each request that it executes with the number of executions so far."""

    def __init__(self):
        self.metadata = MemoryMetadataStore({})
        self.execution_count = 0

    async def start_leader(self):
        store = await Election(self.metadata, "master", "master", is_sole_master=True).acquire()
        self.log = request_log.RequestLog(store)
        await self.log.load()
        return self

    async def count_execution(self, commit):
        self.execution_count += 1
        response = DeletedQueries(self.execution_count)
        await asyncio.sleep(0.01)
        await commit({"count": bytes([response.deleted_count])}, response)
        return response

    async def send_request(self, request_id, user="alice", handler=None, min_sequence=None):
        request = Mutation(request_id=request_id, min_sequence=min_sequence)
        return (await self.log.execute_once(user, request, handler or self.count_execution)).deleted_count


@run_with_virtual_clock
async def test_concurrent_copies_execute_once_per_user():
    service = await CountingService().start_leader()
    calls = (service.send_request("a", user) for user in ("alice", "alice", "bob", "alice"))
    assert await asyncio.gather(*calls) == [1, 1, 2, 1]


@run_with_virtual_clock
async def test_request_is_executed_again_only_if_its_leader_failed_before_the_commit():
    async def fail_before_commit(commit):
        raise UnavailableError("no majority")

    async def fail_after_commit(commit):
        await service.count_execution(commit)
        raise NotLeaderError("the term has ended")

    service = await CountingService().start_leader()
    for handler in (fail_before_commit, fail_after_commit):
        with pytest.raises(UnavailableError):
            await service.send_request("a", handler=handler)
        await service.start_leader()
    assert service.execution_count == 1
    assert await service.send_request("a") == 1


@pytest.mark.parametrize(
    ("name", "limit"), [("MAX_OUTCOME_COUNT", 4), ("MAX_OUTCOME_BYTES", 3 * len(encode(DeletedQueries(1))))]
)
@run_with_virtual_clock
async def test_busy_user_displaces_only_their_own_oldest_outcomes(monkeypatch, name, limit):
    monkeypatch.setattr(request_log, name, limit)
    service = await CountingService().start_leader()
    await service.send_request("a", "bob")
    for request_id in "abcdef":
        await service.send_request(request_id)
        await service.start_leader()
    assert len(await service.metadata.get_prefix(request_log.REQUEST_PREFIX)) == 4
    assert await service.send_request("a", "bob") == 1
    assert [await service.send_request(request_id) for request_id in "def"] == [5, 6, 7]


@run_with_virtual_clock
async def test_copy_of_a_request_whose_outcome_was_evicted_is_not_executed(monkeypatch):
    monkeypatch.setattr(request_log, "MAX_OUTCOME_COUNT", 3)
    service = await CountingService().start_leader()
    sequences = {}
    for request_id in "abcde":
        sequences[request_id] = service.log.min_sequence
        await service.send_request(request_id, min_sequence=sequences[request_id])
    for _ in range(2):
        for request_id in "ab":
            with pytest.raises(UnknownOutcomeError):
                await service.send_request(request_id, min_sequence=sequences[request_id])
        assert await service.send_request("c", min_sequence=0) == 3
        await service.start_leader()
    assert await service.send_request("f", "bob", min_sequence=0) == 6
    assert await service.send_request("g", min_sequence=service.log.min_sequence) == 7
