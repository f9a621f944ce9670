"""Turns the workers of any scenario that have no disk of their own into the batch jobs of a pool.

Each job is preempted once, with or without notice, and replaced by one with a new name. Half of them accept no
connection. Every message that a job sends must be one that its certificate permits.
"""

import asyncio
import functools
from dataclasses import replace
from random import Random
from unittest.mock import patch

import msgspec

from livehist.errors import AuthenticationError, UnavailableError
from livehist.membership.permissions import check_permission
from livehist.transport.pool_workers import build_worker_address
from livehist.worker.departure import leave_cluster
from livehist.worker.derived.replication import Replicator
from livehist.worker.derived.run_files import DerivedStorage
from livehist.worker.server import WorkerServer
from tests.simulation import cluster, derived_checks, runner
from tests.simulation.derived_data import MemoryStore
from tests.simulation.faults import FaultInjector
from tests.simulation.kernel import Violation
from tests.simulation.network import SimulatedNetwork
from tests.simulation.world import World

POOL_NAME = "batch"
DRAIN_TIMEOUT_SECONDS = 5.0


class _HostsByAddress(dict):
    def __missing__(self, address):
        if "@" not in address:
            raise KeyError(address)
        return self[address.partition("@")[0]]

    def __contains__(self, address):
        return super().__contains__(address.partition("@")[0])


class PoolWorld(World):
    def __init__(self, scenario, write_trace=None):
        super().__init__(scenario, write_trace)
        self.hosts, self.pool_random = _HostsByAddress(self.hosts), Random(f"pool {scenario.seed}")
        self.address_by_job = {}
        self.sole_site_files = set()  # The names of those that a job wrote while no other site was attached.
        self.links = set()  # (job, the node to which it has sent a one-way message)
        for host in self.list_hosts("worker"):
            if host.root_names == self.hosts[host.site].root_names and self.pool_random.random() < 0.8:
                self.add_job(host)

    def add_job(self, host):
        self.hosts[host.name] = host
        self.address_by_job[host] = build_worker_address(host.name, self.pool_random.choice(["", "host:1"]))


class PoolNetwork(SimulatedNetwork):
    def send(self, address, message):
        self._check_permission(target := self.world.hosts[address], message)
        self.world.links.add((self.host, target))
        if self._is_reachable(address):
            super().send(address, message)

    async def call(self, address, message, payload=(), **options):
        if address in self.world.hosts and not isinstance(message, asyncio.Future):
            self._check_permission(self.world.hosts[address], message)
        if not self._is_reachable(address):
            self.world.counts["call to an outbound job refused"] += 1
            raise UnavailableError(f"worker {address} accepts no connection, and has none open to this node")
        return await super().call(address, message, payload, **options)

    def _is_reachable(self, address):
        return not address.endswith("@") or (self.world.hosts[address], self.host) in self.world.links

    def _check_permission(self, target, message):
        if self.host in self.world.address_by_job:
            try:
                check_permission(self.host.name, POOL_NAME, message)
            except AuthenticationError as error:
                raise Violation("invariant", str(error)) from error
            if target.role == "master":
                raise Violation("invariant", f"job {self.host} sent {type(message).__name__} to a master")


class PoolCluster(cluster.Cluster):
    def _build_worker(self, host, network):
        if (address := self._world.address_by_job.get(host)) is None:
            return super()._build_worker(host, network)
        with patch.object(
            cluster,
            "WorkerServer",
            lambda **settings: WorkerServer(**settings | {"address": address, "pool": POOL_NAME}),
        ):
            server = super()._build_worker(host, network)
        if host.store is not None:
            replicator = Replicator(address, network, host.derived_node._directory)
            host.derived_node._storage = DerivedStorage(
                host.store, functools.partial(self._move_file, replicator, host)
            )
        return server

    async def _move_file(self, replicator, host, file, user):
        file = await replicator.move_file(host.store, len(self._world.scenario.sites) > 1, file, user)
        if all(len(cluster.get_parent(leader).children) <= 1 for leader in self.list_leaders()):
            self._world.sole_site_files.add(file.name)
        return file

    async def preempt_job(self, host):
        world, random = self._world, self._world.pool_random
        await asyncio.sleep(random.uniform(0, world.scenario.fault_seconds))
        if host.is_destroyed or not host.process.is_alive:
            return
        name, process = f"next-{host.name}", host.process
        successor = replace(host, name=name, process=None, server=None, derived_node=None)
        successor.store = host.store and MemoryStore(world, successor, self._checker.derived)
        for query in world.scenario.queries.values():
            query.unstartable_workers += [name] * (host.name in query.unstartable_workers)
        world.add_job(successor)
        self.start_host(successor)
        world.disturb_hosts([host, successor], DRAIN_TIMEOUT_SECONDS)
        if has_notice := random.random() < 0.7:
            network = PoolNetwork(world, host)
            task = process.create_task(leave_cluster(host.name, host.server, None, network, DRAIN_TIMEOUT_SECONDS))
            deadline = world.kernel.now + DRAIN_TIMEOUT_SECONDS
            while not task.done() and world.kernel.now < deadline:
                await asyncio.sleep(0.05)
        world.counts[f"job preempted {'with' if has_notice else 'without'} notice"] += 1
        host.is_destroyed = True
        host.process.kill()


def use_pools(monkeypatch):
    start_faults, list_leaks = FaultInjector.start_faults, derived_checks.DerivedChecker.list_leaks

    def start_with_preemptions(injector):
        start_faults(injector)
        for host in list(injector._world.address_by_job):
            injector._world.loop.create_task(injector._cluster.preempt_job(host))

    def list_static_leaks(checker):
        """Only static nodes count as copies."""
        stores = {host: host.store for host in checker._world.address_by_job}
        for host in stores:
            host.store = None
        leaks = list_leaks(checker)
        for host, store in stores.items():
            host.store = store
        return leaks

    def check_copies(checker, files, expected_ranges, subject):
        """The only attached site may have only one store. The leader adds the other copies once it can."""
        names = checker._world.sole_site_files.intersection(file.name for file in files)
        holders_by_name = {name: checker._holders_by_name[name] | {"absent"} for name in names}
        files = [msgspec.structs.replace(file, replicas=(*file.replicas, "absent")) for file in files]
        with patch.dict(checker._holders_by_name, holders_by_name):
            check_files(checker, files, expected_ranges, subject)

    check_files = derived_checks.DerivedChecker._check_files
    monkeypatch.setattr(derived_checks.DerivedChecker, "_check_files", check_copies)
    monkeypatch.setattr(runner, "World", PoolWorld)
    monkeypatch.setattr(runner, "Cluster", PoolCluster)
    monkeypatch.setattr(cluster, "SimulatedNetwork", PoolNetwork)
    monkeypatch.setattr(FaultInjector, "start_faults", start_with_preemptions)
    monkeypatch.setattr(derived_checks.DerivedChecker, "list_leaks", list_static_leaks)
