"""A leader whose process alone hangs is reported by its hang detector, and a busy one is not."""

import contextlib
import subprocess
import sys

import psutil

import livehist
from livehist.storage.etcd.hang_detector import has_active_thread
from tests.cluster.test_derived_data import wait_until


def find_detector(daemon):
    for child in daemon.children():
        with contextlib.suppress(psutil.NoSuchProcess):
            if any(argument.endswith("hang_detector.py") for argument in child.cmdline()):
                return child
    return None


def test_restarted_detector_reports_a_stopped_leader(require_program):
    require_program("etcd")
    with livehist.LocalCluster({"cern": None}, 0, master_count=3) as cluster:
        leader = cluster.get_node((client := cluster.connect()).get_cluster_status().leader)
        daemon = psutil.Process(leader.pid)
        wait_until(lambda: find_detector(daemon))
        (detector := find_detector(daemon)).kill()
        wait_until(lambda: find_detector(daemon) not in (None, detector))
        daemon.suspend()
        try:
            successor = cluster.get_node(client.get_cluster_status().leader)
        finally:
            daemon.resume()
        assert f"since {leader.name} hangs" in successor.log_path.read_text()
        wait_until(lambda: find_detector(daemon) is None)


def test_process_with_a_computing_thread_is_active_until_it_is_stopped():
    code = "import threading; threading.Thread(target=lambda: sum(range(10**12))).start()"
    with subprocess.Popen([sys.executable, "-c", code]) as process:
        try:
            wait_until(lambda: sum(psutil.Process(process.pid).cpu_times()[:2]) > 0.3)
            assert all(has_active_thread(process.pid) for _ in range(100))
            psutil.Process(process.pid).suspend()
            wait_until(lambda: not has_active_thread(process.pid))
        finally:
            process.kill()
