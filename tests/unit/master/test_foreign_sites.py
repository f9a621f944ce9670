"""A leader whose metadata may belong to another cluster than its sites."""

import asyncio

import pytest

from livehist.errors import UnavailableError
from livehist.master.foreign_sites import ForeignSites
from livehist.model.control_messages import Report


def test_request_waits_for_the_first_report_and_is_refused_if_that_is_foreign(monkeypatch):
    async def check_sites():
        sites = ForeignSites()
        waiter = asyncio.create_task(sites.wait_for_first_worker())
        assert not (await asyncio.wait([waiter], timeout=0.01))[0]
        assert not sites.accept_report(Report("site", "", "", 1, 0.0, "", 0, cluster_id="theirs"), "ours")
        await waiter
        with pytest.raises(UnavailableError, match="site site belongs to cluster theirs"):
            sites.check_minority(0)

    monkeypatch.setattr("livehist.master.foreign_sites.SILENCE_TIMEOUT_SECONDS", 600.0)
    asyncio.run(check_sites())
