import asyncio
import contextlib
import functools
import random
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import uvloop

from livehist import errors
from livehist.deploy.certificates import CertificateAuthority
from livehist.errors import AuthenticationError, InvalidRequestError, LivehistError, ProtocolError, UnavailableError
from livehist.model import codec
from livehist.model.client_messages import VerifyDataset as Command
from livehist.transport import caller, frames, listener, sender
from livehist.transport.addresses import split_address
from livehist.transport.blocking import BlockingCaller
from livehist.transport.credentials import Credentials, TlsFiles, load_node_credentials, load_user_credentials
from livehist.transport.frames import Bulk, Envelope, Hello, OneWay, Stripe, encode_frame
from livehist.transport.interface import Reply
from livehist.transport.links import WorkerLinks
from livehist.transport.pool import ConnectionPool
from livehist.transport.tcp import TcpNetwork

SECRET = "0123456789abcdef"
TIMEOUT = 30
ECHO = codec.encode(Command("echo"))

with_and_without_tls = pytest.mark.parametrize("use_tls", [False, True])


def run_on_event_loop(test):
    @functools.wraps(test)
    def run_test(**fixtures):
        uvloop.run(test(**fixtures))

    return run_test


async def wait_until(condition):
    async with asyncio.timeout(TIMEOUT):
        while not condition():
            await asyncio.sleep(0.005)


def issue_credentials(directory, host="127.0.0.1"):
    files = TlsFiles(*(str(directory / name) for name in ("ca.pem", "node.pem", "node.key")))
    CertificateAuthority(directory / "authority.pem").issue_certificate("node", [host], directory, files)
    return load_node_credentials(files)


class EchoServer:
    def __init__(self, directory=None, use_tls=False):
        self.credentials = issue_credentials(directory) if use_tls else Credentials(cluster_secret=SECRET)
        self.ca_file = directory / "ca.pem" if use_tls else None
        self.messages, self.requests = [], []
        self.user_by_token = {"valid-token": "alice"}
        self.is_released = asyncio.Event()
        self.address = "127.0.0.1:0"
        self.peer = TcpNetwork(self.credentials)

    async def __aenter__(self):
        await self.start_listening()
        return self

    async def __aexit__(self, *_):
        await self.peer.close()
        await self.network.close()

    async def start_listening(self):
        self.network = TcpNetwork(self.credentials)
        self.address = await self.network.listen(self.address, self)

    def call_as_node(self, command, payload=(), timeout=TIMEOUT):
        return self.peer.call(self.address, Command(command), payload, timeout=timeout)

    def call_as_user(self, client, command, payload=()):
        return asyncio.to_thread(client.call, self.address, Command(command), payload, timeout=TIMEOUT)

    async def exchange_bytes(self, data):
        """Send `data` on a new connection, and return the frames that arrive until the server closes it."""
        reader, writer = await asyncio.open_connection(*split_address(self.address))
        writer.write(data)
        answers = []
        with contextlib.closing(writer), contextlib.suppress(asyncio.IncompleteReadError):
            while True:
                size = frames.decode_prefix(await reader.readexactly(frames.PREFIX.size), frames.MAX_FRAME_BYTES)
                answers.append(frames.decode_body(await reader.readexactly(size)))
        return answers

    def handle_message(self, message):
        if message.name == "raise":
            raise KeyError("one-way handler")
        self.messages.append(message.name)

    async def handle_request(self, request):
        self.requests.append(request)
        command = request.message.name
        if command == "block":
            await self.is_released.wait()
        if command.endswith("Error"):
            raise getattr(errors, command, KeyError)("details")
        return Reply(Command(str(request.user)), [request.payload])

    async def authenticate_user(self, token):
        if token not in self.user_by_token:
            raise AuthenticationError("unknown token")
        return self.user_by_token[token]


def generate_payload(sizes):
    generator = random.Random(1)
    return [convert(generator.randbytes(size)) for size in sizes for convert in (bytes, bytearray, memoryview)]


@with_and_without_tls
@run_on_event_loop
async def test_payloads_arrive_intact_writable_and_aligned(tmp_path, use_tls):
    async with EchoServer(tmp_path, use_tls) as server:
        for sizes in ([], [0], [5], [43_690], [43_691], [3, 0, 2_500_001, 7], [999] * 700, [1 << 20], [1]):
            payload = generate_payload(sizes)
            expected = b"".join(payload)
            response = await server.call_as_node("echo", payload)
            assert response.message == Command("None")
            assert b"".join(payload) == expected
            for received in (response.payload, server.requests[-1].payload):
                array = np.frombuffer(received, np.uint8)
                assert array.tobytes() == expected
                assert array.flags.writeable
                assert not expected or array.ctypes.data % 8 == 0


