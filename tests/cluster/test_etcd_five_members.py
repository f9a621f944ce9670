"""Five members continue through the faults that stall three, and an old disk among them still does not vote."""

import asyncio
import shutil
import signal

import pytest

from livehist.errors import UnavailableError
from livehist.storage.etcd import admin as etcd_admin
from livehist.storage.etcd import member as etcd_member
from livehist.storage.etcd.admission import Phase
from tests.cluster.etcd_cluster import EtcdCluster, wait_until
from tests.cluster.test_etcd import ADMISSION_WAIT_SECONDS, delay_etcd_start, roll_back_last_entry, run_in_event_loop
from tests.history.faults import emulate_reboot

NAMES = "abcde"


@pytest.fixture(autouse=True)
def require_etcd(require_program):
    require_program("etcd")


async def hold_learner(cluster, name, monkeypatch):
    """Give `name` an empty disk, and return once it is a learner. It stays one until `monkeypatch` is undone."""
    call_cluster = etcd_admin._call_cluster

    async def refuse_promotion(gateway, operation, request):
        if operation == "promote":
            raise UnavailableError("the promotion is delayed")
        return await call_cluster(gateway, operation, request)

    async def is_learner():
        return cluster.members[name]._state_file.state.phase is Phase.LEARNER and cluster.find_process(name)

    monkeypatch.setattr(etcd_admin, "_call_cluster", refuse_promotion)
    await cluster.stop_members(name)
    shutil.rmtree(cluster.directory / name)
    cluster.start_members(name)
    await wait_until(is_learner)


@pytest.mark.parametrize(("rebooted_names", "absent_names"), [("ab", "a"), ("abc", "a"), (NAMES, "e")])
@run_in_event_loop
async def test_rebooted_members_start_while_another_stays_down(tmp_path, rebooted_names, absent_names):
    async with EtcdCluster(tmp_path, names=NAMES) as cluster, cluster.generate_load():
        member_ids = await cluster.bootstrap_members()
        await cluster.stop_members(rebooted_names)
        for name in rebooted_names:
            emulate_reboot(tmp_path / name)
        cluster.start_members(set(rebooted_names) - set(absent_names))
        assert (await cluster.wait_for_voters(cluster.tasks)).items() <= member_ids.items()
        await cluster.check_saved_entries(cluster.tasks)


@run_in_event_loop
async def test_commits_continue_if_the_leader_fails_during_a_rejoin(tmp_path, monkeypatch):
    async with EtcdCluster(tmp_path, names=NAMES) as cluster:
        await cluster.bootstrap_members()
        learner = min(set(NAMES) - {leader := await wait_until(cluster.find_leader)})
        await hold_learner(cluster, learner, monkeypatch)
        await cluster.stop_members(leader)
        await cluster.save_entry()
        monkeypatch.undo()
        await cluster.check_saved_entries(cluster.tasks)


@run_in_event_loop
async def test_two_empty_disks_rejoin_at_once(tmp_path):
    async with EtcdCluster(tmp_path, names=NAMES) as cluster, cluster.generate_load():
        await cluster.bootstrap_members()
        await cluster.stop_members("de")
        for name in "de":
            shutil.rmtree(tmp_path / name)
        cluster.start_members("de")
        await cluster.wait_for_voters(NAMES)
        await cluster.stop_members("ab")
        await cluster.check_saved_entries("cde")


@run_in_event_loop
async def test_learner_that_stays_down_does_not_block_another_rejoin(tmp_path, monkeypatch):
    async with EtcdCluster(tmp_path, names=NAMES) as cluster:
        await cluster.bootstrap_members()
        await hold_learner(cluster, "e", monkeypatch)
        await cluster.stop_members("de")
        monkeypatch.undo()
        monkeypatch.setattr(etcd_member, "_ABSENT_LEARNER_TIMEOUT_SECONDS", 1.0)
        shutil.rmtree(tmp_path / "d")
        cluster.start_members("d")
        await cluster.check_saved_entries("abcd")
        cluster.start_members("e")
        await cluster.check_saved_entries(NAMES)


@run_in_event_loop
async def test_removed_learner_rejoins_although_its_etcd_does_not_exit(tmp_path, monkeypatch):
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.bootstrap_members()
        await hold_learner(cluster, "c", monkeypatch)
        cluster.find_process("c").send_signal(signal.SIGSTOP)
        member = cluster.members["c"]
        gateway = await etcd_admin.find_quorum_member(member._peer_gateways)
        await etcd_admin.remove_learners(gateway, {member._configuration.get_peer_url(member._member)})
        monkeypatch.undo()
        await cluster.check_saved_entries("abc")


@pytest.mark.parametrize("rebooted_names", ["c", NAMES])
@run_in_event_loop
async def test_restored_disk_forms_no_quorum_with_two_that_lag(tmp_path, monkeypatch, rebooted_names):
    """Only a and b have the last entry. a stays down, and b returns late, with an etcd that is slow to start."""
    async with EtcdCluster(tmp_path, names=NAMES) as cluster:
        await cluster.bootstrap_members()
        await cluster.stop_members("de")
        await roll_back_last_entry(cluster, monkeypatch, stopped_names="abc")
        for name in rebooted_names:
            emulate_reboot(tmp_path / name)
        release_b = delay_etcd_start(monkeypatch, "b")
        for names in ("cde", "b"):
            cluster.start_members(names)
            await asyncio.sleep(ADMISSION_WAIT_SECONDS)
            assert not all(map(cluster.find_process, "cde"))
        release_b.set()
        await cluster.check_saved_entries("bcde")


@run_in_event_loop
async def test_three_empty_disks_wait_for_the_operator(tmp_path):
    async with EtcdCluster(tmp_path, names=NAMES) as cluster:
        await cluster.bootstrap_members()
        await cluster.check_saved_entries("a")
        await cluster.stop_members(NAMES)
        for name in "cde":
            shutil.rmtree(tmp_path / name)
        cluster.start_members(NAMES)
        await asyncio.sleep(ADMISSION_WAIT_SECONDS)
        assert not any(map(cluster.find_process, "cde"))
        await cluster.stop_members(NAMES)
        shutil.rmtree(tmp_path / "b")
        (tmp_path / "a" / etcd_member.FORCE_FILE_NAME).touch()
        cluster.start_members(NAMES)
        await cluster.check_saved_entries(NAMES)
