"""The command tree. Commands import what they need when they run, so that each starts quickly."""

import importlib.metadata
import sys
from typing import Annotated

import typer

from livehist.cli import admin, analysis, datasets, demo, diagnostics, pools, queries
from livehist.cli.cluster import cluster_app, precompile_kernels, run_master, run_submaster, run_worker
from livehist.cli.terminal import print_error, print_line
from livehist.errors import IncompleteResultError, LivehistError, QueryCancelledError

EXIT_STATUS_ERROR = 1
EXIT_STATUS_BY_ERROR: dict[type[Exception], int] = {IncompleteResultError: 3, QueryCancelledError: 4}

app = typer.Typer(
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
    context_settings={"help_option_names": ["-h", "--help"]},
)
app.command("demo", rich_help_panel="First steps")(demo.run_demo)
app.command("generate", rich_help_panel="First steps")(demo.generate_files)
app.command("run", rich_help_panel="Analysis")(analysis.run_analysis)
app.command("draw", rich_help_panel="Analysis")(analysis.draw_expression)
app.command("web", rich_help_panel="Analysis")(queries.serve_web)
app.add_typer(datasets.dataset_app, name="dataset", rich_help_panel="Analysis")
queries.query_app.command("failures")(diagnostics.list_failures)
queries.query_app.command("debug")(diagnostics.debug_failure)
queries.query_app.command("profile")(diagnostics.print_profile)
app.add_typer(queries.query_app, name="query", rich_help_panel="Analysis")
cluster_app.command("drain")(admin.drain_node)
cluster_app.command("usage")(admin.show_usage)
app.add_typer(cluster_app, name="cluster", rich_help_panel="Administration")
app.add_typer(admin.token_app, name="token", rich_help_panel="Administration")
app.add_typer(pools.pool_app, name="pool", rich_help_panel="Administration")
app.command("forget-root", rich_help_panel="Administration")(admin.forget_storage_root)
app.command("master", rich_help_panel="Administration")(run_master)
app.command("submaster", rich_help_panel="Administration")(run_submaster)
app.command("worker", rich_help_panel="Administration")(run_worker)
app.command("precompile", rich_help_panel="Administration")(precompile_kernels)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print_line(f"livehist {importlib.metadata.version('livehist')}")
        raise typer.Exit


@app.callback()
def _parse_global_options(
    version: Annotated[bool, typer.Option("--version", callback=_print_version, help="Print the version.")] = False,
) -> None:
    """Interactive analysis of ROOT files at several sites, with live histograms and exact coverage."""


def main(arguments: list[str] | None = None) -> None:
    try:
        app(arguments, prog_name="livehist")
    except LivehistError as error:
        print_error(error)
        sys.exit(EXIT_STATUS_BY_ERROR.get(type(error), EXIT_STATUS_ERROR))
