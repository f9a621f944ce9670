"""`livehist cluster up` and `down`: a process that hosts a cluster on this machine, and the record that names it."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import closing
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
import psutil

from livehist.client.settings import get_settings_path, read_settings
from livehist.deploy.config import load_config, read_toml
from livehist.deploy.config_directory import ConfigDirectory
from livehist.deploy.files import lock_state_directory, read_log_tail
from livehist.deploy.node_group import Node, NodeGroup
from livehist.errors import InvalidRequestError, LivehistError
from livehist.system.durable_files import write_private_file
from livehist.transport.addresses import is_loopback, split_address

_RECORD_NAME = "running_cluster.toml"
_POLL_INTERVAL_SECONDS = 0.05
_STOP_TIMEOUT_SECONDS = 30.0


class ProcessRecord(msgspec.Struct):
    """`start_seconds`, counted from boot, distinguishes the process from a later one with the same `pid`."""

    pid: int
    start_seconds: float

    def is_running(self) -> bool:
        return self.start_seconds == _get_start_seconds(self.pid)


class NodeRecord(msgspec.Struct):
    name: str
    role: str
    site: str
    address: str
    process: ProcessRecord


class ClusterRecord(msgspec.Struct):
    process: ProcessRecord
    client_settings_path: str
    nodes: list[NodeRecord]
    format_version: Literal[1] = 1


class ConfiguredCluster(NamedTuple):
    nodes: list[Node]
    client_settings_path: Path


def read_cluster_record(state_directory: Path) -> ClusterRecord | None:
    """Return the record of the cluster that is running in `state_directory`, if there is one."""
    path = state_directory / _RECORD_NAME
    if not path.exists():
        return None
    record: ClusterRecord = read_toml(path, ClusterRecord)
    return record if record.process.is_running() else None


@contextlib.contextmanager
def start_configured_cluster(config_directory: Path, state_directory: Path) -> Iterator[ConfiguredCluster]:
    """Run every node that `cluster init` wrote to `config_directory`."""
    directory = ConfigDirectory(config_directory)
    config_paths = directory.list_config_paths()
    if not config_paths:
        raise InvalidRequestError(
            f"{directory.path} has no nodes/*/node.toml; create them with `livehist cluster init`"
        )
    hosts = {split_address(load_config(path).address)[0] for path in config_paths}
    if len(hosts) > 1 and not all(map(is_loopback, hosts)):
        raise InvalidRequestError(
            f"the nodes in {directory.path} are on {len(hosts)} hosts; start each on its own host"
        )
    with lock_state_directory(state_directory), closing(NodeGroup(state_directory / "logs")) as group:
        nodes = [group.start_node(path) for path in config_paths]
        group.wait_until_attached(nodes, read_settings(directory.client_settings_path))
        yield ConfiguredCluster(nodes, directory.client_settings_path)


@contextlib.contextmanager
def publish_cluster(
    state_directory: Path, nodes: Sequence[Node], client_settings_path: Path
) -> Iterator[ClusterRecord]:
    """Record the cluster that this process hosts, and make it the default of clients unless they have one."""
    node_records = [
        NodeRecord(node.name, node.role, node.site, node.address, _describe_process(node.pid)) for node in nodes
    ]
    record = ClusterRecord(_describe_process(os.getpid()), str(client_settings_path), node_records)
    with contextlib.ExitStack() as resources:
        default_path = get_settings_path()
        if not default_path.exists():
            with contextlib.suppress(OSError):  # Without a writable home directory, clients set LIVEHIST_CONFIG.
                default_path.parent.mkdir(parents=True, exist_ok=True)
                default_path.unlink(missing_ok=True)
                default_path.symlink_to(client_settings_path)
        resources.callback(_remove_link, default_path, client_settings_path)
        write_private_file(state_directory / _RECORD_NAME, msgspec.toml.encode(record))
        resources.callback((state_directory / _RECORD_NAME).unlink, missing_ok=True)
        yield record


def start_host_process(command: Sequence[str], state_directory: Path) -> ClusterRecord:
    """Run `command` in the background, and return once it has published its cluster."""
    log_path = state_directory / "logs" / "cluster.log"
    with lock_state_directory(state_directory):
        write_private_file(log_path, b"")
    with log_path.open("ab") as log_file:
        process = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file, start_new_session=True
        )
    try:
        while (record := read_cluster_record(state_directory)) is None:
            if process.poll() is not None:
                raise LivehistError(f"the cluster did not start:\n{read_log_tail(log_path)}")
            time.sleep(_POLL_INTERVAL_SECONDS)
    except BaseException:
        process.terminate()
        raise
    return record


def stop_host_process(record: ClusterRecord) -> None:
    """Return once the host process and every node have ended."""
    deadline = time.monotonic() + _STOP_TIMEOUT_SECONDS
    with contextlib.suppress(ProcessLookupError):
        os.kill(record.process.pid, signal.SIGTERM)
    while record.process.is_running() or any(node.process.is_running() for node in record.nodes):
        if time.monotonic() > deadline:
            raise LivehistError(f"process {record.process.pid} did not stop within {_STOP_TIMEOUT_SECONDS:g} s")
        time.sleep(_POLL_INTERVAL_SECONDS)


def _remove_link(path: Path, expected_target: Path) -> None:
    if path.is_symlink() and path.readlink() == expected_target:
        path.unlink()


def _describe_process(pid: int) -> ProcessRecord:
    return ProcessRecord(pid, _get_start_seconds(pid) or 0.0)


def _get_start_seconds(pid: int) -> float | None:
    with contextlib.suppress(psutil.Error):
        process = psutil.Process(pid)
        if process.status() != psutil.STATUS_ZOMBIE:
            return float(round(process.create_time() - psutil.boot_time(), 2))
    return None
