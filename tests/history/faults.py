"""Faults on the processes and directories of one machine. Each is a context manager that ends its fault on exit.

`cluster` has the interface of `LocalCluster`.
"""

import contextlib
import json
import resource
import shutil
import signal
import subprocess
from pathlib import Path

import psutil


def _apply_to_process_tree(pid, function):
    """Visit a parent before listing its children, so that a child forked meanwhile is not skipped."""
    with contextlib.suppress(psutil.NoSuchProcess):
        function(process := psutil.Process(pid))
        for child in process.children():
            _apply_to_process_tree(child.pid, function)


@contextlib.contextmanager
def pause_node(node):
    _apply_to_process_tree(node.pid, lambda process: process.send_signal(signal.SIGSTOP))
    try:
        yield
    finally:
        _apply_to_process_tree(node.pid, lambda process: process.send_signal(signal.SIGCONT))


@contextlib.contextmanager
def kill_nodes(cluster, nodes):
    for node in nodes:
        cluster.kill_node(node.name)
    yield
    for node in nodes:
        cluster.restart_node(node.name)


def find_volatile_path(etcd_directory):
    """Return the path of the counter that a member keeps on tmpfs. It is absent from a reboot until the admission."""
    disk_id = json.loads((etcd_directory / "state.json").read_bytes())["state"]["disk_id"]
    return Path(f"/dev/shm/livehist-etcd-{disk_id}")


def emulate_reboot(etcd_directory):
    find_volatile_path(etcd_directory).unlink(missing_ok=True)


@contextlib.contextmanager
def reboot_masters(cluster, masters):
    with kill_nodes(cluster, masters):
        for master in masters:
            emulate_reboot(master.state_directory / "etcd")
        yield


@contextlib.contextmanager
def refuse_writes(node):
    """Emulate a full disk without privileges: every write to a file fails, although with EFBIG instead of ENOSPC."""
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    _apply_to_process_tree(node.pid, lambda process: process.rlimit(resource.RLIMIT_FSIZE, (0, limits[1])))
    yield
    _apply_to_process_tree(node.pid, lambda process: process.rlimit(resource.RLIMIT_FSIZE, limits))


def copy_state(node, snapshot_directory):
    """Copy the state directory as a crash would leave it."""
    with pause_node(node):
        subprocess.run(["cp", "--archive", "--sparse=always", node.state_directory, snapshot_directory], check=True)


@contextlib.contextmanager
def replace_state(cluster, node, snapshot_directory=None):
    """Keep `node` down, and restart it with the state in `snapshot_directory`, or with none."""
    with kill_nodes(cluster, [node]):
        shutil.rmtree(node.state_directory)
        if snapshot_directory is not None:
            shutil.move(snapshot_directory, node.state_directory)
        yield


@contextlib.contextmanager
def replace_worker_disk(cluster, node, storage_root, index_directory):
    """Restart a worker at once without state, indexes or event files. The event files are restored on exit."""
    backup_directory = storage_root.with_name(f"{storage_root.name}.backup")
    with replace_state(cluster, node):
        shutil.rmtree(index_directory, ignore_errors=True)
        storage_root.rename(backup_directory)
        storage_root.mkdir()
    yield
    for path in backup_directory.iterdir():
        path.rename(storage_root / path.name)
    backup_directory.rmdir()
