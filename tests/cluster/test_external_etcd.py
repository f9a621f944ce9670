"""Masters that use an etcd cluster which they do not run."""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
from unittest.mock import AsyncMock

import numpy as np
import pytest
import uvloop

import livehist
from livehist.client.settings import read_settings
from livehist.deploy.config import ExternalEtcdConfig
from livehist.deploy.hosting import start_configured_cluster
from livehist.deploy.provisioning import initialize_cluster
from livehist.deploy.topology import SiteSpec, Topology
from livehist.errors import InvalidRequestError, LivehistError, UnavailableError
from livehist.storage.etcd.external import ExternalEtcdStore
from livehist.storage.etcd.store import EtcdStore
from livehist.testing.generator import generate_dataset
from livehist.transport.credentials import TlsFiles
from tests.cluster.etcd_cluster import HOST, create_tls_files, extend_timeouts
from tests.cluster.test_derived_data import wait_until, write_tree
from tests.cluster.test_derived_life_cycle import read_ids, submit_skim
from tests.cluster.test_etcd import fail_write
from tests.metadata_checks import check_metadata_store

ENDPOINT = f"{HOST}:7379"
LIMIT_OPTIONS = ["--max-txn-ops=20000", "--max-request-bytes=9437184"]


@pytest.fixture
def extended_timeouts(monkeypatch):
    extend_timeouts(monkeypatch)


@pytest.fixture
def tls(tmp_path, require_program):
    require_program("etcd")
    return create_tls_files(tmp_path)


@contextlib.contextmanager
def run_etcd(directory, tls, options=LIMIT_OPTIONS):
    command = f"""etcd --data-dir={directory}/etcd --logger=zap --log-level=error --listen-peer-urls=http://{HOST}:7380
        --initial-advertise-peer-urls=http://{HOST}:7380 --initial-cluster=default=http://{HOST}:7380
        --listen-client-urls=https://{ENDPOINT} --advertise-client-urls=https://{ENDPOINT} --client-cert-auth
        --cert-file={tls.certificate_file} --key-file={tls.key_file} --trusted-ca-file={tls.ca_file}"""
    with subprocess.Popen([*command.split(), *options], env={"PATH": os.environ["PATH"]}) as process:
        try:
            yield
        finally:
            process.kill()


@contextlib.asynccontextmanager
async def open_store(tls, key_prefix, id_path, master_addresses=("a:1", "b:1"), address=None, probe_master=None):
    etcd = EtcdStore([ENDPOINT], tls.create_context(is_server=False))
    store = ExternalEtcdStore(etcd, key_prefix, id_path)
    try:
        await store.open(master_addresses, address or master_addresses[0], probe_master)
        yield store, etcd
    finally:
        await store.close()


async def check_refusal(expected_text, *arguments):
    with pytest.raises(InvalidRequestError, match=expected_text):
        await open_store(*arguments).__aenter__()


@pytest.mark.usefixtures("extended_timeouts")
def test_store_uses_only_its_own_keys(tmp_path, tls):
    async def check_store():
        async with open_store(tls, "first", tmp_path / "a") as (store, etcd):
            await etcd.transact({}, {"first2/key": b"foreign"})
            await check_metadata_store(store)
            keys = {f"first/{key}" for key in await store.get_prefix("")}
            assert (await etcd.get_prefix("")).keys() == keys | {"first2/key"}
            async with open_store(tls, "first/", tmp_path / "b", ["b:1", "c:1"]) as (replacement, _):
                assert await replacement.get("a%") == b"2"
            await check_refusal("belongs to the masters", tls, "first", tmp_path / "x", ["x:1"])
            await store.transact({}, {"election/leader": b""})
            keys.add("first/election/leader")
            await check_refusal("records of this sole master", tls, "first", tmp_path / "unmounted", ["b:1"])
            await check_refusal("does not have the metadata", tls, "second", tmp_path / "a")
            await etcd.transact({}, dict.fromkeys(keys))
            assert not await store.transact({}, {"key": b"value"})

    with run_etcd(tmp_path, tls):
        uvloop.run(check_store())


