"""The record by which a worker or a sub-master is known to the nodes above it."""

from collections.abc import Collection

from msgspec import Struct

from livehist.model.files import AccessRule


class Member(Struct, frozen=True, omit_defaults=True):
    """A sub-master's `name` is empty. `site` is the member's own, even while it is attached to another site.

    Its file service at `address` serves the storage `roots`.
    """

    name: str
    site: str
    address: str
    incarnation: str
    slot_count: int = 0
    roots: tuple[str, ...] = ()
    column_cache_bytes: int = 0
    is_changing_sites: bool = False  # It offers no slots only until it has returned to its own sub-master.
    forbids_ptrace: bool = False  # It cannot give executors a client's hash secret.
    readers_by_root: dict[str, AccessRule] = {}  # Of the roots for which its configuration has one.
    profile: str = ""  # A worker's encoded numeric profile.
    pool: str = ""  # Of a worker that has joined with a token. It may leave at any time, so it holds no derived files.

    @property
    def accepts_connections(self) -> bool:
        """Otherwise only its sub-master can reach it. See `transport.pool_workers`."""
        return not self.address.endswith("@")


def select_servers(members: Collection[Member]) -> list[Member]:
    """Return those of a root's `members` that serve it to others: static workers, else the sub-master, else a pool."""
    static_members = [member for member in members if not member.pool]
    reachable_members = static_members or [member for member in members if member.accepts_connections]
    return [member for member in static_members if member.name] or reachable_members or list(members)
