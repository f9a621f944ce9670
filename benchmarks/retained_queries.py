"""The leader's start and memory with many finished queries: `python -m benchmarks.retained_queries`.

One real query is copied in a sole master's database, each copy with code and result blobs of its own. Code and results
are small, so the records dominate.
"""

import argparse
import contextlib
import random
import shutil
import sqlite3
import tempfile
import time
from pathlib import Path

import livehist
from benchmarks.large_catalog import read_peak_megabytes
from benchmarks.timing import QUERY_TIMEOUT, format_times, run_query, time_call, wait_until
from livehist.model.codec import encode
from livehist.storage.metadata.record_checksum import CHECKSUM_KEY
from livehist.testing.generator import generate_dataset

COPIES_PER_START = 50_000
MAX_UNARCHIVED_KEYS = 20_000
EVENT_COUNT = 100


def get_copy_id(index):
    return f"{index:016x}"


def open_database(master):
    return contextlib.closing(sqlite3.connect(master.state_directory / "metadata.sqlite"))


def count_keys(master):
    with open_database(master) as database:
        return database.execute("SELECT count(*) FROM entries").fetchone()[0]


def read_entries(master, query_id):
    with open_database(master) as database:
        return [row for row in database.execute("SELECT key, value FROM entries") if query_id.encode() in row[0]]


def copy_query(master, info, entries, indexes):
    blob_paths = list(master.state_directory.glob(f"blobs/{info.id}.*"))
    with open_database(master) as database, database:
        database.execute("DELETE FROM entries WHERE key = ?", [CHECKSUM_KEY.encode()])
        for index in indexes:
            ids = info.id.encode(), get_copy_id(index).encode()
            times = encode(info.submitted_at), encode(time.time())
            rows = [(key.replace(*ids), value.replace(*ids).replace(*times)) for key, value in entries]
            database.executemany("INSERT INTO entries VALUES (?, ?)", rows)
            for path in blob_paths:
                shutil.copyfile(path, path.with_name(path.name.replace(info.id, get_copy_id(index))))


def count_events(events):
    return len(events)


def check_count(event_count):
    if event_count != EVENT_COUNT:
        raise AssertionError(f"the result is {event_count}, expected {EVENT_COUNT}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--queries", type=int, default=200_000)
    query_count = parser.parse_args().queries
    with tempfile.TemporaryDirectory() as directory, livehist.LocalCluster({"cern": directory}, 1) as cluster:
        generate_dataset({"cern": Path(directory)}, "dy", file_count=1, event_count=EVENT_COUNT)
        client, master = cluster.connect(), next(node for node in cluster.nodes if node.role == "master")
        client.register_dataset("dy", "dy/*.root")
        info = run_query(client, count_events, "dy")[0].info
        entries = read_entries(master, info.id)
        for start in range(0, query_count, COPIES_PER_START):
            cluster.kill_node(master.name)
            copy_query(master, info, entries, range(query_count)[start : start + COPIES_PER_START])
            cluster.restart_node(master.name)
            wait_until(lambda: count_keys(master) < MAX_UNARCHIVED_KEYS, QUERY_TIMEOUT)
        start_times = []
        for _ in range(3):
            master = cluster.restart_node(master.name)
            start_times.append(time_call(client.get_cluster_status)[0])
        print(f"from listening to the first answer: {format_times(start_times)}")
        query_times, read_times, deadline = [], [], time.monotonic() + 60
        while time.monotonic() < deadline:
            seconds, (_, event_count) = time_call(run_query, client, count_events, "dy")
            check_count(event_count)
            query_times.append(seconds)
        print(f"{len(query_times)} one-file queries: {format_times(query_times)}")
        for query_id in map(get_copy_id, random.Random(1).sample(range(query_count), 20)):
            seconds, event_count = time_call(lambda key: client.get_query(key).result().outputs, query_id)
            check_count(event_count)
            read_times.append(seconds)
        print(f"result of an old query: {format_times(read_times)}")
        print(f"peak resident memory of the master: {read_peak_megabytes(master)} MB")


if __name__ == "__main__":
    main()
