"""What a daemon needs from its merge processes. The simulator implements it in memory."""

from collections.abc import Sequence
from typing import Protocol

from livehist.errors import UnavailableError
from livehist.model.codec import Buffer


class PartialLostError(UnavailableError):
    """A merge process has ended, and its partials with it, or the transfer of a partial has ended early."""


class MergeProcess(Protocol):
    """A process with a `PartialTable`."""

    async def call(self, request: bytes, payload: Sequence[Buffer]) -> tuple[bytes, Buffer]:
        """Run `PartialTable.serve_call`, beside any other calls. Raises `ConnectionError` if the process has ended."""

    def is_running(self) -> bool: ...

    def release_partial(self, key: int) -> None:
        """Have the partial freed. It does not block, and a finalizer may call it in any thread."""

    def close(self) -> None:
        """End the process, after which it is not running. It can be called repeatedly."""


class MergeProcessFactory(Protocol):
    @property
    def process_count(self) -> int:
        """The number of processes that may exist at once, at least 2."""

    def start_process(self, index: int) -> MergeProcess:
        """Process 0 gets only short calls. The others yield the CPU to it and to the daemon."""
