"""Following a query from the terminal: live display, Ctrl-C, the summary and result files."""

import contextlib
import numbers
import os
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import typer

from livehist.cli.live_display import LiveDisplay, format_key
from livehist.cli.terminal import format_duration, is_interactive, print_line, print_table
from livehist.client.client import Client
from livehist.client.query import Query, check_result
from livehist.errors import IncompleteResultError, InvalidRequestError, LivehistError
from livehist.export.files import SUFFIXES, export_view
from livehist.model.queries import Status
from livehist.model.view import View
from livehist.outputs.conversion.values import index_histogram_list

EXIT_STATUS_INTERRUPTED = 130
MAX_SUMMARY_ROWS = 20
_MODULES_WITH_BRIEF_REPR = (
    "livehist.outputs.extrema",
    "livehist.outputs.user_instances",
    "boost_histogram.accumulators",
)


def check_output_paths(paths: Sequence[Path]) -> None:
    """Refuse a path that cannot be written before the query starts, rather than after it ends."""
    for path in paths:
        if path.suffix not in SUFFIXES:
            raise InvalidRequestError(f"--output {path} must end in one of {', '.join(SUFFIXES)}")
        if not path.parent.is_dir() or not os.access(path.parent, os.W_OK):
            raise InvalidRequestError(f"--output {path}: {path.parent} is not a writable directory")


def _ask_action() -> str:
    """Return "detach", "stop", "cancel" or "watch". A second Ctrl-C, or the lack of a terminal, detaches."""
    with contextlib.suppress(KeyboardInterrupt, EOFError):
        while is_interactive():
            answer = input("\n[d]etach, [s]top and keep the result, [c]ancel, or Enter to keep watching: ")
            for action in ("watch", "detach", "stop", "cancel"):
                if action.startswith(answer.strip().lower()):
                    return action
    return "detach"


def _watch_query(query: Query, display: LiveDisplay) -> None:
    while True:
        try:
            display.show_until_final()
            return
        except KeyboardInterrupt:
            action = _ask_action()
        if action == "stop":
            query.stop()
        elif action == "cancel":
            query.cancel()
        elif action == "detach":
            print_line(f"The query continues. To attach: livehist query attach {query.id}")
            raise typer.Exit(EXIT_STATUS_INTERRUPTED)


def _summarize_outputs(value: Any, path: tuple[Any, ...] = ()) -> Iterator[tuple[str, object]]:
    if isinstance(value := index_histogram_list(value), Mapping):
        for key, item in value.items():
            yield from _summarize_outputs(item, (*path, key))
    elif isinstance(value, numbers.Number):
        yield format_key(path), int(value) if isinstance(value, numbers.Integral) else value
    elif hasattr(value, "axes"):
        yield format_key(path), f"histogram of {' x '.join(str(len(axis)) for axis in value.axes)} bins"
    elif type(value).__module__ in _MODULES_WITH_BRIEF_REPR:
        yield format_key(path), repr(value)
    else:
        yield format_key(path), type(value).__name__


def _print_rows(headers: list[str], rows: Sequence[Sequence[object]]) -> None:
    if rows:
        print_table(headers, rows[:MAX_SUMMARY_ROWS])
    if len(rows) > MAX_SUMMARY_ROWS:
        print_line(f"and {len(rows) - MAX_SUMMARY_ROWS:,} more")


def print_summary(view: View) -> None:
    _print_rows(["Output", ">Value"], list(_summarize_outputs(view.outputs)))
    if view.status is Status.INCOMPLETE:
        _print_rows(["Data set", "Missing file", ">Start", ">Stop", "Reason"], view.missing)
    _print_rows(["Skipped file"], [[problem] for problem in view.info.skipped_files])
    seconds = view.info.committed_at - view.info.submitted_at
    summary = view.info.format_status()
    if view.status is Status.COMPLETE:
        print_line(f"{summary} in {format_duration(seconds)}", "green")
    else:
        print_line(f"{summary}\nTo process the others: livehist query resume {view.info.id}", "yellow")


def _write_result(view: View, path: Path) -> None:
    try:
        export_view(view, path)
    except (LivehistError, OSError) as error:
        raise LivehistError(
            f"cannot write {path}: {error}\nThe result is kept: livehist query attach {view.info.id} -o FILE"
        ) from error
    print_line(f"Wrote {path}")


@contextlib.contextmanager
def _serve_page(client: Client, query: Query) -> Iterator[None]:
    """Serve the page of `query` during the block, and afterwards for as long as it is open in a browser."""
    from livehist.web.server import WebServer

    def serve_open_page(subject: str) -> None:
        if server.page_count:
            print_line(f"Serving {subject} until the page is closed, or until Ctrl-C")
            with contextlib.suppress(KeyboardInterrupt):
                server.wait_until_unused()

    with WebServer(client) as server:
        print_line(f"Live plots: {server.get_url(query.id)}")
        try:
            yield
        except LivehistError:
            serve_open_page(f"the {query.last_info.status} query")
            raise
        serve_open_page("the plots")
    print_line(f"To see the plots again: livehist web {query.id}")


def follow_query(
    client: Client, query: Query, output_paths: Sequence[Path], plot_key: str | None, log_scale: bool, serve_web: bool
) -> None:
    """Show `query` until it ends and write its result. An incomplete result is written, then raised as an error."""
    print_line(f"Query {query.id}")
    with _serve_page(client, query) if serve_web else contextlib.nullcontext():
        _watch_query(query, LiveDisplay(query, plot_key, log_scale))
        try:
            view = query.result()
        except IncompleteResultError as error:
            view = error.view
        print_summary(view)
        for path in output_paths:
            _write_result(view, path)
    check_result(view)
