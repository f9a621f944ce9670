"""`livehist query` and `livehist web`."""

import contextlib
import signal
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Option

from livehist.cli.analysis import load_analysis
from livehist.cli.options import LogScale, OutputPaths, PlotKey, ServeWeb, omit_unset, pass_client
from livehist.cli.terminal import format_percentage, format_quantity, format_time, print_line, print_table

if TYPE_CHECKING:
    from livehist.client.client import Client
    from livehist.model.queries import QueryInfo

MAX_SHOWN_TIME = 2.5e11  # `datetime` ends with the year 9999.

query_app = typer.Typer(no_args_is_help=True, help="List, attach to, control, share and delete queries.")


@query_app.command("list")
@pass_client
def list_queries(client: "Client", limit: Annotated[int, Option(min=1, help="Queries to list.")] = 20) -> None:
    """List your queries, or all for the administrator, newest first."""
    infos = client.list_queries(limit)
    rows = [
        (
            info.id,
            info.name,
            ", ".join(dataset.name for dataset in info.datasets),
            f"{info.status} {format_percentage(info.event_count, info.total_event_count)}",
            info.user,
            format_time(info.submitted_at),
            format_quantity(info.stored_byte_count, "B"),
            format_time(min(info.expires_at, MAX_SHOWN_TIME)) if info.expires_at else "",
        )
        for info in infos
    ]
    headers = ["ID", "Name", "Data sets", "Status", "Owner", "Submitted", ">Size"]
    if any(info.expires_at for info in infos):
        headers.append("Expires")
    print_table(headers, [row[: len(headers)] for row in rows])


@query_app.command("attach")
@pass_client
def attach_query(
    client: "Client",
    query_id: str,
    output_paths: OutputPaths = None,
    plot_key: PlotKey = None,
    log_scale: LogScale = False,
    serve_web: ServeWeb = True,
) -> None:
    """Watch a running query, or fetch the result of a finished one."""
    from livehist.cli.watch import check_output_paths, follow_query

    check_output_paths(output_paths or [])
    follow_query(client, client.get_query(query_id), output_paths or [], plot_key, log_scale, serve_web)


@query_app.command("stop")
@pass_client
def stop_query(client: "Client", query_id: str) -> None:
    """End a query, and keep what is saved as its result."""
    print_line(client.get_query(query_id).stop().format_status())


@query_app.command("cancel")
@pass_client
def cancel_query(client: "Client", query_id: str) -> None:
    """End a query without a result."""
    print_line(client.get_query(query_id).cancel().format_status())


@query_app.command("resume")
@pass_client
def resume_query(
    client: "Client",
    query_id: str,
    analysis: Annotated[str | None, Option(metavar="FILE[:FUNCTION]", help="Continue with this code.")] = None,
    files: Annotated[list[Path] | None, Option("--file", metavar="FILE", help="A data file of --analysis.")] = None,
) -> None:
    """Process the ranges that a stopped, incomplete or failed query lacks."""
    query = client.get_query(query_id)
    print_line(query.resume(analysis and load_analysis(analysis), **omit_unset(files=files)).format_status())


@query_app.command("delete")
@pass_client
def delete_queries(
    client: "Client",
    query_ids: Annotated[list[str] | None, typer.Argument()] = None,
    older_than_days: Annotated[
        float | None, Option(min=0, max=1e6, help="Delete all your queries that ended more than this many days ago.")
    ] = None,
    user: Annotated[str | None, Option(help="Administrator: apply --older-than-days to this user instead.")] = None,
) -> None:
    """Delete finished queries and their results, by ID or by age. This cannot be undone."""
    if bool(query_ids) == (older_than_days is not None) or (query_ids and user is not None):
        raise typer.BadParameter("give either query IDs, or --older-than-days with an optional --user")
    if older_than_days is not None:
        deleted_count = client.delete_queries(older_than=timedelta(days=older_than_days), user=user)
        print_line(f"Deleted {deleted_count:,} {'query' if deleted_count == 1 else 'queries'}")
    # Every ID is resolved first, so that a mistyped one deletes nothing.
    for query in list(map(client.get_query, dict.fromkeys(query_ids or []))):
        query.delete()
        print_line(f"Deleted query {query.id}")


def _print_readers(info: "QueryInfo") -> None:
    print_line(f"Query {info.id} is shared with {', '.join(info.shared_with) or 'no other user'}")


@query_app.command("share")
@pass_client
def share_query(client: "Client", query_id: str, user: str) -> None:
    """Let USER attach to a query and read its logs."""
    _print_readers(client.get_query(query_id).share(user))


@query_app.command("unshare")
@pass_client
def unshare_query(client: "Client", query_id: str, user: str) -> None:
    """Withdraw USER's access to a query."""
    _print_readers(client.get_query(query_id).unshare(user))


@query_app.command("logs")
@pass_client
def print_logs(client: "Client", query_id: str) -> None:
    """Print what the analysis printed on the workers, and their failures."""
    query = client.get_query(query_id)
    for record in query.get_logs():
        for line in record.text.splitlines():
            print_line(f"{format_time(record.time)} {record.node}: {line}")
    if error := query.get_info().error:
        print_line(error)


@query_app.command("timeline")
@pass_client
def print_timeline(client: "Client", query_id: str) -> None:
    """Show where a query's time went."""
    query = client.get_query(query_id)
    info = query.get_info()
    usage = info.usage
    print_line(info.format_status())
    print_table([">Seconds", "Event"], [(f"{seconds:.3f}", event) for seconds, event in query.get_timeline()])
    print_line(f"\nChunks: {usage.chunk_count:,} executed, {usage.speculative_chunk_count:,} of them speculative")
    print_line(
        f"Slot time: {usage.slot_seconds:.2f} s (CPU {usage.cpu_seconds:.2f} s; "
        f"start-up {usage.startup_seconds:.2f} s, "
        f"reading {usage.read_seconds:.2f} s, merging {usage.merge_seconds:.2f} s)"
    )
    bytes_by_origin = {"own node": usage.node_bytes, "own site": usage.site_bytes, "other sites": usage.remote_bytes}
    print_line(f"Read: {', '.join(f'{key} ' + format_quantity(count, 'B') for key, count in bytes_by_origin.items())}")
    if counts := sorted(info.event_count_by_site.items()):
        print_line(f"Events: {', '.join(f'{site} {count:,}' for site, count in counts)}")
    print_line(f"\n{query.get_time_breakdown()}")


@pass_client
def serve_web(
    client: "Client",
    query_id: Annotated[str | None, typer.Argument(help="Open this query instead of the cluster page.")] = None,
    host: Annotated[str, Option(help="The interface to listen on.")] = "127.0.0.1",
    port: Annotated[int, Option(min=0, max=65535, help="0 chooses a free port.")] = 0,
) -> None:
    """Serve live plots and the cluster page to a browser, until Ctrl-C."""
    from livehist.web.server import WebServer

    if query_id is not None:
        client.get_query(query_id)
    with WebServer(client, host, port) as server, contextlib.suppress(KeyboardInterrupt):
        print_line(f"Live plots: {server.get_url(query_id)}")
        while True:
            signal.pause()
