"""Delivers an encoded partial from a child to its parent. See journal/streamed-partials.md.

A partial with one part is one call. Otherwise that call has the first part and stays open, the other parts follow in
calls of their own, and an empty one seals the transfer. Only then is the partial accepted or refused, as a whole.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from livehist import metrics
from livehist.errors import UnavailableError
from livehist.merging.handles import EncodedPartial, Part
from livehist.merging.interface import PartialLostError
from livehist.merging.part_stream import PartStream
from livehist.model.codec import Buffer, count_bytes
from livehist.model.message import Message
from livehist.model.node_messages import DeliverPart, DeliverPartial, Receipt
from livehist.tasks import map_bounded, run_all, run_with_background
from livehist.transport.interface import Network, Reply, Response

MIN_CALL_TIMEOUT_SECONDS = 5.0
MIN_BYTES_PER_SECOND = 2e6  # For a receiver that spills or verifies a payload on a busy machine.
MAX_PARTS_IN_FLIGHT = 4  # Of the smallest size, they fill a link of 1 Gbit/s and 40 ms.
ANNOUNCEMENT_TIMEOUT_SECONDS = 4.0  # For a part that overtakes the first one.


async def deliver_partial(
    network: Network,
    address: str,
    delivery: DeliverPartial,
    partial: EncodedPartial,
    is_peer_stalled: Callable[[], bool],
    durability: asyncio.Event | None = None,
) -> Receipt:
    """The content travels at once, but the parent can accept it only after `durability` is set."""

    async def call_parent(message: Message, content: Sequence[Buffer], is_last: bool) -> Response:
        async def wait_for_durability(event: asyncio.Event) -> Message:
            await event.wait()
            return message

        pending = asyncio.create_task(wait_for_durability(durability)) if is_last and durability else None
        timeout = MIN_CALL_TIMEOUT_SECONDS + count_bytes(content) / MIN_BYTES_PER_SECOND
        try:
            return await network.call(
                address, pending or message, content, timeout=timeout, is_peer_stalled=is_peer_stalled
            )
        finally:
            if pending is not None:
                pending.cancel()

    async def send_part(index: int) -> None:
        part = await partial.read_part(index)
        await call_parent(DeliverPart(transfer_id, index, part.checksum), part.content, is_last=False)

    count, first_part = partial.parts.count, await partial.read_part(0)
    if count == 1:
        return (await call_parent(delivery, first_part.content, is_last=True)).get_message(Receipt)
    transfer_id = secrets.token_hex(16)
    response = await run_with_background(
        call_parent(replace(delivery, transfer_id=transfer_id, part_count=count), first_part.content, is_last=False),
        map_bounded(send_part, range(1, count), MAX_PARTS_IN_FLIGHT),
        call_parent(DeliverPart(transfer_id, count), (), is_last=True),
    )
    return response.get_message(Receipt)


@dataclass(eq=False)
class Arrival:
    """A partial that its receiver has yet to decide on. `verdict` becomes whether it was accepted."""

    delivery: DeliverPartial
    partial: EncodedPartial
    verdict: asyncio.Future[bool] = field(default_factory=asyncio.Future)
    seal: asyncio.Event = field(default_factory=asyncio.Event)


class PartialReceiver:
    """`announce` gets each partial whose later parts are on their way, and `accept` decides on a complete one."""

    def __init__(
        self,
        incarnation: str,
        announce: Callable[[Arrival], None],
        accept: Callable[[DeliverPartial, EncodedPartial], bool],
    ) -> None:
        self.arrivals: dict[str, Arrival] = {}  # By transfer ID.
        self._incarnation = incarnation
        self._announce = announce
        self._accept = accept
        self._announced = asyncio.Event()

    async def handle_request(self, message: DeliverPartial | DeliverPart, payload: Buffer) -> Reply:
        if isinstance(message, DeliverPart):
            await self._receive_part(message, payload)
            return Reply()
        if not await (part := Part(message.summary.checksum, [payload])).is_intact():
            return Reply(Receipt(self._incarnation, is_accepted=False))
        partial = EncodedPartial(message.summary, PartStream(message.part_count, [part]))
        if partial.parts.is_complete:
            return Reply(await self._decide(message, partial))
        if message.transfer_id in self.arrivals:
            raise UnavailableError(f"transfer {message.transfer_id} has already begun")
        arrival = self.arrivals[message.transfer_id] = Arrival(message, partial)
        reply = asyncio.create_task(self._wait_for_parts(arrival))  # It is cancelled if the sender disconnects.
        reply.add_done_callback(lambda _: self._end_transfer(arrival))
        self._announced.set()
        self._announced = asyncio.Event()
        self._announce(arrival)
        return Reply(deferred=reply)

    async def _wait_for_parts(self, arrival: Arrival) -> Reply:
        await run_all([arrival.partial.parts.list_parts(), arrival.seal.wait()])
        receipt = await self._decide(arrival.delivery, arrival.partial)
        arrival.verdict.set_result(receipt.is_accepted)
        return Reply(receipt)

    async def _decide(self, delivery: DeliverPartial, partial: EncodedPartial) -> Receipt:
        metrics.record_delivery(await partial.measure_bytes(), is_accepted := self._accept(delivery, partial))
        return Receipt(self._incarnation, is_accepted)

    def _end_transfer(self, arrival: Arrival) -> None:
        del self.arrivals[arrival.delivery.transfer_id]
        arrival.partial.parts.fail(PartialLostError(f"the delivery from {arrival.delivery.sender} has ended early"))
        if not arrival.verdict.done():
            arrival.verdict.set_result(False)

    async def _receive_part(self, message: DeliverPart, payload: Buffer) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(ANNOUNCEMENT_TIMEOUT_SECONDS):
                while message.transfer_id not in self.arrivals:
                    await self._announced.wait()
        if (arrival := self.arrivals.get(message.transfer_id)) is None:
            raise UnavailableError(f"transfer {message.transfer_id} is not in progress")
        if message.index >= arrival.partial.parts.count:
            arrival.seal.set()
        elif await (part := Part(message.checksum, [payload])).is_intact():
            arrival.partial.parts.set_part(message.index, part)
        else:
            raise UnavailableError(f"part {message.index} of transfer {message.transfer_id} has a wrong checksum")
