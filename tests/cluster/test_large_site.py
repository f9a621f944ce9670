"""Large results on a site with enough workers for reduce-scatter rounds."""

import contextlib
import http.client
import time

import hist
import numpy as np

import livehist
from livehist.testing.generator import generate_dataset
from tests.storage_servers import reserve_port

WORKER_COUNT = 8
BIN_COUNT = 50_000
FILLED_CATEGORY_COUNT = 20
PARTIAL_BYTES = 16 * BIN_COUNT * FILLED_CATEGORY_COUNT
MAX_QUERY_COUNT = 5


def build_analysis(return_at):
    def fill_random_categories(events):
        generator = np.random.default_rng(events.metadata["entrystart"])
        histogram = hist.Hist.new.StrCat([], growth=True).Int(0, BIN_COUNT).Weight()
        for category in generator.permutation(24)[:FILLED_CATEGORY_COUNT]:
            histogram.fill(str(category), np.arange(BIN_COUNT), weight=generator.random(BIN_COUNT))
        time.sleep(max(0, return_at - time.time()))
        return {"histogram": histogram, "entry_starts": [events.metadata["entrystart"]]}

    return fill_random_categories


def read_received_bytes(port):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
        connection.request("GET", "/metrics")
        [sample] = [line for line in connection.getresponse() if line.startswith(b"livehist_received_bytes_total")]
    return float(sample.split()[-1])


def test_round_sums_histograms_whose_categories_differ_between_workers(tmp_path):
    roots = {"cern": tmp_path}
    generate_dataset(roots, "dy", file_count=1, event_count=WORKER_COUNT)
    expected = livehist.run_local(build_analysis(0), list(tmp_path.glob("dy/*.root")), chunk_size=1).outputs
    port = reserve_port()
    with livehist.LocalCluster(roots, WORKER_COUNT, node_settings={"submaster": {"metrics_port": port}}) as cluster:
        client = cluster.connect()
        client.register_dataset("dy", "dy/*.root")

        def count_received_partials():
            byte_count = read_received_bytes(port)
            query = client.submit(build_analysis(time.time() + 2), "dy", chunk_size=1, speculation=False)
            assert query.result(60).outputs == expected
            return (read_received_bytes(port) - byte_count) / PARTIAL_BYTES

        # Workers that finish far apart, as they can on a busy machine, rightly deliver directly.
        assert any(count_received_partials() < WORKER_COUNT - 1.5 for _ in range(MAX_QUERY_COUNT))
