"""Real etcd members on a loopback address, with mutual TLS."""

import asyncio
import contextlib
import itertools
import os
import subprocess

import psutil

from livehist.errors import UnavailableError
from livehist.storage.etcd.member import EtcdMember, EtcdPeer, EtcdTlsFiles
from livehist.storage.etcd.process import EtcdConfiguration
from livehist.storage.etcd.store import EtcdGateway, EtcdStore, confirm_quorum
from tests.storage_servers import reserve_port

# An address per test process, so that concurrent tests can use the same fixed ports.
HOST = f"127.{1 + (os.getpid() >> 16)}.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"


def create_tls_files(directory):
    certificate_file, key_file = directory / "certificate.pem", directory / "key.pem"
    command = f"openssl req -x509 -newkey ed25519 -nodes -subj /CN=master -addext subjectAltName=IP:{HOST}"
    subprocess.run([*command.split(), "-out", certificate_file, "-keyout", key_file], check=True, capture_output=True)
    return EtcdTlsFiles(str(certificate_file), str(key_file), str(certificate_file))


def extend_timeouts(monkeypatch):
    """The short ones serve failovers. A test that needs none, and repeats no call, must also pass on a busy machine."""

    def build_arguments(*arguments, **options):
        return [*original_build(*arguments, **options), "--election-timeout=5000"]

    original_build = EtcdConfiguration.build_arguments
    monkeypatch.setattr(EtcdConfiguration, "build_arguments", build_arguments)
    for name in ("etcd.store._MIN", "etcd.store._MAX", "metadata.fenced._RETRY"):
        monkeypatch.setattr(f"livehist.storage.{name}_TIMEOUT_SECONDS", 120.0)


async def wait_until(predicate):
    """Return the first true result of the coroutine function `predicate`."""
    async with asyncio.timeout(90):
        while True:
            with contextlib.suppress(UnavailableError):
                if result := await predicate():
                    return result
            await asyncio.sleep(0.05)


class EtcdCluster:
    """Stopping a member sends SIGKILL to its etcd."""

    def __init__(self, directory, *, names="abc", has_tls=True, **member_options):
        self.directory = directory
        self.member_options = member_options
        self.tls = create_tls_files(directory) if has_tls else None
        self.ssl_context = self.tls and self.tls.create_context(is_server=False)
        self.peers = {name: EtcdPeer(name, HOST, reserve_port(), reserve_port()) for name in names}
        self.gateways = {name: EtcdGateway(peer.endpoint, self.ssl_context) for name, peer in self.peers.items()}
        self.stores = []
        self.store = self.create_store(names)
        self.members, self.tasks = {}, {}
        self.saved_entries = {}
        self.key_indices = itertools.count()

    async def __aenter__(self):
        return self

    async def __aexit__(self, *_):
        for client in (*self.stores, *self.gateways.values()):
            await client.close()
        await self.stop_members(list(self.tasks))

    def create_store(self, names):
        self.stores.append(EtcdStore([self.peers[name].endpoint for name in names], self.ssl_context))
        return self.stores[-1]

    def start_members(self, names, listed_names=None):
        peers = [self.peers[name] for name in listed_names or self.peers]
        for name in names:
            member = EtcdMember(name, peers, self.directory / name, self.tls, **self.member_options)
            self.members[name], self.tasks[name] = member, asyncio.create_task(member.run())

    async def stop_members(self, names):
        for name in names:
            self.tasks[name].cancel()
        for name in names:
            with contextlib.suppress(asyncio.CancelledError):
                await self.tasks.pop(name)

    async def bootstrap_members(self):
        self.start_members(self.peers)
        await self.save_entry()
        return await self.wait_for_voters(self.peers)

    def find_process(self, name):
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.Error):
                if f"--data-dir={self.directory / name / 'data'}" in process.cmdline():
                    return process
        return None

    async def find_leader(self):
        for name in self.tasks:
            status = await self.gateways[name].call("maintenance/status", {})
            if status.get("leader") == status["header"]["member_id"]:
                return name
        return None

    async def wait_for_voters(self, names):
        """Return the member IDs once each member serves linearizable reads and has recorded that it votes."""

        async def get_member_ids():
            member_ids = {}
            for name in names:
                await confirm_quorum(self.gateways[name])
                member_ids[name] = (await self.gateways[name].call("maintenance/status", {}))["header"]["member_id"]
            return all('"voter"' in (self.directory / name / "state.json").read_text() for name in names) and member_ids

        return await wait_until(get_member_ids)

    async def save_entry(self):
        entry = {f"saved/{next(self.key_indices)}": b"value"}
        await wait_until(lambda: self.store.transact({}, entry))
        self.saved_entries |= entry

    async def check_saved_entries(self, names):
        for name in names:
            store, expected_entries = self.create_store(name), dict(self.saved_entries)
            assert expected_entries.items() <= (await wait_until(lambda store=store: store.get_prefix(""))).items()

    @contextlib.asynccontextmanager
    async def generate_load(self):
        async def save_entries():
            while True:
                await self.save_entry()
                await asyncio.sleep(0.02)

        async with asyncio.TaskGroup() as tasks:
            task = tasks.create_task(save_entries())
            yield
            task.cancel()
