"""Pool workers that join a `LocalCluster` and are terminated or killed, as by a batch system."""

import contextlib
import itertools
import os
import random
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

LIFETIME_RANGE_SECONDS = (15.0, 30.0)
EXIT_TIMEOUT_SECONDS = 60.0


def _run_workers_in_turn(cluster, writer, site, seed, is_ended):
    """A departure is no fault record, so it excuses no error."""
    rng, directory = random.Random(f"{seed} {site}"), cluster.state_directory.parent / f"pool-{site}"
    log_path = cluster.execution_log_directory / f"pool-{site}.jsonl"
    command = [sys.executable, "-m", "livehist", "worker", "--join-token-file", directory / "token", "--slots", "1"]
    command += ["--set", f'execution_log="{log_path}"', "--set", "preload_coffea=false"]
    for signal_number in itertools.cycle(rng.sample([signal.SIGTERM, signal.SIGKILL], 2)):
        with (
            writer.record_interval("pool_worker", site=site, signal=signal_number.name),
            (directory / "log").open("a") as log,
        ):
            process = subprocess.Popen(command, env=os.environ | {"TMPDIR": str(directory)}, stdout=log, stderr=log)
            try:
                is_ended.wait(rng.uniform(*LIFETIME_RANGE_SECONDS))
                assert process.poll() is None, f"a pool worker of {site} has exited by itself; see {log.name}"
                process.send_signal(signal_number)
                process.wait(EXIT_TIMEOUT_SECONDS)
            finally:
                process.kill()
        if is_ended.is_set():
            return


@contextlib.contextmanager
def cycle_pool_workers(cluster, writer, sites, seed):
    """Keep replacing one pool worker at each of `sites`."""
    is_ended = threading.Event()
    for site in sites:
        (directory := cluster.state_directory.parent / f"pool-{site}").mkdir()
        cluster.create_pool(f"pool-{site}", site, directory / "token")
    with ThreadPoolExecutor() as threads:
        futures = [threads.submit(_run_workers_in_turn, cluster, writer, site, seed, is_ended) for site in sites]
        try:
            yield
        finally:
            is_ended.set()
    for future in futures:
        future.result()
