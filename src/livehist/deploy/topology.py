"""A short description of a whole cluster, and the node configurations that follow from it."""

import functools
import itertools
import re
from collections import defaultdict, deque
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Annotated, Any, NamedTuple

from msgspec import Meta
from msgspec.structs import replace

from livehist.deploy.config import (
    ConfigTable,
    EtcdConfig,
    EtcdMemberConfig,
    ExternalEtcdConfig,
    MasterConfig,
    Name,
    NodeConfig,
    Port,
    PositiveInt,
    Role,
    SiteNodeConfig,
    SubmasterConfig,
    WorkerConfig,
    check_unique,
    resolve_location,
)
from livehist.deploy.config_directory import ETCD_TLS_FILES, NODE_TLS_FILES
from livehist.deploy.files import get_index_directory, get_node_state_directory, list_private_directories
from livehist.deploy.root_readers import inherit_readers
from livehist.errors import InvalidRequestError
from livehist.model.files import StorageRoot, is_url
from livehist.transport.addresses import is_loopback, join_address, split_address

MASTER_COUNTS = (1, 3, 5)
FAILOVER_GROUP_SIZE = 10  # Workers that fail over to the same sub-master, where they can read each other's disks.
CONTROL_SITE = "livehist-control"

Host = Annotated[str, Meta(pattern=r"^([A-Za-z0-9][A-Za-z0-9_.-]*|[0-9A-Fa-f]*(:[0-9A-Fa-f]*){2,7})\Z")]


class WorkerSpec(ConfigTable, kw_only=True):
    """A worker whose settings differ from those of its site."""

    host: Host
    slot_count: PositiveInt | None = None
    local_roots: dict[Name, str] | None = None


class SiteSpec(ConfigTable, kw_only=True):
    """Every node of the site reads `shared_roots`. `local_roots` are directories on each worker's own disks."""

    submaster: Host
    workers: list[Host | WorkerSpec]
    slot_count: PositiveInt | None = None
    shared_roots: list[StorageRoot] = []
    local_roots: dict[Name, str] = {}
    package_index: str | None = None

    def list_workers(self) -> list[WorkerSpec]:
        return [WorkerSpec(host=worker) if isinstance(worker, str) else worker for worker in self.workers]

    def list_hosts(self) -> set[str]:
        return {self.submaster, *(worker.host for worker in self.list_workers())}


class Topology(ConfigTable, kw_only=True):
    """docs/operator/deployment.md describes every key."""

    sites: Annotated[dict[Name, SiteSpec], Meta(min_length=1)]
    masters: list[Host] | None = None
    base_port: Port = 7400
    state_directory: str = "/var/lib/livehist"
    install_directory: str = "/etc/livehist"
    executable: str = "/usr/local/bin/livehist"
    service_user: Name = "livehist"
    metrics_host: Host | None = None
    execution_log_directory: str | None = None
    external_etcd: ExternalEtcdConfig | None = None
    package_index: str | None = None


