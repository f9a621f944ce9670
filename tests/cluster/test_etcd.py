import asyncio
import base64
import contextlib
import errno
import functools
import itertools
import json
import random
import shutil
import ssl
import sys

import psutil
import pytest
import uvloop

from livehist.errors import LivehistError, NotLeaderError, UnavailableError
from livehist.storage.etcd import admin as etcd_admin
from livehist.storage.etcd import log as etcd_log
from livehist.storage.etcd import member as etcd_member
from livehist.storage.etcd import state_file as etcd_state_file
from livehist.storage.etcd.announcements import receive_announcements
from livehist.storage.etcd.log import commit_logged_entries, has_corrupt_frame, read_log_position
from livehist.storage.etcd.member import FORCE_FILE_NAME
from livehist.storage.etcd.process import EtcdConfiguration, find_etcd
from livehist.storage.etcd.store import EtcdGateway, EtcdStore
from livehist.storage.metadata.election import Election
from tests.cluster.etcd_cluster import HOST, EtcdCluster, extend_timeouts, wait_until
from tests.history.faults import emulate_reboot
from tests.metadata_checks import check_metadata_store

ADMISSION_WAIT_SECONDS = 4


def run_in_event_loop(test):
    @functools.wraps(test)
    def run_test(*arguments, **keywords):
        uvloop.run(test(*arguments, **keywords))

    return run_test


def read_counter(directory, name):
    return json.loads((directory / "state.json").read_text())["state"]["counters"].get(name, 0)


async def create_outdated_backup(cluster, name, witness_names):
    """Copy the directory of a member, and run it until each of `witness_names` has stored a later counter."""
    await cluster.stop_members(name)
    backup_directory = shutil.copytree(cluster.directory / name, cluster.directory / "backup")
    cluster.start_members(name)

    async def is_outdated():
        counters = [read_counter(cluster.directory / witness, name) for witness in witness_names]
        return min(counters) > read_counter(backup_directory, name)

    await wait_until(is_outdated)
    await cluster.save_entry()
    return backup_directory


def restore_backup(backup_directory, directory, *, is_block_level=False):
    """A block-level restore preserves the marker's ctime, which is emulated by updating the record."""
    shutil.rmtree(directory)
    shutil.copytree(backup_directory, directory)
    if is_block_level:
        record = json.loads((directory / "state.json").read_text())
        record["marker_ctime_ns"] = (directory / f"data/marker-{record['marker_index']}").stat().st_ctime_ns
        (directory / "state.json").write_text(json.dumps(record))


def fail_write(path, content):
    raise OSError(errno.ENOSPC, "No space left on device")


async def roll_back_last_entry(cluster, monkeypatch, stopped_names):
    """Restore c from a snapshot that has a current counter, but lacks the last saved entry."""
    directory = cluster.directory
    with monkeypatch.context() as patch:
        patch.setattr(etcd_state_file, "write_file", fail_write)  # Holds the counters.
        await cluster.save_entry()
        backup_directory = shutil.copytree(directory / "c", directory / "backup", ignore=shutil.ignore_patterns(".*"))
        await cluster.save_entry()
        await cluster.stop_members(stopped_names)
    restore_backup(backup_directory, directory / "c", is_block_level=True)


def delay_etcd_start(monkeypatch, name):
    """Return an event before which the etcd of member `name` does not start."""
    release, run_etcd = asyncio.Event(), etcd_member.run_etcd

    @contextlib.asynccontextmanager
    async def run_etcd_late(executable, arguments):
        if f"--name={name}" in arguments:
            await release.wait()
        async with run_etcd(executable, arguments) as process:
            yield process

    monkeypatch.setattr(etcd_member, "run_etcd", run_etcd_late)
    return release


def corrupt_log(directory):
    with min(directory.glob("data/member/wal/*.wal")).open("r+b") as file:
        file.seek(200)
        file.write(b"corrupt!")


def corrupt_frame_size(directory):
    """Add 1 MiB to the size of the tenth frame, which then ends in the zeros of the preallocated log file."""
    with min(directory.glob("data/member/wal/*.wal")).open("r+b") as file:
        start, _, _ = list(etcd_log._iterate_frames(file.read()))[9]
        file.seek(start - 6)
        file.write(b"\x10")


