"""Builds the server of each role, with its stores and subprocesses, from a node's configuration."""

import functools
import logging
import os
from collections.abc import Callable, Coroutine
from contextlib import AsyncExitStack, suppress
from pathlib import Path
from typing import Any, NamedTuple

import psutil

from livehist.catalog.names import ADMIN_USER
from livehist.client.settings import get_settings_path
from livehist.control.cluster_identity import IdentityFile
from livehist.deploy.config import (
    MasterConfig,
    NodeConfig,
    PoolWorkerConfig,
    SiteNodeConfig,
    SubmasterConfig,
    WorkerConfig,
)
from livehist.deploy.metadata_store import open_metadata_store
from livehist.deploy.root_readers import check_readers, list_declared_readers, restrict_credentials
from livehist.environment.profile import get_profile
from livehist.environment.store import EnvironmentStore
from livehist.events.cache.column_cache import ColumnCache
from livehist.file_service.credential_cache import CredentialCache
from livehist.file_service.derived_service import DerivedService
from livehist.file_service.derived_store import DirectoryStore
from livehist.file_service.index_mirror import IndexMirror
from livehist.file_service.service import FileService
from livehist.file_service.url_scanner import UrlPolicy
from livehist.file_service.user_processes import UserProcesses
from livehist.master.server import MasterServer
from livehist.master.settings import LeaderSettings
from livehist.merging.store import ResultStore
from livehist.model.files import StorageRoot
from livehist.storage.blobs.directory import DirectoryBlobStore
from livehist.submaster.server import SubmasterServer
from livehist.system.access_rules import list_credential_paths
from livehist.system.cpu_slowdown import CpuSlowdown
from livehist.system.disk_reserve import check_ballast, maintain_ballast
from livehist.system.disk_watchdog import DiskWatchdog
from livehist.system.hash_secret import can_set_hash_secret
from livehist.timeline.counters import read_counters
from livehist.timeline.recorder import Recorder
from livehist.transport.interface import Handler, Network
from livehist.worker.departure import leave_cluster
from livehist.worker.derived.executor_requests import write_parts
from livehist.worker.derived.replication import Replicator
from livehist.worker.derived.run_files import DerivedStorage
from livehist.worker.executors.interface import FetchArtifacts
from livehist.worker.executors.pool import ExecutorPool
from livehist.worker.root_directory import RootDirectory
from livehist.worker.server import WorkerServer

Service = Callable[[], Coroutine[Any, Any, None]]

logger = logging.getLogger(__name__)


class Assembly(NamedTuple):
    """The node serves `handler` and runs each of `services` until it stops. A signal first calls `drain`."""

    handler: Handler
    services: list[Service]
    drain: Service | None = None


async def assemble_node(
    config: NodeConfig, network: Network, resources: AsyncExitStack, results: ResultStore
) -> Assembly:
    """Build the node, and register whatever must be closed with `resources`."""
    if isinstance(config, MasterConfig):
        return await _assemble_master(config, network, resources, results)
    assert isinstance(config, SiteNodeConfig)
    check_readers(config.storage_roots)
    restrict_credentials(config.storage_roots)
    if isinstance(config, SubmasterConfig):
        return _assemble_submaster(config, network, resources, results)
    assert isinstance(config, WorkerConfig)
    return await _assemble_worker(config, network, resources)


async def _assemble_master(
    config: MasterConfig, network: Network, resources: AsyncExitStack, results: ResultStore
) -> Assembly:
    directory = Path(config.state_directory)
    await check_ballast(directory / "ballast")  # SQLite needs space to open its log.
    metadata = await open_metadata_store(config, network, resources)
    blobs = DirectoryBlobStore(directory / "blobs", metadata.has_own_quorum)
    settings = LeaderSettings(
        name=config.name,
        address=config.address,
        master_addresses=config.master_addresses,
        site_names=config.site_names,
        admin_token=config.admin_token,
        profile=get_profile(),
        memory_limit_bytes=config.memory_limit_bytes or psutil.virtual_memory().total // 2,
        retention_seconds=config.retention_seconds,
        user_quota_bytes=config.user_quota_bytes,
        package_index=config.package_index,
        cluster_secret=config.cluster_secret,
    )
    watchdog = DiskWatchdog(directory)
    server = MasterServer(
        settings,
        network,
        metadata.store,
        blobs,
        metadata.run_renewals,
        metadata.can_vote,
        watchdog.is_hung,
        metadata.is_rejoining,
        results,
        metadata.is_host_silent,
        metadata.run_hang_detector,
    )
    services = metadata.services
    if len(config.master_addresses) > 1:  # Only then can another master lead.
        services += blobs.scrub_blobs, watchdog.run
    return Assembly(server, [*services, server.run, lambda: maintain_ballast(directory / "ballast")])


