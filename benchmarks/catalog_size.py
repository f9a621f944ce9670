"""Restart time and memory of a master whose catalog has 2 million files: `python -m benchmarks.catalog_size`.

The file records are synthetic, and the master uses SQLite.
"""

import argparse
import asyncio
import random
import tempfile
import time
from pathlib import Path

import psutil

from livehist import LocalCluster
from livehist.catalog.catalog import Catalog
from livehist.model.files import FileRecord
from livehist.storage.blobs import DirectoryBlobStore
from livehist.storage.election import Election
from livehist.storage.replication import ReplicatedBlobStore
from livehist.storage.sqlite import SqliteStore

RESTART_COUNT = 3


def build_files(dataset_index, file_count):
    rng = random.Random(dataset_index)
    return [
        FileRecord(
            f"store/mc/campaign/sample_{dataset_index:05}/NANOAODSIM/{index:06}_{rng.randbytes(16).hex()}.root",
            "Events",
            2 << 30,
            40_000,
            rng.randbytes(16),
            tuple(range(0, 40_001, 4_000)),
            (f"disk{rng.randrange(600)}",),
            (rng.randbytes(24),),
        )
        for index in range(file_count)
    ]


async def fill_catalog(master, dataset_count, file_count):
    directory = Path(master.state_directory)
    metadata = SqliteStore(directory / "metadata.sqlite")
    store = await Election(metadata, master.name, master.name, is_sole_master=True).acquire()
    blobs = ReplicatedBlobStore(DirectoryBlobStore(directory / "blobs"), None, master.name, [master.name], store.term)
    catalog = Catalog(store, blobs, network=None, get_sites=dict)
    for index in range(dataset_count):
        await catalog.add_dataset(f"sample{index}", "admin", build_files(index, file_count))
    await metadata.close()


def get_resident_megabytes(node):
    return psutil.Process(node.pid).memory_info().rss // 10**6


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--datasets", type=int, default=100)
    parser.add_argument("--files", type=int, default=20_000, help="files per data set")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, LocalCluster({"cern": directory}, workers_per_site=1) as cluster:
        client = cluster.connect()
        [master] = [node for node in cluster.nodes if node.role == "master"]
        cluster.kill_node(master.name)
        asyncio.run(fill_catalog(master, arguments.datasets, arguments.files))
        for _ in range(RESTART_COUNT):
            started_at = time.monotonic()
            master = cluster.restart_node(master.name)
            assert sum(info.file_count for info in client.list_datasets()) == arguments.datasets * arguments.files
            print(
                f"restart to first answer: {time.monotonic() - started_at:.2f} s, {get_resident_megabytes(master)} MB"
            )
        for index in range(arguments.datasets):
            assert client.list_files(f"sample{index}") == build_files(index, arguments.files)
        print(f"after reading every manifest: {get_resident_megabytes(master)} MB")


if __name__ == "__main__":
    main()
