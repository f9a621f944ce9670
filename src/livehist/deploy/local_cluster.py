"""A complete cluster on this machine: real processes, sockets and state directories, with an emulated WAN."""

import atexit
import contextlib
import math
import os
import re
import shutil
import tempfile
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import closing
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self, get_args

import msgspec

from livehist.catalog.names import ADMIN_USER
from livehist.client.pools import PoolClient
from livehist.client.settings import read_settings
from livehist.deploy.config import NAME_PATTERN, NodeConfig, Role, SiteNodeConfig, resolve_location
from livehist.deploy.config_directory import ConfigDirectory
from livehist.deploy.earlier_workers import list_needed_workers
from livehist.deploy.files import lock_state_directory
from livehist.deploy.local_plan import LocalPlanner
from livehist.deploy.node_group import Node, NodeGroup
from livehist.deploy.ports import PortReservations
from livehist.deploy.service_process import ServiceProcess
from livehist.deploy.topology import CONTROL_SITE, MASTER_COUNTS
from livehist.errors import InvalidRequestError, LivehistError, NotFoundError
from livehist.model.files import Readers, is_url

if TYPE_CHECKING:
    from livehist.client.client import Client

DEFAULT_WAN_RTT_MS = 40.0
DEFAULT_WAN_MBIT_S = 1000.0

Location = str | os.PathLike[str]


