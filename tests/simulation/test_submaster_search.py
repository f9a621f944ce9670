"""Workers whose sub-master answers, but has no leader."""

import asyncio
import math

import pytest

from livehist.control.cluster_identity import ClusterIdentity
from livehist.model.control_messages import Probe, ProbeReply
from livehist.model.queries import Status
from livehist.worker.machine import WorkerMachine
from tests.simulation.scripted import run_script

UNREPLICATED = (("s0-root",), ("s1-root",))
OPTIONS = {"unavailable_timeout": 60}


def list_parents(script):
    return [script.world.hosts[name].server.get_parent_address() for name in ("s1w0", "s1w1")]


@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize("cut_sites", [["s1"], ["s1", "s2"]])
def test_workers_serve_their_data_through_a_submaster_that_reaches_the_leader(monkeypatch, direction, cut_sites):
    async def cut_submasters(script):
        await script.wait_for_coverage()
        for site in cut_sites:
            script.cut_link(*(site, "m0")[::direction])
        deadline = asyncio.get_running_loop().time() + 60
        assert await script.wait_for_status(timeout=60) is Status.COMPLETE
        assert not set(list_parents(script)).issubset(cut_sites)
        # One worker can serve the site's data. The other leaves later if it holds chunks; see `may_discard_chunks`.
        for server in (script.world.hosts[name].server for name in ("s1w0", "s1w1")):
            assert server.get_parent_address() not in cut_sites or server._machine._queues
        timeout = deadline - asyncio.get_running_loop().time()
        await script.wait_until(lambda: set(list_parents(script)).isdisjoint(cut_sites), timeout)
        script.world._condition_deadlines.clear()
        await script.wait_until(lambda: list_parents(script) == ["s1", "s1"], 15)

    run_script(monkeypatch, cut_submasters, replicas=UNREPLICATED, sites=["s0", "s1", "s2"], options=OPTIONS)


@pytest.mark.parametrize("outage_seconds", [4, 10, 30])
def test_workers_stay_if_their_submaster_is_only_the_last_to_regain_the_leader(monkeypatch, outage_seconds):
    async def cut_leader(script):
        await script.wait_for_coverage()
        hosts, changes = script.world.hosts, []
        monkeypatch.setattr(WorkerMachine, "_attach", lambda *arguments: changes.append(arguments))
        for site, seconds in (("s0", outage_seconds), ("s1", outage_seconds + 6)):
            script.world.set_condition(("partition", hosts[site], hosts["m0"]), seconds)
            hosts[site].disturbed_until = math.inf  # The checker's record of faults.
        assert await script.wait_for_status(timeout=60) is Status.COMPLETE
        assert not changes

    run_script(monkeypatch, cut_leader, replicas=UNREPLICATED, options=OPTIONS)


@pytest.mark.parametrize(
    ("unavailable_timeout", "outage_seconds", "expected_parent"), [(60, 40, "s1"), (30, 22, "s0"), (600, 52, "s0")]
)
def test_worker_keeps_its_chunks_until_its_data_could_be_missing(
    monkeypatch, unavailable_timeout, outage_seconds, expected_parent
):
    async def cut_submaster(script):
        await script.wait_for_coverage()
        script.cut_link("s1", "m0")
        await asyncio.sleep(outage_seconds)
        assert list_parents(script) == [expected_parent] * 2
        assert await script.wait_for_status(timeout=60) is Status.COMPLETE

    run_script(monkeypatch, cut_submaster, replicas=UNREPLICATED, options={"unavailable_timeout": unavailable_timeout})


def test_worker_of_another_cluster_gets_no_reply(monkeypatch):
    """The leader would count it as foreign at the other site, and might then refuse its clients."""

    async def cut_submaster(script):
        await script.wait_for_coverage()
        script.cut_link("s1", "m0")
        await asyncio.sleep(5)
        worker, messages = script.world.hosts["s1w0"].server, []
        handle_message, send = worker.handle_message, worker._network.send
        with monkeypatch.context() as patches:
            patches.setattr(worker._identity_file, "identity", ClusterIdentity("another cluster"))
            patches.setattr(worker, "handle_message", lambda item: (messages.append(item), handle_message(item)))
            patches.setattr(worker._network, "send", lambda to, item: (messages.append(item), send(to, item)))
            patches.setattr(script.world.hosts["s1"].server._identity, "matches_cluster", lambda _: True)
            await asyncio.sleep(45)
        assert {type(item) for item in messages} & {Probe, ProbeReply} == {Probe}
        assert list_parents(script) == ["s1", "s0"]
        assert await script.wait_for_status(timeout=60) is Status.COMPLETE

    run_script(monkeypatch, cut_submaster, replicas=UNREPLICATED, options=OPTIONS)
