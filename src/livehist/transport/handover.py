"""Payloads that a child process sends or receives in place of its daemon.

The daemon lends it the socket and the payload's single-use key, and keeps the TLS session. A marker precedes each
record, with which the sender can abort. It needs no authentication, since a `Failure` frame has to follow an abort.
"""

import contextlib
import socket
from collections.abc import Awaitable, Callable, Iterator
from typing import NamedTuple

import numpy as np
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec import Struct

from livehist.errors import ProtocolError
from livehist.model.codec import Buffer
from livehist.transport.bulk import TAG_BYTES, BulkSocket, decrypt_record, encrypt_record

RECORD_BYTES = 1 << 20  # A record stays in the CPU's cache from its read to its send.
_RECORD_MARKER, _ABORT_MARKER = 0, 1


class Transfer(Struct, frozen=True, array_like=True):
    """Under TLS, `key` encrypts this payload only. It fails once no byte has moved for `timeout` seconds."""

    byte_count: int
    key: bytes | None
    timeout: float

    def list_record_sizes(self) -> list[int]:
        return [min(RECORD_BYTES, self.byte_count - start) for start in range(0, self.byte_count, RECORD_BYTES)]


class Handover(NamedTuple):
    """`buffered` has the bytes that the daemon has already read from `socket`."""

    socket: socket.socket
    transfer: Transfer
    buffered: bytes = b""


class ExternalPayload(NamedTuple):
    """`send` has `send_records` called, and returns None or the error that has aborted it."""

    byte_count: int
    send: Callable[[Handover], Awaitable[Exception | None]]


ReceiveExternally = Callable[[Handover], Awaitable[bytes]]  # Has `receive_records` called, and returns its result.


@contextlib.contextmanager
def _open_socket(descriptor: int, buffered: bytearray, timeout: float) -> Iterator[BulkSocket]:
    """The daemon's descriptor shares the blocking mode, but is not used meanwhile."""
    tcp_socket = socket.socket(socket.AF_INET, socket.SOCK_STREAM, 0, descriptor)
    try:
        tcp_socket.setblocking(True)
        yield BulkSocket(tcp_socket, buffered, timeout)
    finally:
        tcp_socket.setblocking(False)
        tcp_socket.detach()


def send_records(descriptor: int, transfer: Transfer, records: Iterator[Buffer]) -> None:
    """`records` have `RECORD_BYTES`, except the last. An exception from them aborts the payload, and is raised."""
    cipher, scratch = transfer.key and AESGCM(transfer.key), np.empty(1 + RECORD_BYTES + TAG_BYTES, np.uint8).data
    scratch[0] = _RECORD_MARKER
    with _open_socket(descriptor, bytearray(), transfer.timeout) as bulk_socket:
        for index, size in enumerate(transfer.list_record_sizes()):
            try:
                record = next(records)
            except Exception:
                bulk_socket.send_all(memoryview(bytes([_ABORT_MARKER])))
                raise
            encoded = scratch[: 1 + size + (TAG_BYTES if cipher else 0)]
            if cipher:
                encrypt_record(cipher, index, record, encoded[1:])
            else:
                encoded[1:] = record
            bulk_socket.send_all(encoded)


def receive_records(descriptor: int, transfer: Transfer, buffered: Buffer, destination: memoryview) -> bytes:
    """Fill `destination`, which has unauthenticated bytes if this raises.

    Return one byte, which is 1 if the sender has aborted, and then the bytes of `buffered` that follow the payload.
    """
    cipher, scratch = transfer.key and AESGCM(transfer.key), np.empty(RECORD_BYTES + TAG_BYTES, np.uint8).data
    with _open_socket(descriptor, remainder := bytearray(buffered), transfer.timeout) as bulk_socket:
        for index, size in enumerate(transfer.list_record_sizes()):
            bulk_socket.receive_all(scratch[:1])
            if scratch[0] == _ABORT_MARKER:
                return b"\1" + remainder
            if scratch[0] != _RECORD_MARKER:
                raise ProtocolError(f"payload record {index} has the invalid marker {scratch[0]}")
            record, destination = destination[:size], destination[size:]
            bulk_socket.receive_all(scratch[: size + TAG_BYTES] if cipher else record)
            if cipher:
                decrypt_record(cipher, index, scratch[: size + TAG_BYTES], record)
    return b"\0" + remainder
