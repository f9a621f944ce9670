"""`livehist cluster` and the commands that run one node."""

import contextlib
import gc
import os
import shlex
import signal
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

from livehist.cli.options import omit_unset, parse_assignments, parse_toml_assignments
from livehist.cli.terminal import print_line, print_table
from livehist.errors import InvalidRequestError
from livehist.model.plurals import format_count

if TYPE_CHECKING:
    from livehist.deploy.hosting import ClusterRecord
    from livehist.model.client_messages import ClusterStatus, MasterStatus

DEFAULT_STATE_DIRECTORY = Path("livehist-state")
STATUS_TIMEOUT_SECONDS = 10.0

StateDirectory = Annotated[Path, Option(file_okay=False, help="The state and logs of the cluster on this machine.")]
ConfigPath = Annotated[Path, Option(dir_okay=False, help="The node's TOML configuration.")]

cluster_app = typer.Typer(
    no_args_is_help=True, help="Configure a cluster, run one on this machine, or show its status."
)


def run_master(config: ConfigPath) -> None:
    """Run a master until SIGTERM."""
    _run_node(config, "master")


def run_submaster(config: ConfigPath) -> None:
    """Run a site's sub-master until SIGTERM."""
    _run_node(config, "submaster")


def run_worker(
    config: Annotated[Path | None, Option(dir_okay=False, help="The TOML configuration of a static worker.")] = None,
    join_token_file: Annotated[Path | None, Option(help="Instead, join the pool of this `pool create` file.")] = None,
    slots: Annotated[int | None, Option(min=1, help="Default: the cores of the batch job or container.")] = None,
    idle_timeout: Annotated[float | None, Option(help="Leave the pool after this many seconds without work.")] = None,
    port_range: Annotated[str | None, Option(metavar="FIRST-LAST", help="Ports that the firewall admits.")] = None,
    outbound_only: Annotated[bool, Option("--outbound-only", help="Use only connections that it opens.")] = False,
    settings: Annotated[
        list[str] | None, Option("--set", metavar="KEY=VALUE", help="Any other key of a worker. Repeatable.")
    ] = None,
) -> None:
    """Run a worker until SIGTERM. It then delivers its outputs before it exits."""
    if (config is None) == (join_token_file is None):
        raise InvalidRequestError("pass exactly one of --config and --join-token-file")
    values = parse_toml_assignments("--set", settings or []) | omit_unset(slot_count=slots, idle_timeout=idle_timeout)
    if join_token_file is not None:
        from livehist.executor.spawn import spawn_early_template

        spawn_early_template()  # It needs longer than the daemon, whose imports then overlap with its own.
        _prepare_daemon_imports()
        from livehist.deploy.pool_worker import run_pool_worker

        run_pool_worker(join_token_file, None if outbound_only else _parse_port_range(port_range or "0"), values)
    elif values or port_range or outbound_only:
        raise InvalidRequestError("with --config, all settings belong in that file")
    elif config is not None:
        _run_node(config, "worker")


def precompile_kernels() -> None:
    """Compile livehist's kernels into this installation, so that workers start without doing that."""
    import asyncio

    from livehist.deploy import precompilation

    asyncio.run(precompilation.precompile_kernels())


@cluster_app.command("init")
def write_configuration(
    topology_path: Annotated[Path, Argument(metavar="TOPOLOGY", help="A TOML file with the sites and their hosts.")],
    output_directory: Annotated[Path, Option("--output", "-o", file_okay=False)] = Path("livehist-config"),
    revoked_names: Annotated[
        list[str] | None, Option("--revoke", metavar="NODE", help="Revoke a node's earlier certificates. Repeatable.")
    ] = None,
    only_names: Annotated[
        list[str] | None, Option("--only", metavar="NODE", help="Leave all other nodes' files as they are. Repeatable.")
    ] = None,
) -> None:
    """Write each node's configuration, certificates and systemd unit, and the administrator's client.toml."""
    from livehist.deploy.config import read_toml
    from livehist.deploy.provisioning import initialize_cluster
    from livehist.deploy.topology import Topology

    try:
        topology = read_toml(topology_path, Topology)
        configs = initialize_cluster(
            topology, output_directory, topology_path.parent, revoked_names or (), only_names or ()
        )
    except OSError as error:
        raise InvalidRequestError(f"cannot write to {output_directory}: {error}") from error
    print_table(["Node", "Site", "Address"], [(config.name, config.site, config.address) for config in configs])
    print_line(f"Copy each {output_directory}/nodes/NODE to its machine. Keep secrets/ and client.toml private.")


