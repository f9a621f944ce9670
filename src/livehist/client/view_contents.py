"""Restores an encoded view of which the leader has sent only what an earlier one lacks."""

from typing import NamedTuple

from livehist.model.client_messages import ViewHeader
from livehist.model.codec import Buffer


class ViewContent(NamedTuple):
    content_id: str = ""
    content: Buffer = b""

    def apply_difference(self, header: ViewHeader, payload: Buffer) -> "ViewContent":
        """Return the content of the response to a request that named this one. Decoding verifies its checksums."""
        if not header.copies:
            return ViewContent(header.content_id, payload)
        base, remaining, size = memoryview(self.content), memoryview(payload), 0
        parts: list[Buffer] = []
        for offset, source_offset, copied_size in header.copies:
            parts += remaining[: offset - size], base[source_offset : source_offset + copied_size]
            remaining, size = remaining[offset - size :], offset + copied_size
        return ViewContent(header.content_id, b"".join([*parts, remaining]))
