"""Large payloads, moved by a thread over a blocking socket.

The `ssl` module takes the GIL once per 16 kB record, which serializes concurrent transfers. So on a TLS connection the
frame carries a random single-use key, and the payload follows as AES-256-GCM records of up to 2 MiB, each with its
index as the nonce. The frame also fixes the number and sizes of the records. See journal/bulk-transfer.md.
"""

import socket
import struct
import time
from collections.abc import Callable, Sequence

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from livehist.errors import ProtocolError
from livehist.model.codec import Buffer
from livehist.system.spool import iter_slices, release_pages
from livehist.transport.frames import MAX_RECORD_BYTES, Bulk

TAG_BYTES = 16
_NONCE_BYTES = 12
_MIN_UNCOPIED_BYTES = 64 << 10
_SYSTEM_CALL_TIMEOUT = struct.pack("ll", 0, 250_000)  # struct timeval


def split_records(payload: Sequence[Buffer]) -> list[Buffer]:
    """Slice the large buffers of `payload` without copying them, and join runs of small ones."""
    records: list[Buffer] = []
    for buffer in payload:
        view = memoryview(buffer)
        if view.nbytes >= _MIN_UNCOPIED_BYTES:
            data = view.cast("B")
            records += (data[start : start + MAX_RECORD_BYTES] for start in range(0, len(data), MAX_RECORD_BYTES))
        elif records and isinstance(last := records[-1], bytearray) and len(last) + view.nbytes <= MAX_RECORD_BYTES:
            last += view
            release_pages(view)
        elif view.nbytes:
            records.append(bytearray(view))
            release_pages(view)
    return records


def encrypt_record(cipher: AESGCM, index: int, record: Buffer, destination: memoryview) -> None:
    cipher.encrypt_into(index.to_bytes(_NONCE_BYTES), record, None, destination)


def decrypt_record(cipher: AESGCM, index: int, ciphertext: memoryview, destination: memoryview) -> None:
    try:
        cipher.decrypt_into(index.to_bytes(_NONCE_BYTES), ciphertext, None, destination)
    except InvalidTag as error:
        raise ProtocolError(f"payload record {index} failed authentication") from error


class BulkSocket:
    """A socket in blocking mode. `buffered` has bytes that were already read from it; they are consumed in place."""

    def __init__(self, tcp_socket: socket.socket, buffered: bytearray, timeout: float) -> None:
        self._socket = tcp_socket
        self._buffered = buffered
        self._timeout = timeout
        for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
            tcp_socket.setsockopt(socket.SOL_SOCKET, option, _SYSTEM_CALL_TIMEOUT)

    def send_records(self, records: Sequence[Buffer], key: bytes | None) -> None:
        if key is None:
            for record in records:
                self.send_all(memoryview(record))
                release_pages(record)
            return
        cipher, scratch = AESGCM(key), np.empty(max(map(len, records)) + TAG_BYTES, np.uint8).data
        for index, record in enumerate(records):
            ciphertext = scratch[: len(record) + TAG_BYTES]
            encrypt_record(cipher, index, record, ciphertext)
            release_pages(record)
            self.send_all(ciphertext)

    def receive_records(self, bulk: Bulk, destination: memoryview) -> None:
        if bulk.key is None:
            for part in iter_slices([destination]):
                self.receive_all(part)
            return
        cipher, scratch = AESGCM(bulk.key), np.empty(max(bulk.record_sizes) + TAG_BYTES, np.uint8).data
        for index, size in enumerate(bulk.record_sizes):
            ciphertext = scratch[: size + TAG_BYTES]
            self.receive_all(ciphertext)
            decrypt_record(cipher, index, ciphertext, destination[:size])
            release_pages(destination[:size])
            destination = destination[size:]

    def send_all(self, content: memoryview) -> None:
        self._transfer_all(self._socket.send, content)

    def receive_all(self, destination: memoryview) -> None:
        self._transfer_all(self._receive_into, destination)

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
