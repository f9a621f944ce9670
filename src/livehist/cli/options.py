"""Options that several commands share."""

import functools
import inspect
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any

from typer import Option

_CONNECTION_OPTIONS = {
    "url": "livehist://host:port[,host:port...]. Default: $LIVEHIST_URL, then the settings file.",
    "token": "Default: $LIVEHIST_TOKEN, then the settings file.",
    "ca_file": "Certificate of the cluster's authority. Default: $LIVEHIST_CA_FILE, then the settings file.",
}

OutputPaths = Annotated[
    list[Path] | None,
    Option(
        "--output",
        "-o",
        metavar="FILE",
        dir_okay=False,
        help="Write the result to a .root, .json, .zip or .png file. Repeatable.",
    ),
]
MaxEvents = Annotated[int | None, Option(help="Process only the first N events of each data set.")]
Sample = Annotated[float | None, Option(help="Process this fraction, spread over the whole of each data set.")]
Fraction = Annotated[float | None, Option(help="Process only this leading fraction of each data set.")]
UnavailableTimeout = Annotated[float | None, Option(help="Seconds to wait for data that has no reachable replica.")]
PlotKey = Annotated[str | None, Option("--plot", help="The histogram to show, as key or key/key. Default: the first.")]
LogScale = Annotated[bool, Option("--log", help="Show the histogram on a logarithmic scale.")]
ServeWeb = Annotated[bool, Option("--web/--no-web", help="Serve live plots to a browser while the command runs.")]


def pass_client(command: Callable[..., None]) -> Callable[..., None]:
    """Replace the first parameter of `command`, a connected client, by the connection options."""

    def run_command(**arguments: Any) -> None:
        from livehist.client.client import connect

        with connect(**{name: arguments.pop(name) for name in _CONNECTION_OPTIONS}) as client:
            command(client, **arguments)

    parameters = list(inspect.signature(command).parameters.values())[1:]
    for name, text in _CONNECTION_OPTIONS.items():
        annotation = Annotated[str | None, Option(help=text, rich_help_panel="Connection")]
        parameters.append(inspect.Parameter(name, inspect.Parameter.KEYWORD_ONLY, default=None, annotation=annotation))
    functools.update_wrapper(run_command, command)
    run_command.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    run_command.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
    return run_command


def omit_unset(**options: Any) -> dict[str, Any]:
    return {name: value for name, value in options.items() if value is not None}