def delete_log(directory):
    shutil.rmtree(directory / "data" / "member" / "wal")


def corrupt_state_file(directory):
    (directory / "state.json").write_text("{")


@pytest.mark.parametrize("has_tls", [True, False])
@run_in_event_loop
async def test_store_implements_the_interface(tmp_path, monkeypatch, has_tls):
    extend_timeouts(monkeypatch)
    async with EtcdCluster(tmp_path, has_tls=has_tls) as cluster:
        await cluster.bootstrap_members()
        await check_metadata_store(cluster.store)


@run_in_event_loop
async def test_read_leaves_a_member_that_stalls_within_a_response_but_not_a_slow_one():
    async def start_member(value, pause_seconds):
        async def send_response(reader, writer):
            await reader.readuntil(b"}")
            parts = [b'{"kvs": [', b'{"key": "YQ==", ', b'"value": "%b"' % base64.b64encode(value), *[b" "] * 9, b"}]}"]
            writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % sum(map(len, parts)))
            with contextlib.closing(writer):
                for part in parts:
                    writer.write(part)
                    await asyncio.sleep(pause_seconds.pop() if pause_seconds else 0)

        return await asyncio.start_server(send_response, HOST)

    async with await start_member(b"stalled", [8] * 99) as stalled, await start_member(b"slow", [0.15] * 12) as slow:
        store = EtcdStore([f"{HOST}:{server.sockets[0].getsockname()[1]}" for server in (stalled, slow)], None)
        assert await store.get("a") == b"slow"
        await store.close()


@run_in_event_loop
async def test_both_ports_require_a_client_certificate(tmp_path, monkeypatch):
    extend_timeouts(monkeypatch)
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.bootstrap_members()
        for port in (cluster.peers["a"].client_port, cluster.peers["a"].peer_port):
            gateway = EtcdGateway(f"{HOST}:{port}", ssl.create_default_context(cafile=cluster.tls.ca_file))
            with pytest.raises(UnavailableError, match="connect"):
                await gateway.call("kv/put", {"key": b"key"})
            await gateway.close()
        assert await cluster.store.get("key") is None


