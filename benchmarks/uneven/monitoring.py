"""The load of the cluster's nodes over the duration of a benchmark."""

import contextlib
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from msgspec.structs import asdict
from prometheus_client.parser import text_string_to_metric_families

SCRAPE_INTERVAL_SECONDS = 1.0
USAGE_INTERVAL_SECONDS = 5.0  # What `get_worker_usage` covers.


def scrape_metrics(address):
    with urllib.request.urlopen(f"http://{address}/metrics", timeout=5) as response:
        families = text_string_to_metric_families(response.read().decode())
        return {sample.name: sample.value for family in families for sample in family.samples if not sample.labels}


def _compute_mean_ms(increase, name):
    return round(1000 * increase[f"livehist_{name}_seconds_sum"] / (increase[f"livehist_{name}_seconds_count"] or 1))


@contextlib.contextmanager
def report_node_load(addresses):
    """Print the peak memory, CPU use and intake of each node while the block ran."""
    samples = {address: [] for address in addresses}
    is_done = threading.Event()

    def record_samples(address):
        while True:
            was_done = is_done.is_set()
            with contextlib.suppress(OSError):  # The benchmark may have stopped the node.
                samples[address].append({"time": time.monotonic(), **scrape_metrics(address)})
            if was_done:
                return
            is_done.wait(SCRAPE_INTERVAL_SECONDS)

    threads = [threading.Thread(target=record_samples, args=(address,)) for address in addresses]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        is_done.set()
        for thread in threads:
            thread.join()
    for address, rows in samples.items():
        if len(rows) > 1:
            increase = {name: rows[-1][name] - rows[0][name] for name in rows[0]}
            print(
                f"  {address}{' (leader)' * int(rows[-1]['livehist_is_leader'])}: "
                f"peak {max(row['process_resident_memory_bytes'] for row in rows) / 1e6:.0f} MB, "
                f"{increase['process_cpu_seconds_total'] / increase['time']:.2f} cores, "
                f"tick delay {_compute_mean_ms(increase, 'tick_delay')} ms, "
                f"commit {_compute_mean_ms(increase, 'commit')} ms, "
                f"intake {increase['livehist_received_bytes_total'] / 1e6:.0f} MB, "
                f"{rows[-1]['livehist_rejected_partials_total']:.0f} partials rejected since start"
            )


@contextlib.contextmanager
def report_worker_usage(client, seconds):
    """Print how the workers' machines spent the first `seconds` of the block."""

    def collect_usages():
        usages = []
        for _ in range(max(1, int(seconds / USAGE_INTERVAL_SECONDS))):
            time.sleep(USAGE_INTERVAL_SECONDS)
            usages += map(asdict, client.get_worker_usage().values())
        return usages

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(collect_usages)
        yield
        usages = future.result()
    weights, parts = np.array([usage.pop("seconds") for usage in usages]), []
    for name in usages[0]:
        values = np.array([usage[name] for usage in usages])
        if name.endswith("_bytes"):
            parts.append(f"{name.removesuffix('_bytes')} {values.sum() / weights.sum() / 1e6:.1f} MB/s")
        elif name != "event_count":
            parts.append(f"{name} {np.average(values, weights=weights):.0%}")
    print(f"mean worker: {', '.join(parts)}")