@pytest.mark.parametrize("is_upgraded", [False, True])
@pytest.mark.usefixtures("extended_timeouts")
def test_store_opens_on_a_full_disk(tmp_path, tls, monkeypatch, is_upgraded):
    async def write_entry():
        async with open_store(tls, "first", tmp_path / "a") as (store, _):
            assert await store.transact(
                {}, {"election/leader": b""} | ({"cluster/v1/disks/a:1": None} if is_upgraded else {})
            )

    with run_etcd(tmp_path, tls):
        uvloop.run(write_entry())
        if is_upgraded:
            (tmp_path / "a-disk").unlink()
        monkeypatch.setattr("livehist.storage.etcd.external.write_file", fail_write)
        uvloop.run(write_entry())


def test_master_that_has_lost_its_disk_waits_for_both_peers(tmp_path, tls, monkeypatch):
    addresses, probed_addresses = ["a:1", "b:1", "c:1"], []

    async def probe_master(address):
        assert not (tmp_path / "a:1").exists()
        probed_addresses.append(address)
        if probed_addresses.count("c:1") == 1 and address == "c:1":
            raise UnavailableError("the connection was refused")

    async def open_masters(opened_addresses):
        for address in opened_addresses:
            async with open_store(tls, "first", tmp_path / address, addresses, address, probe_master) as (store, _):
                await store.transact({}, {"election/leader": b""})

    monkeypatch.setattr("livehist.storage.etcd.external._RETRY_INTERVAL_SECONDS", 0.05)
    with run_etcd(tmp_path, tls):
        uvloop.run(open_masters(2 * addresses))
        (tmp_path / "a:1").unlink()
        uvloop.run(open_masters(["a:1"]))
    assert probed_addresses == ["b:1", "c:1", "b:1", "c:1"]


def test_master_that_returns_to_an_earlier_disk_needs_its_peers(tmp_path, tls):
    addresses = ["a:1", "b:1", "c:1"]
    starts = [*zip(addresses, "abc", strict=True), *(("a:1", name) for name in ("below", "below", "a", "below"))]
    with run_etcd(tmp_path, tls):
        counts = [uvloop.run(count_probes(tls, addresses, address, tmp_path / name)) for address, name in starts]
    assert counts == [0, 0, 0, 2, 0, 1, 2]


async def count_probes(tls, addresses, address, disk_path):
    probe_master = AsyncMock()
    async with open_store(tls, "first", disk_path, addresses, address, probe_master) as (store, _):
        await store.transact({}, {"election/leader": b""})
        return probe_master.await_count


@pytest.mark.usefixtures("extended_timeouts")
def test_moved_master_needs_both_peers_unless_it_has_its_disk(tmp_path, tls):
    async def start_masters(addresses, disk_names):
        starts = zip(addresses, disk_names, strict=True)
        return [await count_probes(tls, addresses, address, tmp_path / name) for address, name in starts]

    with run_etcd(tmp_path, tls):
        assert uvloop.run(start_masters(["a:1", "b:1", "c:1"], "abc")) == [0, 0, 0]
        assert uvloop.run(start_masters(["x:1", "y:1", "z:1"], ["a", "empty", "c"])) == [0, 2, 0]
        assert uvloop.run(start_masters(["x:1", "y:1", "z:1"], "abc")) == [0, 2, 0]


@pytest.mark.usefixtures("extended_timeouts")
def test_copy_of_a_disk_needs_both_peers_once_the_other_has_started(tmp_path, tls):
    def start_master(address, disk_name):
        (tmp_path / disk_name).mkdir(exist_ok=True)
        return uvloop.run(count_probes(tls, ["a:1", "b:1", "c:1"], address, tmp_path / disk_name / "id"))

    with run_etcd(tmp_path, tls):
        assert [start_master(f"{name}:1", name) for name in "abc"] == [0, 0, 0]
        shutil.copytree(tmp_path / "a", tmp_path / "copy")
        assert [start_master("a:1", name) for name in ("copy", "copy", "a", "a")] == [0, 0, 2, 0]
        (tmp_path / "a/id-disk").unlink()  # As in a copy from before the upgrade.
        (tmp_path / "copy/disk-is-current").touch()
        assert [start_master("a:1", name) for name in ("a", "copy", "a", "copy")] == [2, 0, 2, 1]


