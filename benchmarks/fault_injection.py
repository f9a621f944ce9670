"""Faults for a `LocalCluster`. Each is a context manager that ends its fault on exit."""

import contextlib
import os
import signal
import threading
import time
from pathlib import Path

import psutil

SLOWDOWN_FACTOR = 20
LINK_MBIT_S = 1000
CPU_SLICE_SECONDS = 0.01


def enable_disk_emulation():
    """Make `throttle_disk` affect the clusters that this process starts from now on."""
    directories = [str(Path(__file__).with_name("slow_disk")), os.environ.get("PYTHONPATH")]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, directories))


def _list_children(pids):
    """Return the children of the main threads of `pids`. psutil would read every process of the machine."""
    return [int(child) for pid in pids for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


def _send_signal(pids, signal_number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


@contextlib.contextmanager
def _run_in_thread(function):
    """Call `function(is_ended)` in a thread. On exit, set the event `is_ended` and join the thread."""
    is_ended = threading.Event()
    thread = threading.Thread(target=function, args=[is_ended])
    thread.start()
    try:
        yield
    finally:
        is_ended.set()
        thread.join()


@contextlib.contextmanager
def pause_processes(pids):
    _send_signal(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        _send_signal(pids, signal.SIGCONT)


@contextlib.contextmanager
def throttle_executors(workers):
    """Let the executors of `workers` run for one time slice in every `SLOWDOWN_FACTOR`."""

    def apply_duty_cycle(is_ended):
        slice_seconds = CPU_SLICE_SECONDS
        while not is_ended.is_set():
            with pause_processes(_list_children(template_pids)):
                is_ended.wait(slice_seconds * (SLOWDOWN_FACTOR - 1))
                resumed_at = time.monotonic()
            time.sleep(CPU_SLICE_SECONDS)
            slice_seconds = time.monotonic() - resumed_at

    children = _list_children(worker.pid for worker in workers)
    template_pids = [pid for pid in children if "livehist.executor" in psutil.Process(pid).cmdline()]
    if len(template_pids) != len(workers):
        raise RuntimeError(f"found {len(template_pids)} executor templates, expected {len(workers)}")
    with _run_in_thread(apply_duty_cycle):
        yield


@contextlib.contextmanager
def throttle_machine(pid, speed):
    """Let the worker `pid` and its descendants run on one core for the fraction `speed` of the time.

    Like time that a hypervisor takes, this does not count as waiting for a core. Suspended executors stay stopped.
    """

    def list_running_descendants(pids):
        running = []
        for parent in pids:
            with contextlib.suppress(OSError, psutil.Error):
                for child in _list_children([parent]):
                    running += [child] * (psutil.Process(child).status() != psutil.STATUS_STOPPED)
                    running += list_running_descendants([child])
        return running

    def apply_duty_cycle(is_ended):
        while not is_ended.wait(CPU_SLICE_SECONDS):
            resume_at = time.monotonic() + CPU_SLICE_SECONDS * (1 / speed - 1)
            with pause_processes([pid]), pause_processes(list_running_descendants([pid])):
                is_ended.wait(resume_at - time.monotonic())

    for process in (worker := psutil.Process(pid), *worker.children(recursive=True)):
        with contextlib.suppress(OSError, psutil.Error):
            for thread in process.threads():
                os.sched_setaffinity(thread.id, [max(os.sched_getaffinity(0))])
    with _run_in_thread(apply_duty_cycle):
        yield


@contextlib.contextmanager
def throttle_disk(directory, bytes_per_second):
    """Limit the total rate at which executors and file services read the files in `directory`."""
    path = directory / "bytes_per_second.tmp"
    path.write_text(str(bytes_per_second))
    path = path.rename(path.with_suffix(""))
    yield
    path.unlink()


@contextlib.contextmanager
def throttle_link(cluster, site, other_site):
    cluster.set_link(site, other_site, mbit_s=LINK_MBIT_S / SLOWDOWN_FACTOR)
    yield
    cluster.set_link(site, other_site, mbit_s=LINK_MBIT_S)
