"""Large payloads, moved by a thread over a blocking socket.

The `ssl` module takes the GIL once per 16 kB record, which serializes concurrent transfers. So on a TLS connection the
frame carries a random single-use key, and the payload follows as AES-256-GCM segments of up to 2 MiB, each with its
index as the nonce. The frame also fixes the number and sizes of the segments. See journal/bulk-transfer.md.
"""

import socket
import struct
import time
from collections.abc import Callable, Sequence

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from livehist.errors import ProtocolError
from livehist.model.codec import Buffer
from livehist.system.spool import iter_slices, release_pages
from livehist.transport.frames import MAX_SEGMENT_BYTES, Bulk

_TAG_BYTES = 16
_NONCE_BYTES = 12
_MIN_UNCOPIED_BYTES = 64 << 10
_SYSTEM_CALL_TIMEOUT = struct.pack("ll", 0, 250_000)  # struct timeval


def split_segments(payload: Sequence[Buffer]) -> list[Buffer]:
    """Slice the large buffers of `payload` without copying them, and join runs of small ones."""
    segments: list[Buffer] = []
    for buffer in payload:
        view = memoryview(buffer)
        if view.nbytes >= _MIN_UNCOPIED_BYTES:
            data = view.cast("B")
            segments += (data[start : start + MAX_SEGMENT_BYTES] for start in range(0, len(data), MAX_SEGMENT_BYTES))
        elif segments and isinstance(last := segments[-1], bytearray) and len(last) + view.nbytes <= MAX_SEGMENT_BYTES:
            last += view
            release_pages(view)
        elif view.nbytes:
            segments.append(bytearray(view))
            release_pages(view)
    return segments


class BulkSocket:
    """A socket in blocking mode. `buffered` has bytes that were already read from it; they are consumed in place."""

    def __init__(self, tcp_socket: socket.socket, buffered: bytearray, timeout: float) -> None:
        self._socket = tcp_socket
        self._buffered = buffered
        self._timeout = timeout
        for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
            tcp_socket.setsockopt(socket.SOL_SOCKET, option, _SYSTEM_CALL_TIMEOUT)

    def send_segments(self, segments: Sequence[Buffer], key: bytes | None) -> None:
        if key is None:
            for segment in segments:
                self._transfer_all(self._socket.send, memoryview(segment))
                release_pages(segment)
            return
        cipher, scratch = AESGCM(key), memoryview(bytearray(max(map(len, segments)) + _TAG_BYTES))
        for index, segment in enumerate(segments):
            ciphertext = scratch[: len(segment) + _TAG_BYTES]
            cipher.encrypt_into(index.to_bytes(_NONCE_BYTES), segment, None, ciphertext)
            release_pages(segment)
            self._transfer_all(self._socket.send, ciphertext)

    def receive_segments(self, bulk: Bulk, destination: memoryview) -> None:
        if bulk.key is None:
            for part in iter_slices([destination]):
                self._transfer_all(self._receive_into, part)
            return
        cipher, scratch = AESGCM(bulk.key), memoryview(bytearray(max(bulk.segment_sizes) + _TAG_BYTES))
        for index, size in enumerate(bulk.segment_sizes):
            ciphertext = scratch[: size + _TAG_BYTES]
            self._transfer_all(self._receive_into, ciphertext)
            try:
                cipher.decrypt_into(index.to_bytes(_NONCE_BYTES), ciphertext, None, destination[:size])
            except InvalidTag as error:
                raise ProtocolError(f"payload segment {index} failed authentication") from error
            release_pages(destination[:size])
            destination = destination[size:]

    def _receive_into(self, destination: memoryview) -> int:
        if not self._buffered:
            return self._socket.recv_into(destination, min(len(destination), 1 << 30), socket.MSG_WAITALL)
        size = min(len(destination), len(self._buffered))
        destination[:size] = self._buffered[:size]
        del self._buffered[:size]
        return size

    def _transfer_all(self, transfer: Callable[[memoryview], int], remaining: memoryview) -> None:
        deadline = time.monotonic() + self._timeout
        while remaining:
            try:
                size = transfer(remaining)
            except BlockingIOError:
                if time.monotonic() >= deadline:
                    raise TimeoutError(f"no byte moved for {self._timeout:g} s") from None
                continue
            if size == 0:
                raise ConnectionResetError("the connection was closed within a payload")
            remaining = remaining[size:]
            deadline = time.monotonic() + self._timeout
