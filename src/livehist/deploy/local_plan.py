"""The node configurations of a `LocalCluster`: names, reserved ports, directories and routes between sites."""

from collections.abc import Collection, Mapping, Sequence
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from livehist.deploy.config import (
    EtcdConfig,
    EtcdMemberConfig,
    MasterConfig,
    NodeConfig,
    Role,
    SubmasterConfig,
    WorkerConfig,
)
from livehist.deploy.config_directory import ETCD_TLS_FILES, NODE_TLS_FILES, ConfigDirectory
from livehist.deploy.files import get_index_directory, get_node_state_directory, list_private_directories
from livehist.deploy.ports import PortReservations
from livehist.deploy.service_process import ServiceProcess
from livehist.deploy.topology import CONTROL_SITE, order_submaster_addresses
from livehist.errors import InvalidRequestError
from livehist.model.files import ALL_USERS, Readers, StorageRoot, is_url
from livehist.model.urls import is_http_url
from livehist.system.hash_secret import get_hash_secret
from livehist.transport.addresses import join_address, split_address


def build_worker_name(site: str, index: int) -> str:
    return f"worker-{site}-{index}"


class LocalPlanner:
    """Build the masters first, then the sub-masters, then the workers."""

    def __init__(
        self,
        location_by_site: Mapping[str, str | None],
        state_directory: Path,
        config_directory: ConfigDirectory,
        ports: PortReservations,
        wan: ServiceProcess,
        uses_tls: bool,
        readers_by_site: Mapping[str, Readers | None],
        user_credential_sites: Collection[str],
    ) -> None:
        self._user_credential_sites = user_credential_sites
        self._readers_by_site = readers_by_site
        self._location_by_site = location_by_site
        self._state_directory = state_directory
        self._config_directory = config_directory
        self._hidden_paths = [str(config_directory.path), *list_private_directories(state_directory)]
        self._hidden_paths += (
            path for root in self._build_roots(location_by_site) for path in root.list_restricted_paths()
        )
        self._ports = ports
        self._wan = wan
        self._uses_tls = uses_tls
        self._master_addresses: list[str] = []
        self._submaster_address_by_site: dict[str, str] = {}
        self._routes_by_site: dict[str, dict[str, str]] = {site: {} for site in [*location_by_site, CONTROL_SITE]}
        self._worker_count_by_site = dict.fromkeys(location_by_site, 0)

    def build_masters(self, master_count: int) -> list[MasterConfig]:
        if (
            master_count == 3
            and Path(get_node_state_directory(self._state_directory, "master", "master-3"), "etcd").exists()
        ):
            raise InvalidRequestError(f"{self._state_directory} belongs to a cluster with master_count=5, not 3")
        sites = [*(self._location_by_site if master_count > 1 else ()), *[CONTROL_SITE] * master_count]
        nodes = [self._allocate_node("master", f"master-{index}", sites[index]) for index in range(master_count)]
        self._master_addresses = [node["address"] for node in nodes]
        masters = [
            MasterConfig(
                **node,
                master_addresses=[node["address"]],
                site_names=list(self._location_by_site),
                admin_token=self._config_directory.load_secret("admin_token"),
            )
            for node in nodes
        ]
        if master_count > 1:
            self._join_masters(masters)
        return masters

    def build_submaster(self, site: str) -> SubmasterConfig:
        config = SubmasterConfig(
            **self._allocate_node("submaster", f"submaster-{site}", site),
            master_addresses=self._master_addresses,
            storage_roots=self._build_roots({site: self._location_by_site[site]}),
            scan_process_count=1,
            hidden_paths=self._hidden_paths,
        )
        self._submaster_address_by_site[site] = config.address
        return config

    def build_worker(
        self, site: str, slot_count: int, local_location: str | None, execution_log_directory: Path | None
    ) -> WorkerConfig:
        name = build_worker_name(site, self._worker_count_by_site[site])
        self._worker_count_by_site[site] += 1
        return WorkerConfig(
            **self._allocate_node("worker", name, site),
            submaster_addresses=order_submaster_addresses(self._submaster_address_by_site, site),
            slot_count=slot_count,
            storage_roots=self._build_roots({name: local_location, site: self._location_by_site[site]}),
            scan_process_count=slot_count,
            # It saves a first coffea query up to 6 s, but costs each worker that CPU time at its start. Turn it on for
            # a cluster that runs for long. See journal/library-templates.md.
            preload_coffea=False,
            template_hash_secret=get_hash_secret().hex(),  # This process is the usual client.
            execution_log=str(execution_log_directory / f"{name}.jsonl") if execution_log_directory else None,
            hidden_paths=self._hidden_paths,
        )

    def add_routes(self, configs: Sequence[NodeConfig]) -> None:
        """Make the nodes of other sites reach each of `configs` through the WAN emulator."""
        for config in configs:
            for site, routes in self._routes_by_site.items():
                if site != config.site:
                    routes[config.address] = self._wan.call_method("add_route", site, config.site, config.address)

    def add_inbound_route(self, config: NodeConfig) -> None:
        """Make a late node advertise an address of the WAN emulator, since running nodes have no route to it."""
        config.listen_address = config.address
        config.address = self._wan.call_method("add_route", None, config.site, config.listen_address)

    def _allocate_node(self, role: Role, name: str, site: str) -> dict[str, Any]:
        state_directory = get_node_state_directory(self._state_directory, role, name)
        Path(state_directory).mkdir(mode=0o700, parents=True, exist_ok=True)
        return {
            "name": name,
            "site": site,
            "address": self._ports.reserve_address(name),
            "state_directory": state_directory,
            "tls": NODE_TLS_FILES if self._uses_tls else None,
            "cluster_secret": None if self._uses_tls else self._config_directory.load_secret("cluster_secret"),
            "routes": self._routes_by_site[site],
        }

    def _join_masters(self, masters: Sequence[MasterConfig]) -> None:
        members, listen_ports = zip(*map(self._allocate_etcd_member, masters), strict=True)
        for master, listen_port in zip(masters, listen_ports, strict=True):
            routed_members = [
                self._route_client_port(member, master.site, owner.site)
                for member, owner in zip(members, masters, strict=True)
            ]
            master.etcd = EtcdConfig(members=routed_members, tls=ETCD_TLS_FILES, listen_peer_port=listen_port)
            master.master_addresses = self._master_addresses

    def _allocate_etcd_member(self, master: MasterConfig) -> tuple[EtcdMemberConfig, int]:
        """Return a member whose advertised peer port belongs to the WAN emulator, and the port that it listens on."""
        client_address, peer_address, listen_address = (
            self._ports.reserve_permanent_address(f"{master.name}-etcd-{purpose}")
            for purpose in ("client", "peer", "listen")
        )
        self._wan.call_method("add_route", None, master.site, listen_address, peer_address)
        (host, client_port), (_, peer_port) = split_address(client_address), split_address(peer_address)
        member = EtcdMemberConfig(name=master.name, host=host, client_port=client_port, peer_port=peer_port)
        return member, split_address(listen_address)[1]

    def _route_client_port(self, member: EtcdMemberConfig, source_site: str, member_site: str) -> EtcdMemberConfig:
        """A master also calls the other masters' members, and those calls must cross the emulated WAN too."""
        if source_site == member_site:
            return member
        addresses = (join_address(member.host, port) for port in (member.client_port, 0))
        route = self._wan.call_method("add_route", source_site, member_site, *addresses)
        return replace(member, client_port=split_address(route)[1])

    def _build_roots(self, location_by_name: Mapping[str, str | None]) -> list[StorageRoot]:
        return [
            StorageRoot(
                name,
                location,
                get_index_directory(self._state_directory, name),
                has_only_replicas="inferred" if is_http_url(location.lower()) else False,
                readers=self._readers_by_site.get(
                    name, ALL_USERS if is_url(location) and name not in self._user_credential_sites else None
                ),
                credentials="user" if name in self._user_credential_sites else "service",
            )
            for name, location in location_by_name.items()
            if location is not None
        ]