@run_on_event_loop
async def test_peer_with_an_unverified_token_has_the_limits_of_an_unauthenticated_one(tmp_path, monkeypatch):
    monkeypatch.setattr("livehist.transport.listener.MAX_CONNECTIONS_PER_USER", 0)
    monkeypatch.setattr("livehist.transport.listener.HANDSHAKE_TIMEOUT_SECONDS", 2.0)
    hello = frames.encode_frame(frames.Hello("unverified", None))
    request = frames.Envelope(codec.encode(Command("echo")), bytearray())
    bulk = frames.encode_frame(frames.Envelope(request.message, bytearray(), frames.Bulk([1 << 20], None)))
    async with EchoServer(tmp_path, False) as server:
        server.user_by_token["unverified"] = ""
        answers = await server.exchange_bytes(hello + frames.encode_frame(request))  # It is closed once it is idle.
        assert list(map(type, answers)) == [frames.Accepted, frames.Envelope]
        for data in (frames.PREFIX.pack(frames.MAGIC, frames.PROTOCOL_VERSION, frames.MAX_HELLO_BYTES + 1), bulk):
            assert (await server.exchange_bytes(hello + data))[-1].error_type == "NotLeaderError"
        assert len(server.requests) == 1


@with_and_without_tls
@run_on_event_loop
async def test_striped_payload_reaches_the_handler_once(tmp_path, use_tls, monkeypatch):
    monkeypatch.setattr(caller, "MIN_STRIPING_ROUND_TRIP_SECONDS", 0)
    payloads = [generate_payload([17, size, 5]) for size in (1_500_000, 3_000_001, 4_000_003)]
    async with EchoServer(tmp_path, use_tls) as server:
        with pytest.raises(errors.NotFoundError):
            await server.call_as_node("NotFoundError", payloads[1])
        responses = await asyncio.gather(*(server.call_as_node("echo", payload) for payload in payloads))
        assert [bytes(response.payload) for response in responses] == [b"".join(payload) for payload in payloads]
        assert len(server.requests) == 4


@with_and_without_tls
@run_on_event_loop
async def test_one_way_messages_keep_their_order(tmp_path, use_tls):
    expected = [*map(str, range(1000)), "x" * 5_000_000, "last"]
    async with EchoServer(tmp_path, use_tls) as server:
        for _ in ("while connecting", "connected"):
            server.messages.clear()
            for text in ["raise", *expected]:
                server.peer.send(server.address, Command(text))
            await wait_until(lambda: len(server.messages) == len(expected))
            assert server.messages == expected


@run_on_event_loop
async def test_one_way_messages_are_dropped_while_the_buffer_is_full(monkeypatch):
    monkeypatch.setattr(sender, "MAX_BUFFERED_BYTES_PER_PEER", 1 << 20)
    async with EchoServer() as server:
        for marker in ("while connecting", "connected"):
            for _ in range(200):
                server.peer.send(server.address, Command("x" * 500_000))
            while marker not in server.messages:
                server.peer.send(server.address, Command(marker))
                await asyncio.sleep(0.01)
        assert 6 <= server.messages.count("x" * 500_000) < 150


@with_and_without_tls
@run_on_event_loop
async def test_peer_reconnects_after_a_server_restart(tmp_path, use_tls):
    async with EchoServer(tmp_path, use_tls) as server:
        server.peer.send(server.address, Command("before"))
        blocked_call = asyncio.create_task(server.call_as_node("block"))
        await wait_until(lambda: server.messages and server.requests)
        await server.network.close()
        with pytest.raises(UnavailableError):
            await blocked_call
        with pytest.raises(UnavailableError, match="cannot connect"):
            await server.call_as_node("echo")
        await server.start_listening()
        server.peer.send(server.address, Command("after"))
        assert (await server.call_as_node("echo", [b"again"])).payload == b"again"
        await wait_until(lambda: server.messages == ["before", "after"])


@run_on_event_loop
async def test_handler_errors_reach_the_caller(caplog):
    async with EchoServer() as server:
        for name in ("NotFoundError", "NotLeaderError", "ReadError", "ProtocolError", "AuthenticationError"):
            with pytest.raises(LivehistError, match=r"^details$") as raised:
                await server.call_as_node(name)
            assert raised.type is getattr(errors, name)
        with pytest.raises(LivehistError, match=r"internal error \(KeyError\)"):
            await server.call_as_node("UnexpectedError")
        assert "KeyError: 'details'" in caplog.text


