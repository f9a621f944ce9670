"""`livehist pool`: workers that join with a token."""

import contextlib
import functools
import logging
import shlex
import signal
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer
from typer import Option

from livehist.cli.options import inject_connection, parse_toml_assignments
from livehist.cli.terminal import print_line, print_table
from livehist.errors import InvalidRequestError
from livehist.model.plurals import format_count

if TYPE_CHECKING:
    from livehist.client.pools import PoolClient

ORPHAN_TIMEOUT_SECONDS = 600.0

TokenFile = Annotated[Path, Option(dir_okay=False, help="Where to write the join token. Only its owner can read it.")]

pool_app = typer.Typer(no_args_is_help=True, help="Let batch jobs join as workers, and scale them with the work.")


def _connect_pool_client(**options: str | None) -> "PoolClient":
    from livehist.client.pools import PoolClient
    from livehist.client.settings import resolve_settings

    return PoolClient(resolve_settings(**options))


_pass_pool_client = functools.partial(inject_connection, _connect_pool_client)


@pool_app.command("create")
@_pass_pool_client
def create_pool(
    client: "PoolClient",
    name: str,
    site: Annotated[str, Option(help="The site whose sub-master and shared storage roots the workers use.")],
    token_file: TokenFile,
    certificate_seconds: Annotated[float, Option(help="The lifetime of a worker's certificate.")] = 3600.0,
) -> None:
    """Create the pool NAME, and write everything that a worker needs to join it."""
    client.create_pool(name, site, token_file, certificate_seconds)
    print_line(f"Start a worker of pool {name} with: livehist worker --join-token-file {shlex.quote(str(token_file))}")


@pool_app.command("token")
@_pass_pool_client
def write_token(client: "PoolClient", name: str, token_file: TokenFile) -> None:
    """Write the join token of the pool NAME again."""
    client.write_token(name, token_file)


@pool_app.command("list")
@_pass_pool_client
def list_pools(client: "PoolClient") -> None:
    """List the pools, with their workers and pending jobs."""
    rows = [
        (info.name, info.site, info.worker_count, info.slot_count, info.pending_job_count)
        for info in client.list_pools()
    ]
    print_table(["Pool", "Site", ">Workers", ">Slots", ">Pending jobs"], rows)


@pool_app.command("revoke")
@_pass_pool_client
def revoke_pool(client: "PoolClient", name: str) -> None:
    """Refuse the join token of the pool NAME, and disconnect its workers. Their unsaved chunks are redone."""
    client.revoke_pool(name)
    print_line(f"Revoked pool {name}")


@pool_app.command("run")
@_pass_pool_client
def run_pool(
    client: "PoolClient",
    name: str,
    provider: Annotated[Literal["slurm", "htcondor", "kubernetes", "local"], Option(help="The batch system.")],
    max_count: Annotated[int, Option("--max", min=1, help="The most jobs at once.")],
    min_count: Annotated[int, Option("--min", min=0, help="Jobs to keep even without work.")] = 0,
    slots: Annotated[int, Option(min=1, help="Cores that each job requests.")] = 1,
    target_seconds: Annotated[float, Option(min=0.1, help="Request enough slots to end the work in this time.")] = 20.0,
    idle_seconds: Annotated[float, Option(min=0, help="Keep jobs for this long after they were needed.")] = 120.0,
    option: Annotated[
        list[str] | None, Option(metavar="KEY=VALUE", help="An option of the provider. Repeatable.")
    ] = None,
    executable: Annotated[
        str | None, Option(help="The command that runs livehist in a job. Default: this installation.")
    ] = None,
    worker_options: Annotated[str, Option(help="Further options of `livehist worker`.")] = "",
    directory: Annotated[
        Path | None,
        Option(file_okay=False, help="For the token, scripts and logs. Default: ~/.cache/livehist/pools/NAME."),
    ] = None,
) -> None:
    """Submit and cancel the jobs of the pool NAME as the queued work requires. Ctrl-C cancels them all."""
    from livehist.deploy.files import lock_state_directory
    from livehist.membership.batch_jobs import BatchJobs, build_job_name, create_provider
    from livehist.membership.providers import JobTemplate
    from livehist.membership.scaler import Scaler
    from livehist.membership.scaling import ScalingPolicy
    from livehist.system.access_rules import get_user_cache_directory

    if min_count > max_count:
        raise InvalidRequestError(f"--min {min_count} exceeds --max {max_count}")
    directory = (directory or get_user_cache_directory() / "pools" / name).absolute()
    if min_count == 0:  # Jobs then leave by themselves if this process is killed.
        worker_options = f"--idle-timeout {idle_seconds + ORPHAN_TIMEOUT_SECONDS:g} {worker_options}"
    default_executable = ["livehist"] if provider == "kubernetes" else [sys.executable, "-P", "-m", "livehist"]
    command = shlex.split(executable) if executable else default_executable
    command += ["worker", "--slots", str(slots), *shlex.split(worker_options), "--join-token-file"]
    options = parse_toml_assignments("--option", option or [])
    logging.basicConfig(format="%(asctime)s %(message)s")
    logging.getLogger("livehist").setLevel(logging.INFO)
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(signal_number) is not signal.SIG_IGN:  # As under nohup.
            signal.signal(signal_number, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt), contextlib.ExitStack() as resources:
        resources.enter_context(lock_state_directory(directory))
        client.write_token(name, token_path := directory / "join-token")
        (log_directory := directory / "jobs").mkdir(exist_ok=True)
        template = JobTemplate(build_job_name(token_path), command, slots, token_path, log_directory, options)
        jobs = BatchJobs(resources.enter_context(contextlib.closing(create_provider(provider, template))))
        logs = "" if provider == "kubernetes" else f" Their logs are in {log_directory}"
        job_range = f"from {min_count} to {format_count(max_count, 'job')}"
        print_line(f"Scaling pool {name} {job_range}, named {template.name}.{logs}")
        if len(jobs):
            print_line(f"Adopted {format_count(len(jobs), 'job')} of an earlier `pool run`")
        policy = ScalingPolicy(min_count, max_count, slots, target_seconds, idle_seconds)
        Scaler(jobs, policy, functools.partial(client.get_demand, name)).run()