@cluster_app.command("up")
def start_cluster(
    context: typer.Context,
    site: Annotated[list[str] | None, Option(metavar="NAME=ROOT", help="A site and its storage. Repeatable.")] = None,
    data: Annotated[Path, Option(help="Without --site, each subdirectory is the storage of one site.")] = Path("data"),
    config_directory: Annotated[Path | None, Option(help="Run the nodes that `cluster init` wrote instead.")] = None,
    state_directory: StateDirectory = DEFAULT_STATE_DIRECTORY,
    workers_per_site: Annotated[int, Option(min=1)] = 2,
    slots_per_worker: Annotated[int, Option(min=1)] = 1,
    master_count: Annotated[int, Option(help="1 with SQLite, or 3 or 5 with etcd.")] = 1,
    wan_rtt_ms: Annotated[float | None, Option(help="Emulated round trip. Default: 40, or 0 with one site.")] = None,
    wan_mbit_s: Annotated[float | None, Option(help="Emulated link rate; 0 is unlimited. Default: 1000.")] = None,
    readers: Annotated[
        list[str] | None,
        Option(metavar="SITE=USERS", help="Who may read a site's URL with your credentials: all, or USER,USER."),
    ] = None,
    foreground: Annotated[bool, Option("--foreground", help="Run until Ctrl-C instead of in the background.")] = False,
) -> None:
    """Start a cluster on this machine."""
    from livehist.deploy import hosting
    from livehist.deploy.local_cluster import LocalCluster
    from livehist.deploy.root_readers import choose_local_readers

    if not foreground:
        _print_started_cluster(hosting.start_host_process(_build_foreground_command(context), state_directory))
        return
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt), contextlib.ExitStack() as resources:
        cluster: LocalCluster | hosting.ConfiguredCluster
        if config_directory is None:
            sites = parse_assignments("--site", "NAME=ROOT", site) if site else _list_sites(data)
            users_by_site = parse_assignments("--readers", "SITE=USERS", readers or [])
            readers_by_site = choose_local_readers(sites, users_by_site, state_directory)
            arguments = (workers_per_site, slots_per_worker, state_directory, wan_rtt_ms, wan_mbit_s)
            cluster = LocalCluster(sites, *arguments, master_count=master_count, readers=readers_by_site)
            resources.enter_context(cluster)
        else:
            cluster = resources.enter_context(hosting.start_configured_cluster(config_directory, state_directory))
        with hosting.publish_cluster(state_directory, cluster.nodes, cluster.client_settings_path) as record:
            _print_started_cluster(record)
            while True:
                signal.pause()


@cluster_app.command("down")
def stop_cluster(state_directory: StateDirectory = DEFAULT_STATE_DIRECTORY) -> None:
    """Stop the cluster that `cluster up` started. Its catalog and results stay in the state directory."""
    from livehist.deploy.hosting import read_cluster_record, stop_host_process

    if (record := read_cluster_record(state_directory)) is None:
        print_line(f"No cluster is running in {state_directory}")
    else:
        stop_host_process(record)
        print_line(f"Stopped the cluster in {state_directory}")


@cluster_app.command("status")
def show_status(
    state_directory: Annotated[Path | None, Option(help="Show the cluster that `cluster up` started there.")] = None,
    url: Annotated[str | None, Option(help="Default: the cluster that other commands connect to.")] = None,
    token: str | None = None,
    ca_file: str | None = None,
) -> None:
    """Show the masters, sites and workers, and the processes of a cluster on this machine."""
    from livehist.client.client import connect
    from livehist.client.settings import read_settings
    from livehist.deploy.hosting import read_cluster_record

    has_other_target = state_directory is None and (url or os.environ.get("LIVEHIST_URL"))
    record = None if has_other_target else read_cluster_record(state_directory or DEFAULT_STATE_DIRECTORY)
    if record is not None:
        _print_nodes(record)
        settings = read_settings(Path(record.client_settings_path))
        url, token, ca_file = settings.url, settings.token, settings.ca_file
    elif state_directory is not None:
        raise InvalidRequestError(f"no cluster is running in {state_directory}")
    with connect(url, token, ca_file, reconnect_timeout=STATUS_TIMEOUT_SECONDS) as client:
        _print_status(client.get_cluster_status())