@run_on_event_loop
async def test_late_response_is_not_given_to_the_next_call():
    async with EchoServer() as server:
        with pytest.raises(UnavailableError):
            await server.call_as_node("block", [b"timed out"], timeout=0.2)
        cancelled_call = asyncio.create_task(server.call_as_node("block", [b"cancelled"]))
        await wait_until(lambda: any(request.payload == b"cancelled" for request in server.requests))
        cancelled_call.cancel()
        server.is_released.set()
        for _ in range(3):
            assert (await server.call_as_node("echo", [b"current"])).payload == b"current"


@pytest.mark.parametrize("is_cancelled", [False, True])
@run_on_event_loop
async def test_payload_to_a_stalled_peer_ends_and_closes_its_connection(is_cancelled):
    loop, network, size = asyncio.get_running_loop(), TcpNetwork(Credentials(cluster_secret=SECRET)), 100_000_000
    with socket.create_server(("127.0.0.1", 0)) as server_socket:
        server_socket.setblocking(False)
        address, timeout = f"127.0.0.1:{server_socket.getsockname()[1]}", 600 if is_cancelled else 1
        call = asyncio.create_task(network.call(address, Command("echo"), [bytes(size)], timeout=timeout))
        with (await loop.sock_accept(server_socket))[0] as connection:
            await loop.sock_recv(connection, 4096)
            await loop.sock_sendall(connection, encode_frame(frames.Accepted()))
            received_count = 0
            while received_count < 100_000:
                received_count += len(await loop.sock_recv(connection, 4096))
            if is_cancelled:
                call.cancel()
            with pytest.raises(asyncio.CancelledError if is_cancelled else UnavailableError):
                await call
            while data := await loop.sock_recv(connection, 1 << 20):
                received_count += len(data)
    assert received_count < size
    await network.close()


@with_and_without_tls
@run_on_event_loop
async def test_token_is_checked_on_every_request(tmp_path, use_tls):
    async with EchoServer(tmp_path, use_tls) as server:
        with contextlib.closing(BlockingCaller("valid-token", server.ca_file)) as client:
            assert (await server.call_as_user(client, "echo")).message == Command("alice")
            server.user_by_token.clear()
            for _ in ("open connection", "new connection"):
                with pytest.raises(AuthenticationError, match="unknown token"):
                    await server.call_as_user(client, "echo")
        assert len(server.requests) == 1


@run_on_event_loop
async def test_connections_are_limited_per_user(monkeypatch):
    monkeypatch.setattr(listener, "MAX_CONNECTIONS_PER_USER", 2)
    async with EchoServer() as server:
        server.user_by_token["other-token"] = "bob"
        with contextlib.ExitStack() as stack:
            tokens = ["other-token", *["valid-token"] * 3]
            other, first, second, third = (
                stack.enter_context(contextlib.closing(BlockingCaller(token, None))) for token in tokens
            )
            for client in (first, second):
                await server.call_as_user(client, "echo")
            with pytest.raises(UnavailableError, match="'alice' already has 2 connections"):
                await server.call_as_user(third, "echo")
            assert (await server.call_as_user(other, "echo")).message == Command("bob")
            await server.call_as_node("echo")
            await asyncio.to_thread(first.close)
            await wait_until(lambda: len(server.network._listeners[0]._streams_by_user["alice"]) == 1)
            assert (await server.call_as_user(third, "echo")).message == Command("alice")


@run_on_event_loop
async def test_long_polls_do_not_block_other_calls(tmp_path):
    async with EchoServer(tmp_path, use_tls=True) as server:
        client = BlockingCaller("valid-token", server.ca_file)
        payloads = [str(index).encode() for index in range(320)]
        with ThreadPoolExecutor(len(payloads)) as threads, contextlib.closing(client):
            poll = functools.partial(client.call, server.address, Command("block"), timeout=TIMEOUT)
            polls = [asyncio.wrap_future(threads.submit(poll, [payload])) for payload in payloads]
            await wait_until(lambda: len(server.requests) == len(payloads))
            assert (await server.call_as_user(client, "echo", [bytes(300_000)])).payload == bytes(300_000)
            server.is_released.set()
            assert [response.payload for response in await asyncio.gather(*polls)] == payloads


@run_on_event_loop
async def test_closing_a_blocking_caller_ends_its_calls_and_thread():
    async with EchoServer() as server:
        previous_threads = set(threading.enumerate())
        client = BlockingCaller("valid-token")
        (thread,) = set(threading.enumerate()) - previous_threads
        blocked_call = asyncio.create_task(server.call_as_user(client, "block"))
        await wait_until(lambda: server.requests)
        client.close()
        client.close()
        for call in (blocked_call, server.call_as_user(client, "echo")):
            with pytest.raises(LivehistError, match="closed"):
                await call
        assert not thread.is_alive()


