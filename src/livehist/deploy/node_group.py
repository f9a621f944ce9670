"""The node processes of a cluster on this machine."""

import socket
import time
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass, field, replace
from pathlib import Path

from livehist.client.settings import ClientSettings, parse_url
from livehist.deploy.config import Role, load_config
from livehist.deploy.files import read_log_tail
from livehist.deploy.service_process import ServiceProcess
from livehist.errors import LivehistError, UnavailableError
from livehist.model.client_messages import ClusterStatus, GetClusterStatus, SiteStatus
from livehist.transport.addresses import split_address
from livehist.transport.blocking import BlockingCaller

START_TIMEOUT_SECONDS = 300.0
_POLL_INTERVAL_SECONDS = 0.02
_PROBE_TIMEOUT_SECONDS = 2.0


@dataclass(frozen=True)
class Node:
    """One process of a node. A restart replaces this record with one that has the new `pid`."""

    name: str
    role: Role
    site: str
    pid: int
    state_directory: Path
    address: str
    listen_address: str = field(repr=False)
    config_path: Path = field(repr=False)
    log_path: Path = field(repr=False)


class NodeGroup:
    def __init__(self, log_directory: Path) -> None:
        self.nodes: list[Node] = []
        self._log_directory = log_directory
        self._launcher = ServiceProcess("livehist.deploy.launcher", log_directory / "launcher.log")

    def start_node(self, config_path: Path) -> Node:
        config = load_config(config_path)
        log_path = self._log_directory / f"{config.name}.log"
        node = Node(
            name=config.name,
            role=config.role,
            site=config.site,
            pid=self._launcher.call_method("start_node", config_path, log_path),
            state_directory=Path(config.state_directory),
            address=config.address,
            listen_address=config.get_listen_address(),
            config_path=config_path,
            log_path=log_path,
        )
        self.nodes.append(node)
        return node

    def kill_node(self, node: Node) -> None:
        self._launcher.call_method("kill_node", node.pid)

    def restart_node(self, node: Node) -> Node:
        self.kill_node(node)
        restarted_node = replace(node, pid=self._launcher.call_method("start_node", node.config_path, node.log_path))
        self.nodes[self.nodes.index(node)] = restarted_node
        return restarted_node

    def wait_until_listening(self, nodes: Sequence[Node]) -> None:
        self._wait_for_nodes(nodes, lambda: [node for node in nodes if not _is_listening(node.listen_address)])

    def wait_until_attached(self, nodes: Sequence[Node], settings: ClientSettings) -> None:
        """Return once the leading master reports every sub-master and worker among `nodes`."""

        def list_unattached_nodes() -> list[Node]:
            sites = [site for site in _fetch_sites(caller, parse_url(settings.url)) if site.is_reachable]
            site_names = {site.name for site in sites}
            worker_names = {name for site in sites for name in site.slots_by_worker}
            submasters = [node for node in nodes if node.role == "submaster" and node.site not in site_names]
            return submasters + [node for node in nodes if node.role == "worker" and node.name not in worker_names]

        self.wait_until_listening([node for node in nodes if node.role == "master"])
        with closing(BlockingCaller(settings.token, settings.ca_file)) as caller:
            self._wait_for_nodes(nodes, list_unattached_nodes)

    def close(self) -> None:
        """Kill every node. Whatever a node has confirmed is already durable, so none needs time to shut down."""
        self._launcher.close()

    def _wait_for_nodes(self, nodes: Sequence[Node], list_pending_nodes: Callable[[], list[Node]]) -> None:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while pending_nodes := list_pending_nodes():
            running_pids = self._launcher.call_method("list_node_pids")
            for node in nodes:
                if node.pid not in running_pids:
                    raise LivehistError(f"{node.name} exited during start-up:\n{read_log_tail(node.log_path)}")
            if time.monotonic() > deadline:
                node = pending_nodes[0]
                raise UnavailableError(
                    f"{node.name} is not ready after {START_TIMEOUT_SECONDS:g} s:\n{read_log_tail(node.log_path)}"
                )
            time.sleep(_POLL_INTERVAL_SECONDS)


def _is_listening(address: str) -> bool:
    with suppress(OSError), socket.create_connection(split_address(address), _PROBE_TIMEOUT_SECONDS):
        return True
    return False


def _fetch_sites(caller: BlockingCaller, master_addresses: Sequence[str]) -> list[SiteStatus]:
    for address in master_addresses:
        with suppress(UnavailableError):
            response = caller.call(address, GetClusterStatus(), timeout=_PROBE_TIMEOUT_SECONDS)
            return response.get_message(ClusterStatus).sites
    return []
