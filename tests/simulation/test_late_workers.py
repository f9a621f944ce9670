"""A worker that is paused during a flush delays neither the other workers' outputs nor, once it is back, its own."""

import asyncio

import pytest
from pyroaring import BitMap

from livehist.model.queries import Status
from tests.simulation.cluster import get_parent
from tests.simulation.scripted import run_script

PAUSE_SECONDS = 2.2  # With a heartbeat, shorter than the timeout after which its sub-master removes it.


@pytest.mark.parametrize("member_index", range(3))
def test_round_goes_on_without_a_paused_member(monkeypatch, member_index):
    async def pause_member(script):
        def pause_at_first_round(step, _):
            if step == "round started" and not members:
                members.update(site._rounds[0].chunks_by_member)
                script.world.disturb_hosts([get_host()], PAUSE_SECONDS)
                get_host().process.pause()

        def get_host():
            return script.world.hosts[sorted(members)[member_index]]

        members = {}
        script.world.step_listeners.append(pause_at_first_round)
        await script.wait_for_coverage()
        site = get_parent(script.world.hosts["s0"])
        await script.wait_until(lambda: members, 20)
        [ledger], host = [job.ledger for job in site.jobs.values()], get_host()
        late_chunks, other_chunks = members.pop(host.name), BitMap().union(*members.values())
        await asyncio.sleep(PAUSE_SECONDS)
        assert not other_chunks.intersect(ledger.owned - ledger.received) and late_chunks.issubset(ledger.claimed)
        host.process.resume()
        await script.wait_until(lambda: late_chunks.issubset(script.state.coverage), 4)
        assert await script.wait_for_status(20) is Status.COMPLETE

    options = {"sites": ["s0"], "worker_count": 5, "fixed_bytes": 20_000_000}
    run_script(monkeypatch, pause_member, replicas=(("s0-root",),), **options)
