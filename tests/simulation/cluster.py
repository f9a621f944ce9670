"""Starts the production servers on simulated hosts."""

import functools

from livehist.master.server import MasterServer
from livehist.master.settings import LeaderSettings
from livehist.merging.store import ResultStore
from livehist.submaster.server import SubmasterServer
from livehist.worker.server import WorkerServer
from tests.simulation.derived_data import DerivedNode
from tests.simulation.executors import SimulatedExecutors, SimulatedFileService
from tests.simulation.kernel import Process, Violation
from tests.simulation.merge_processes import SimulatedMergeProcesses
from tests.simulation.network import SimulatedNetwork
from tests.simulation.storage import Disk, MetadataClient

ADMIN_TOKEN = "token of the administrator"
PROFILE = {"numpy": "2", "libc": "glibc"}
CLIENT_PROFILE = PROFILE | {"libc": "musl"}  # These two differ from PROFILE only in ways that are permitted.
WORKER_PROFILE = PROFILE | {"coffea": "2026"}
RETENTION_SECONDS = 1e7


class Cluster:
    def __init__(self, world, checker):
        self._world = world
        self._checker = checker
        self._metadata_entries = {}
        self._master_addresses = [host.name for host in world.list_hosts("master")]
        for host in world.list_hosts("master") + world.list_hosts("submaster"):
            host.disk = Disk(world, host, checker)

    def start_host(self, host):
        """Start a new incarnation of the host's process."""
        host.process = Process(self._world.kernel, host.name, host.clock)
        builders = {"master": self._build_master, "submaster": self._build_submaster, "worker": self._build_worker}
        if host.role in builders:
            self._world.trace(f"START {host}")
            host.server = builders[host.role](host, SimulatedNetwork(self._world, host))
            host.process.create_task(host.server.run()).add_done_callback(functools.partial(_report_exit, host))

    def list_leaders(self):
        """Return the hosts of the running masters that believe that they lead."""
        return [host for host in self._world.list_hosts("master") if host.process.is_alive and get_leader(host)]

    def list_submaster_addresses(self, host):
        sites = self._world.scenario.sites
        site_index = sites.index(host.site)
        return sites[site_index:] + sites[:site_index]

    def build_results(self, host):
        return ResultStore(SimulatedMergeProcesses(self._world, host))

    def _build_master(self, host, network):
        settings = LeaderSettings(
            name=host.name,
            address=host.name,
            master_addresses=self._master_addresses,
            site_names=self._world.scenario.sites,
            admin_token=ADMIN_TOKEN,
            profile=PROFILE,
            memory_limit_bytes=self._world.scenario.memory_limit_bytes,
            retention_seconds=RETENTION_SECONDS,
            user_quota_bytes=10**12,
        )
        metadata = MetadataClient(self._world, host, self._metadata_entries, self._checker)
        # In odd seeds, every leader that misses a probe is replaced early, although it may still be running.
        is_silent, results = bool(self._world.scenario.seed % 2), self.build_results(host)
        return MasterServer(settings, network, metadata, host.disk, results=results, is_host_silent=lambda _: is_silent)

    def _build_file_service(self, host, network):
        if host.store is None:
            return SimulatedFileService(host)
        host.derived_node = DerivedNode(self._world, host, network, SimulatedFileService(host))
        return host.derived_node.service

    def _build_submaster(self, host, network):
        return SubmasterServer(
            site=host.site,
            address=host.name,
            master_addresses=self._master_addresses,
            network=network,
            batch_log=host.disk,
            results=self.build_results(host),
            file_service=self._build_file_service(host, network),
        )

    def _build_worker(self, host, network):
        return WorkerServer(
            name=host.name,
            site=host.site,
            address=host.name,
            submaster_addresses=self.list_submaster_addresses(host),
            slot_count=host.slot_count,
            profile=WORKER_PROFILE,
            network=network,
            file_service=self._build_file_service(host, network),
            create_executors=functools.partial(SimulatedExecutors, self._world, host, network, self._checker),
            column_cache_bytes=10 << 30,
            measure_cpu_slowdown=lambda: host.cpu_slowdown,
        )


def get_leader(host):
    """Like `MasterServer.leader`, which can be read only on the master's own event loop."""
    leader = host.server._leader
    return leader if leader is not None and leader.started.is_set() else None


def get_parent(host):
    """Return the `Parent` of a sub-master or a leader, or else None."""
    if host.role == "submaster":
        return host.server._machine.packetizer
    if host.role == "master" and (leader := get_leader(host)):
        return leader._machine
    return None


def _report_exit(host, task):
    error = None if task.cancelled() else task.exception()
    raise Violation("invariant", f"the {host.role} {host} exited with {error!r}") from error