@with_and_without_tls
@run_on_event_loop
async def test_node_without_valid_credentials_is_refused(tmp_path, use_tls):
    async with EchoServer(tmp_path, use_tls) as server:
        foreign = issue_credentials(tmp_path / "foreign")
        candidates = [Credentials(), Credentials(cluster_secret="wrong"), foreign]
        if use_tls:
            foreign.client_context.load_verify_locations(server.ca_file)
            anonymous_context = load_user_credentials("", server.ca_file).client_context
            candidates.append(Credentials(cluster_secret=SECRET, client_context=anonymous_context))
        for credentials in candidates:
            with pytest.raises(UnavailableError, match="cannot connect"):
                await TcpNetwork(credentials).call(server.address, Command("echo"), timeout=TIMEOUT)
        assert not server.requests


@run_on_event_loop
async def test_client_verifies_the_server(tmp_path):
    issue_credentials(tmp_path / "foreign")
    misnamed_server = EchoServer(tmp_path, use_tls=True)
    misnamed_server.credentials = issue_credentials(tmp_path, host="127.0.0.2")
    async with EchoServer(tmp_path, use_tls=True) as tls_server, EchoServer() as plain_server, misnamed_server:
        for server, ca_file, expected_text in (
            (tls_server, tmp_path / "foreign" / "ca.pem", "certificate"),
            (misnamed_server, tls_server.ca_file, "mismatch"),
            (tls_server, None, "only one side uses TLS"),
            (plain_server, tls_server.ca_file, "only one side uses TLS"),
        ):
            with pytest.raises(AuthenticationError, match=expected_text):
                await server.call_as_user(BlockingCaller("valid-token", ca_file), "echo")
            assert not server.requests


@run_on_event_loop
async def test_other_addresses_than_loopback_require_tls(monkeypatch):
    async with EchoServer() as server:
        for module in ("listener", "pool"):
            monkeypatch.setattr(f"livehist.transport.{module}.is_loopback", lambda host: False)
        with pytest.raises(InvalidRequestError, match="requires TLS"):
            await server.peer.listen("127.0.0.1:0", server)
        with pytest.raises(AuthenticationError, match="requires TLS"):
            await server.call_as_user(BlockingCaller("valid-token"), "echo")


NODE_HELLO, USER_HELLO = encode_frame(Hello(None, SECRET)), encode_frame(Hello("valid-token", None))
REFUSED_INPUTS = {
    "does not use the livehist protocol": b"GET / HTTP/1.1\r\n\r\n",
    "protocol version 1": frames.PREFIX.pack(frames.MAGIC, 1, 0),
    "limit of 4096 bytes": frames.PREFIX.pack(frames.MAGIC, frames.PROTOCOL_VERSION, 4097),
    "expected Hello": encode_frame(Envelope(ECHO, bytearray())),
    "frame of 4294967295 bytes": NODE_HELLO + frames.PREFIX.pack(frames.MAGIC, frames.PROTOCOL_VERSION, 2**32 - 1),
    "malformed frame": NODE_HELLO + encode_frame(Envelope(ECHO, bytearray(), Bulk([1 << 40], None))),
    "exceeds its payload": NODE_HELLO + encode_frame(Envelope(ECHO, bytearray(), Bulk([8], None), Stripe(b"a", 4, 8))),
    "OneWay frame is not permitted": USER_HELLO + encode_frame(OneWay(ECHO)),
    "limit of 1073741824 bytes": USER_HELLO + encode_frame(Envelope(ECHO, bytearray(), Bulk([1 << 20] * 1025, None))),
}


@pytest.mark.parametrize("expected_text", REFUSED_INPUTS)
@run_on_event_loop
async def test_invalid_input_is_refused(expected_text):
    async with EchoServer() as server:
        assert expected_text in (await server.exchange_bytes(REFUSED_INPUTS[expected_text]))[-1].text
        assert not server.requests and not server.messages
        assert (await server.call_as_node("echo", [b"next"])).payload == b"next"


@run_on_event_loop
async def test_unauthenticated_connections_are_limited_in_number_and_time(monkeypatch):
    monkeypatch.setattr(listener, "MAX_UNAUTHENTICATED_CONNECTIONS", 3)
    async with EchoServer() as server:
        silent_peers = [asyncio.create_task(server.exchange_bytes(b"L")) for _ in range(10)]
        await wait_until(lambda: sum(peer.done() for peer in silent_peers) == 7)
        assert (await server.call_as_node("echo", [b"admitted"])).payload == b"admitted"
        monkeypatch.setattr(listener, "HANDSHAKE_TIMEOUT_SECONDS", 0.05)
        assert await server.exchange_bytes(b"") == []
    await asyncio.gather(*silent_peers, return_exceptions=True)


