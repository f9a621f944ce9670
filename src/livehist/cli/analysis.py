"""`livehist run` and `livehist draw`."""

import functools
import importlib.util
import os
import sys
import traceback
from pathlib import Path
from types import ModuleType
from typing import TYPE_CHECKING, Annotated, Any, Literal

from typer import Argument, Option

from livehist.cli import options
from livehist.cli.options import omit_unset, pass_client
from livehist.cli.terminal import print_line
from livehist.errors import InvalidRequestError

if TYPE_CHECKING:
    from livehist.client.client import Client

DEFAULT_FUNCTION_NAME = "process"


def _import_file(path: Path) -> ModuleType:
    """Execute `path` as a local module, which workers import again with their own `__file__`.

    A file that cannot be imported by its name is left out of `sys.modules`, so its functions are shipped by value.
    """
    sys.path.insert(0, str(path.parent))
    is_free_name = path.stem.isidentifier() and path.stem not in sys.modules
    specification = importlib.util.find_spec(path.stem) if is_free_name else None
    is_importable = specification is not None and specification.origin == str(path)
    module = (
        importlib.util.module_from_spec(specification)
        if specification and is_importable
        else ModuleType("livehist_analysis")
    )
    module.__file__ = str(path)
    sys.modules[module.__name__] = module
    exec(compile(path.read_bytes(), path, "exec"), vars(module))
    if not is_importable:
        del sys.modules[module.__name__]
    return module


def load_analysis(target: str) -> Any:
    """Return the callable that "path.py" or "path.py:name" names. Modules beside the file can be imported."""
    path_text, _, name = target.rpartition(":")
    if not path_text or not name.isidentifier():
        path_text, name = target, DEFAULT_FUNCTION_NAME
    path = Path(path_text).resolve()
    if not path.is_file():
        raise InvalidRequestError(f"analysis file {path_text} does not exist")
    try:
        module = _import_file(path)
    except Exception as error:
        user_frames = error.__traceback__
        while user_frames is not None and user_frames.tb_frame.f_globals is globals():
            user_frames = user_frames.tb_next
        lines = traceback.format_exception(type(error), error, user_frames)
        raise InvalidRequestError(f"cannot load {path_text}:\n{''.join(lines).rstrip()}") from error
    if not callable(analysis := getattr(module, name, None)):
        raise InvalidRequestError(f"{path_text} defines no function {name!r}; name another as {path_text}:FUNCTION")
    return analysis


def _parse_environment(assignments: list[str], unset_names: list[str]) -> dict[str, str | None]:
    environment: dict[str, str | None] = {}
    for assignment in assignments:
        name, separator, value = assignment.partition("=")
        if not name or (not separator and name not in os.environ):
            raise InvalidRequestError(f"--env {assignment} is neither NAME=VALUE nor a variable that is set")
        environment[name] = value if separator else os.environ[name]
    return environment | dict.fromkeys(unset_names)


