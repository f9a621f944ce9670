"""Runs `livehist` commands against a `LocalCluster`, as an operator or a batch job would."""

import contextlib
import os
import subprocess
import sys

import psutil

from tests.cluster.test_derived_data import wait_until

COMMAND = [sys.executable, "-m", "livehist"]


class PoolProcesses:
    """The pool "batch" of the site "site". Leaving the context kills every process that it has started."""

    def __init__(self, cluster, directory, *creation_options):
        self.cluster, self.directory, self.token_path = cluster, directory, directory / "token"
        (directory / "tmp").mkdir()
        self.variables = os.environ | {
            "LIVEHIST_CONFIG": str(cluster.client_settings_path),
            "TMPDIR": f"{directory}/tmp",
        }
        self.processes, self.client = [], cluster.connect()
        self.run_command(
            "pool", "create", "batch", "--site", "site", "--token-file", self.token_path, *creation_options
        )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.processes:
            if process.poll() is None:
                for item in [psutil.Process(process.pid), *psutil.Process(process.pid).children(recursive=True)]:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        item.kill()
                process.wait()
            print(process.log_path.read_text())

    def start_command(self, *arguments):
        with (log_path := self.directory / f"{len(self.processes)}.log").open("w") as log:
            process = subprocess.Popen([*COMMAND, *map(str, arguments)], env=self.variables, stdout=log, stderr=log)
        process.log_path = log_path
        self.processes.append(process)
        return process

    def run_command(self, *arguments, expected_status=0):
        process = self.start_command(*arguments)
        assert process.wait(120) == expected_status, process.log_path.read_text()
        assert "Traceback" not in process.log_path.read_text()
        return " ".join(process.log_path.read_text().split())

    def start_workers(self, count, *options):
        earlier_names = self.list_workers()
        arguments = "worker", "--join-token-file", self.token_path, "--slots", 1, *options
        workers = [self.start_command(*arguments) for _ in range(count)]
        wait_until(lambda: len(self.list_workers() - earlier_names) == count or any(map(has_exited, workers)), 120)
        assert not any(map(has_exited, workers))
        return workers

    def list_workers(self):
        return set(self.client.get_cluster_status().sites[0].slots_by_worker)


def has_exited(process):
    return process.poll() is not None
