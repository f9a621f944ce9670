"""The error message of a combination that cannot read a part."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from livehist.errors import ReadError, UnavailableError
from livehist.model.derived import DerivedPart, Encoding, Target
from livehist.model.derived_messages import CombineParts
from livehist.model.failures import build_read_failure
from livehist.model.files import FileRecord
from livehist.worker.derived.executor_requests import combine_parts
from livehist.worker.executors.interface import RunResult
from livehist.worker.reads.friends import FriendReader
from tests.unit.scheduling_fakes import build_job


def test_read_failure_names_only_the_unreachable_part():
    reader = FriendReader(None, (), SimpleNamespace(locate_roots=AsyncMock(return_value={})))

    async def read_second_part(spec, run_id):
        with pytest.raises(ReadError) as error:
            await reader.serve_read(spec, SimpleNamespace(position=0, friend_index=1))
        return RunResult(failures=[build_read_failure(spec.get_chunk(0), error.value)])

    files = [FileRecord(f"query/{root}.root", "Events", 1, 10, b"", (0, 10), (root,)) for root in "ab"]
    parts = tuple(DerivedPart(file, rank, 0, b"", Encoding(), b"") for rank, file in enumerate(files))
    request = CombineParts(build_job("ab")[0], Target("snapshot", "skim", "data"), parts)
    with pytest.raises(UnavailableError) as error:
        asyncio.run(combine_parts(SimpleNamespace(execute_located_run=read_second_part), request))
    assert str(error.value) == "cannot combine 2 parts of 'skim': cannot read query/b.root: no replica is reachable"