def order_submaster_addresses(address_by_site: Mapping[str, str], site: str, worker_index: int = 0) -> list[str]:
    """Return the address of `site`, then the others, rotated so that no sub-master takes over a whole large site."""
    addresses, index = list(address_by_site.values()), list(address_by_site).index(site)
    others = deque(addresses[index + 1 :] + addresses[:index])
    others.rotate(-(worker_index // FAILOVER_GROUP_SIZE))
    return [addresses[index], *others]


class _NodeIdentity(NamedTuple):
    site: str
    local_locations: frozenset[str] = frozenset()


def _match_indexes(nodes: list[_NodeIdentity], previous_by_index: Mapping[int, _NodeIdentity]) -> list[int]:
    """Give each node the index of an equal previous one, else of one of its site, else the lowest that is free."""
    unused = dict(sorted(previous_by_index.items()))
    indexes: dict[int, int] = {}
    for field_count in (2, 1):
        for position, node in enumerate(nodes):
            matches = (index for index, other in unused.items() if other[:field_count] == node[:field_count])
            if position not in indexes and (index := next(matches, None)) is not None:
                indexes[position] = index
                del unused[index]
    free_indexes = (index for index in itertools.count() if index not in indexes.values())
    return [indexes[position] if position in indexes else next(free_indexes) for position in range(len(nodes))]


class TopologyPlanner:
    """Assigns names, ports and directories. Relative paths are relative to `base_directory`.

    The nodes of `previous_configs`, which an earlier topology gave, keep theirs.
    """

    # A node's ports depend only on its role and its index among the nodes of that role on its host, so adding a
    # node changes no other node's address.
    _PORT_OFFSETS: Mapping[Role, int] = {"master": 0, "submaster": 4, "worker": 6}
    _PORT_STRIDE = 8
    _METRICS_OFFSET, _ETCD_CLIENT_OFFSET, _ETCD_PEER_OFFSET = 1, 2, 3

    def __init__(self, topology: Topology, base_directory: Path, previous_configs: Sequence[NodeConfig] = ()) -> None:
        self._topology = topology
        self._previous_configs = previous_configs
        self._base_directory = base_directory
        self._state_directory = Path(resolve_location(base_directory, topology.state_directory))
        self._indexes = self._assign_indexes()

    def build_configs(self, admin_token: str, hidden_paths: list[str]) -> list[NodeConfig]:
        masters = self._build_masters(admin_token)
        hidden_paths = [*hidden_paths, *list_private_directories(self._state_directory)]
        hidden_paths += [etcd.tls.key_file] if (etcd := masters[0].external_etcd) else []
        submasters = [
            SubmasterConfig(
                **self._allocate_node("submaster", name, site.submaster),
                master_addresses=masters[0].master_addresses,
                storage_roots=self._build_shared_roots(name),
                package_index=self._resolve_package_index(site.package_index),  # For the workers of pools.
                hidden_paths=hidden_paths,
            )
            for name, site in self._topology.sites.items()
        ]
        address_by_site = {submaster.site: submaster.address for submaster in submasters}
        configs: list[NodeConfig] = [*masters, *submasters]
        for submaster in submasters:
            configs += self._build_workers(submaster, address_by_site, hidden_paths)
        check_unique("the node names", [config.name for config in configs])
        return configs

    def _assign_indexes(self) -> dict[tuple[Role, str], deque[int]]:
        """Return the indexes of each role's nodes on each host, in the order of the topology."""
        nodes: defaultdict[tuple[Role, str], list[_NodeIdentity]] = defaultdict(list)
        for site_name, host in self._choose_masters():
            nodes["master", host].append(_NodeIdentity(site_name))
        for site_name, site in self._topology.sites.items():
            nodes["submaster", site.submaster].append(_NodeIdentity(site_name))
            for worker in site.list_workers():
                locations = (site.local_roots if worker.local_roots is None else worker.local_roots).values()
                resolved = frozenset(resolve_location(self._base_directory, location) for location in locations)
                nodes["worker", worker.host].append(_NodeIdentity(site_name, resolved))
        previous: defaultdict[tuple[Role, str], dict[int, _NodeIdentity]] = defaultdict(dict)
        base_port = min((split_address(c.address)[1] for c in self._previous_configs if c.role == "master"), default=0)
        for config in self._previous_configs:
            if isinstance(config, SiteNodeConfig):
                host, port = split_address(config.address)
                index = (port - (base_port or self._topology.base_port)) // self._PORT_STRIDE
                roots = [root for root in config.storage_roots if root.name.startswith(f"{config.name}-")]
                previous[config.role, host][index] = _NodeIdentity(config.site, frozenset(r.location for r in roots))
        return {key: deque(_match_indexes(identities, previous[key])) for key, identities in nodes.items()}

    def _allocate_node(self, role: Role, site: str, host: str) -> dict[str, Any]:
        """Return the `NodeConfig` fields of one more node of `role` on `host`."""
        index = self._indexes[role, host].popleft()
        host_label = re.sub(":+", "-", host) + (f"-{index + 1}" if index else "")
        name = f"{role}-{site if role == 'submaster' else host_label}"
        port = self._topology.base_port + self._PORT_OFFSETS[role] + index * self._PORT_STRIDE
        fields = {
            "name": name,
            "site": site,
            "address": join_address(host, port),
            "listen_address": None if is_loopback(host) else join_address("::" if ":" in host else "0.0.0.0", port),
            "state_directory": get_node_state_directory(self._state_directory, role, name),
            "tls": NODE_TLS_FILES,
        }
        if self._topology.metrics_host is None:
            return fields
        return fields | {"metrics_host": self._topology.metrics_host, "metrics_port": port + self._METRICS_OFFSET}

    def _choose_masters(self) -> list[tuple[str, str]]:
        """Return (site, host) of each master. By default, the previous ones, or else the first sub-masters' hosts."""
        sites = self._topology.sites
        site_by_host: dict[str, str] = {}
        for name, site in sites.items():
            site_by_host.setdefault(site.submaster, name)
        for name, site in sites.items():
            for worker in site.list_workers():
                site_by_host.setdefault(worker.host, name)
        hosts = self._topology.masters
        if hosts is None:
            addresses = next((c.master_addresses for c in self._previous_configs if isinstance(c, MasterConfig)), [])
            hosts = [split_address(address)[0] for address in addresses]
        if self._topology.masters is None and not (hosts and site_by_host.keys() >= set(hosts)):
            hosts = list(itertools.islice(itertools.cycle(site_by_host), 1 if len(site_by_host) == 1 else 3))
        if len(hosts) not in MASTER_COUNTS:
            raise InvalidRequestError(f"masters must list 1, 3 or 5 hosts, not {len(hosts)}")
        return [(site_by_host.get(host, CONTROL_SITE), host) for host in hosts]

    def _build_masters(self, admin_token: str) -> list[MasterConfig]:
        nodes = [self._allocate_node("master", site, host) for site, host in self._choose_masters()]
        members = [self._build_etcd_member(node["name"], node["address"]) for node in nodes]
        if external_etcd := self._topology.external_etcd:
            tls = external_etcd.tls.resolve_paths(functools.partial(resolve_location, self._base_directory))
            external_etcd = replace(external_etcd, tls=tls)
        return [
            MasterConfig(
                **node,
                master_addresses=[peer["address"] for peer in nodes],
                site_names=list(self._topology.sites),
                admin_token=admin_token,
                etcd=EtcdConfig(members=members, tls=ETCD_TLS_FILES) if len(nodes) > 1 and not external_etcd else None,
                external_etcd=external_etcd,
                package_index=self._resolve_package_index(None),
            )
            for node in nodes
        ]

    def _build_etcd_member(self, name: str, master_address: str) -> EtcdMemberConfig:
        host, port = split_address(master_address)
        return EtcdMemberConfig(
            name=name, host=host, client_port=port + self._ETCD_CLIENT_OFFSET, peer_port=port + self._ETCD_PEER_OFFSET
        )

    def _build_workers(
        self, submaster: SubmasterConfig, address_by_site: Mapping[str, str], hidden_paths: list[str]
    ) -> Iterator[WorkerConfig]:
        site, log_directory = self._topology.sites[submaster.site], self._topology.execution_log_directory
        for index, worker in enumerate(site.list_workers()):
            node = self._allocate_node("worker", submaster.site, worker.host)
            name = node["name"]
            locations = site.local_roots if worker.local_roots is None else worker.local_roots
            local_roots = [self._resolve_root(StorageRoot(f"{name}-{key}", path)) for key, path in locations.items()]
            yield WorkerConfig(
                **node,
                submaster_addresses=order_submaster_addresses(address_by_site, submaster.site, index),
                master_addresses=submaster.master_addresses,
                slot_count=worker.slot_count or site.slot_count,
                storage_roots=[*local_roots, *submaster.storage_roots],
                execution_log=log_directory and resolve_location(self._base_directory, f"{log_directory}/{name}.jsonl"),
                package_index=self._resolve_package_index(site.package_index),
                hidden_paths=hidden_paths,
            )

    def _resolve_package_index(self, site_index: str | None) -> str | None:
        location = site_index or self._topology.package_index
        return location and resolve_location(self._base_directory, location)

    def _build_shared_roots(self, site_name: str) -> list[StorageRoot]:
        site = self._topology.sites[site_name]
        has_several_hosts = any(worker.host != site.submaster for worker in site.list_workers())
        for root in site.shared_roots:
            for other_name, other in self._topology.sites.items():
                locations = {item.location for item in other.shared_roots if item.name == root.name}
                # Every node of a site reads the same storage, so one common host shows that a path means the same.
                is_same_storage = is_url(root.location) or not site.list_hosts().isdisjoint(other.list_hosts())
                if other_name != site_name and locations and not (locations == {root.location} and is_same_storage):
                    raise InvalidRequestError(
                        f"sites {site_name} and {other_name} both have a shared root {root.name!r}, so a scan would "
                        "list only one of them; give each its own name"
                    )
            if has_several_hosts and root.index_directory is None:
                raise InvalidRequestError(
                    f"shared root {root.name!r} needs an index_directory that every node of site {site_name} can write"
                )
        return list(map(self._resolve_root, site.shared_roots))

    def _resolve_root(self, root: StorageRoot) -> StorageRoot:
        index_directory = root.index_directory or get_index_directory(self._state_directory, root.name)
        return replace(
            inherit_readers(root, self._previous_configs),
            location=resolve_location(self._base_directory, root.location),
            index_directory=resolve_location(self._base_directory, index_directory),
        )
