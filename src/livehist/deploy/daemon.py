"""The process of one node: its settings, its event loop and its shutdown."""

import asyncio
import contextlib
import faulthandler
import functools
import logging
import signal
import sys
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import prometheus_client
import uvloop

from livehist.deploy.allocator import configure_allocator, trim_heap_periodically
from livehist.deploy.assembly import Service, assemble_node
from livehist.deploy.config import (
    MasterConfig,
    NodeConfig,
    PoolWorkerConfig,
    SiteNodeConfig,
    SubmasterConfig,
    WorkerConfig,
)
from livehist.deploy.files import lock_state_directory, raise_file_limit
from livehist.deploy.garbage_collection import collect_periodically, configure_collector
from livehist.deploy.result_memory import configure_results
from livehist.errors import LivehistError
from livehist.membership.join import Membership
from livehist.membership.revocations import RevocationRelay
from livehist.membership.trust import PoolGate
from livehist.merging.processes import MergeForkServer
from livehist.merging.store import ResultStore
from livehist.metrics import CERTIFICATE_EXPIRY
from livehist.model.pool_messages import SiteSettings
from livehist.outputs.partial import warm_up
from livehist.system.pinned_directory import pin_directory
from livehist.tasks import run_all
from livehist.transport.certificate_expiry import monitor_certificates, read_expiry_times
from livehist.transport.credentials import Credentials, load_node_credentials
from livehist.transport.interface import Network
from livehist.transport.pool_workers import split_worker_address
from livehist.transport.tcp import TcpNetwork
from livehist.worker.departure import call_when_idle
from livehist.worker.home_address import ask_masters, follow_submaster
from livehist.worker.server import WorkerServer

logger = logging.getLogger(__name__)

SHUTDOWN_TIMEOUT_SECONDS = 15
_THREAD_COUNT = 64  # For blocking calls. Computations use the pools of `livehist.tasks`.
# The event loop waits this long for the GIL after each system call while another thread runs Python code.
_GIL_SWITCH_INTERVAL_SECONDS = 0.002


def run_node(config: NodeConfig, membership: Membership | None = None) -> None:
    """Run the node in this process until SIGTERM or SIGINT. An exception in any of its services ends it.

    A pool worker has its `membership`.
    """
    log_format = f"%(asctime)s {config.name} %(levelname)s %(name)s: %(message)s"
    logging.basicConfig(stream=sys.stderr, format=log_format, force=True)
    logging.getLogger("livehist").setLevel(config.log_level)
    faulthandler.enable()
    faulthandler.register(signal.SIGUSR1)
    raise_file_limit()
    configure_allocator()
    sys.setswitchinterval(_GIL_SWITCH_INTERVAL_SECONDS)
    merge_server = configure_results(config)
    with lock_state_directory(Path(config.state_directory)):
        if isinstance(config, MasterConfig):
            pin_directory(Path(config.state_directory))
        _serve_metrics(config)
        with contextlib.suppress(asyncio.CancelledError):
            uvloop.run(_serve_node(config, merge_server, membership))
    logger.info("stopped")


def _serve_metrics(config: NodeConfig) -> None:
    if config.metrics_port is not None:
        try:
            prometheus_client.start_http_server(config.metrics_port, config.metrics_host)
        except OSError as error:
            raise LivehistError(f"cannot listen on metrics_port {config.metrics_port}: {error}") from error


def load_credentials(config: NodeConfig) -> Credentials:
    return load_node_credentials(config.tls) if config.tls else Credentials(cluster_secret=config.cluster_secret)


