"""The client's side of code shipping: an analysis, its local modules and its data files, by content hash."""

import hashlib
import linecache
import os
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from types import ModuleType
from typing import Any

from livehist.errors import InvalidRequestError
from livehist.execution.behaviors import attach_behaviors
from livehist.execution.filled_histograms import AnalysisWithFilledHistograms
from livehist.execution.local_modules import ModuleCollector, list_directory_files, list_import_roots, list_imports
from livehist.execution.module_changes import AnalysisWithChanges, ModuleChanges, find_module_changes
from livehist.execution.pickling import AnalysisPickler
from livehist.execution.protocol import ANALYSIS_FORMAT_VERSION, AnalysisArtifact
from livehist.model.codec import encode
from livehist.model.queries import Code

MAX_BUNDLE_BYTES = 256 << 20
MAX_BUNDLE_FILE_COUNT = 5000

PathArgument = str | os.PathLike[str]


def build_bundle(
    analysis: Callable[..., Any],
    files: PathArgument | Iterable[PathArgument] = (),
    modules: str | ModuleType | Iterable[str | ModuleType] = (),
) -> tuple[Code, dict[str, bytes]]:
    """Return the version of `analysis` and its artifacts by digest.

    Local modules are found automatically and read from disk now. `modules` adds installed or dynamically imported
    ones. `files` are data files or directories, which appear under the executor's working directory.
    """
    if not callable(analysis):
        raise InvalidRequestError(f"the analysis must be callable, not of type {type(analysis).__name__}")
    pickler, pickled_analysis = _pickle_analysis(analysis)
    modules = [modules] if isinstance(modules, str | ModuleType) else list(modules)
    files = [files] if isinstance(files, str | os.PathLike) else list(files)
    collector, paths, contents = _read_files(pickler, len(pickled_analysis), files, modules)
    changes = ModuleChanges({}, {}, [])
    while True:  # A changed value can refer to further modules and variables.
        shipped_variables, changes = changes.values.keys(), find_module_changes(pickler, collector, paths, contents)
        if changes.values.keys() <= shipped_variables:
            break
        pickler, pickled_analysis = _pickle_analysis(AnalysisWithChanges(analysis, changes))
        collector, paths, contents = _read_files(pickler, len(pickled_analysis), files, modules)
    artifact = AnalysisArtifact(
        ANALYSIS_FORMAT_VERSION,
        collector.list_libraries(),
        pickled_analysis,
        _collect_source_lines(pickler),
        changes.settings,
    )
    artifacts: dict[str, bytes] = {}

    def add_artifact(content: bytes) -> str:
        digest = hashlib.sha256(content).hexdigest()
        artifacts[digest] = content
        return digest

    file_digests = tuple((relative_path, add_artifact(content)) for relative_path, content in contents.items())
    return Code(add_artifact(encode(artifact)), file_digests), artifacts


def _pickle_analysis(analysis: Callable[..., Any]) -> tuple[AnalysisPickler, bytes]:
    pickler = AnalysisPickler()
    try:
        content = pickler.dump_bytes(attach_behaviors(analysis))
        if histograms := pickler.filled_histograms:
            content = AnalysisPickler().dump_bytes(attach_behaviors(AnalysisWithFilledHistograms(analysis, histograms)))
        return pickler, content
    except Exception as error:
        raise InvalidRequestError(f"the analysis refers to an object that cannot be pickled: {error}") from error


def _read_files(
    pickler: AnalysisPickler, pickle_size: int, files: Iterable[PathArgument], modules: Iterable[str | ModuleType]
) -> tuple[ModuleCollector, dict[str, Path], dict[str, bytes]]:
    """Return the modules, and the local path and content of each shipped file by its relative path."""
    try:
        collector = _collect_modules(pickler, modules)
        paths = _add_data_files(collector.paths, files)
        _check_limits(paths, pickle_size)
        return collector, paths, {relative_path: path.read_bytes() for relative_path, path in sorted(paths.items())}
    except OSError as error:
        raise InvalidRequestError(f"cannot ship {error.filename}: {error.strerror}") from error


def _collect_modules(pickler: AnalysisPickler, forced_modules: Iterable[str | ModuleType]) -> ModuleCollector:
    collector = ModuleCollector()
    for module in forced_modules:
        name = module if isinstance(module, str) else module.__name__
        if not collector.force_module(name):
            raise InvalidRequestError(f"cannot ship module {name!r}: it has no Python source file on this machine")
    for name in sorted(pickler.module_names):
        collector.add_module(name)
    for function in pickler.functions:
        for name in list_imports(function.__code__, function.__globals__.get("__package__")):
            collector.add_module(name)
    return collector


def _list_destinations(path: Path, import_roots: Iterable[Path]) -> Iterator[Path]:
    """Yield the relative paths under which an analysis may look for `path`."""
    absolute_path = Path(os.path.abspath(path))
    for directory in (Path.cwd(), *import_roots):
        if absolute_path.is_relative_to(directory):
            yield absolute_path.relative_to(directory)
    if not absolute_path.is_relative_to(Path.cwd()):
        yield Path(absolute_path.name)


def _add_data_files(module_paths: Mapping[str, Path], files: Iterable[PathArgument]) -> dict[str, Path]:
    paths = dict(module_paths)
    import_roots = list_import_roots(module_paths)
    for given_path in (Path(file).expanduser() for file in files):
        members = list(list_directory_files(given_path)) if given_path.is_dir() else [given_path]
        for destination in _list_destinations(given_path, import_roots):
            for member in members:
                relative_path = (destination / member.relative_to(given_path)).as_posix()
                if not (other := paths.setdefault(relative_path, member)).samefile(member):
                    raise InvalidRequestError(f"{other} and {member} would both be shipped as {relative_path}")
    return paths


def _check_limits(paths: Mapping[str, Path], pickle_size: int) -> None:
    if len(paths) > MAX_BUNDLE_FILE_COUNT:
        raise InvalidRequestError(f"the analysis has {len(paths)} files; the limit is {MAX_BUNDLE_FILE_COUNT}")
    sizes = {"the pickled analysis": pickle_size} | {str(path): path.stat().st_size for path in paths.values()}
    if (byte_count := sum(sizes.values())) > MAX_BUNDLE_BYTES:
        raise InvalidRequestError(
            f"the analysis and its files have {byte_count} bytes; the limit is {MAX_BUNDLE_BYTES}. "
            f"The largest part is {max(sizes, key=sizes.__getitem__)}"
        )


def _collect_source_lines(pickler: AnalysisPickler) -> dict[str, dict[int, str]]:
    """Take only the functions' own lines: the rest of a script or notebook cell may hold a token."""
    source_lines: dict[str, dict[int, str]] = {}
    for function in pickler.functions:
        code = function.__code__
        last_line = max((end_line or 0 for _, end_line, _, _ in code.co_positions()), default=0)
        lines = linecache.getlines(code.co_filename)[code.co_firstlineno - 1 : last_line]
        if lines:
            name = pickler.get_source_name(code.co_filename)
            source_lines.setdefault(name, {}).update(enumerate(lines, code.co_firstlineno))
    return source_lines
