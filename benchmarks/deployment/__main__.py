"""Deploy six sites on the machines of a host list. Run `configure` once, and copy its directory to every machine.

The other commands act on the machine that runs them, or print what to pass to a benchmark. docs/benchmarks-scale.md
has the sequence.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import livehist
from benchmarks.deployment.hosts import Hosts, find_busiest_sole_holder
from benchmarks.full_size import data as full_size_data
from benchmarks.uneven import data as uneven_data
from benchmarks.uneven.layout import FILES_PER_WORKER, Layout, get_worker_root
from benchmarks.uneven.monitoring import scrape_metrics
from livehist.deploy.config import decode_config
from livehist.deploy.provisioning import initialize_cluster
from livehist.transport.addresses import split_address

LOAD_PERIOD_SECONDS = 0.01
SETTINGS_NAME = "benchmark.json"


def parse_arguments(argv):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("config_directory", type=lambda text: Path(text).resolve())
    commands = parser.add_subparsers(required=True)

    def add_command(name, function, needs_host=False):
        command = commands.add_parser(
            name, help=function.__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
        )
        command.set_defaults(function=function)
        if needs_host:
            command.add_argument("host", help="this machine's name in the host list")
        return command

    configure = add_command("configure", write_configuration)
    configure.add_argument("hosts", type=Path, help="a file with three masters, six sub-masters and the workers")
    for name in ("state", "data", "log"):
        configure.add_argument(f"--{name}-directory", required=True, help="an absolute path on each machine")
    configure.add_argument("--seed", type=int, default=1, help="of the uneven files")
    add_command("uneven-data", write_uneven_data, needs_host=True)
    full_size = add_command("full-size-data", write_full_size_data, needs_host=True)
    full_size.add_argument("--events", type=int, default=40_000, help="per file; 40,000 take 2 GB")
    full_size.add_argument("--distinct-files", type=int, default=6, help="on each worker's disk")
    full_size.add_argument("--spread-replicas", action="store_true", help="instead of closed groups of six workers")
    add_command("start", start_nodes, needs_host=True)
    add_command("wait", wait_for_workers).add_argument("--timeout", type=float, default=120, help="in seconds")
    add_command("metrics", print_metrics_addresses)
    add_command("leader", print_leader_host)
    add_command("sole-holder", print_sole_holder)
    load = add_command("slow-down", occupy_core)
    load.add_argument("--fraction", type=float, default=0.85, help="of the core")
    load.add_argument("--seconds", type=float, default=240)
    return parser.parse_args(argv)


class Deployment:
    def __init__(self, config_directory):
        self.config_directory = config_directory
        settings = json.loads((config_directory / SETTINGS_NAME).read_text())
        self.hosts = Hosts(*settings["hosts"])
        self.data_directory, self.log_directory = Path(settings["data_directory"]), Path(settings["log_directory"])
        worker_count = len(self.hosts.workers)
        self.layout = Layout(settings["seed"], worker_count, round(worker_count * FILES_PER_WORKER))

    def get_worker_roots(self, host):
        return {index: get_worker_root(self.data_directory, index) for index in self.hosts.list_worker_indexes(host)}

    def load_configs(self, *name_patterns):
        """Return each node's configuration by its path."""
        paths = (path for name in name_patterns for path in self.config_directory.glob(f"nodes/{name}/node.toml"))
        return {path: decode_config(path) for path in sorted(paths)}

    def list_metrics_addresses(self, *name_patterns):
        configs = self.load_configs(*name_patterns).values()
        return [f"{split_address(config.address)[0]}:{config.metrics_port}" for config in configs]


def write_configuration(arguments):
    """Write the nodes' configuration and certificates, and the administrator's client.toml."""
    hosts = Hosts.from_file(arguments.hosts)
    roots = [get_worker_root(Path(arguments.data_directory), index) for index in range(len(hosts.workers))]
    topology = hosts.build_topology(arguments.state_directory, roots, arguments.log_directory)
    initialize_cluster(topology, arguments.config_directory)
    settings = {name: vars(arguments)[name] for name in ("data_directory", "log_directory", "seed")}
    (arguments.config_directory / SETTINGS_NAME).write_text(json.dumps(settings | {"hosts": hosts}))


def write_uneven_data(arguments):
    """Write the uneven files of this machine's workers."""
    deployment = Deployment(arguments.config_directory)
    if roots := deployment.get_worker_roots(arguments.host):
        uneven_data.write_files(deployment.layout, roots, None)


def write_full_size_data(arguments):
    """Write the full-size files of this machine's workers."""
    deployment = Deployment(arguments.config_directory)
    worker_count = len(deployment.hosts.workers)
    for index, root in deployment.get_worker_roots(arguments.host).items():
        sources = full_size_data.write_sources(root / "sources", arguments.events, arguments.distinct_files)
        file_count = round(full_size_data.FILES_PER_WORKER * worker_count)
        full_size_data.link_files(root, sources, index, worker_count, file_count, arguments.spread_replicas)
    os.sync()


def start_nodes(arguments):
    """Start this machine's nodes in the background. The log directory gets NAME.log and NAME.pid."""
    deployment = Deployment(arguments.config_directory)
    for directory in deployment.log_directory, *deployment.get_worker_roots(arguments.host).values():
        directory.mkdir(parents=True, exist_ok=True)
    for path, config in deployment.load_configs("submaster-*", f"[mw]*-{arguments.host}*").items():
        if split_address(config.address)[0] == arguments.host:
            with (deployment.log_directory / f"{config.name}.log").open("a") as log:
                command = [sys.executable, "-m", "livehist", config.role, "--config", path]
                process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            (deployment.log_directory / f"{config.name}.pid").write_text(f"{process.pid}\n")


def wait_for_workers(arguments):
    """Wait until all workers have joined the cluster of LIVEHIST_CONFIG."""
    expected_count, started_at = len(Deployment(arguments.config_directory).hosts.workers), time.monotonic()
    with livehist.connect() as client:
        while True:
            status, seconds = client.get_cluster_status(), time.monotonic() - started_at
            worker_count = sum(len(site.slots_by_worker) for site in status.sites if site.is_reachable)
            if worker_count == expected_count or seconds > arguments.timeout:
                break
            time.sleep(1)
    print(f"{worker_count} of {expected_count} workers after {seconds:.0f} s; the leader is {status.leader}")
    sys.exit(worker_count != expected_count)


def print_metrics_addresses(arguments):
    """Print the masters' and sub-masters' values for a benchmark's --metrics."""
    print(*Deployment(arguments.config_directory).list_metrics_addresses("master-*", "submaster-*"))


def print_leader_host(arguments):
    """Print the host of the leader. All masters must be running."""
    addresses = Deployment(arguments.config_directory).list_metrics_addresses("master-*")
    print(*(split_address(address)[0] for address in addresses if scrape_metrics(address)["livehist_is_leader"]))


def print_sole_holder(arguments):
    """Print the host of the worker with the most unreplicated events."""
    deployment = Deployment(arguments.config_directory)
    print(deployment.hosts.workers[find_busiest_sole_holder(deployment.layout)])


def occupy_core(arguments):
    """Slow a one-core machine down, as a busy host would. It needs the permission for real-time scheduling."""
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    deadline = time.monotonic() + arguments.seconds
    while (started_at := time.monotonic()) < deadline:
        while time.monotonic() < started_at + arguments.fraction * LOAD_PERIOD_SECONDS:
            pass
        time.sleep((1 - arguments.fraction) * LOAD_PERIOD_SECONDS)


def main(argv=None):
    arguments = parse_arguments(argv)
    arguments.function(arguments)


if __name__ == "__main__":
    main()
