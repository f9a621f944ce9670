"""The latency of a one-chunk query with and without requirements: python -m benchmarks.environments"""

import argparse
import statistics
import tempfile
import time
from pathlib import Path

import livehist
from tests.event_files import build_columns, write_ttree
from tests.package_index import write_wheel

QUERY_COUNT = 30
PAUSE_SECONDS = 0.3  # The worker replaces its spare executor, which only a query without requirements can use.


def process(events):
    try:
        from tagger import VERSION
    except ImportError:
        return {"absent"}
    return {VERSION}


def time_query(client, requirements):
    time.sleep(PAUSE_SECONDS)
    started_at = time.perf_counter()
    outputs = client.submit(process, "sample", requirements=requirements).result().outputs
    assert outputs == {"1.0" if requirements else "absent"}
    return 1e3 * (time.perf_counter() - started_at)


def run_benchmark(directory):
    (data_directory := directory / "data").mkdir()
    write_ttree(data_directory / "events.root", build_columns())
    write_wheel(directory, "tagger", "1.0")
    settings = {role: {"package_index": str(directory)} for role in ("master", "worker")}
    with livehist.LocalCluster({"a": data_directory}, workers_per_site=1, node_settings=settings) as cluster:
        client = cluster.connect()
        client.register_dataset("sample", "*.root")
        time_query(client, [])
        print(f"first query, which resolves, builds and starts: {time_query(client, ['tagger']):.0f} ms")
        print(f"another user's first query, which starts: {time_query(cluster.connect('other'), ['tagger']):.0f} ms")
        pairs = [(time_query(client, []), time_query(client, ["tagger"])) for _ in range(QUERY_COUNT)]
    for label, times in zip(("without", "with"), zip(*pairs, strict=True), strict=True):
        print(f"{label} requirements: median {statistics.median(times):.0f} ms, {min(times):.0f} to {max(times):.0f}")


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_benchmark(Path(temporary_directory))
