"""What a child offers its parent."""

from msgspec import Struct


class Capacity(Struct):
    """The slots and storage roots at or below a node. `servers_by_root` has addresses of file services."""

    site: str
    slots_by_worker: dict[str, int]
    servers_by_root: dict[str, list[str]]
    column_cache_bytes: int = 0
    incarnations_by_worker: dict[str, str] = {}  # Only a sub-master reports them.
    sites_by_failover_worker: dict[str, str] = {}  # Of its workers that belong to another site.
    is_changing_sites: bool = False  # A worker offers no slots only until it has returned to its own sub-master.
    workers_without_ptrace: list[str] = []  # They cannot give executors a client's hash secret.
