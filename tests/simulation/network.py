"""An in-memory `Network`. Every message passes through the production codec."""

import asyncio

from livehist.errors import LivehistError, UnavailableError
from livehist.model.client_messages import ViewHeader
from livehist.model.codec import decode, encode
from livehist.model.message import Message
from livehist.model.node_messages import DeliverPart, DeliverPartial, GetShard, SumShard
from livehist.transport.connection import TRAILER_INTERVAL_SECONDS
from livehist.transport.interface import Request, Response
from tests.simulation.analysis import measure_payload
from tests.simulation.kernel import resolve_future
from tests.simulation.tracing import format_value

LAN_LATENCY = 0.001
BYTES_PER_SECOND = 125e6
SLOW_LINK_FACTOR = 20
TRANSFER_STEP_SECONDS = 0.25
SOCKET_BUFFER_BYTES = 100_000


def draw_latency(world, source, target):
    latency = LAN_LATENCY if source.site == target.site else world.scenario.wan_latency
    if world.has_condition("delayed link", source, target):
        latency += world.draw_delay(2.0, 10.0)
        world.disturb_hosts((source, target), latency)
    return latency


async def _read_continuation(continuation, payload):
    """Append its payloads to `payload`, and return its message."""
    async for item in continuation:
        if isinstance(item, Message):
            message = item
        else:
            payload += b"".join(item)
    return message


class SimulatedNetwork:
    """The network as the current process of `host` sees it. A client has a `token`."""

    def __init__(self, world, host, token=None):
        self.world = world
        self.host = host
        self.process = host.process
        self.token = token

    def send(self, address, message):
        world, source, target = self.world, self.host, self.world.hosts[address]
        if not self.process.is_alive or world.has_condition("partition", source, target):
            return
        if world.draw_fault("message loss"):
            world.disturb_hosts((source, target))
            return
        data = encode(message)
        world.update_digest(data)
        latency = draw_latency(world, source, target)
        if world.draw_fault("message duplication"):
            world.loop.call_later(latency + world.draw_delay(0.01, 10.0), self._deliver_message, target, data, True)
        if is_delayed := world.draw_fault("message delay"):
            world.disturb_hosts((source, target))
            latency += world.draw_delay(0.01, 10.0)
        world.loop.call_later(latency, self._deliver_message, target, data, is_delayed)

    async def call(self, address, message, payload=(), *, timeout, is_peer_stalled=bool):
        if address not in self.world.hosts:
            raise UnavailableError(f"cannot connect to {address!r}")
        if isinstance(message, asyncio.Future):
            message = await asyncio.shield(message)
        call = Call(self, self.world.hosts[address], encode(message), b"".join(payload))
        return await call.get_response(timeout, is_peer_stalled)

    async def open_connection(self, address):
        """Simulated calls need no connection."""

    def _deliver_message(self, target, data, is_delayed):
        """A delayed message reaches whichever incarnation of `target` is running."""
        if is_delayed:
            self.world.disturb_hosts((self.host, target))
        if target.process.is_alive:
            message = decode(data, Message)
            if self.world.is_tracing:
                self.world.trace(f"{self.host} > {target} {format_value(message)}")
            target.process.call_soon(target.server.handle_message, message)


