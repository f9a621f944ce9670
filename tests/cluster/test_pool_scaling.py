"""`livehist pool run` scales a pool from and to zero."""

import json
import shlex
import subprocess
import time

import livehist
from tests.cluster.htcondor import list_condor_jobs, start_htcondor
from tests.cluster.kubernetes_api import start_kubernetes_api
from tests.cluster.pool_processes import COMMAND, PoolProcesses
from tests.cluster.slurm import list_jobs, start_slurm
from tests.cluster.test_derived_data import wait_until
from tests.cluster.test_derived_life_cycle import read_ids
from tests.cluster.test_pools import FILE_COUNT, IDS, sites  # noqa: F401


def start_scaler(pool, *options):
    return pool.start_command("pool", "run", "batch", "--directory", pool.directory / "run", *options)


def test_slurm_jobs_behind_a_firewall_survive_a_preemption(sites, tmp_path, require_program, monkeypatch):  # noqa: F811
    def list_ids(events):
        time.sleep(0.5)
        return events.id.tolist()

    def read_calls():
        return list(map(json.loads, log_path.read_text().splitlines())) if log_path.exists() else []

    def set_partition_state(state):
        subprocess.run(["scontrol", "update", "PartitionName=batch", f"State={state}"], check=True)

    log_path = tmp_path / "calls"
    with (
        start_slurm(require_program, monkeypatch),
        livehist.LocalCluster(sites, 0, tls=True) as cluster,
        PoolProcesses(cluster, tmp_path) as pool,
    ):
        rule = "--append INPUT --protocol tcp --syn --dport 20000:20100 --jump DROP"
        subprocess.run([require_program("iptables"), *rule.split()], check=True)
        set_partition_state("DOWN")
        worker_options = f"--port-range 20000-20100 --set execution_log={log_path}"
        options = "--provider", "slurm", "--max", 2, "--idle-seconds", 1, "--target-seconds", 1
        scaler = start_scaler(pool, *options, "--worker-options", worker_options)
        wait_until(lambda: "Scaling pool" in scaler.log_path.read_text())
        assert not list_jobs()
        query = cluster.connect().submit(list_ids, "*.root", unavailable_timeout=1, speculation=False)
        wait_until(list_jobs)
        time.sleep(2)
        assert query.get_info().status == "running"
        set_partition_state("UP")
        wait_until(lambda: len(read_calls()) >= 2, 120)
        subprocess.run(["scancel", job_id := read_calls()[0]["node"].split("-")[1]], check=True)
        assert query.result(120).outputs == IDS
        assert len(read_calls()) == FILE_COUNT
        assert any(not call["node"].startswith(f"batch-{job_id}-") for call in read_calls())
        wait_until(lambda: not list_jobs() and not pool.list_workers())
        logs = [path.read_text() for path in tmp_path.glob("run/jobs/*.stderr")]
        assert any("accepts no connection" in log for log in logs)
        assert not any("listens on" in log or "Traceback" in log for log in logs)


def test_local_processes_end_with_the_scaler(sites, tmp_path):  # noqa: F811
    with livehist.LocalCluster(sites, 0) as cluster, PoolProcesses(cluster, tmp_path) as pool:
        scaler = start_scaler(pool, "--provider", "local", "--min", 1, "--max", 1)
        assert read_ids(cluster.connect(), "*.root") == IDS
        scaler.terminate()
        assert scaler.wait(60) == 0
        wait_until(lambda: not pool.list_workers())
        wait_until(lambda: not list(tmp_path.glob("tmp/livehist-workers-*/*")))


def check_adoption_and_replacement(pool, options, list_job_ids, remove_job):
    """The second scaler takes over the job of a killed one, replaces it when it is removed, and cancels that."""
    scaler = start_scaler(pool, *options, "--min", 1, "--max", 1)
    assert read_ids(pool.client, "*.root") == IDS
    assert "already in use" in pool.run_command(*scaler.args[3:], expected_status=1)
    (job_id,) = list_job_ids()
    scaler.kill()
    scaler.wait()
    scaler = start_scaler(pool, *options, "--min", 1, "--max", 1)
    wait_until(lambda: "Adopted 1 job of" in scaler.log_path.read_text())
    assert list(list_job_ids()) == [job_id]
    earlier_workers = pool.list_workers()
    remove_job(job_id)
    wait_until(lambda: pool.list_workers() - earlier_workers, 120)
    assert read_ids(pool.client, "*.root") == IDS
    scaler.terminate()
    assert scaler.wait(60) == 0
    wait_until(lambda: not list_job_ids() and not pool.list_workers())


def check_misspelled_option(pool, options):
    arguments = "--directory", pool.directory / "run", "--min", 1, "--max", 1, "--worker-options", "--idle-timout 3"
    output = pool.run_command("pool", "run", "batch", *options, *arguments, expected_status=1)
    assert "--idle-timout" in output.partition("no job has become a worker")[2]


def test_slurm_jobs_are_adopted_and_replaced(sites, tmp_path, require_program, monkeypatch):  # noqa: F811
    with (
        start_slurm(require_program, monkeypatch),
        livehist.LocalCluster(sites, 0) as cluster,
        PoolProcesses(cluster, tmp_path) as pool,
    ):
        options = "--provider", "slurm", "--option", "walltime=1-00:00:00"
        check_adoption_and_replacement(pool, options, list_jobs, lambda job_id: subprocess.run(["scancel", job_id]))


def test_htcondor_jobs_are_adopted_and_replaced(sites, tmp_path, monkeypatch):  # noqa: F811
    with (
        start_htcondor(monkeypatch),
        livehist.LocalCluster(sites, 0, tls=True) as cluster,
        PoolProcesses(cluster, tmp_path) as pool,
    ):
        options = "--provider", "htcondor"
        check_adoption_and_replacement(
            pool, options, list_condor_jobs, lambda job_id: subprocess.run(["condor_rm", job_id])
        )
        wait_until(lambda: ["stopped" in path.read_text() for path in tmp_path.glob("run/jobs/*.stderr")] == [True] * 2)
        check_misspelled_option(pool, options)
        wait_until(lambda: not list_condor_jobs())


def test_kubernetes_pods_are_adopted_and_replaced(sites, tmp_path):  # noqa: F811
    (template_path := tmp_path / "pod.yaml").write_text("spec:\n  nodeSelector: {disk: ssd}\n")
    with (
        livehist.LocalCluster(sites, 0, tls=True) as cluster,
        PoolProcesses(cluster, tmp_path) as pool,
        start_kubernetes_api(pool) as api,
    ):

        def evict_pod(name):
            spec = api.delete_pod(name)["spec"]
            assert (spec["restartPolicy"], spec["nodeSelector"]) == ("Never", {"disk": "ssd"})
            assert spec["containers"][0]["resources"]["limits"] == {"cpu": "1", "memory": "2Gi"}

        options = "--provider", "kubernetes", "--executable", shlex.join(COMMAND), "--option", "image=livehist"
        output = pool.run_command(
            "pool", "run", "batch", "--max", 1, "--directory", tmp_path, *options, expected_status=1
        )
        assert "namespace default is forbidden" in output
        options += "--option", "namespace=physics", "--option", f"template={template_path}"
        check_adoption_and_replacement(pool, options, lambda: list(api.objects["pods"]), evict_pod)
        check_misspelled_option(pool, options)
        assert api.objects == {"pods": {}, "secrets": {}}