async def _serve_node(config: NodeConfig, merge_server: MergeForkServer | None, membership: Membership | None) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_THREAD_COUNT, "livehist-blocking"))
    shutdown = _Shutdown()
    credentials = membership.credentials if membership else load_credentials(config)
    network = TcpNetwork(credentials, config.routes)
    async with contextlib.AsyncExitStack() as resources:
        assembly, _ = await asyncio.gather(
            assemble_node(config, network, resources, ResultStore(merge_server)), asyncio.to_thread(warm_up)
        )
        configure_collector()
        resources.push_async_callback(network.close)
        address = membership.listening_socket if membership else config.get_listen_address()
        ca_pem = membership.authority if membership else Path(config.tls.ca_file).read_text() if config.tls else ""
        relay = RevocationRelay(assembly.handler, network, credentials, ca_pem, Path(config.state_directory))
        if isinstance(config, SiteNodeConfig):
            gate = PoolGate(relay, network, credentials, _describe_site(config))
            await network.listen(address, gate, gate)
        else:
            await network.listen(address, relay)
        endpoint = split_worker_address(config.get_listen_address())[1]
        state = f"listens on {endpoint}" if endpoint else "accepts no connection, so it uses outbound ones"
        logger.info("%s of site %s %s", config.role, config.site, state)
        services = [service() for service in assembly.services]
        shutdown.drain = assembly.drain
        if isinstance(config, MasterConfig | SubmasterConfig):
            services.append(relay.send_to_masters([item for item in config.master_addresses if item != config.address]))
        if isinstance(config, WorkerConfig) and isinstance(assembly.handler, WorkerServer):
            services += _list_worker_services(config, assembly.handler, network, membership, shutdown.start_drain)
        await run_all([*services, trim_heap_periodically(), collect_periodically(), _monitor_node_certificates(config)])


def _list_worker_services(
    config: WorkerConfig,
    server: WorkerServer,
    network: Network,
    membership: Membership | None,
    leave: Callable[[], None],
) -> list[Coroutine[Any, Any, None]]:
    follow = functools.partial(follow_submaster, server, config.submaster_addresses[0])
    if membership and isinstance(config, PoolWorkerConfig):
        renewal = membership.renew_certificates(server.measure_detached_seconds)
        return [follow(membership.locate_submaster), renewal, call_when_idle(server, config.idle_timeout, leave)]
    return [follow(functools.partial(ask_masters, network, config.master_addresses, config.site))]


def _describe_site(config: SiteNodeConfig) -> SiteSettings | None:
    if not isinstance(config, SubmasterConfig):
        return None
    hidden_paths = [*config.hidden_paths, *config.list_private_paths()]  # A worker may share a host or a file system.
    return SiteSettings(config.storage_roots, hidden_paths, config.package_index)


async def _monitor_node_certificates(config: NodeConfig) -> None:
    etcd = (config.etcd or config.external_etcd) if isinstance(config, MasterConfig) else None
    etcd_files = etcd.tls if etcd else None
    paths = [path for files in (config.tls, etcd_files) if files for path in (files.certificate_file, files.ca_file)]
    expiry_time_by_path = read_expiry_times(paths)
    for path, expiry_time in expiry_time_by_path.items():
        CERTIFICATE_EXPIRY.labels(path).set(expiry_time.timestamp())
    await monitor_certificates(expiry_time_by_path)


class _Shutdown:
    """Cancels the current task at SIGTERM or SIGINT, once `drain` has ended. SIGINT interrupts a drain in progress."""

    def __init__(self) -> None:
        self.drain: Service | None = None
        self._drain_task: asyncio.Task[None] | None = None
        self._task = asyncio.current_task()
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, self._handle_signal, signal_number)

    def start_drain(self) -> None:
        if self.drain is None:
            self._cancel_task()
        elif self._drain_task is None:
            self._drain_task = asyncio.create_task(self.drain())
            self._drain_task.add_done_callback(lambda _: self._cancel_task())

    def _handle_signal(self, signal_number: int) -> None:
        if self._drain_task is not None and signal_number == signal.SIGINT:
            self._cancel_task()
        self.start_drain()

    def _cancel_task(self) -> None:
        if self._task is not None and not self._task.cancelling() and self._task.cancel():
            signal.alarm(SHUTDOWN_TIMEOUT_SECONDS)  # Ends the process if a thread is blocked on a hung disk.