class Call:
    """One request and its response. As with TCP, a partition stalls it, and its handler outlives the caller."""

    def __init__(self, network, target, message_data, payload):
        self._network = network
        self._world = network.world
        self._source = network.host
        self._target = target
        self._message_data = message_data
        self._payload = payload
        self._outcome = network.process.create_future()
        self._progressed_at = network.process.time()

    async def get_response(self, timeout, is_peer_stalled):
        if self._network.process.is_alive:
            self._world.update_digest(self._message_data + self._payload)
            self._transfer_bytes(self._source, self._target, measure_payload(self._payload), self._accept_request)
        self._check_timeout(timeout, is_peer_stalled)
        try:
            return await self._outcome
        finally:
            self._timer.cancel()

    def _check_timeout(self, timeout, is_peer_stalled):
        process = self._network.process
        if (remaining_seconds := self._progressed_at + timeout - process.time()) > 0:
            self._timer = process.call_later(remaining_seconds, self._check_timeout, timeout, is_peer_stalled)
        elif is_peer_stalled():
            self._timer = process.call_later(timeout, self._check_timeout, timeout, is_peer_stalled)
        else:
            resolve_future(self._outcome, UnavailableError(f"{self._target} was silent for {timeout:g} s"))

    def _transfer_bytes(self, source, target, byte_count, callback):
        world = self._world
        if self._outcome.done() and (byte_count > SOCKET_BUFFER_BYTES or target is self._source):
            return
        if not world.has_condition("partition", source, target):
            self._progressed_at = self._network.process.time()
            is_slow = world.has_condition("slow link", source, target)
            rate = BYTES_PER_SECOND / (SLOW_LINK_FACTOR if is_slow else 1)
            if byte_count <= rate * TRANSFER_STEP_SECONDS:
                world.loop.call_later(byte_count / rate + draw_latency(world, source, target), callback)
                return
            byte_count -= rate * TRANSFER_STEP_SECONDS
        world.loop.call_later(TRANSFER_STEP_SECONDS, self._transfer_bytes, source, target, byte_count, callback)

    def _draw_fault(self, name):
        if is_drawn := self._world.draw_fault(name):
            self._world.counts[f"fault: {name} of {type(decode(self._message_data, Message)).__name__}"] += 1
        return is_drawn

    def _accept_request(self):
        world = self._world
        if not self._target.process.is_alive or self._draw_fault("request loss"):
            self._break_connection()
            return
        self._start_handler()
        if self._draw_fault("request duplication"):
            world.loop.call_later(world.draw_delay(0.001, 5.0), self._start_handler)

    def _break_connection(self):
        """The caller either sees a reset or waits for its timeout."""
        is_silent = self._world.random.random() < 0.3
        if self._target.process.is_alive:
            self._world.disturb_hosts((self._source, self._target))
        if not is_silent:
            self._send_outcome(UnavailableError(f"the connection to {self._target} was reset"), 0)

    def _start_handler(self):
        if self._target.process.is_alive:
            self._target.process.create_task(self._run_handler(self._target.server))

    async def _run_handler(self, server):
        world, token = self._world, self._network.token
        message = decode(self._message_data, Message)
        if world.is_tracing:
            world.trace(f"{self._source} > {self._target} {format_value(message)} {format_value(self._payload)}")
        try:
            user = None if token is None else await server.authenticate_user(token)
            reply = await server.handle_request(Request(message, bytearray(self._payload), user))
            if reply.deferred is not None:
                reply = await self._wait_with_trailers(reply.deferred)
        except LivehistError as error:
            outcome, byte_count = type(error)(str(error)), 0
        else:
            payload, response = bytearray().join(reply.payload), reply.message
            if isinstance(response, asyncio.Future):
                response = await self._wait_with_trailers(asyncio.shield(response))
            if reply.continuation is not None:
                world.counts["view sent during its commit"] += 1
                reading = asyncio.create_task(_read_continuation(reply.continuation, payload))
                response = await self._wait_with_trailers(reading)
            outcome, byte_count = Response(decode(encode(response), Message), payload), measure_payload(payload)
            self._announce_step(message, response)
        if world.is_tracing:
            world.trace(f"{self._source} < {self._target} {type(message).__name__}: {format_value(outcome)}")
        if not asyncio.get_running_loop().is_alive or self._draw_fault("response loss"):
            self._break_connection()
        else:
            self._send_outcome(outcome, byte_count)

    async def _wait_with_trailers(self, task):
        """As in the TCP transport, the caller does not time out meanwhile, and its disconnection cancels `task`."""
        while not (await asyncio.wait([task], timeout=TRAILER_INTERVAL_SECONDS))[0]:
            if self._outcome.done() or not self._network.process.is_alive:
                task.cancel()
                raise UnavailableError("the caller has disconnected")
            self._transfer_bytes(self._target, self._source, 0, lambda: None)
        return task.result()

    def _announce_step(self, request, response):
        world, target = self._world, self._target
        if isinstance(request, DeliverPartial | DeliverPart):
            step = "batch received" if target.role == "master" else "partial received"
        elif isinstance(request, GetShard | SumShard):
            step = "shard sent" if isinstance(request, GetShard) else "shard summed"
        elif isinstance(response, ViewHeader):
            step = "view sent"
        else:
            return
        if world.random.random() < 0.5:
            world.reach_step(step, target)
        else:  # After the response has left.
            world.loop.call_soon(world.reach_step, step, target)

    def _send_outcome(self, outcome, byte_count):
        self._transfer_bytes(self._target, self._source, byte_count, lambda: resolve_future(self._outcome, outcome))
