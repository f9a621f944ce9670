"""Archives a skim, a friend and a stopped skim. Run it with the release that is to store them.

Usage: python -m tests.compatibility.create_derived_archive tests/compatibility/derived-0b0f531.tar.xz
"""

import os
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import livehist
from tests.compatibility.create_archive import remove_owner, write_event_files

ARCHIVED_PATTERNS = ["data", "state/config/addresses.toml", "state/masters", "state/*/*/derived"]


def store_state():
    def write_slow_skim(events):
        time.sleep(0.2)
        return livehist.Snapshot({"x": events.x}, "stopped")

    with livehist.LocalCluster({"cern": "data"}, 1, 1, "state") as cluster, cluster.connect("user_a") as client:
        client.register_dataset("dy", "dy/*.root")
        client.submit(lambda events: livehist.Snapshot({"x": events.x}, "skim"), "dy").result()
        client.submit(lambda events: livehist.Friend({"doubled": 2 * events.x}, "friend"), "dy").result()
        query = client.submit(write_slow_skim, "dy", chunk_size=10, view_interval=0.1)
        next(query.iter_views())
        query.stop()


def create_archive(archive_path):
    with tempfile.TemporaryDirectory() as directory, tarfile.open(archive_path, "x:xz") as archive:
        os.chdir(directory)
        write_event_files()
        store_state()
        for pattern in ARCHIVED_PATTERNS:
            for path in Path().glob(pattern):
                archive.add(path, filter=remove_owner)


if __name__ == "__main__":
    create_archive(Path(sys.argv[1]).absolute())