class LocalCluster:
    """Starts a cluster and returns once every worker can run packets. It ends with `close` or with this process.

    Args:
        sites: The storage root of each site: a directory, a URL, or None for a site without shared storage.
        workers_per_site: One count for all sites, or a count for each.
        slots_per_worker: The number of executor processes that a worker runs at once.
        state_directory: Keeps the catalog and results between runs. The default is a temporary directory.
        wan_rtt_ms: The round-trip time between sites. The default is 40, or 0 with a single site.
        wan_mbit_s: The cap on each direction of each pair of sites; 0 means none. The default is 1000, or 0 with a
            single site.
        master_count: 1 runs a master with SQLite at a site of its own; 3 or 5 run with etcd at the first sites.
        worker_roots: For each site, the node-local directories of its first, second, ... worker.
        execution_log: Whether each worker records the chunks that it runs in `execution_log_directory`.
        node_settings: For each role, values that replace those in its nodes' configuration.
        tls: Whether connections use TLS, as between machines. Clients then need `ca_file`.
        readers: For each site whose root is a URL, the users who may read it with this process's storage credentials.
            The default is "all": every user for whom this cluster's administrator creates a client or a token.
        user_credential_sites: The sites whose URL is instead read with each user's own token or proxy.
    """

    def __init__(
        self,
        sites: Mapping[str, Location | None],
        workers_per_site: int | Mapping[str, int] = 2,
        slots_per_worker: int = 1,
        state_directory: Location | None = None,
        wan_rtt_ms: float | None = None,
        wan_mbit_s: float | None = None,
        *,
        master_count: int = 1,
        worker_roots: Mapping[str, Sequence[Location | None]] | None = None,
        execution_log: bool = False,
        node_settings: Mapping[str, Mapping[str, Any]] | None = None,
        tls: bool = False,
        readers: Mapping[str, Readers | list[str] | None] | None = None,
        user_credential_sites: Collection[str] = (),
    ) -> None:
        _check_arguments(sites, slots_per_worker, master_count, node_settings or {})
        _check_link(wan_rtt_ms=wan_rtt_ms, wan_mbit_s=wan_mbit_s)
        self._location_by_site = {site: _resolve_root(location) for site, location in sites.items()}
        self._readers_by_site = _convert_readers(readers or {})
        self._user_credential_sites = set(user_credential_sites)
        self._check_sites([*self._readers_by_site, *self._user_credential_sites])
        workers = self._list_workers(workers_per_site, worker_roots or {})
        if wan_rtt_ms is None:
            wan_rtt_ms = DEFAULT_WAN_RTT_MS if len(sites) > 1 else 0
        if wan_mbit_s is None:
            wan_mbit_s = DEFAULT_WAN_MBIT_S if len(sites) > 1 else 0
        self._slots_per_worker = slots_per_worker
        self._node_settings = node_settings or {}
        self._is_closed, self._is_temporary = False, state_directory is None
        with contextlib.ExitStack() as resources:
            self._open_resources(state_directory, tls, resources)
            self.execution_log_directory = self.state_directory / "execution_logs" if execution_log else None
            self._wan.call_method("create_links", [*sites, CONTROL_SITE], wan_rtt_ms, wan_mbit_s)
            self._start_nodes(master_count, workers)
            self._resources = resources.pop_all()
        atexit.register(self.close)

    def __enter__(self) -> Self:
        self._check_open()
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"<LocalCluster {self.url}: {len(self._location_by_site)} sites, {len(self.nodes)} nodes>"

    @property
    def url(self) -> str:
        return self._settings.url

    @property
    def token(self) -> str:
        """The token of the user "admin"."""
        return self._settings.token

    @property
    def ca_file(self) -> str | None:
        return self._settings.ca_file

    @property
    def nodes(self) -> list[Node]:
        """Every node, including those that are down."""
        return list(self._group.nodes)

    def get_node(self, name: str) -> Node:
        for node in self.nodes:
            if node.name == name:
                return node
        raise NotFoundError(f"no node is named {name!r}; the nodes are {', '.join(node.name for node in self.nodes)}")

    def connect(self, user: str = ADMIN_USER) -> "Client":
        """Return a new client of `user`. It is closed together with the cluster."""
        from livehist.client.client import connect  # A process that only hosts the cluster does not need it.

        self._check_open()
        token = self.token
        if user != ADMIN_USER:
            with closing(connect(self.url, token, self.ca_file)) as admin_client:
                token = admin_client.create_token(user)
        client = self._resources.enter_context(closing(connect(self.url, token, self.ca_file)))
        client.has_temporary_cluster = self._is_temporary
        return client

    def kill_node(self, name: str) -> None:
        """Send SIGKILL to the node, and return once it and its child processes are gone."""
        self._check_open()
        self._group.kill_node(self.get_node(name))

    def restart_node(self, name: str) -> Node:
        """Kill the node if it is running or paused, start it again, and return once it accepts connections."""
        self._check_open()
        node = self._group.restart_node(self.get_node(name))
        self._publish_session_sites()
        self._group.wait_until_listening([node])
        return node

    def add_worker(self, site: str, *, storage_root: Location | None = None, slot_count: int | None = None) -> Node:
        """Start one more worker, with an optional node-local `storage_root`, and return once the master reports it."""
        self._check_open()
        self._check_sites([site])
        slot_count = self._slots_per_worker if slot_count is None else slot_count
        config = self._planner.build_worker(site, slot_count, _resolve_root(storage_root), self.execution_log_directory)
        self._planner.add_inbound_route(config)
        node = self._start_node(config)
        self._group.wait_until_attached([node], self._settings)
        return node

    def create_pool(self, name: str, site: str, token_file: Location) -> None:
        """Write the `token_file` with which `livehist worker --join-token-file` joins `site`."""
        self._check_open()
        with PoolClient(self._settings) as client:
            client.create_pool(name, site, Path(token_file))

    def set_link(
        self, site: str, other_site: str | None = None, *, rtt_ms: float | None = None, mbit_s: float | None = None
    ) -> None:
        """Change the link between two sites, or every link of `site`. An omitted value stays as it is."""
        self._check_open()
        self._check_sites({site, other_site or site} - {CONTROL_SITE})
        _check_link(rtt_ms=rtt_ms, mbit_s=mbit_s)
        if site == other_site:
            raise InvalidRequestError(f"site and other_site are both {site!r}; traffic within a site is not emulated")
        for peer_site in [other_site] if other_site else {*self._location_by_site, CONTROL_SITE} - {site}:
            self._wan.call_method("set_link", site, peer_site, rtt_ms, mbit_s)

    def partition_site(self, site: str) -> None:
        """Silently stop all traffic between the nodes of `site` and other nodes. Clients still reach every master."""
        self._check_open()
        self._check_sites({site} - {CONTROL_SITE})
        self._wan.call_method("partition_site", site)

    def heal_network(self) -> None:
        """End every partition. Delays and bandwidth caps remain."""
        self._check_open()
        self._wan.call_method("heal_network")

    def close(self) -> None:
        """Stop every process, and delete the state directory if it is temporary."""
        self._is_closed = True
        atexit.unregister(self.close)
        self._resources.close()

    def _open_resources(self, state_directory: Location | None, tls: bool, resources: contextlib.ExitStack) -> None:
        if state_directory is None:
            state_directory = tempfile.mkdtemp(prefix="livehist-")
            resources.callback(shutil.rmtree, state_directory, ignore_errors=True)
        self.state_directory = Path(resolve_location(Path(), state_directory))
        resources.enter_context(lock_state_directory(self.state_directory))
        log_directory = self.state_directory / "logs"
        self._config_directory = ConfigDirectory(self.state_directory / "config")
        self.client_settings_path = self._config_directory.client_settings_path
        ports = resources.enter_context(closing(PortReservations(self._config_directory.path / "addresses.toml")))
        self._wan = resources.enter_context(closing(ServiceProcess("livehist.testing.wan", log_directory / "wan.log")))
        self._group = resources.enter_context(closing(NodeGroup(log_directory)))
        self._planner = LocalPlanner(
            self._location_by_site,
            self.state_directory,
            self._config_directory,
            ports,
            self._wan,
            tls,
            self._readers_by_site,
            self._user_credential_sites,
        )

    def _start_nodes(self, master_count: int, workers: Sequence[tuple[str, str | None]]) -> None:
        masters = self._planner.build_masters(master_count)
        configs: list[NodeConfig] = [*masters, *map(self._planner.build_submaster, self._location_by_site)]
        configs += (
            self._planner.build_worker(site, self._slots_per_worker, location, self.execution_log_directory)
            for site, location in workers
        )
        directories = [
            item["derived_directory"] for item in self._node_settings.values() if item.get("derived_directory")
        ]
        configs += (
            self._planner.build_worker(site, 1, None, self.execution_log_directory)
            for site in list_needed_workers(configs, self.state_directory, directories)
        )
        self._planner.add_routes(configs)
        self._config_directory.write_client_settings(masters[0])
        self._settings = read_settings(self.client_settings_path)
        self._group.wait_until_attached([self._start_node(config) for config in configs], self._settings)

    def _start_node(self, config: NodeConfig) -> Node:
        for key, value in self._node_settings.get(config.role, {}).items():
            if key not in config.__struct_fields__:
                raise InvalidRequestError(f"node_settings has the unknown {config.role} key {key!r}")
            if key == "hidden_paths":  # The planner has listed the cluster's own secrets there.
                value = [*getattr(config, key), *_list_paths(value)]
            setattr(config, key, value)
        if isinstance(config, SiteNodeConfig):
            config.hidden_paths = config.hidden_paths + [
                os.fspath(path)
                for settings in self._node_settings.values()
                for path in map(settings.get, ("state_directory", "derived_directory"))
                if path
            ]
        node = self._group.start_node(self._config_directory.write_node(config))
        self._publish_session_sites()
        return node

    def _publish_session_sites(self) -> None:
        self._wan.call_method("set_session_sites", {node.pid: node.site for node in self.nodes})

    def _list_workers(
        self, counts: int | Mapping[str, int], roots: Mapping[str, Sequence[Location | None]]
    ) -> list[tuple[str, str | None]]:
        """Return the site and the node-local location of each worker."""
        if not isinstance(counts, Mapping):
            counts = dict.fromkeys(self._location_by_site, counts)
        self._check_sites([*counts, *roots])
        workers = []
        for site in self._location_by_site:
            count, locations = counts.get(site, 0), list(map(_resolve_root, roots.get(site, ())))
            if count < len(locations):
                raise InvalidRequestError(f"workers_per_site must be at least {len(locations)} at {site}, not {count}")
            workers += [(site, location) for location in locations + [None] * (count - len(locations))]
        return workers

    def _check_sites(self, sites: Iterable[str]) -> None:
        for site in sites:
            if site not in self._location_by_site:
                raise NotFoundError(f"no site is named {site!r}; the sites are {', '.join(self._location_by_site)}")

    def _check_open(self) -> None:
        if self._is_closed:
            raise LivehistError("the cluster is closed")