def _assemble_submaster(
    config: SubmasterConfig, network: Network, resources: AsyncExitStack, results: ResultStore
) -> Assembly:
    store = _open_derived_store(config)
    watchdog, store_watchdog = _create_watchdogs(config)
    credentials = CredentialCache(network, lambda: server.get_parent_address())
    file_service, user_processes = _create_file_service(config, store.root, resources, credentials)
    for path in filter(None, (root.index_directory for root in config.storage_roots)):
        with suppress(OSError):  # Pool workers use it only if it exists.
            os.makedirs(path, exist_ok=True)
    server: SubmasterServer = SubmasterServer(
        site=config.site,
        address=config.address,
        master_addresses=config.master_addresses,
        network=network,
        batch_log=DirectoryBlobStore(Path(config.state_directory) / "batches"),
        file_service=DerivedService(file_service, store, network, is_disk_hung=store_watchdog.is_hung),
        identity_file=IdentityFile(Path(config.state_directory)),
        readers_by_root=list_declared_readers(config.storage_roots),
        is_disk_hung=watchdog.is_hung,
        results=results,
    )
    return Assembly(server, [server.run, watchdog.run, store_watchdog.run, user_processes.run])


async def _assemble_worker(config: WorkerConfig, network: Network, resources: AsyncExitStack) -> Assembly:
    slot_count = config.slot_count or _count_cores()
    pools: list[ExecutorPool] = []
    cache_directory = Path(config.state_directory) / "columns"
    column_cache = ColumnCache(slot_count, cache_directory, config.column_cache_bytes)
    resources.callback(column_cache.close)
    store = _open_derived_store(config)
    environment_directory = Path(config.state_directory, "environments")
    environment_directory.mkdir(exist_ok=True)  # Only an existing directory can be hidden from executors.
    credentials = CredentialCache(network, lambda: server.get_parent_address())
    file_service, user_processes = _create_file_service(config, store.root, resources, credentials, column_cache)
    root_directory = RootDirectory(network, lambda: server.get_parent_address())
    pool_name = config.pool if isinstance(config, PoolWorkerConfig) else ""
    replicator = Replicator(config.address, network, root_directory)
    replicate_file: Callable[..., Any] = replicator.replicate_file
    if isinstance(config, PoolWorkerConfig):
        replicate_file = functools.partial(replicator.move_file, store, config.has_other_sites)
    if forbids_ptrace := not can_set_hash_secret():
        logger.warning("this worker forbids ptrace: all queries of the cluster order sets as with PYTHONHASHSEED=0")

    def create_executors(fetch_artifacts: FetchArtifacts) -> ExecutorPool:
        pool = ExecutorPool(
            fetch_artifacts,
            node_name=config.name,
            slot_count=slot_count,
            storage_roots=[*config.storage_roots, store.root],
            derived_storage=DerivedStorage(store, replicate_file),
            root_directory=root_directory,
            network=network,
            scratch_directory=Path(config.state_directory) / "scratch",
            hidden_paths=[
                *_list_hidden_paths(config),
                *list_credential_paths(),
                str(cache_directory),
                *store.root.list_local_paths(),
            ],
            column_cache=column_cache,
            environment_store=EnvironmentStore(
                environment_directory, config.package_index, config.environment_cache_bytes
            ),
            request_index=file_service.index_requests.request_index,
            user_processes=user_processes,
            reader_forker=file_service.readers.fork_client,
            get_priority=lambda job_id: server.get_priority(job_id),
            readable_paths=config.readable_paths,
            preloads_coffea=config.preload_coffea,
            defers_warm_up=bool(pool_name),
            template_hash_secret=b"" if forbids_ptrace else bytes.fromhex(config.template_hash_secret),
            account_owner=None if config.uses_tls else ADMIN_USER,  # Whoever started this one-machine cluster.
            memory_limit_bytes=config.executor_memory_limit_bytes,
            node_memory_limit_bytes=config.memory_limit_bytes,
            scratch_limit_bytes=config.executor_scratch_limit_bytes,
            trusted_users=None if _trusts_all_users(config) else [ADMIN_USER],
            execution_log=Path(config.execution_log) if config.execution_log else None,
        )
        pools.append(pool)
        store.add_cache(Path(config.state_directory), pool.evict_cached_code)
        return pool

    if not pool_name:  # A pool worker scans little, and the scanner's imports would delay its first chunk.
        file_service.start()
    watchdog, store_watchdog = _create_watchdogs(config)
    server: WorkerServer = WorkerServer(
        name=config.name,
        site=config.site,
        address=config.address,
        submaster_addresses=config.submaster_addresses,
        slot_count=slot_count,
        profile=get_profile(),
        network=network,
        file_service=DerivedService(
            file_service,
            store,
            network,
            lambda request: write_parts(pool, root_directory, request),
            store_watchdog.is_hung,
        ),
        create_executors=create_executors,
        column_cache_bytes=config.column_cache_bytes,
        identity_file=IdentityFile(Path(config.state_directory)),
        forbids_ptrace=forbids_ptrace,
        pool=pool_name,
        index_mirror=_create_index_mirror(config, network, root_directory) if pool_name else None,
        readers_by_root=list_declared_readers([] if pool_name else config.storage_roots),
        is_disk_hung=watchdog.is_hung,
        measure_cpu_slowdown=CpuSlowdown().measure_slowdown,
        recorder=Recorder(slot_count, read_counters, lambda run_id: pool.get_current_chunk(run_id)),
    )
    (pool,) = pools
    resources.push_async_callback(pool.close)
    await pool.start()  # The worker attaches to its sub-master only once it can run a packet.
    drain = functools.partial(
        leave_cluster, config.name, server, None if pool_name else store, network, config.drain_timeout
    )
    return Assembly(server, [server.run, watchdog.run, store_watchdog.run, user_processes.run], drain)


