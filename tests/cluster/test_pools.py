"""Workers join with a token file, work over outbound connections, and leave without a loss or a record."""

import json
import os
import signal
import sqlite3
import time
from contextlib import closing

import hist
import numpy as np
import psutil
import pytest

import livehist
from livehist.errors import AuthenticationError
from livehist.membership.token_file import read_token_file
from tests.cluster.pool_processes import PoolProcesses
from tests.cluster.test_derived_data import wait_until, write_tree
from tests.cluster.test_derived_life_cycle import read_ids, submit_skim

IDS = list(range(1200))
FILE_COUNT = 24


@pytest.fixture
def sites(tmp_path):
    (directory := tmp_path / "data").mkdir()
    for index, ids in enumerate(np.reshape(IDS, (FILE_COUNT, -1))):
        write_tree(directory / f"{index:02}.root", {"id": ids})
    return {"site": directory}


def stop_job(process):
    """Slurm signals every process of a job."""
    for item in [psutil.Process(process.pid), *psutil.Process(process.pid).children(recursive=True)]:
        item.send_signal(signal.SIGTERM)


@pytest.mark.parametrize("options", [(), ("--outbound-only",)], ids=["reachable", "outbound"])
def test_pool_alone_merges_large_results_and_writes_a_skim_that_outlives_it(sites, tmp_path, options):
    def fill_histogram(events):
        time.sleep(0.1)
        values = np.random.default_rng(int(events.id[0])).random(2_000_000)
        return hist.new.Regular(2_000_000, 0, 1).Double().fill(values, weight=values)

    with livehist.LocalCluster(sites, 0, tls=True) as cluster, PoolProcesses(cluster, tmp_path) as pool:
        (client := cluster.connect("alice")).register_dataset("main", "*.root")
        workers = pool.start_workers(4, *options)
        assert all(("accepts no connection" in item.log_path.read_text()) == bool(options) for item in workers)
        expected = livehist.run_local(fill_histogram, str(sites["site"] / "*.root")).outputs
        assert client.submit(fill_histogram, "main").result(120).outputs == expected
        submit_skim(client, "skim").result(120)
        assert [file.replicas for file in client.list_files("skim")] == [("derived@submaster-site",)]
        assert not list(tmp_path.glob("tmp/*/*/derived/*/files/*/*"))
        for worker in workers:
            worker.kill()
        wait_until(lambda: not pool.list_workers())
        assert client.get_cluster_status().sites[0].lost_workers == []
        for path in tmp_path.glob("tmp/*/*/lock"):
            os.utime(path, (0, 0))
        pool.start_workers(1, *options)
        wait_until(lambda: len(list(tmp_path.glob("tmp/livehist-workers-*/*"))) == 1)
        assert read_ids(client, "skim") == IDS
        with closing(sqlite3.connect(cluster.get_node("master-0").state_directory / "metadata.sqlite")) as database:
            assert not any("batch-" in line for line in database.iterdump() if "workers/" in line)


def test_skim_of_a_pool_worker_gets_two_static_copies(sites, tmp_path):
    def write_skim(events):
        """A pool worker attaches before its executors are ready, so the static one waits for its first call."""
        while not (tmp_path / "calls").read_text():
            time.sleep(0.05)
        time.sleep(0.2)
        return livehist.Snapshot({"id": events.id}, "skim")

    with livehist.LocalCluster(sites, 1) as cluster, PoolProcesses(cluster, tmp_path) as pool:
        pool.start_workers(2, "--set", f"execution_log={tmp_path}/calls")
        (client := cluster.connect()).submit(write_skim, "*.root").result(120)
        assert {frozenset(file.replicas) for file in client.list_files("skim")} == {
            frozenset({"derived@submaster-site", "derived@worker-site-0"})
        }
        assert read_ids(client, "skim") == IDS


def test_sigterm_to_a_whole_job_repeats_no_chunk(sites, tmp_path):
    def list_ids(events):
        time.sleep(0.3)
        return events.id.tolist()

    def read_calls():
        return [json.loads(line) for path in tmp_path.glob("calls/*") for line in path.read_text().splitlines()]

    with livehist.LocalCluster(sites, 0) as cluster, PoolProcesses(cluster, tmp_path) as pool:
        (first,) = pool.start_workers(1, "--set", f"execution_log={tmp_path}/calls/first", "--outbound-only")
        query = cluster.connect().submit(list_ids, "*.root", speculation=False)
        wait_until(lambda: len(read_calls()) >= 6)
        stop_job(first)
        assert first.wait(60) == 0
        assert not list(tmp_path.glob("tmp/livehist-workers-*/*"))
        (second,) = pool.start_workers(1, "--set", f"execution_log={tmp_path}/calls/second", "--idle-timeout", 2)
        assert query.result(120).outputs == IDS
        assert sorted(call["file"] for call in read_calls()) == [f"{index:02}.root" for index in range(FILE_COUNT)]
        assert len({call["node"] for call in read_calls()}) == 2
        assert query.get_logs() == []
        assert second.wait(60) == 0