@run_in_event_loop
async def test_follower_takes_over_when_the_leader_and_the_etcd_leader_hang(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        member_ids = await cluster.bootstrap_members()
        name = await wait_until(cluster.find_leader)
        old_fenced = await Election(cluster.create_store(name), "old", "old:1", False).acquire()
        await old_fenced.commit({"key": b"1"})
        process = cluster.find_process(name)
        process.suspend()
        fenced = await Election(cluster.create_store(dict.fromkeys(name + "abc")), "new", "new:1", False).acquire()
        assert await fenced.get_prefix("key") == {"key": b"1"}
        await fenced.commit({"key": b"2"})
        process.resume()
        with pytest.raises(NotLeaderError):
            await old_fenced.commit({"key": b"3"})
        process.kill()
        assert await fenced.get_prefix("key") == {"key": b"2"}
        assert await cluster.wait_for_voters("abc") == member_ids


@run_in_event_loop
async def test_etcd_leadership_follows_the_leading_master(tmp_path, monkeypatch):
    monkeypatch.setattr("livehist.storage.etcd.leadership._CHECK_INTERVAL_SECONDS", 0.1)
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.bootstrap_members()
        name = "b" if await wait_until(cluster.find_leader) == "a" else "a"
        fenced = await Election(cluster.create_store(name), name, f"{name}:1", False).acquire()

        async def is_colocated():
            return await cluster.find_leader() == name

        await wait_until(is_colocated)
        await fenced.commit({"key": b"1"})


@run_in_event_loop
async def test_two_members_recover_from_a_crash_of_all_three(tmp_path):
    async with EtcdCluster(tmp_path) as cluster, cluster.generate_load():
        member_ids = await cluster.bootstrap_members()
        await cluster.stop_members("abc")
        cluster.start_members("bc")
        await cluster.check_saved_entries("bc")
        cluster.start_members("a")
        assert await cluster.wait_for_voters("abc") == member_ids
        await cluster.check_saved_entries("abc")


@run_in_event_loop
async def test_stopped_cluster_can_be_copied(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.bootstrap_members()
        await cluster.stop_members("abc")
        for name in "abc":
            restore_backup(shutil.copytree(tmp_path / name, tmp_path / "backup" / name), tmp_path / name)
        cluster.start_members("abc")
        await cluster.check_saved_entries("abc")


@pytest.mark.parametrize(
    "inject_fault", [shutil.rmtree, corrupt_log, corrupt_frame_size, delete_log, corrupt_state_file]
)
@run_in_event_loop
async def test_member_with_lost_data_rejoins(tmp_path, inject_fault):
    async with EtcdCluster(tmp_path) as cluster, cluster.generate_load():
        member_ids = await cluster.bootstrap_members()
        name = await wait_until(cluster.find_leader)
        await cluster.stop_members(name)
        inject_fault(tmp_path / name)
        cluster.start_members(name)
        assert (await cluster.wait_for_voters("abc"))[name] != member_ids[name]
        await cluster.stop_members("abc".replace(name, "")[0])
        await cluster.save_entry()
        await cluster.check_saved_entries(name)


@pytest.mark.parametrize("is_block_level", [False, True])
@run_in_event_loop
async def test_old_disk_does_not_vote(tmp_path, is_block_level):
    """In the file-level case, b lags behind the backup: a quorum of b and c would lose saved entries."""
    async with EtcdCluster(tmp_path) as cluster, cluster.generate_load():
        member_ids = await cluster.bootstrap_members()
        if not is_block_level:
            await cluster.stop_members("b")
        backup_directory = await create_outdated_backup(cluster, "c", witness_names=cluster.tasks.keys() - {"c"})
        await cluster.stop_members(list(cluster.tasks))
        restore_backup(backup_directory, tmp_path / "c", is_block_level=is_block_level)
        cluster.start_members("bc")
        await asyncio.sleep(ADMISSION_WAIT_SECONDS)
        assert cluster.find_process("c") is None
        cluster.start_members("a")
        assert (await cluster.wait_for_voters("abc"))["c"] != member_ids["c"]
        await cluster.check_saved_entries("abc")


@pytest.mark.parametrize("rebooted_names", ["", "c", "abc"])
@run_in_event_loop
async def test_block_level_restore_does_not_vote_with_a_peer_that_is_as_old(tmp_path, rebooted_names):
    async with EtcdCluster(tmp_path) as cluster, cluster.generate_load():
        await cluster.bootstrap_members()
        await cluster.stop_members("b")
        backup_directory = await create_outdated_backup(cluster, "c", witness_names="a")
        await cluster.stop_members("ac")
        restore_backup(backup_directory, tmp_path / "c", is_block_level=True)
        for name in rebooted_names:
            emulate_reboot(tmp_path / name)
        cluster.start_members("bc")
        await asyncio.sleep(ADMISSION_WAIT_SECONDS)
        assert cluster.find_process("c") is None
        cluster.start_members("a")
        await cluster.check_saved_entries("abc")


@run_in_event_loop
async def test_snapshot_with_a_current_counter_does_not_outvote_the_latest_log(tmp_path, monkeypatch):
    """Only a has the last entry, and its etcd is slow to start."""
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.bootstrap_members()
        await cluster.stop_members("b")
        await roll_back_last_entry(cluster, monkeypatch, stopped_names="ac")
        for name in "abc":
            emulate_reboot(tmp_path / name)
        release_a = delay_etcd_start(monkeypatch, "a")
        cluster.start_members("abc")
        await asyncio.sleep(ADMISSION_WAIT_SECONDS)
        release_a.set()
        await cluster.check_saved_entries("abc")


@pytest.mark.parametrize("rebooted_names", ["c", "bc", "abc"])
@run_in_event_loop
async def test_rebooted_members_keep_their_membership(tmp_path, rebooted_names):
    async with EtcdCluster(tmp_path) as cluster, cluster.generate_load():
        member_ids = await cluster.bootstrap_members()
        await cluster.stop_members(rebooted_names)
        for name in rebooted_names:
            emulate_reboot(tmp_path / name)
        cluster.start_members(rebooted_names)
        assert await cluster.wait_for_voters("abc") == member_ids
        await cluster.check_saved_entries("abc")


@run_in_event_loop
async def test_snapshot_with_a_current_counter_does_not_vote_while_a_running_peer_lags(tmp_path, monkeypatch):
    """Only a has the last entry. b announces itself as a voter, but its etcd is paused."""
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.bootstrap_members()
        (paused_process := cluster.find_process("b")).suspend()
        await roll_back_last_entry(cluster, monkeypatch, stopped_names="c")
        emulate_reboot(tmp_path / "c")
        cluster.start_members("c")
        await asyncio.sleep(ADMISSION_WAIT_SECONDS)
        assert cluster.find_process("c") is None
        paused_process.kill()
        await cluster.wait_for_voters("abc")
        await cluster.stop_members("a")
        await cluster.save_entry()
        await cluster.check_saved_entries("bc")


@run_in_event_loop
async def test_log_position_is_that_of_the_last_intact_entry(tmp_path, monkeypatch):
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.bootstrap_members()
        await cluster.save_entry()
        await cluster.check_saved_entries("a")
    term, index = read_log_position(tmp_path / "a/data")
    assert term > 1 and index > len(cluster.peers)
    with monkeypatch.context() as patch:
        patch.setattr(etcd_log, "_MAX_TORN_RECORDS", 8)
        assert read_log_position(tmp_path / "a/data") == (term, index)
    [log_file] = (tmp_path / "a").glob("data/member/wal/*.wal")
    log_file.write_bytes(log_file.read_bytes().replace(b"saved/1", b"saved/X"))
    assert 0 < read_log_position(tmp_path / "a/data")[1] < index


@run_in_event_loop
async def test_two_rebooted_members_start_once_the_operator_confirms_their_disks(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.bootstrap_members()
        await cluster.stop_members("abc")
        for name in "bc":
            emulate_reboot(tmp_path / name)
            (tmp_path / name / "disk-is-current").touch()
        cluster.start_members("bc")
        await cluster.check_saved_entries("bc")
        assert not list(tmp_path.glob("*/disk-is-current"))


@run_in_event_loop
async def test_higher_counter_in_etcd_forces_a_rejoin_only_before_the_start(tmp_path, monkeypatch):
    async def has_adopted_counter():
        await cluster.store.transact({}, {"etcd/counters/c": b"1000"})
        return read_counter(tmp_path / "c", "c") > 1000

    async with EtcdCluster(tmp_path) as cluster:
        member_ids = await cluster.bootstrap_members()
        await wait_until(has_adopted_counter)
        assert await cluster.wait_for_voters("abc") == member_ids
        await cluster.stop_members("c")
        writers = {"a": fail_write, "b": fail_write, "c": etcd_state_file.write_file}  # the peers' copies lag
        monkeypatch.setattr(
            etcd_state_file, "write_file", lambda path, content: writers[path.parent.name](path, content)
        )
        await wait_until(lambda: cluster.store.transact({}, {"etcd/counters/c": b"2000"}))
        cluster.start_members("c")
        assert (await cluster.wait_for_voters("abc"))["c"] != member_ids["c"]


@run_in_event_loop
async def test_two_empty_disks_wait_for_the_operator(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.bootstrap_members()
        await cluster.check_saved_entries("a")
        await cluster.stop_members("abc")
        for name in "bc":
            shutil.rmtree(tmp_path / name)
        cluster.start_members("bc")
        await asyncio.sleep(ADMISSION_WAIT_SECONDS)
        assert cluster.find_process("b") is None and cluster.find_process("c") is None
        (tmp_path / "a" / FORCE_FILE_NAME).touch()
        cluster.start_members("a")
        await cluster.check_saved_entries("abc")
        assert not (tmp_path / "a" / FORCE_FILE_NAME).exists()


@run_in_event_loop
async def test_forced_member_outdates_the_disks_of_its_peers_in_etcd(tmp_path):
    """A peer that asks etcd before it has heard the forced member must not start with its old data."""

    async def are_peers_outdated():
        counters = await cluster.store.get_prefix("etcd/counters/")
        return all(int(counters.get(f"etcd/counters/{name}", 0)) > read_counter(tmp_path / name, name) for name in "bc")

    async with EtcdCluster(tmp_path) as cluster:
        await cluster.bootstrap_members()
        await cluster.stop_members("abc")
        (tmp_path / "a" / FORCE_FILE_NAME).touch()
        cluster.start_members("a")
        assert await wait_until(are_peers_outdated)


@pytest.mark.parametrize("is_leader", [True, False])
@run_in_event_loop
async def test_remaining_member_serves_nothing_until_forced_and_keeps_what_it_applied_under_load(tmp_path, is_leader):
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.bootstrap_members()
        leader = await wait_until(cluster.find_leader)
        remaining = leader if is_leader else min(set("abc") - {leader})
        lost_names = sorted(set("abc") - {remaining})
        await asyncio.gather(*(cluster.save_entry() for _ in range(200)))
        await cluster.check_saved_entries(remaining)
        await cluster.stop_members("abc")
        for name in lost_names:
            shutil.rmtree(tmp_path / name)
        cluster.start_members("abc")
        await asyncio.sleep(ADMISSION_WAIT_SECONDS)
        assert [cluster.find_process(name) for name in lost_names] == [None, None]
        with pytest.raises(UnavailableError):
            await cluster.store.get_prefix("")
        await cluster.stop_members("abc")
        (tmp_path / remaining / FORCE_FILE_NAME).touch()
        cluster.start_members("abc")
        await cluster.save_entry()
        await cluster.check_saved_entries("abc")


@run_in_event_loop
async def test_rejoin_survives_a_crash_after_each_membership_change(tmp_path, monkeypatch):
    call_cluster = etcd_admin._call_cluster
    pending_crashes = ["remove", "add", "promote"]
    crashes = asyncio.Queue()

    async def call_and_crash(gateway, operation, request):
        response = await call_cluster(gateway, operation, request)
        if pending_crashes[:1] == [operation]:
            crashes.put_nowait(pending_crashes.pop(0))
            await asyncio.Event().wait()
        return response

    async with EtcdCluster(tmp_path) as cluster, cluster.generate_load():
        await cluster.bootstrap_members()
        monkeypatch.setattr(etcd_admin, "_call_cluster", call_and_crash)
        await cluster.stop_members("c")
        shutil.rmtree(tmp_path / "c")
        cluster.start_members("c")
        while pending_crashes:
            await asyncio.wait_for(crashes.get(), 90)
            await cluster.stop_members("c")
            cluster.start_members("c")
        await cluster.check_saved_entries("abc")
        members = (await cluster.gateways["c"].call("cluster/member/list", {}))["members"]
        assert [member.get("isLearner") for member in members] == [None] * 3


@run_in_event_loop
async def test_rejoin_waits_while_the_disk_is_full(tmp_path, monkeypatch):
    async with EtcdCluster(tmp_path) as cluster, cluster.generate_load():
        await cluster.bootstrap_members()
        await cluster.stop_members("c")
        delete_log(tmp_path / "c")
        monkeypatch.setattr(etcd_state_file, "write_file", fail_write)
        cluster.start_members("c")
        await asyncio.sleep(ADMISSION_WAIT_SECONDS)
        assert cluster.find_process("c") is None
        monkeypatch.undo()
        await cluster.check_saved_entries("abc")


@run_in_event_loop
async def test_writes_resume_after_the_nospace_alarm(tmp_path):
    async with EtcdCluster(tmp_path, quota_bytes=4 << 20) as cluster:
        await cluster.bootstrap_members()
        with pytest.raises(UnavailableError, match="database space exceeded"):
            for _ in range(1000):
                await cluster.store.transact({}, {"key": random.Random(1).randbytes(100_000)})
        await cluster.save_entry()
        await cluster.check_saved_entries("abc")


@run_in_event_loop
async def test_etcd_exits_when_its_master_is_killed(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        cluster.start_members("bc")
        arguments = ("a", list(cluster.peers.values()), str(tmp_path / "a"), cluster.tls)
        code = f"import asyncio; from livehist.storage.etcd.member import *; asyncio.run(EtcdMember{arguments}.run())"
        with psutil.Popen([sys.executable, "-c", code]) as master:
            try:
                member_ids = await cluster.wait_for_voters("abc")
            finally:
                master.kill()
        cluster.start_members("a")  # needs the ports and the file locks of the previous etcd

        async def has_new_process():
            return cluster.find_process("a")

        await wait_until(has_new_process)
        assert await cluster.wait_for_voters("abc") == member_ids


@run_in_event_loop
async def test_no_connection_outlives_the_announcement_listener(tmp_path):
    """A connection whose TLS handshake ends after the shutdown would otherwise hide etcd from its client."""
    cluster = EtcdCluster(tmp_path)
    async with receive_announcements(cluster.peers["a"], set(), cluster.tls.create_context(is_server=True)):
        reader, writer = await asyncio.open_connection(HOST, cluster.peers["a"].client_port)
        await asyncio.sleep(0.1)
    await writer.start_tls(cluster.ssl_context, server_hostname=HOST)
    writer.write(b"POST /v3/kv/range HTTP/1.1\r\nHost: a\r\n\r\n")
    assert b" 404 " in await asyncio.wait_for(reader.read(), 10)
    writer.close()


@run_in_event_loop
async def test_torn_write_is_not_a_corrupt_frame(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.bootstrap_members()
    [log_file] = (tmp_path / "a").glob("data/member/wal/*.wal")
    content = log_file.read_bytes().rstrip(b"\0")
    torn_contents = [content[:size] + bytes(padding) for size in range(len(content)) for padding in (0, 4096)]
    torn_contents += [content[:start] + bytes(512) + content[start + 512 :] for start in range(0, len(content), 512)]
    for torn_content in torn_contents:
        log_file.write_bytes(torn_content)
        assert not has_corrupt_frame(tmp_path / "a/data")


@run_in_event_loop
async def test_damaged_log_is_not_modified(tmp_path, caplog):
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.bootstrap_members()
    [log_file] = (tmp_path / "a").glob("data/member/wal/*.wal")
    expected = log_file.read_bytes().rstrip(b"\0").replace(b"saved/0", b"saved/X")
    log_file.write_bytes(expected)
    commit_logged_entries(tmp_path / "a/data")
    assert log_file.read_bytes() == expected and "wrong checksum" in caplog.text


@run_in_event_loop
async def test_member_keeps_its_data_while_its_disk_refuses_writes(tmp_path, monkeypatch, caplog):
    async def has_exited_repeatedly():
        return caplog.text.count("member a exited") > etcd_member._MAX_CONSECUTIVE_CRASHES or await has_rejoined()

    async def has_rejoined():
        return "member a rejoins" in caplog.text

    async with EtcdCluster(tmp_path) as cluster:
        await cluster.bootstrap_members()
        await cluster.stop_members("a")
        corrupt_log(tmp_path / "a")  # etcd exits at every start, as it does when it cannot write.
        with monkeypatch.context() as patch:
            # The probe before each start succeeds, and the one after each exit fails.
            writers = itertools.cycle([etcd_member.write_file, fail_write])
            patch.setattr(etcd_member, "write_file", lambda *arguments: next(writers)(*arguments))
            cluster.start_members("a")
            await wait_until(has_exited_repeatedly)
            assert not await has_rejoined()
        await wait_until(has_rejoined)


def install_mock_etcd(directory, version, monkeypatch):
    (directory / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    (directory / "etcd").chmod(0o755)
    monkeypatch.setenv("PATH", str(directory), prepend=":")


@pytest.mark.parametrize("version", ["3.3.27", "3.40.0", "4.0.0", "unknown"])
def test_unsupported_version_is_refused_before_the_data_is_touched(tmp_path, monkeypatch, version):
    install_mock_etcd(tmp_path, version, monkeypatch)
    with pytest.raises(LivehistError, match=rf"needs etcd 3\.4 to 3\.7.*{version}"):
        EtcdCluster(tmp_path).start_members("a")
    assert not (tmp_path / "a").exists()


@pytest.mark.parametrize(("version", "prefix"), [("3.5.30", "experimental-"), ("3.6.0", ""), ("3.7.5", "")])
def test_options_follow_the_version(tmp_path, monkeypatch, version, prefix):
    install_mock_etcd(tmp_path, version, monkeypatch)
    cluster = EtcdCluster(tmp_path)
    configuration = EtcdConfiguration(find_etcd(), cluster.peers["a"], tmp_path, cluster.tls, 1 << 30, None)
    arguments = configuration.build_arguments([], is_new_cluster=True, is_forced=False)
    expected = f"--{prefix}peer-skip-client-san-verification=True"
    assert [argument for argument in arguments if "skip-client-san" in argument] == [expected]
