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


@pytest.mark.parametrize(("pause_seconds", "is_redone"), [(4.5, False), (12.0, True)])
def test_finished_chunks_of_a_removed_worker_wait_for_it_briefly(monkeypatch, pause_seconds, is_redone):
    async def pause_worker(script):
        site, host = get_parent(script.world.hosts["s0"]), script.world.hosts["s0w0"]

        def list_claims(name):
            return [holder.claimed for job in site.jobs.values() if (holder := job.ledger.holders.get(name))]

        await script.wait_until(lambda: any(list_claims(host.name)), 10)
        claimed = list_claims(host.name)[0].copy()
        script.world.disturb_hosts([host], pause_seconds)
        host.process.pause()
        await asyncio.sleep(pause_seconds)
        [job] = site.jobs.values()
        assert host.name not in site.children
        assert claimed.issubset(job.ledger.pending) != is_redone
        host.process.resume()
        assert await script.wait_for_status(40) is Status.COMPLETE

    options = {"sites": ["s0"], "worker_count": 2, "fixed_bytes": 20_000_000}
    run_script(monkeypatch, pause_worker, replicas=(("s0-root",),), **options)
