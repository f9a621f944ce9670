"""The memory budget of a daemon's partials, and the merge processes that share it."""

import os
from pathlib import Path

from livehist.deploy.config import NodeConfig, WorkerConfig
from livehist.merging.processes import MergeForkServer
from livehist.system.memory import SystemMemory
from livehist.system.spool import configure_spool, create_usages
from livehist.worker.executors.node_memory import PARTIALS_FRACTION

MERGING_FRACTION = 1 / 4  # Of the memory of a master or a sub-master.
MAX_BULK_PROCESS_COUNT = 16


def configure_results(config: NodeConfig) -> MergeForkServer | None:
    """Call this before the daemon has threads, sockets or locked files. A worker has no merge processes."""
    directory, max_bytes = Path(config.state_directory), config.result_memory_bytes or _compute_default_budget(config)
    if isinstance(config, WorkerConfig):
        configure_spool(directory, max_bytes)
        return None
    process_count = 1 + min(MAX_BULK_PROCESS_COUNT, len(os.sched_getaffinity(0)))
    usages = create_usages(process_count + 1)
    server = MergeForkServer(process_count, lambda index: configure_spool(directory, max_bytes, usages, index))
    configure_spool(directory, max_bytes, usages, process_count)
    return server


def _compute_default_budget(config: NodeConfig) -> int:
    total_bytes = SystemMemory().total_bytes
    total_bytes = min(total_bytes, getattr(config, "memory_limit_bytes", None) or total_bytes)
    return int(total_bytes * (PARTIALS_FRACTION if isinstance(config, WorkerConfig) else MERGING_FRACTION))