def test_certificate_is_renewed_through_restarts_until_the_pool_is_revoked(sites, tmp_path):
    def count_readable_bytes(path):
        try:
            return len(path.read_bytes())
        except OSError:
            return 0

    with (
        livehist.LocalCluster(sites, 0, tls=True) as cluster,
        PoolProcesses(cluster, tmp_path, "--certificate-seconds", 4) as pool,
    ):
        (worker,) = pool.start_workers(1, "--outbound-only")
        names, client = pool.list_workers(), cluster.connect("alice")
        time.sleep(5)  # The first certificate has then expired.
        for name in ("submaster-site", "master-0"):
            cluster.restart_node(name)
        assert read_ids(client, "*.root") == IDS
        assert pool.list_workers() == names

        query = client.submit(lambda events, path=pool.token_path: count_readable_bytes(path), "00.root")
        assert query.result(120).outputs == 0
        with pytest.raises(AuthenticationError, match="only lets workers join"):
            livehist.connect(cluster.url, read_token_file(pool.token_path).secret, cluster.ca_file).list_datasets()
        alice_options = "--url", cluster.url, "--token", cluster.connect().create_token("alice")
        assert "only the administrator" in pool.run_command(
            "pool", "revoke", "batch", *alice_options, expected_status=1
        )

        pool.run_command("pool", "revoke", "batch")
        assert worker.wait(60) == 1
        assert "no longer in pool batch" in worker.log_path.read_text()
        pool.run_command("pool", "create", "batch", "--site", "site", "--token-file", tmp_path / "new_token")
        output = pool.run_command("worker", "--join-token-file", pool.token_path, expected_status=1)
        assert "cannot join pool batch: the token is unknown or has been revoked" in output


def test_bad_arguments_name_their_cause_and_leave_no_pool(sites, tmp_path):
    with livehist.LocalCluster(sites, 0) as cluster, PoolProcesses(cluster, tmp_path) as pool:
        for arguments, expected_text in [
            (f"pool create batch --site site --token-file {tmp_path}/other", "pool batch exists"),
            (f"pool create other --site nowhere --token-file {tmp_path}/other", "the sites are site"),
            (f"pool create a/b --site site --token-file {tmp_path}/other", "cannot be 'a/b'"),
            (f"pool create other --site site --token-file {pool.token_path}/other", "cannot write the join token"),
            (f"worker --join-token-file {cluster.client_settings_path}", "as a file of `livehist pool create`"),
            (f"worker --join-token-file {pool.token_path} --set slots=2", "unknown field `slots`"),
            (f"worker --join-token-file {pool.token_path} --port-range 9-1", "FIRST-LAST"),
            ("worker", "exactly one of"),
        ]:
            assert expected_text in pool.run_command(*arguments.split(), expected_status=1)
        assert "other" not in pool.run_command("pool", "list")


def test_worker_without_the_index_directory_gets_the_indexes_from_its_sub_master(sites, tmp_path):
    with livehist.LocalCluster(sites, 0) as cluster, PoolProcesses(cluster, tmp_path) as pool:
        (client := cluster.connect()).register_dataset("main", "*.root", wait_for_hashes=True)
        index_directory = cluster.state_directory / "indexes"
        index_directory.rename(index_directory.with_name("unmounted"))
        pool.start_workers(1, "--outbound-only")
        index_directory.with_name("unmounted").rename(index_directory)
        query = client.submit(lambda events: events.id.tolist(), "main")
        assert (query.result(120).outputs, query.get_logs()) == (IDS, [])
        copies = sorted(path.read_bytes() for path in tmp_path.glob("tmp/*/*/indexes/site/*/*.index"))
        assert copies == sorted(path.read_bytes() for path in index_directory.glob("site/*/*.index"))
        assert len(copies) == FILE_COUNT


def test_outbound_worker_outlives_its_sub_master_and_the_leader(sites, tmp_path, require_program):
    require_program("etcd")
    with (
        livehist.LocalCluster(sites | {"other": None}, 0, wan_rtt_ms=2, master_count=3, tls=True) as cluster,
        PoolProcesses(cluster, tmp_path) as pool,
    ):
        (client := cluster.connect()).register_dataset("main", "*.root")
        pool.start_workers(1, "--outbound-only")
        submit_skim(client, "skim").result(120)
        (file,) = client.list_files("skim")
        assert set(file.replicas) == {"derived@submaster-site", "derived@submaster-other"}
        cluster.kill_node(client.get_cluster_status().leader)
        pool.start_workers(1, "--outbound-only")
        cluster.kill_node("submaster-site")
        assert read_ids(client, "main") == read_ids(client, "skim") == IDS
