"""What a node needs from durable storage. The simulator implements both protocols in memory."""

from collections.abc import Mapping, Sequence
from typing import Protocol, runtime_checkable

from livehist.model.codec import Buffer


class MetadataStore(Protocol):
    """A small linearizable key-value store. Every method raises `UnavailableError` after a bounded wait."""

    async def get(self, key: str) -> bytes | None: ...

    async def get_prefix(self, prefix: str) -> dict[str, bytes]:
        """Return a consistent snapshot of the keys that start with `prefix`."""

    async def transact(self, conditions: Mapping[str, bytes | None], writes: Mapping[str, bytes | None]) -> bool:
        """Apply `writes` atomically if every key of `conditions` has the given value; None means absent.

        After `UnavailableError` the outcome is unknown, and the transaction may still take effect later.
        """


@runtime_checkable
class ReplicatedMetadataStore(MetadataStore, Protocol):
    """A store whose reads come from one of several databases, which may be corrupt."""

    async def confirm_entries(self, entries: Mapping[str, bytes | None]) -> None:
        """Raise `UnavailableError` unless a majority of the databases has `entries`."""


class BlobStore(Protocol):
    """Immutable checksummed files on one disk."""

    async def write(self, name: str, content: Sequence[Buffer]) -> None:
        """Store the concatenation of `content` durably before returning. Raises `OSError` if the disk is full."""

    async def read(self, name: str) -> Buffer:
        """Return a writable, 8-byte aligned copy. Raises `NotFoundError` if the blob is absent or corrupt."""

    async def delete(self, names: Sequence[str]) -> None: ...

    async def list_names(self) -> list[str]: ...

    async def measure_available_bytes(self) -> int:
        """Return the free space beyond the daemons' reserve."""
