"""The record by which a worker or a sub-master is known to the nodes above it."""

from msgspec import Struct

from livehist.model.files import Readers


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
    readers_by_root: dict[str, Readers] = {}  # Of the roots for which its configuration names some.
