"""Restores an encoded view of which the leader has sent only what an earlier one lacks."""

from collections.abc import Sequence
from typing import NamedTuple

from livehist.model.client_messages import ViewHeader
from livehist.model.codec import Buffer


class ViewContent(NamedTuple):
    content_id: str = ""
    parts: Sequence[Buffer] = ()

    def apply_difference(self, header: ViewHeader, payloads: Sequence[Buffer]) -> "ViewContent":
        """Return the content of the response to a request that named this one. Decoding verifies its checksums."""
        if not header.copies:
            return ViewContent(header.content_id, payloads)
        base, remaining, size = _join_buffers(self.parts), _join_buffers(payloads), 0
        parts: list[Buffer] = []
        for offset, source_offset, copied_size in header.copies:
            parts += remaining[: offset - size], base[source_offset : source_offset + copied_size]
            remaining, size = remaining[offset - size :], offset + copied_size
        return ViewContent(header.content_id, [b"".join([*parts, remaining])])


def _join_buffers(buffers: Sequence[Buffer]) -> memoryview:
    return memoryview(buffers[0] if len(buffers) == 1 else b"".join(buffers))