@pytest.mark.usefixtures("extended_timeouts")
def test_replaced_master_waits_until_a_peer_lists_it_again(tmp_path, tls, caplog):
    async def return_master():
        for address in old_addresses:
            await count_probes(tls, old_addresses, address, tmp_path / address)
        await count_probes(tls, ["a:1", "b:1", "z:1"], "z:1", tmp_path / "z:1")
        task = asyncio.create_task(count_probes(tls, old_addresses, "c:1", tmp_path / "c:1"))
        while "no longer list c:1" not in caplog.text:
            assert not (await asyncio.wait([task], timeout=0.05))[0]
        await count_probes(tls, old_addresses, "a:1", tmp_path / "a:1")
        await task

    old_addresses = ["a:1", "b:1", "c:1"]
    with run_etcd(tmp_path, tls):
        uvloop.run(return_master())


@pytest.mark.usefixtures("extended_timeouts")
def test_master_without_its_disk_needs_both_peers_at_the_upgrade(tmp_path, tls):
    async def upgrade_masters():
        async with open_store(tls, "first", tmp_path / "a", addresses) as (_, etcd):
            await etcd.transact({}, {"first/election/leader": b"", "first/cluster/v1/disks/a:1": None})
        (tmp_path / "a-disk").unlink()
        with pytest.raises(InterruptedError):
            await open_store(tls, "first", tmp_path / "b", addresses, "b:1", interrupt_probe).__aenter__()
        return [await count_probes(tls, addresses, f"{name}:1", tmp_path / name) for name in "abc"]

    addresses, interrupt_probe = ["a:1", "b:1", "c:1"], AsyncMock(side_effect=InterruptedError)
    with run_etcd(tmp_path, tls):
        assert uvloop.run(upgrade_masters()) == [0, 2, 2]


@pytest.mark.usefixtures("extended_timeouts")
def test_sole_master_can_become_three_at_the_upgrade(tmp_path, tls):
    async def upgrade_masters():
        async with open_store(tls, "first", tmp_path / "a", ["a:1"]) as (_, etcd):
            await etcd.transact({}, {"first/election/leader": b"", "first/cluster/v1/disks/a:1": None})
        (tmp_path / "a-disk").unlink()
        return [await count_probes(tls, ["a:1", "b:1", "c:1"], f"{name}:1", tmp_path / name) for name in "abc"]

    with run_etcd(tmp_path, tls):
        assert uvloop.run(upgrade_masters()) == [0, 0, 0]


@pytest.mark.usefixtures("extended_timeouts")
def test_waiting_master_starts_once_the_operator_accepts_its_disk(tmp_path, tls):
    async def accept_disk(_):
        shutil.copy(tmp_path / "a", tmp_path / "empty")
        (tmp_path / "disk-is-current").touch()
        raise UnavailableError("the peer waits too")

    async def start_masters():
        for name in "abc":
            await count_probes(tls, addresses, f"{name}:1", tmp_path / name)
        async with asyncio.timeout(120), open_store(tls, "first", tmp_path / "empty", addresses, "b:1", accept_disk):
            assert not (tmp_path / "disk-is-current").exists()

    addresses = ["a:1", "b:1", "c:1"]
    with run_etcd(tmp_path, tls):
        uvloop.run(start_masters())


@pytest.mark.usefixtures("extended_timeouts")
def test_sole_master_commits_nothing_once_a_copy_of_its_disk_has_started_elsewhere(tmp_path, tls):
    async def move_master():
        (tmp_path / "old").mkdir()
        async with open_store(tls, "first", tmp_path / "old/id", ["old:1"]) as (old_store, _):
            assert await old_store.transact({}, {"election/leader": b"old"})
            shutil.copytree(tmp_path / "old", tmp_path / "new")
            for _ in range(2):
                async with open_store(tls, "first", tmp_path / "new/id", ["new:1"]) as (new_store, _):
                    assert await new_store.transact({}, {"election/leader": b"new"})
            assert not await old_store.transact({}, {"election/leader": b"old"})
        await check_refusal("not the disk that this sole master", tls, "first", tmp_path / "old/id", ["old:1"])

    with run_etcd(tmp_path, tls):
        uvloop.run(move_master())


