"""Frames and payloads over a stream. Both ends of a connection use this class."""

import asyncio
import secrets
import socket
from collections.abc import AsyncIterator, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from typing import TypeVar

from livehist.errors import InvalidRequestError, ProtocolError
from livehist.model.codec import Buffer, count_bytes, encode
from livehist.model.message import Message
from livehist.system.spool import allocate_buffer, has_memory
from livehist.tasks import create_bulk_threads
from livehist.transport import frames
from livehist.transport.bulk import split_records
from livehist.transport.frames import Bulk, Envelope, ExternalEnvelope, Failure, Frame, Stripe, Trailer
from livehist.transport.handover import ExternalPayload, Handover, ReceiveExternally, Transfer
from livehist.transport.interface import OutgoingMessage
from livehist.transport.stream import Stream

# Threads start on demand. The limit is high because a slow peer occupies one for its whole transfer.
_MAX_TRANSFER_THREADS = 2048
TRAILER_INTERVAL_SECONDS = 1.0

T = TypeVar("T")


def create_transfer_threads(is_urgent: bool = False) -> ThreadPoolExecutor:
    return (ThreadPoolExecutor if is_urgent else create_bulk_threads)(_MAX_TRANSFER_THREADS, "livehist-transfer")


def check_payload_size(size: int, max_bytes: int) -> None:
    if size > max_bytes:
        raise InvalidRequestError(f"a payload of {size} bytes exceeds the limit of {max_bytes} bytes")


async def allocate_payload(size: int) -> memoryview:
    """A slow disk can delay a buffer that spills, and must not block the event loop."""
    return allocate_buffer(size) if has_memory(size) else await asyncio.to_thread(allocate_buffer, size)


class Connection:
    def __init__(self, stream: Stream, threads: Executor) -> None:
        self.stream = stream
        self._threads = threads

    async def receive_frame(self, timeout: float, max_bytes: int = frames.MAX_FRAME_BYTES) -> Frame:
        return await self.receive_body(await self.receive_prefix(timeout, max_bytes), timeout)

    async def receive_prefix(self, timeout: float | None, max_bytes: int = frames.MAX_FRAME_BYTES) -> int:
        return frames.decode_prefix(await self.stream.read_exactly(frames.PREFIX.size, timeout), max_bytes)

    async def receive_body(self, size: int, timeout: float) -> Frame:
        return frames.decode_body(await self.stream.read_exactly(size, timeout))

    async def receive_payload(self, envelope: Envelope, max_bytes: int, timeout: float) -> Buffer:
        if envelope.bulk is None:
            return envelope.inline_payload
        size = sum(envelope.bulk.record_sizes)
        check_payload_size(size, max_bytes)
        payload = await allocate_payload(size)
        await self.receive_bulk(envelope.bulk, payload, timeout)
        return payload

    async def receive_bulk(self, bulk: Bulk, destination: memoryview, timeout: float) -> None:
        if self.stream.is_encrypted and bulk.key is None:
            raise ProtocolError("a payload on a TLS connection must be encrypted")
        await self.stream.run_bulk_transfer(
            self._threads, lambda bulk_socket: bulk_socket.receive_records(bulk, destination), timeout
        )

    async def receive_externally(
        self, envelope: ExternalEnvelope, receive: ReceiveExternally, timeout: float
    ) -> Failure | None:
        """Return the sender's error, if it has aborted the payload."""
        if self.stream.is_encrypted and envelope.key is None:
            raise ProtocolError("a payload on a TLS connection must be encrypted")

        async def hand_over(duplicate: socket.socket, buffered: bytearray) -> bool:
            with duplicate:
                transfer = Transfer(envelope.byte_count, envelope.key, timeout)
                result = await receive(Handover(duplicate, transfer, bytes(buffered)))
            buffered[:] = result[1:]
            return bool(result[0])

        if not await self.stream.lend_socket(hand_over, timeout):
            return None
        if not isinstance(frame := await self.receive_frame(timeout), Failure):
            raise ProtocolError(f"expected Failure, received {type(frame).__name__}")
        return frame

    async def send_externally(self, payload: ExternalPayload, timeout: float) -> Exception | None:
        """Return the error that has aborted `payload`, which the caller must send next."""
        transfer = Transfer(payload.byte_count, secrets.token_bytes(32) if self.stream.is_encrypted else None, timeout)

        async def hand_over(duplicate: socket.socket, _: bytearray) -> Exception | None:
            with duplicate:
                return await payload.send(Handover(duplicate, transfer))

        await self.send_frame(ExternalEnvelope(transfer.byte_count, transfer.key), timeout)
        return await self.stream.lend_socket(hand_over, timeout)

    async def receive_message(self, envelope: Envelope, timeout: float, payloads: list[Buffer] | None = None) -> bytes:
        """Return the encoded message of `envelope`, whose payload has been received. Append others to `payloads`."""
        message = envelope.message
        while message is None:
            match await self.receive_frame(timeout):
                case Trailer() as trailer:
                    message = trailer.message
                case Envelope() as later if payloads is not None:
                    payloads.append(await self.receive_payload(later, frames.MAX_PAYLOAD_BYTES, timeout))
                case frame:
                    raise ProtocolError(f"expected Trailer, received {type(frame).__name__}")
        return message

    async def send_frame(self, frame: Frame, timeout: float) -> None:
        self.stream.write(frames.encode_frame(frame))
        await self.stream.drain(timeout)

    async def send_envelope(
        self, message: OutgoingMessage, payload: Sequence[Buffer], timeout: float, stripe: Stripe | None = None
    ) -> None:
        if not isinstance(message, asyncio.Future):
            await self._send_with_payload(encode(message), payload, timeout, stripe)
            return
        await self._send_with_payload(None, payload, timeout, stripe)
        await self.send_frame(Trailer(encode(await self.wait_with_trailers(message, timeout))), timeout)

    async def send_continued(
        self, payload: Sequence[Buffer], continuation: AsyncIterator[Sequence[Buffer] | Message], timeout: float
    ) -> None:
        item: Sequence[Buffer] | Message = payload
        while not isinstance(item, Message):
            await self._send_with_payload(None, item, timeout, None)
            next_item = asyncio.ensure_future(anext(continuation))
            try:
                item = await self.wait_with_trailers(next_item, timeout)
            finally:
                next_item.cancel()
        await self.send_frame(Trailer(encode(item)), timeout)

    async def wait_with_trailers(self, future: asyncio.Future[T], timeout: float) -> T:
        """Return the result of `future`, and keep the peer from timing out meanwhile."""
        while not (await asyncio.wait([future], timeout=TRAILER_INTERVAL_SECONDS))[0]:
            await self.send_frame(Trailer(None), timeout)
        return future.result()

    async def _send_with_payload(
        self, message: bytes | None, payload: Sequence[Buffer], timeout: float, stripe: Stripe | None
    ) -> None:
        if stripe is None and count_bytes(payload) <= frames.MAX_INLINE_PAYLOAD_BYTES:
            await self.send_frame(Envelope(message, bytearray().join(payload)), timeout)
            return
        records = split_records(payload)
        key = secrets.token_bytes(32) if self.stream.is_encrypted else None
        await self.send_frame(Envelope(message, bytearray(), Bulk(list(map(len, records)), key), stripe), timeout)
        await self.stream.run_bulk_transfer(
            self._threads, lambda bulk_socket: bulk_socket.send_records(records, key), timeout
        )