def _run_node(config_path: Path, role: str) -> None:
    from livehist.deploy.config import load_config

    config = load_config(config_path)
    if config.role != role:
        raise InvalidRequestError(f"{config_path} configures a {config.role}, not a {role}")

    _prepare_daemon_imports()
    from livehist.deploy.daemon import run_node

    run_node(config)


def _prepare_daemon_imports() -> None:
    gc.disable()  # Until `configure_collector`.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # A daemon uses no BLAS, so numpy need not start a thread per core.


def _build_foreground_command(context: typer.Context) -> list[str]:
    command = [sys.executable, "-P", "-m", "livehist", "cluster", "up", "--foreground"]
    for name, value in context.params.items():
        if name != "foreground" and value is not None:
            values = value if isinstance(value, list | tuple) else [value]
            command += [f"--{name.replace('_', '-')}={item}" for item in values]
    return command


def _parse_port_range(text: str) -> range:
    first, _, last = text.partition("-")
    if not (first.isdecimal() and (last or first).isdecimal() and int(first) <= int(last or first) <= 65535):
        raise InvalidRequestError(f"--port-range must have the form FIRST-LAST, such as 10000-10100, not {text!r}")
    return range(int(first), int(last or first) + 1)


def _list_sites(directory: Path) -> dict[str, str]:
    sites = {path.name: str(path) for path in sorted(directory.glob("[!.]*")) if path.is_dir()}
    if not sites:
        raise InvalidRequestError(
            f"{directory} has no site directories. Pass --site NAME=ROOT for your own data, or --config-directory for "
            "the nodes that `livehist cluster init` wrote. `livehist generate` writes example data there."
        )
    return sites


def _print_started_cluster(record: "ClusterRecord") -> None:
    from livehist.client.settings import get_settings_path, read_settings

    settings_path = Path(record.client_settings_path)
    _print_nodes(record)
    print_line(f"The cluster is running at {read_settings(settings_path).url}")
    if get_settings_path().resolve() != settings_path.resolve():
        print_line(f"To connect to it: export LIVEHIST_CONFIG={shlex.quote(str(settings_path))}")


def _print_nodes(record: "ClusterRecord") -> None:
    rows = [
        (node.name, node.site, node.address, str(node.process.pid) if node.process.is_running() else "down")
        for node in record.nodes
    ]
    print_table(["Node", "Site", "Address", ">Process"], rows)


def _print_masters(masters: list["MasterStatus"]) -> None:
    rows = [(master.name or "-", master.address, master.state, master.missing_blob_count) for master in masters]
    print_table(["Master", "Address", "State", ">Missing blobs"], rows)
    if down_count := sum(master.state in ("unreachable", "cannot vote") for master in masters):
        spare_count = max(0, (len(masters) - 1) // 2 - down_count)
        print_line(f"Masters without a vote: {down_count} of {len(masters)}; further failures tolerated: {spare_count}")


def _print_status(status: "ClusterStatus") -> None:
    queries = format_count(len(status.queries), "query", "queries")
    print_line(f"Leader {status.leader}, term {status.term}; {queries} running or queued")
    if len(status.masters) > 1:
        _print_masters(status.masters)
    rows = [
        (
            site.name,
            "reachable" if site.is_reachable else "unreachable",
            len(site.slots_by_worker),
            sum(site.slots_by_worker.values()),
            site.busy_slot_count,
            len(site.storage_roots),
        )
        for site in status.sites
    ]
    print_table(["Site", "State", ">Workers", ">Slots", ">Busy slots", ">Storage roots"], rows)
    for site in status.sites:
        draining_workers = [name for name, slot_count in site.slots_by_worker.items() if not slot_count]
        for state, names in (("Lost", site.lost_workers), ("Draining", draining_workers)):
            if names:
                print_line(f"{state} workers at {site.name}: {', '.join(names)}")
        for difference in sorted(set(site.version_differences.values())):
            names = [name for name, item in site.version_differences.items() if item == difference]
            print_line(f"Workers at {site.name} that get no new queries, with {difference}: {', '.join(names)}")