@pytest.mark.parametrize("option", LIMIT_OPTIONS)
@pytest.mark.usefixtures("extended_timeouts")
def test_default_limit_is_refused(tmp_path, tls, option):
    with run_etcd(tmp_path, tls, [option]):
        uvloop.run(check_refusal(" and ".join(LIMIT_OPTIONS), tls, "first", tmp_path / "a"))


def count_events(events):
    return {"count": len(events)}


def test_cluster_survives_an_etcd_restart_and_the_loss_of_its_leader(tmp_path, tls):
    def start_cluster(external_etcd):
        site = SiteSpec(submaster=HOST, workers=[HOST], slot_count=1, local_roots={"disk": "data"})
        topology = Topology(
            sites={"cern": site}, masters=[HOST] * 3, state_directory="state", external_etcd=external_etcd
        )
        initialize_cluster(topology, tmp_path / "config", tmp_path)
        return start_configured_cluster(tmp_path / "config", tmp_path / "run")

    generate_dataset({"cern": tmp_path / "data"}, "dy", file_count=2, event_count=50, process_count=1)
    files = TlsFiles("certificate.pem", "certificate.pem", "key.pem")
    with contextlib.ExitStack() as stack:
        with run_etcd(tmp_path, tls):
            cluster = stack.enter_context(
                start_cluster(ExternalEtcdConfig(endpoints=[f"https://{ENDPOINT}"], tls=files))
            )
            settings = read_settings(tmp_path / "config/client.toml")
            client = stack.enter_context(livehist.connect(settings.url, settings.token, settings.ca_file))
            client.register_dataset("dy", "dy/*.root")
            query = client.submit(count_events, "dy")
            assert query.result(120).outputs == {"count": 100}
            leader_name = client.get_cluster_status().leader
        os.kill(next(node.pid for node in cluster.nodes if node.name == leader_name), signal.SIGKILL)
        stack.enter_context(run_etcd(tmp_path, tls))
        for later_query in (client.get_query(query.id), client.submit(count_events, "dy")):
            assert later_query.result(120).outputs == {"count": 100}
    assert not any(tmp_path.glob("state/masters/*/etcd"))
    with pytest.raises(LivehistError, match="another metadata store"), start_cluster(None):
        pass
    assert not any(tmp_path.glob("state/masters/*/etcd"))


def test_restored_etcd_serves_its_results_and_later_derived_files_stay(tmp_path, tls):
    @contextlib.contextmanager
    def connect_to_cluster():
        with run_etcd(tmp_path, tls), start_configured_cluster(tmp_path / "config", tmp_path / "run"):
            settings = read_settings(tmp_path / "config/client.toml")
            with livehist.connect(settings.url, settings.token, settings.ca_file) as client:
                yield client

    (tmp_path / "data").mkdir()
    write_tree(tmp_path / "data/0.root", {"id": np.arange(10)})
    files = TlsFiles("certificate.pem", "certificate.pem", "key.pem")
    etcd = ExternalEtcdConfig(endpoints=[f"https://{ENDPOINT}"], tls=files)
    site = SiteSpec(submaster=HOST, workers=[HOST], slot_count=1, local_roots={"disk": "data"})
    initialize_cluster(
        Topology(sites={"a": site}, state_directory="state", external_etcd=etcd), tmp_path / "config", tmp_path
    )
    with connect_to_cluster() as client:
        submit_skim(client, "earlier", "0.root").result(120)
    backups = {
        path: shutil.copytree(path, tmp_path / "backup" / path.name)
        for path in (tmp_path / "etcd", tmp_path / "state/masters")
    }
    with connect_to_cluster() as client:
        (later_query := submit_skim(client, "later", "0.root")).result(120)
    for path, backup in backups.items():
        shutil.rmtree(path)
        backup.rename(path)
    with connect_to_cluster() as client:
        assert [info.name for info in client.list_datasets()] == ["earlier"]
        assert read_ids(client, "earlier") == list(range(10))
        wait_until(lambda: any("keeping" in path.read_text() for path in tmp_path.glob("run/logs/master-*")))
    assert len(list(tmp_path.glob(f"state/*/*/derived/*/files/{later_query.id}/*"))) == 2
