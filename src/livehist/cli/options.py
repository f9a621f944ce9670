"""Options that several commands share."""

import contextlib
import functools
import inspect
import tomllib
from collections.abc import Callable
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Annotated, Any

from typer import Option

from livehist.errors import InvalidRequestError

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
    return inject_connection(_connect_client, command)


def _connect_client(**options: Any) -> AbstractContextManager[Any]:
    from livehist.client.client import connect

    return connect(**options)


def inject_connection(
    connect: Callable[..., AbstractContextManager[Any]], command: Callable[..., None]
) -> Callable[..., None]:
    """Like `pass_client`, with the client that `connect` returns for the connection options."""

    def run_command(**arguments: Any) -> None:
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


def parse_assignments(option: str, form: str, arguments: list[str]) -> dict[str, str]:
    values: dict[str, str] = {}
    for argument in arguments:
        name, _, value = argument.partition("=")
        if not value or name in values:
            key = form.partition("=")[0]
            raise InvalidRequestError(f"{option} must have the form {form} with a unique {key}, not {argument!r}")
        values[name] = value
    return values


def parse_toml_assignments(option: str, arguments: list[str]) -> dict[str, Any]:
    """A value that is no TOML number, Boolean, string, array or table is taken as plain text."""
    values: dict[str, Any] = parse_assignments(option, "KEY=VALUE", arguments)
    for key, text in values.items():
        with contextlib.suppress(tomllib.TOMLDecodeError):
            if isinstance(value := tomllib.loads(f"value = {text}")["value"], int | float | str | list | dict):
                values[key] = value
    return values


def omit_unset(**options: Any) -> dict[str, Any]:
    return {name: value for name, value in options.items() if value is not None}
