"""`livehist worker --join-token-file`: derives a worker's configuration from its pool and its batch job."""

import asyncio
import contextlib
import importlib
import os
import shutil
import socket
import stat
import tempfile
import threading
import time
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from livehist.deploy.config import PoolWorkerConfig, resolve_location
from livehist.deploy.files import get_index_directory, lock_state_directory
from livehist.errors import InvalidRequestError, LivehistError
from livehist.membership.job_resources import JobResources, measure_job_resources
from livehist.membership.join import Membership, PoolWorker
from livehist.membership.token_file import JoinToken, read_token_file
from livehist.model.files import StorageRoot, is_url

CACHE_FRACTION = 1 / 4  # Of the free disk space, for each of the column cache and the environments.
MIN_ABANDONED_SECONDS = 10.0
_DERIVED_KEYS = {"name", "site", "address", "listen_address", "state_directory", "submaster_addresses", "pool", "tls"}


def run_pool_worker(token_path: Path, ports: range | None, settings: Mapping[str, Any]) -> None:
    """Run a worker until it is stopped. `settings` are keys of its configuration; `ports` are those of `join_pool`."""
    if keys := sorted(_DERIVED_KEYS & settings.keys()):
        raise InvalidRequestError(f"{keys[0]} cannot be set, since it follows from the pool")
    token, resources = read_token_file(token_path), measure_job_resources()
    worker = PoolWorker(token, resources.label)
    with ThreadPoolExecutor(1) as thread:  # The round trips overlap with the import.
        joining = thread.submit(asyncio.run, worker.join_pool(ports))
        daemon = importlib.import_module("livehist.deploy.daemon")
    membership = joining.result()
    with _create_state_directory(membership.admission.name) as state_directory:
        config = _build_config(token, membership, resources, state_directory, settings)
        config.hidden_paths += map(os.path.abspath, (token_path, state_directory.parent))
        daemon.run_node(config, membership)


@contextlib.contextmanager
def _create_state_directory(name: str) -> Iterator[Path]:
    """An account's workers share a parent directory, which each hides, so no analysis reads another worker's files."""
    parent = Path(tempfile.gettempdir(), f"livehist-workers-{os.geteuid()}")
    try:
        parent.mkdir(mode=0o700, exist_ok=True)
        if (status := parent.lstat()).st_uid != os.geteuid() or not stat.S_ISDIR(status.st_mode):
            raise LivehistError(f"{parent} is not a directory of this account; set TMPDIR to another directory")
        (directory := parent / f"{name}@{socket.gethostname()}").mkdir(mode=0o700)
    except OSError as error:
        raise LivehistError(f"cannot create a state directory in {parent}: {error}; set TMPDIR") from error
    threading.Thread(target=_remove_abandoned_directories, args=[parent], daemon=True).start()
    try:
        yield directory
    finally:
        shutil.rmtree(directory, ignore_errors=True)


def _remove_abandoned_directories(parent: Path) -> None:
    """Remove what killed workers have left. Locks may not reach other hosts, and a new worker has none yet."""
    for lock_path in parent.glob(f"*@{socket.gethostname()}/lock"):
        with contextlib.suppress(OSError, LivehistError):
            if time.time() - lock_path.stat().st_mtime > MIN_ABANDONED_SECONDS:
                with lock_state_directory(lock_path.parent):
                    shutil.rmtree(lock_path.parent)


def _adopt_root(root: StorageRoot, state_directory: Path) -> StorageRoot:
    """A worker that cannot write the site's indexes gets copies of them. Executors find those under real paths."""
    if root.index_directory and os.access(root.index_directory, os.R_OK | os.W_OK):
        return root
    location = root.location if is_url(root.location) else os.path.realpath(root.location)
    return replace(root, location=location, index_directory=get_index_directory(state_directory, root.name))


def _build_config(
    token: JoinToken, membership: Membership, resources: JobResources, directory: Path, settings: Mapping[str, Any]
) -> PoolWorkerConfig:
    admission, site = membership.admission, membership.site_settings
    defaults = PoolWorkerConfig(
        name=admission.name,
        site=admission.site,
        pool=token.pool,
        has_other_sites=admission.has_other_sites,
        address=membership.address,
        state_directory=str(directory),
        cluster_secret=admission.cluster_secret,
        submaster_addresses=admission.submaster_addresses,
        storage_roots=[_adopt_root(root, directory) for root in site.storage_roots],
        slot_count=resources.core_count,
        memory_limit_bytes=resources.memory_bytes,
        package_index=site.package_index,
        preload_coffea=False,  # A short job would spend 2 to 5 s on it.
    )
    cache_bytes = max(1, int(CACHE_FRACTION * shutil.disk_usage(directory).free))
    defaults.column_cache_bytes = min(defaults.column_cache_bytes, cache_bytes)
    defaults.environment_cache_bytes = min(defaults.environment_cache_bytes, cache_bytes)
    try:
        config = msgspec.convert({**msgspec.to_builtins(defaults), **settings}, PoolWorkerConfig)
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"invalid setting of the worker: {error}") from error
    config.resolve_paths(lambda location: resolve_location(Path(), location))
    config.hidden_paths += site.hidden_paths
    config.scan_process_count = config.scan_process_count or config.slot_count
    return config
