"""The cluster ID that metadata without one gets."""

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
