"""The memory budget of a daemon's partials, and the merge processes that share it."""

import os
import socket
import subprocess
import sys
from pathlib import Path

import msgspec

from livehist.deploy.allocator import configure_allocator
from livehist.deploy.config import NodeConfig, WorkerConfig
from livehist.merging.processes import MergeForkServer, run_fork_server
from livehist.system.linux import create_memory_file
from livehist.system.memory import SystemMemory
from livehist.system.spool import configure_spool, map_usages
from livehist.worker.executors.node_memory import PARTIALS_FRACTION

MERGING_FRACTION = 1 / 4  # Of the memory of a master or a sub-master.
MAX_BULK_PROCESS_COUNT = 16


class _SharedBudget(msgspec.Struct):
    """The file `descriptor` has the usage of each merge process, and then that of the daemon."""

    directory: str
    max_bytes: int
    process_count: int
    descriptor: int

    def configure_process(self, index: int) -> None:
        usages = map_usages(self.process_count + 1, self.descriptor)
        configure_spool(Path(self.directory), self.max_bytes, usages, index)

    def start_fork_server(self, control: socket.socket) -> subprocess.Popen[bytes]:
        arguments = msgspec.json.encode((self, control.fileno(), os.getpid()))
        command = [sys.executable, "-P", "-m", __name__, arguments.decode()]
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, pass_fds=(self.descriptor, control.fileno()))


def configure_results(config: NodeConfig) -> MergeForkServer | None:
    """Call this before the daemon has threads, sockets or locked files. A worker has no merge processes."""
    directory, max_bytes = Path(config.state_directory), config.result_memory_bytes or _compute_default_budget(config)
    if isinstance(config, WorkerConfig):
        configure_spool(directory, max_bytes)
        return None
    process_count = 1 + min(MAX_BULK_PROCESS_COUNT, len(os.sched_getaffinity(0)))
    budget = _SharedBudget(config.state_directory, max_bytes, process_count, create_memory_file("result-usages"))
    server = MergeForkServer(process_count, budget.configure_process, budget.start_fork_server)
    budget.configure_process(process_count)
    return server


def _compute_default_budget(config: NodeConfig) -> int:
    total_bytes = SystemMemory().total_bytes
    total_bytes = min(total_bytes, getattr(config, "memory_limit_bytes", None) or total_bytes)
    return int(total_bytes * (PARTIALS_FRACTION if isinstance(config, WorkerConfig) else MERGING_FRACTION))


def main() -> None:
    """Replace a daemon's fork server."""
    budget, control_descriptor, daemon_pid = msgspec.json.decode(sys.argv[1], type=tuple[_SharedBudget, int, int])
    configure_allocator()
    run_fork_server(socket.socket(fileno=control_descriptor), daemon_pid, budget.configure_process)


if __name__ == "__main__":
    main()