@pass_client
def run_analysis(
    client: "Client",
    analysis: Annotated[str, Argument(help="A Python file that defines process(events), or FILE:FUNCTION.")],
    datasets: Annotated[
        list[str],
        Option("--dataset", "-d", metavar="NAME", help="A data set, or a quoted glob, URL or file list. Repeatable."),
    ],
    output_paths: options.OutputPaths = None,
    max_events: options.MaxEvents = None,
    fraction: options.Fraction = None,
    sample: options.Sample = None,
    chunk_size: Annotated[int | None, Option(help="The largest number of events in one call.")] = None,
    unavailable_timeout: options.UnavailableTimeout = None,
    chunk_timeout: Annotated[float | None, Option(help="Seconds that one call may take.")] = None,
    files: Annotated[
        list[Path] | None, Option("--file", metavar="FILE", help="A data file to ship. Repeatable.")
    ] = None,
    modules: Annotated[
        list[str] | None, Option("--module", metavar="NAME", help="A module or package to ship. Repeatable.")
    ] = None,
    requirements: Annotated[
        list[str] | None,
        Option("--requirements", "-r", metavar="FILE|PACKAGE", help="Packages to install for the query. Repeatable."),
    ] = None,
    assignments: Annotated[
        list[str] | None, Option("--env", metavar="NAME[=VALUE]", help="An environment variable to send. Repeatable.")
    ] = None,
    unset_names: Annotated[
        list[str] | None, Option("--unset-env", metavar="NAME", help="A variable that stays unset. Repeatable.")
    ] = None,
    friends: Annotated[
        list[str] | None, Option("--friend", metavar="NAME", help="A Friend that an earlier query stored. Repeatable.")
    ] = None,
    output_directory: Annotated[
        str | None, Option(help="A relative path. The files that the analysis writes there become a data set.")
    ] = None,
    empty_files: Annotated[bool, Option("--empty-files", help="Also call it for files without events.")] = False,
    join_files: Annotated[bool, Option("--join-files", help="Pass several small files to one call.")] = False,
    on_error: Annotated[
        Literal["fail", "skip"], Option(help="With skip, a chunk that raises an exception is listed as missing.")
    ] = "fail",
    reuse: Annotated[bool, Option("--reuse", help="Start from your earlier results for the same code.")] = False,
    name: Annotated[str | None, Option(help="The query's name in lists. Default: the file's name.")] = None,
    detach: Annotated[bool, Option("--detach", help="Print the query's ID and exit at once.")] = False,
    plot_key: options.PlotKey = None,
    log_scale: options.LogScale = False,
    serve_web: options.ServeWeb = True,
) -> None:
    """Run an analysis and watch its histograms fill in."""
    from livehist.cli.watch import check_output_paths, follow_query

    if detach and output_paths:
        raise InvalidRequestError("--detach cannot write --output; use `livehist query attach ID -o FILE` later")
    check_output_paths(output_paths or [])
    environment = _parse_environment(assignments or [], unset_names or [])
    for variable, value in environment.items():  # The file's top-level code runs in this process.
        if value is None:
            os.environ.pop(variable, None)
        else:
            os.environ[variable] = value
    query = client.submit(
        load_analysis(analysis),
        datasets,
        name=name or Path(analysis).name,
        files=files or (),
        modules=modules or (),
        environment=environment,
        requirements=requirements,
        friends=friends or (),
        output_directory=output_directory,
        empty_files=empty_files,
        join_files=join_files,
        on_error=on_error,
        reuse=reuse,
        **omit_unset(max_events=max_events, fraction=fraction, sample=sample, chunk_size=chunk_size),
        **omit_unset(unavailable_timeout=unavailable_timeout, chunk_timeout=chunk_timeout),
    )
    if detach:
        print_line(query.id)
    else:
        follow_query(client, query, output_paths or [], plot_key, log_scale, serve_web)


@pass_client
def draw_expression(
    client: "Client",
    dataset: str,
    expression: Annotated[str, Argument(help='Such as "Muon_pt", "abs(Jet_eta)" or "sum(Jet_pt)".')],
    cut: Annotated[str | None, Option(help='A condition, such as "nMuon >= 2 && Muon_pt > 20".')] = None,
    weight: Annotated[str | None, Option(help='An expression, such as "genWeight".')] = None,
    bin_count: Annotated[int | None, Option("--bins", min=1, help="Default: 100, or one per integer.")] = None,
    value_range: Annotated[
        tuple[float, float] | None, Option("--range", metavar="LOW HIGH", help="Default: from the first events.")
    ] = None,
    output_paths: options.OutputPaths = None,
    max_events: options.MaxEvents = None,
    fraction: options.Fraction = None,
    sample: options.Sample = None,
    unavailable_timeout: options.UnavailableTimeout = None,
    log_scale: options.LogScale = False,
    serve_web: options.ServeWeb = False,
) -> None:
    """Histogram an expression of branches, without writing an analysis."""
    from livehist.cli.watch import check_output_paths, follow_query
    from livehist.client.draw import DEFAULT_BIN_COUNT, Drawing, check_binning, find_binning

    check_output_paths(output_paths or [])
    drawing = Drawing(expression, cut or "1", weight or "1")
    query_options = omit_unset(
        max_events=max_events, fraction=fraction, sample=sample, unavailable_timeout=unavailable_timeout
    )
    if value_range is None:
        binning = find_binning(client, dataset, drawing, bin_count, **query_options)
    else:
        binning = check_binning(bin_count or DEFAULT_BIN_COUNT, *value_range)
    fill_histogram = functools.partial(drawing.fill_histogram, binning)
    query = client.submit(fill_histogram, dataset, name=f"draw {expression[:100]}", **query_options)
    follow_query(client, query, output_paths or [], None, log_scale, serve_web)
