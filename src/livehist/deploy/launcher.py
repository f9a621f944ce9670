"""The parent of all nodes on one machine. It imports the servers once, forks each node, and leaves no descendant."""

import contextlib
import gc
import os
import signal
import sys
import time
import traceback
from pathlib import Path
from typing import NoReturn

import psutil

from livehist.deploy.config import load_config
from livehist.deploy.daemon import run_node
from livehist.deploy.service_process import serve_parent
from livehist.environment.profile import get_profile
from livehist.outputs.partial import warm_up
from livehist.system.linux import set_parent_death_signal, set_process_option

_PR_SET_NAME = 15
_PR_SET_CHILD_SUBREAPER = 36
_EXIT_POLL_SECONDS = 0.005


class Launcher:
    def __init__(self) -> None:
        self._pid = os.getpid()
        self._node_pids: set[int] = set()

    def start_node(self, config_path: Path, log_path: Path) -> int:
        with log_path.open("ab") as log_file:
            if (pid := os.fork()) == 0:
                _run_child(config_path, log_file.fileno(), self._pid)
        self._node_pids.add(pid)
        return pid

    def kill_node(self, pid: int) -> None:
        """Return once the node and its descendants are gone."""
        if pid in self._node_pids:
            os.kill(pid, signal.SIGKILL)
            os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
        self.reap_children()

    def list_node_pids(self) -> set[int]:
        self.reap_children()
        return self._node_pids

    def reap_children(self) -> None:
        node_count = len(self._node_pids)
        self._collect_exit_statuses()
        if len(self._node_pids) < node_count:
            self._kill_orphans()

    def kill_descendants(self) -> None:
        self._node_pids.clear()
        self._kill_orphans()

    def _collect_exit_statuses(self) -> None:
        with contextlib.suppress(ChildProcessError):
            while pid := os.waitpid(-1, os.WNOHANG)[0]:
                self._node_pids.discard(pid)

    def _kill_orphans(self) -> None:
        """Kill every child outside the running nodes' sessions. A dead process's children become children here."""
        while orphans := [
            child
            for child in psutil.Process().children()
            if self._node_pids.isdisjoint((child.pid, os.getsid(child.pid)))
        ]:
            for orphan in orphans:
                orphan.kill()
            time.sleep(_EXIT_POLL_SECONDS)
            self._collect_exit_statuses()


def _run_child(config_path: Path, log_descriptor: int, launcher_pid: int) -> NoReturn:
    exit_status = 1
    try:
        os.setsid()
        set_parent_death_signal(signal.SIGKILL, launcher_pid)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        for stream in (sys.stdout, sys.stderr):
            os.dup2(log_descriptor, stream.fileno())
        config = load_config(config_path)
        set_process_option(_PR_SET_NAME, config.name.encode())
        run_node(config)
        exit_status = 0
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(exit_status)


def main() -> None:
    set_process_option(_PR_SET_CHILD_SUBREAPER, 1)
    warm_up()
    get_profile()
    gc.freeze()
    launcher = Launcher()
    try:
        serve_parent(lambda name, arguments: getattr(launcher, name)(*arguments), launcher.reap_children)
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        launcher.kill_descendants()


if __name__ == "__main__":
    main()
