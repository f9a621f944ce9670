"""Latency and throughput of the transport over TLS, between processes on one machine.

python -m benchmarks.transport                                    # loopback
unshare --map-root-user --net python -m benchmarks.transport wan  # kernel TCP over 40 ms and 1 Gbit/s
"""

import asyncio
import multiprocessing
import os
import random
import statistics
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import uvloop
import xxhash

from benchmarks.packet_link import REMOTE_HOST, start_packet_link
from livehist.deploy.certificates import CertificateAuthority
from livehist.model.node_messages import GetArtifacts
from livehist.transport import caller
from livehist.transport.credentials import TlsFiles, load_node_credentials
from livehist.transport.interface import Reply
from livehist.transport.tcp import TcpNetwork

PAYLOAD = random.Random(1).randbytes(24_000_000)
PAYLOAD_MESSAGE = GetArtifacts([xxhash.xxh3_64_hexdigest(PAYLOAD)])
SMALL_MESSAGE = GetArtifacts(["x" * 300])
SENDER_COUNT, PAYLOADS_PER_SENDER = 16, 7
SENDER_CORE_COUNT, RECEIVER_CORE_COUNT = 4, 8
REPEAT_COUNT = 3
TIMEOUT = 60


class Receiver:
    message_count = 0

    def handle_message(self, message):
        self.message_count += 1

    async def handle_request(self, request):
        if request.payload:
            assert await asyncio.to_thread(xxhash.xxh3_64_hexdigest, request.payload) == request.message.digests[0]
        return Reply()


def run_sender(send, files, address):
    async def send_and_close():
        network = TcpNetwork(load_node_credentials(files))
        try:
            return await send(network, address)
        finally:
            await network.close()

    return uvloop.run(send_and_close())


async def time_call(network, address, message, payload=()):
    start_time = time.perf_counter()
    await network.call(address, message, payload, timeout=TIMEOUT)
    return time.perf_counter() - start_time


async def send_small_calls(network, address):
    return [await time_call(network, address, SMALL_MESSAGE) for _ in range(5000)]


async def send_messages(network, address):
    for _ in range(2000):
        for _ in range(5):
            network.send(address, SMALL_MESSAGE)
        await asyncio.sleep(0.001)


async def send_payloads(network, address):
    for _ in range(PAYLOADS_PER_SENDER):
        await time_call(network, address, PAYLOAD_MESSAGE, [PAYLOAD])


async def measure_fan_in(start_sender):
    start_time, lags = time.perf_counter(), []
    transfers = asyncio.gather(*(start_sender(send_payloads) for _ in range(SENDER_COUNT)))
    while not transfers.done():
        sleep_time = time.perf_counter()
        await asyncio.sleep(0.001)
        lags.append(time.perf_counter() - sleep_time - 0.001)
    await transfers
    rate = SENDER_COUNT * PAYLOADS_PER_SENDER * len(PAYLOAD) / (time.perf_counter() - start_time)
    print(f"fan-in: {rate / 1e9:.2f} GB/s; event loop lag {format_quantiles(lags)}")


def format_quantiles(seconds):
    return (
        f"median {statistics.median(seconds) * 1e3:.3f} ms, p99 {statistics.quantiles(seconds, n=100)[-1] * 1e3:.3f} ms"
    )


async def measure_loopback(files, senders):
    receiver, network = Receiver(), TcpNetwork(load_node_credentials(files))
    address = await network.listen("127.0.0.1:0", receiver)

    def start_sender(send):
        return asyncio.wrap_future(senders.submit(run_sender, send, files, address))

    for _ in range(REPEAT_COUNT):
        print(f"small call: {format_quantiles(await start_sender(send_small_calls))}")
        receiver.message_count, cpu_time = 0, time.process_time()
        await start_sender(send_messages)
        cpu_seconds = time.process_time() - cpu_time
        print(
            f"one-way: {cpu_seconds / receiver.message_count * 1e6:.1f} us of CPU for each of {receiver.message_count}"
        )
        await measure_fan_in(start_sender)
    await network.close()


async def measure_reconnection(network, address, receiver, is_partitioned, partition_seconds):
    async def send_heartbeat():
        network.send(address, SMALL_MESSAGE)
        await asyncio.sleep(0.02)

    for _ in range(25):
        await send_heartbeat()
    is_partitioned.value, end_time = True, time.perf_counter() + partition_seconds
    while time.perf_counter() < end_time:
        await send_heartbeat()
    is_partitioned.value, receiver.message_count = False, 0
    while not receiver.message_count:
        await send_heartbeat()
    print(f"first message after a partition of {partition_seconds} s: {time.perf_counter() - end_time:.2f} s")


async def measure_wan(files, is_partitioned):
    receiver, credentials = Receiver(), load_node_credentials(files)
    server = TcpNetwork(credentials)
    address = (await server.listen("0.0.0.0:0", receiver)).replace("0.0.0.0", REMOTE_HOST)
    for stripe_count in [1, 2, 4, 8] * REPEAT_COUNT:
        caller.MAX_STRIPE_COUNT, network, rates = stripe_count, TcpNetwork(credentials), []
        for _ in range(4):
            rates.append(round(len(PAYLOAD) / await time_call(network, address, PAYLOAD_MESSAGE, [PAYLOAD]) / 1e6))
            await asyncio.sleep(1)
        print(f"{stripe_count} stripes: {rates[0]} MB/s on new connections, then {rates[1:]} after 1 s idle")
        await network.close()
    for partition_seconds in (1.5, 3.5, 8, 15, 30):
        await measure_reconnection(server, address, receiver, is_partitioned, partition_seconds)
    await server.close()


def main():
    sys.setswitchinterval(0.001)  # As in a daemon.
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        files = TlsFiles(*(str(directory / name) for name in ("ca.pem", "node.pem", "node.key")))
        authority = CertificateAuthority(directory / "authority.pem")
        authority.issue_certificate("node", ["127.0.0.1", REMOTE_HOST], directory, files)
        if sys.argv[1:] == ["wan"]:
            uvloop.run(measure_wan(files, start_packet_link(round_trip_seconds=0.040, bytes_per_second=125e6)))
            return
        with ProcessPoolExecutor(SENDER_COUNT, multiprocessing.get_context("fork")) as senders:
            os.sched_setaffinity(0, cores[:SENDER_CORE_COUNT])
            senders.submit(int).result()  # Forks every sender before this process starts an event loop.
            os.sched_setaffinity(0, cores[-RECEIVER_CORE_COUNT:])
            uvloop.run(measure_loopback(files, senders))


if __name__ == "__main__":
    main()
