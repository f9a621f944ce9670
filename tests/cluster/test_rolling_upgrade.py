"""Workers are upgraded one at a time, and each query runs on workers of one numeric profile."""

import importlib.metadata
import time

import pytest

import livehist
from livehist.environment import profile
from tests.cluster.pool_processes import PoolProcesses
from tests.cluster.test_derived_data import wait_until
from tests.cluster.test_pools import FILE_COUNT, sites  # noqa: F401

OLD_VERSION, NEW_VERSION = importlib.metadata.version("vector"), "99.0"


def start_upgraded_worker(pool):
    """Only the package's metadata differs."""
    (directory := pool.directory / "upgraded" / f"vector-{NEW_VERSION}.dist-info").mkdir(parents=True, exist_ok=True)
    (directory / "METADATA").write_text(f"Name: vector\nVersion: {NEW_VERSION}\n")
    original, pool.variables = pool.variables, pool.variables | {"PYTHONPATH": str(directory.parent)}
    (worker,) = pool.start_workers(1, "--set", f"execution_log={pool.directory}/upgraded.log")
    pool.variables = original
    return worker


def count_upgraded_chunks(pool):
    return len(path.read_text().splitlines()) if (path := pool.directory / "upgraded.log").exists() else 0


def test_query_keeps_its_profile_while_the_workers_are_upgraded(sites, tmp_path, monkeypatch):  # noqa: F811
    def count_chunk(events):
        while not (sites["site"] / "continue").exists() and events.id[0] >= 100:
            time.sleep(0.05)
        return 1

    with livehist.LocalCluster(sites, 0) as cluster, PoolProcesses(cluster, tmp_path) as pool:
        (client := cluster.connect()).register_dataset("main", "*.root")
        (old_worker,) = pool.start_workers(1, "--set", "drain_timeout=1")
        query = client.submit(count_chunk, "main", unavailable_timeout=1)
        start_upgraded_worker(pool)
        differences = client.get_cluster_status().sites[0].version_differences
        assert list(differences.values()) == [f"vector {NEW_VERSION} (expected {OLD_VERSION})"]
        assert client.submit(lambda events: 1, "main").result(120).outputs == FILE_COUNT

        old_worker.terminate()
        with pytest.raises(livehist.IncompleteResultError, match=f"vector {NEW_VERSION} .*submit the query again"):
            query.result(120)
        with pytest.raises(livehist.VersionMismatchError, match=r"cannot resume .* numeric profile"):
            query.resume()
        (sites["site"] / "continue").touch()
        pool.start_workers(1)
        query.resume()
        assert query.result(120).outputs == FILE_COUNT
        assert count_upgraded_chunks(pool) == 0

        start_upgraded_worker(pool)
        client_profile = profile.get_profile() | {"vector": NEW_VERSION}
        monkeypatch.setattr(profile, "get_profile", lambda: client_profile)
        assert client.submit(lambda events: 1, "main").result(120).outputs == FILE_COUNT
        wait_until(lambda: count_upgraded_chunks(pool) >= FILE_COUNT)
