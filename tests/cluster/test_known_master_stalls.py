"""The cases in which two running masters have no quorum, although every site is reachable."""

import asyncio
import shutil

import pytest

from livehist.errors import UnavailableError
from livehist.storage.etcd import admin as etcd_admin
from livehist.storage.etcd.admission import MemberAdmission, decide_admission
from tests.cluster.etcd_cluster import EtcdCluster
from tests.cluster.test_etcd import run_in_event_loop
from tests.unit.storage.test_etcd_admission import COPY, LATER_COPY

MAX_LAG_SECONDS = 10


@pytest.mark.xfail(strict=True, reason="journal/bugs/bug-rebooted_majority_waits_for_third_master.md")
def test_two_rebooted_masters_start_without_the_third():
    assert decide_admission(LATER_COPY, [COPY], peer_count=2) is MemberAdmission.START


@pytest.mark.xfail(
    strict=True, raises=UnavailableError, reason="journal/bugs/bug-master_fault_during_rejoin_stalls_cluster.md"
)
@run_in_event_loop
async def test_voter_and_learner_answer_without_the_other_voter(tmp_path, monkeypatch, require_program):
    require_program("etcd")
    call_cluster, is_learner, is_voter_stopped = etcd_admin._call_cluster, asyncio.Event(), False

    async def hold_promotion(gateway, operation, request):
        if operation == "promote" and not is_voter_stopped:
            is_learner.set()
            raise UnavailableError("the promotion is delayed")
        return await call_cluster(gateway, operation, request)

    async with EtcdCluster(tmp_path) as cluster:
        await cluster.bootstrap_members()
        monkeypatch.setattr(etcd_admin, "_call_cluster", hold_promotion)
        await cluster.stop_members("c")
        shutil.rmtree(tmp_path / "c")
        cluster.start_members("c")
        await asyncio.wait_for(is_learner.wait(), 90)
        await cluster.stop_members("a")
        is_voter_stopped = True  # Only now has its etcd exited.
        await asyncio.sleep(MAX_LAG_SECONDS)
        assert cluster.saved_entries.items() <= (await cluster.create_store("bc").get_prefix("saved/")).items()
