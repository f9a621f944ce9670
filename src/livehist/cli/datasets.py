"""`livehist dataset`."""

import contextlib
import json
import re
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer
from typer import Argument, Option

from livehist.cli.options import pass_client
from livehist.cli.terminal import error_console, format_quantity, format_time, print_line, print_table
from livehist.errors import InvalidRequestError, ReadError
from livehist.model.plurals import format_count

if TYPE_CHECKING:
    from livehist.client.client import Client
    from livehist.model.files import DatasetInfo

dataset_app = typer.Typer(no_args_is_help=True, help="Register and inspect data sets.")

_WaitForHashes = Annotated[
    bool, Option(help="Hash every file now. Otherwise queries read large ones unchecked until a background scan ends.")
]


@contextlib.contextmanager
def _show_scan_progress() -> Iterator[Callable[[int, int], None]]:
    from rich.progress import BarColumn, MofNCompleteColumn, Progress, TimeElapsedColumn

    columns = ("Scanning files", BarColumn(), MofNCompleteColumn(), TimeElapsedColumn())
    with Progress(*columns, console=error_console, transient=True, disable=not error_console.is_terminal) as progress:
        task = progress.add_task("", total=None)
        yield lambda count, total_count: progress.update(task, completed=count, total=total_count or None)


def _parse_metadata_item(item: str) -> tuple[str, Any]:
    key, separator, text = (part.strip() for part in item.partition("="))
    if not separator or not key:
        raise InvalidRequestError(f"--metadata needs KEY=VALUE, not {item!r}")
    if re.fullmatch(r"0\d+|[\d.+-]+_[\d._eE+-]+", text):  # `float` would accept labels such as 007 and 10_6_26.
        return key, text
    for parse in (json.loads, float):
        with contextlib.suppress(ValueError):
            return key, parse(text.lower() if text in ("True", "False") else text)
    return key, text


def summarize_dataset(info: "DatasetInfo") -> str:
    size = format_quantity(info.byte_count, "B")
    summary = f"{info.name}: {format_count(info.file_count, 'file')}, {format_count(info.event_count, 'event')}, {size}"
    return f"{summary}; {_describe_unavailable_files(info)}" if info.unavailable_file_count else summary


def _describe_unavailable_files(info: "DatasetInfo") -> str:
    return f"{info.unavailable_file_count:,} files with {info.unavailable_event_count:,} events have no reachable copy"


@dataset_app.command("register")
@pass_client
def register_dataset(
    client: "Client",
    name: Annotated[str, Argument(help="The data set's name or, alone, a coffea fileset JSON to register whole.")],
    patterns: Annotated[
        list[str] | None, Argument(help="Quoted globs, paths, URLs, text file lists, or one coffea fileset JSON.")
    ] = None,
    tree: Annotated[str, Option(help="The tree of each file that does not name its own.")] = "Events",
    metadata: Annotated[
        list[str] | None, Option(help="KEY=VALUE for events.metadata. VALUE is a number, JSON or text. Repeatable.")
    ] = None,
    friend: Annotated[
        list[str] | None, Option(help="NAME=PATTERN of files with further branches for the same events. Repeatable.")
    ] = None,
    allow_duplicates: Annotated[
        bool, Option("--allow-duplicates", help="Count a file that was copied under a second name twice.")
    ] = False,
    wait_for_hashes: _WaitForHashes = True,
) -> None:
    """Find files and their replicas at every site, and store them as a data set."""
    from livehist.catalog.file_lists import parse_dataset, parse_fileset

    overrides = dict(map(_parse_metadata_item, metadata or []))
    friends: dict[str, list[str]] = {}
    for friend_name, separator, pattern in (item.partition("=") for item in friend or []):
        if not separator:
            raise InvalidRequestError(f"--friend needs NAME=PATTERN, not {friend_name!r}")
        friends.setdefault(friend_name, []).append(pattern)
    if patterns:
        specifications = {name: parse_dataset(name, patterns if len(patterns) > 1 else patterns[0], tree)}
    elif name.lower().endswith(".json"):
        specifications = parse_fileset(name, tree)
    else:
        raise InvalidRequestError(f"data set {name!r} needs at least one pattern after its name")
    for dataset, specification in specifications.items():
        with _show_scan_progress() as report_progress:
            info = client.register_dataset(
                dataset,
                specification,
                tree,
                metadata=overrides,
                allow_duplicates=allow_duplicates,
                friends=friends,
                wait_for_hashes=wait_for_hashes,
                report_progress=report_progress,
            )
        print_line(f"Registered {summarize_dataset(info)}")


