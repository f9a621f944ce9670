"""The partials of one merge process, and the calls that its daemon makes on them.

Calls and outcomes are pickled. They name only livehist's own functions, and partials travel beside them as data.
"""

import pickle
import traceback
from collections.abc import Callable
from typing import Any, NamedTuple

from pyroaring import BitMap

from livehist.merging.handles import PartialHandle, decode_first_part
from livehist.model.codec import Buffer


class Decode(NamedTuple):
    """Store the payload under `key`. The outcome's value is `(coverage, byte_count, entry_count)`."""

    key: int
    source_id: int | None
    expected_coverage: BitMap | None


class AddPart(NamedTuple):
    """Pass the payload to `Partial.add_parts`, whose result is the outcome's value."""

    key: int
    is_last: bool


class Compute(NamedTuple):
    """Store `function(partials, *arguments)` under `key`. The outcome is that of `Decode`."""

    key: int
    function: Callable[..., PartialHandle]
    input_keys: list[int]
    arguments: tuple[Any, ...]


class Read(NamedTuple):
    """`function(partial, *arguments)` returns the outcome's value and its payload."""

    key: int
    function: Callable[..., tuple[Any, list[Buffer]]]
    arguments: tuple[Any, ...]


Call = Decode | AddPart | Compute | Read


class Outcome(NamedTuple):
    value: Any = None
    error: Exception | None = None


class PartialTable:
    """Thread-safe, provided that no call changes a partial that another one uses."""

    def __init__(self) -> None:
        self.partials: dict[int, Any] = {}  # Each is a `Partial` or an `Encoding`.

    def serve_call(self, request: Buffer, payload: Buffer) -> tuple[bytes, list[Buffer]]:
        """Return the pickled `Outcome` of the pickled `Call`, and its payload."""
        try:
            value, content = self._execute_call(pickle.loads(request), payload)
        except Exception as error:
            error.add_note("".join(["In a merge process:\n", *traceback.format_tb(error.__traceback__)]))
            return pickle.dumps(Outcome(error=error)), []
        return pickle.dumps(Outcome(value)), content

    def release_partial(self, key: int) -> None:
        self.partials.pop(key, None)

    def _execute_call(self, call: Call, payload: Buffer) -> tuple[Any, list[Buffer]]:
        if isinstance(call, Read):
            return call.function(self.partials[call.key], *call.arguments)
        if isinstance(call, AddPart):
            return self.partials[call.key].add_parts([payload], call.is_last), []
        if isinstance(call, Decode):
            partial: PartialHandle = decode_first_part(payload, call.source_id, call.expected_coverage)
        else:
            partial = call.function([self.partials[key] for key in call.input_keys], *call.arguments)
        self.partials[call.key] = partial
        return (partial.coverage, partial.byte_count, partial.entry_count), []
