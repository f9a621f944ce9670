"""Slot time per chunk on two one-core workers that read their own files, or each other's over TLS on loopback.

python -m benchmarks.remote_read [DATA_DIRECTORY]
"""

import asyncio
import contextlib
import multiprocessing
import os
import secrets
import statistics
import sys
import tempfile
from pathlib import Path

import uvloop
from msgspec.structs import replace

from benchmarks.datasets import DEFAULT_DATA_DIRECTORY, prepare_dataset
from benchmarks.single_worker import build_job, start_pool
from examples import adl_awkward
from livehist.deploy.allocator import configure_allocator
from livehist.deploy.certificates import CertificateAuthority
from livehist.events.files import describe_file
from livehist.file_service.service import FileService
from livehist.model.chunks import ChunkPlan
from livehist.model.files import StorageRoot
from livehist.transport.credentials import TlsFiles, load_node_credentials
from livehist.transport.tcp import TcpNetwork

FILE_COUNT = 49
REPEAT_COUNT = 5


async def time_job(pool, job, chunks, packet_size, servers):
    """Return the mean slot and read milliseconds of all chunks but the first, which starts the executor."""
    packets = [chunks[:1], *(chunks[start : start + packet_size] for start in range(1, len(chunks), packet_size))]
    results = [await pool.execute_run(job, packet, servers) for packet in packets][1:]
    scale = 1e3 / (len(chunks) - 1)
    return (
        scale * sum(result.usage.slot_seconds for result in results),
        scale * sum(result.usage.read_seconds for result in results),
        sum(result.partial.outputs.to_user()["met"] for result in results),
    )


async def run_worker(index, directory, root, files, tls_files, peer):
    async def exchange(value):
        peer.send(value)
        return await asyncio.to_thread(peer.recv)

    network, service = TcpNetwork(load_node_credentials(tls_files)), FileService([replace(root, name="remote")], 1)
    servers = {"remote": await exchange(await network.listen("127.0.0.1:0", service))}
    resources = contextlib.AsyncExitStack()
    pool = await resources.enter_async_context(start_pool(directory / str(index), [root], network))
    times, expected = {}, None
    for _ in range(REPEAT_COUNT):
        for case in (("local", 1), ("remote", 1), ("local", 4), ("remote", 4)):
            await exchange(None)
            # Another revision gives the files other cache keys.
            job, revision = build_job(adl_awkward.process_q5), secrets.token_bytes(24)
            records = [replace(file, replicas=case[:1], revisions=(*file.revisions, revision)) for file in files]
            chunks = ChunkPlan({"data": records}).chunks
            *milliseconds, histogram = await time_job(pool, job, chunks, case[1], servers)
            assert histogram == (expected := histogram if expected is None else expected)
            times.setdefault(case, []).append(milliseconds)
    for case, rows in (await exchange(times)).items():
        if index == 0:
            slot, read = zip(*rows, *times[case], strict=True)
            print(
                f"{case[0]}, packets of {case[1]}: {statistics.median(slot):.2f} ms ({min(slot):.2f} to "
                f"{max(slot):.2f}), of which {statistics.median(read):.2f} ms wait for baskets"
            )
    await resources.aclose()
    await network.close()
    service.close()


def start_worker(index, *arguments):
    os.sched_setaffinity(0, [sorted(os.sched_getaffinity(0))[index]])
    configure_allocator()
    sys.setswitchinterval(0.001)  # As in a daemon.
    uvloop.run(run_worker(index, *arguments))


def main():
    data_directory = sys.argv[1] if sys.argv[1:] else DEFAULT_DATA_DIRECTORY
    dataset = prepare_dataset(
        data_directory, "remote", ("site",), file_count=FILE_COUNT, event_count=40_000, filler_count=26, seed=1
    )
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        root = StorageRoot("local", str(dataset.roots["site"]), str(directory / "index"))
        names = [item.file for item in dataset.ranges]
        files = [describe_file(f"{root.location}/{name}", name, "Events", root.index_directory) for name in names]
        tls_files = TlsFiles(*(str(directory / name) for name in ("ca.pem", "node.pem", "node.key")))
        CertificateAuthority(directory / "authority.pem").issue_certificate("node", ["127.0.0.1"], directory, tls_files)
        context = multiprocessing.get_context("spawn")
        workers = [
            context.Process(target=start_worker, args=(index, directory, root, files, tls_files, peer))
            for index, peer in enumerate(context.Pipe())
        ]
        for worker in workers:
            worker.start()
        for worker in workers:
            worker.join()
        sys.exit(any(worker.exitcode for worker in workers))


if __name__ == "__main__":
    main()