@dataset_app.command("refresh")
@pass_client
def refresh_dataset(
    client: "Client",
    name: str,
    allow_missing: Annotated[
        bool, Option("--allow-missing", help="Drop the files of directories that are now empty or absent.")
    ] = False,
    ignore_file_lists: Annotated[
        bool, Option("--ignore-file-lists", help="Repeat the previous patterns although their file list has changed.")
    ] = False,
    wait_for_hashes: _WaitForHashes = True,
) -> None:
    """Repeat a registration, to take in added, changed and removed files."""
    with _show_scan_progress() as report_progress:
        info = client.refresh_dataset(
            name,
            allow_missing=allow_missing,
            ignore_file_lists=ignore_file_lists,
            wait_for_hashes=wait_for_hashes,
            report_progress=report_progress,
        )
    print_line(f"Refreshed {summarize_dataset(info)}")


@dataset_app.command("verify")
@pass_client
def verify_dataset(client: "Client", name: str) -> None:
    """Check that every replica is reachable and unchanged."""
    with _show_scan_progress() as report_progress:
        problems = client.verify_dataset(name, report_progress=report_progress)
    if problems:
        raise ReadError("\n".join([f"data set {name} differs from its registration:", *problems]))
    print_line(f"Every replica of {name} matches its registration")


@dataset_app.command("delete")
@pass_client
def delete_datasets(client: "Client", names: list[str]) -> None:
    """Remove data sets from the catalog. Registered files are kept; those that a query wrote are deleted."""
    for name in names:
        client.delete_dataset(name)
        print_line(f"Deleted {name} from the catalog")


@dataset_app.command("share")
@pass_client
def share_dataset(client: "Client", name: str, user: str) -> None:
    """Let another user read a data set that your query wrote, under the name OWNER/NAME."""
    client.share_dataset(name, user)
    print_line(f"Shared {name} with {user}")


@dataset_app.command("unshare")
@pass_client
def unshare_dataset(client: "Client", name: str, user: str) -> None:
    """Withdraw the access that `share` gave."""
    client.unshare_dataset(name, user)
    print_line(f"{name} is not shared with {user}")


@dataset_app.command("download")
@pass_client
def download_dataset(client: "Client", name: str, output_directory: Path) -> None:
    """Copy the files of a data set that a query wrote to this machine."""
    paths = client.download_dataset(name, output_directory)
    print_line(f"Downloaded {format_count(len(paths), 'file')} to {output_directory}")


@dataset_app.command("list")
@pass_client
def list_datasets(client: "Client") -> None:
    """List the data sets that you can read."""
    infos = client.list_datasets()
    rows = [
        (info.name, info.file_count, info.event_count, format_quantity(info.byte_count, "B"), info.owner)
        for info in infos
    ]
    print_table(["Name", ">Files", ">Events", ">Size", "Owner"], rows)
    for info in infos:
        if info.unavailable_file_count:
            print_line(f"{info.name} is incomplete: {_describe_unavailable_files(info)}", "yellow")


@dataset_app.command("show")
@pass_client
def show_dataset(
    client: "Client", name: str, limit: Annotated[int, Option(min=0, help="Files to list; 0 lists all.")] = 20
) -> None:
    """Show a data set's metadata, placement and files."""
    from livehist.model.files import is_url

    info, files = client.get_dataset(name), client.list_files(name)
    counts = Counter("URLs" if is_url(replica) else replica for file in files for replica in file.replicas)
    print_line(summarize_dataset(info), "bold")
    print_line(f"Registered by {info.owner} at {format_time(info.registered_at)}")
    if (origin := info.origin) is not None:
        print_line(f"Written by query {origin.query_id} ({origin.code}) from {', '.join(origin.sources)}")
    if info.shared_with is not None:
        print_line(f"Shared with: {', '.join(info.shared_with) or 'no other user'}")
    print_line(f"Metadata: {info.metadata}")
    print_line(f"Replicas: {', '.join(f'{count:,} in {root}' for root, count in sorted(counts.items()))}\n")
    rows = [
        (file.name, file.tree, file.entry_count, format_quantity(file.size, "B"), ", ".join(file.replicas))
        for file in files[: limit or None]
    ]
    print_table(["File", "Tree", ">Events", ">Size", "Replicas"], rows)
    if len(rows) < len(files):
        print_line(f"and {len(files) - len(rows):,} more files; --limit 0 lists all")