@run_on_event_loop
async def test_server_survives_mutated_sessions(caplog):
    generator = random.Random(1)
    requests = [Envelope(ECHO, bytearray(b"inline")), Envelope(ECHO, bytearray(), Bulk([9], None), Stripe(b"a", 0, 9))]
    session = NODE_HELLO + b"".join(map(encode_frame, requests)) + bytes(9)
    async with EchoServer() as server:
        for _ in range(10):
            exchanges = []
            for _ in range(100):
                mutated = bytearray(session)
                mutated[generator.randrange(len(mutated))] = generator.randrange(256)
                exchanges.append(asyncio.wait_for(server.exchange_bytes(mutated), 0.15))
            outcomes = await asyncio.gather(*exchanges, return_exceptions=True)
            assert not any(isinstance(outcome, ProtocolError) for outcome in outcomes)
        assert (await server.call_as_node("echo", [b"alive"])).payload == b"alive"
    assert "unexpected exception" not in caplog.text


@run_on_event_loop
async def test_one_connection_per_address_outlasts_the_idle_timeout():
    async with EchoServer() as server:
        with contextlib.closing(ConnectionPool(server.credentials, WorkerLinks(), idle_timeout=0.01)) as pool:
            connections = [await pool.acquire(server.address, TIMEOUT) for _ in range(2)]
            for connection in connections:
                pool.release(server.address, connection)
            await asyncio.sleep(0.05)
            [remaining] = [connection for connection in connections if connection.stream.is_open]
            assert await pool.acquire(server.address, TIMEOUT) is remaining
            pool.release(server.address, remaining)
        assert not remaining.stream.is_open


@with_and_without_tls
@pytest.mark.parametrize(("size", "min_striping_seconds"), [(10, 1), (9 << 20, 1), (9 << 20, 0)])
@run_on_event_loop
async def test_payload_reaches_the_handler_only_with_its_pending_message(
    tmp_path, monkeypatch, use_tls, size, min_striping_seconds
):
    monkeypatch.setattr(caller, "MIN_STRIPING_ROUND_TRIP_SECONDS", min_striping_seconds)
    payload = random.Random(0).randbytes(size)
    async with EchoServer(tmp_path, use_tls) as server:
        messages = [asyncio.Future(), asyncio.Future()]
        calls = [
            asyncio.create_task(server.peer.call(server.address, message, [payload], timeout=TIMEOUT))
            for message in messages
        ]
        await asyncio.sleep(0.3)
        assert not server.requests
        calls[0].cancel()
        messages[1].set_result(Command("echo"))
        assert (await calls[1]).payload == payload
        assert len(server.requests) == 1


@with_and_without_tls
@run_on_event_loop
async def test_pending_message_of_a_reply_does_not_time_out(tmp_path, monkeypatch, use_tls):
    monkeypatch.setattr("livehist.transport.connection.TRAILER_INTERVAL_SECONDS", 0.05)

    async def reply_late(request):
        asyncio.get_running_loop().call_later(1.5, (message := asyncio.Future()).set_result, Command("late"))
        return Reply(message, [request.payload])

    async with EchoServer(tmp_path, use_tls) as server:
        await server.call_as_node("echo", [bytes(1 << 20)])
        server.handle_request = reply_late
        assert await server.call_as_node("echo", [bytes(1 << 20)], timeout=1) == (Command("late"), bytes(1 << 20), ())


@with_and_without_tls
@run_on_event_loop
async def test_payloads_of_a_continuation_arrive_in_order_despite_pauses(tmp_path, monkeypatch, use_tls):
    monkeypatch.setattr("livehist.transport.connection.TRAILER_INTERVAL_SECONDS", 0.05)

    async def iter_items():
        yield [bytes(1 << 20), b"large"]
        await asyncio.sleep(1.5)
        yield []
        yield [b"small"]
        yield Command("last")

    async def reply_in_parts(request):
        return Reply(payload=[b"first"], continuation=iter_items())

    async with EchoServer(tmp_path, use_tls) as server:
        await server.call_as_node("echo")
        server.handle_request = reply_in_parts
        expected = Command("last"), b"first", (bytes(1 << 20) + b"large", b"", b"small")
        assert await server.call_as_node("echo", timeout=1) == expected