def _create_index_mirror(config: WorkerConfig, network: Network, directory: RootDirectory) -> IndexMirror | None:
    roots = {
        root.name: root
        for root in config.storage_roots
        if (root.index_directory or "").startswith(config.state_directory)
    }
    return IndexMirror(roots, network, directory.get_parent_address) if roots else None


def _trusts_all_users(config: SiteNodeConfig) -> bool:
    """Without a certificate, the cluster is on loopback, and every user has an account on this machine."""
    return not config.uses_tls or (isinstance(config, WorkerConfig) and config.allow_unconfined_executors)


def _select_url_policy(config: SiteNodeConfig) -> UrlPolicy:
    if _trusts_all_users(config):
        return UrlPolicy.ALLOW
    return UrlPolicy.REQUIRE_ISOLATION if isinstance(config, WorkerConfig) else UrlPolicy.REFUSE


def _open_derived_store(config: SiteNodeConfig) -> DirectoryStore:
    return DirectoryStore(config.name, _get_derived_directory(config))


def _create_watchdogs(config: SiteNodeConfig) -> tuple[DiskWatchdog, DiskWatchdog]:
    """Return those of the state directory and of the derived store, which may be on another disk."""
    return DiskWatchdog(Path(config.state_directory)), DiskWatchdog(_get_derived_directory(config) / config.name)


def _get_derived_directory(config: SiteNodeConfig) -> Path:
    return Path(config.derived_directory or Path(config.state_directory, "derived"))


def _create_file_service(
    config: SiteNodeConfig,
    derived_root: StorageRoot,
    resources: AsyncExitStack,
    credentials: CredentialCache,
    column_cache: ColumnCache | None = None,
) -> tuple[FileService, UserProcesses]:
    hidden_paths = [*_list_hidden_paths(config), config.state_directory]
    slot_count = config.slot_count if isinstance(config, WorkerConfig) else config.scan_process_count
    user_processes = UserProcesses(config.storage_roots, credentials, slot_count or _count_cores(), hidden_paths)
    resources.callback(user_processes.close)
    file_service = FileService(
        [*config.storage_roots, derived_root],
        config.scan_process_count or _count_cores(),
        hidden_paths,
        _select_url_policy(config),
        column_cache,
        user_processes,
    )
    resources.callback(file_service.close)
    return file_service, user_processes


def _list_hidden_paths(config: SiteNodeConfig) -> list[str]:
    """Derived files are private, so an executor reads those of its query through the daemon."""
    settings_paths = os.path.abspath(get_settings_path()), os.path.expanduser("~/.config/livehist")
    index_paths = (path for root in config.storage_roots for path in root.list_restricted_paths())
    return [*config.hidden_paths, *settings_paths, *index_paths, str(_get_derived_directory(config))]


def _count_cores() -> int:
    return len(os.sched_getaffinity(0))