def _check_arguments(sites: Collection[str], slots_per_worker: int, master_count: int, roles: Iterable[str]) -> None:
    if not isinstance(sites, Mapping) or not sites:
        raise InvalidRequestError(f"sites must map at least one site name to its storage root, not {sites!r}")
    for site in sites:
        if not re.match(NAME_PATTERN, site) or site == CONTROL_SITE:
            raise InvalidRequestError(f"site name {site!r} is reserved or has characters other than A-Z a-z 0-9 _ . -")
    if slots_per_worker < 1:
        raise InvalidRequestError(f"slots_per_worker must be at least 1, not {slots_per_worker}")
    if master_count not in MASTER_COUNTS:
        raise InvalidRequestError(f"master_count must be 1, 3 or 5, not {master_count}")
    for role in roles:
        if role not in get_args(Role):
            raise InvalidRequestError(f"a key of node_settings must be one of {get_args(Role)}, not {role!r}")


def _check_link(**values: float | None) -> None:
    for name, value in values.items():
        if value is not None and not 0 <= value < math.inf:
            raise InvalidRequestError(f"{name} must be finite and at least 0, not {value}")


def _convert_readers(readers: object) -> dict[str, Readers | None]:
    try:
        return msgspec.convert(readers, dict[str, Readers | None])
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f'readers must map site names to lists of users or to "all": {error}') from error


def _resolve_root(location: Location | None) -> str | None:
    if location is None:
        return None
    location = resolve_location(Path(), location)
    if not is_url(location) and not os.path.isdir(location):
        raise InvalidRequestError(f"storage root {location} is not a directory")
    return location


def _list_paths(paths: Any) -> list[str]:
    if isinstance(paths, str | os.PathLike):
        raise InvalidRequestError(f"hidden_paths must be a list of paths, not {paths!r}")
    return list(map(os.fspath, paths))
