"""The client's side of code shipping: an analysis, its local modules and its data files, by content hash."""

import functools
import hashlib
import itertools
import linecache
import logging
import os
import re
import sys
from collections.abc import Callable, Iterable
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from msgspec.structs import replace

from livehist.errors import InvalidRequestError
from livehist.model.codec import encode
from livehist.model.queries import Code
from livehist.shipping.aliases import build_view_reductions, list_reachable_objects
from livehist.shipping.artifact import ANALYSIS_FORMAT_VERSION, AnalysisArtifact, ExpectedImport
from livehist.shipping.behaviors import attach_behaviors
from livehist.shipping.bundle_files import BundleFiles, BundleRequest, check_bundle_size, load_bundle_files
from livehist.shipping.bytecode import iter_code_objects, iter_imports, list_code_names
from livehist.shipping.change_finder import ChangeFinder, list_secrets
from livehist.shipping.client_caches import ClientCache, Reductions, find_client_caches
from livehist.shipping.computed_lookups import (
    check_script_lookups,
    list_string_constants,
    list_subclasses,
    select_affixed_names,
)
from livehist.shipping.configured_packages import list_configured_packages
from livehist.shipping.expected_import import get_package_version
from livehist.shipping.explicit_settings import ScriptCalls, Setting, list_script_namespaces
from livehist.shipping.filled_histograms import AnalysisWithFilledHistograms, is_filled_histogram
from livehist.shipping.generator_seeds import compute_generator_digests
from livehist.shipping.iterated_sets import list_set_orders, may_observe_hashes
from livehist.shipping.library_settings import add_library_settings, list_explicit_settings, list_pandas_options
from livehist.shipping.local_modules import ModuleCollector, get_module_name
from livehist.shipping.module_changes import AnalysisWithChanges, ModuleChanges
from livehist.shipping.module_variables import is_user_function
from livehist.shipping.pickling import EVALUATION_NAMES, AnalysisPickler, pickle_or_omit
from livehist.shipping.pieces import MIN_DIVIDED_PICKLE_BYTES, compute_digests, divide_buffers
from livehist.shipping.process_settings import encode_call_settings, has_arguments, read_file_times
from livehist.shipping.query_environment import (
    MAX_TEXT_BYTES,
    QueryEnvironment,
    Variables,
    encode_variables,
    get_default_variables,
    list_ambiguous_paths,
    list_client_paths,
    list_home_paths,
    list_installed_packages,
    list_withheld_paths,
    read_time_zone,
)
from livehist.shipping.reference_import import list_client_directories
from livehist.shipping.set_literals import read_pickled_layouts
from livehist.system.hash_secret import get_hash_secret

PathArgument = str | os.PathLike[str]

# The workers that these start have this process's hash secret.
_LOCAL_WORKER_MODULES = frozenset({"livehist.deploy.local_cluster", "livehist.local.run"})
_GZIP_MAGIC = b"\x1f\x8b"  # Such a file shows no path, and packages have megabytes of them.
_MAX_EVALUATED_GLOBAL_BYTES = 16 << 20  # A word in a string may only resemble the name of a sample of events.


class _ClientVariables(NamedTuple):
    """Environment variables. `overrides` are the declared ones that have another value in this process."""

    shipped: dict[bytes, bytes]
    withheld_names: set[str]
    overrides: Variables
    has_time_zone: bool


class _Contents(NamedTuple):
    """What the analysis needs. `analysis` includes the `changes`, and `functions` are the user's that it may call."""

    analysis: Callable[..., Any]
    pickler: AnalysisPickler
    pickled_analysis: bytes
    files: BundleFiles
    changes: ModuleChanges
    functions: list[FunctionType]
    libraries: list[str]
    scripts: list[dict[str, Any]]
    settings: set[Setting]
    variables: _ClientVariables


def build_bundle(
    analysis: Callable[..., Any],
    files: PathArgument | Iterable[PathArgument] = (),
    modules: str | ModuleType | Iterable[str | ModuleType] = (),
    environment: Variables | None = None,
) -> tuple[Code, dict[str, bytes]]:
    """Return the version of `analysis` and its artifacts by digest.

    Local modules are found automatically and read from disk now. `modules` adds installed or dynamically imported
    ones. `files` are data files or directories, which appear under the executor's working directory.
    The artifacts of large arrays refer to their memory.
    """
    if not callable(analysis):
        raise InvalidRequestError(f"the analysis must be callable, not of type {type(analysis).__name__}")
    if any(get_hash_secret()) and _LOCAL_WORKER_MODULES.isdisjoint(sys.modules):
        _report_random_secret()
    modules = [modules] if isinstance(modules, str | ModuleType) else list(modules)
    forced_names = tuple(module if isinstance(module, str) else module.__name__ for module in modules)
    files = [files] if isinstance(files, str | os.PathLike) else list(files)
    data_paths = tuple(os.fspath(file) for file in files)
    contents = _collect_contents(analysis, forced_names, data_paths, {} if environment is None else environment)
    pickler, changes, bundle_files, variables = contents.pickler, contents.changes, contents.files, contents.variables
    check_script_lookups(contents.functions)
    directories = list_client_directories(bundle_files)
    script_calls = ScriptCalls(contents.settings, contents.scripts, pickler, changes.expected_import.module_names)
    secrets = list_secrets(variables.withheld_names)
    caches, omissions = find_client_caches(pickler, changes, directories, secrets, bool(variables.overrides))
    final_pickler, content = pickler, contents.pickled_analysis
    if caches:
        final_pickler, content = _pickle_analysis(contents.analysis, caches, omissions)
    pieces, segments = final_pickler.divide_content() if len(content) >= MIN_DIVIDED_PICKLE_BYTES else ([], [])
    buffer_pieces, buffer_ranges = divide_buffers(final_pickler.buffers)
    artifact = AnalysisArtifact(
        format_version=ANALYSIS_FORMAT_VERSION,
        libraries=bundle_files.collector.list_libraries(),
        pickled_analysis=b"" if pieces else content,
        source_lines=_collect_source_lines(pickler),
        assigned_constants=changes.constants,
        expected_import=_complete_expected_import(contents, directories),
        has_cache_entries=bool(caches),
        pandas_options=list_pandas_options(contents.libraries),
        explicit_names=script_calls.list_explicit_names(pickler.strings),
        pickle_digests=compute_digests(pieces),
        pickle_segments=segments,
        buffer_digests=compute_digests(buffer_pieces),
        buffer_ranges=buffer_ranges,
    )
    query_environment = _describe_environment(contents, script_calls, final_pickler, artifact)
    artifacts = {hashlib.sha256(item).hexdigest(): item for item in map(encode, (artifact, query_environment))}
    function_digest, environment_digest = artifacts
    digests = artifact.pickle_digests + artifact.buffer_digests
    piece_by_digest: dict[str, Any] = dict(zip(digests, pieces + buffer_pieces, strict=True))
    artifacts.update(itertools.chain(piece_by_digest.items(), *bundle_files.pieces.values()))
    byte_count = sum(bundle_files.compute_sizes().values()) + sum(map(len, piece_by_digest.values()))
    code = Code(function_digest, bundle_files.list_digests(), environment_digest, hash_secret=get_hash_secret())
    return replace(code, pickle_digests=tuple(piece_by_digest), byte_count=byte_count), artifacts


def _classify_variables(declared: Variables) -> _ClientVariables:
    encoded = encode_variables(declared)
    defaults = {name: value for name, value in get_default_variables().items() if name not in declared}
    return _ClientVariables(
        shipped=encoded | encode_variables(defaults),
        withheld_names=os.environ.keys() - declared.keys() - defaults.keys(),
        overrides={name: value for name, value in declared.items() if os.environ.get(name) != value},
        has_time_zone="TZ" in declared,
    )


def _collect_contents(
    analysis: Callable[..., Any], forced_names: tuple[str, ...], data_paths: tuple[str, ...], environment: Variables
) -> _Contents:
    """Repeat the search until it finds nothing new: a changed value can refer to further modules and variables."""
    pickler, content = _pickle_analysis(shipped_analysis := analysis)
    variables = _classify_variables(environment)
    scripts = list_script_namespaces(pickler.functions)
    settings, changes = list_explicit_settings(scripts), ModuleChanges({}, {}, [], [], {})
    finder = ChangeFinder(_list_data_texts(pickler), variables.withheld_names, variables.overrides)
    while True:
        files = load_bundle_files(BundleRequest(_list_module_names(pickler), forced_names, data_paths))
        check_bundle_size(files.compute_sizes() | {"the pickled analysis": sum(map(len, [content, *pickler.buffers]))})
        found, collector = finder.find_changes(pickler, files), files.collector
        libraries = collector.list_member_libraries() if found.has_dynamic_imports else collector.list_libraries()
        configured_names = list_configured_packages(settings, scripts, pickler, libraries)
        if new_names := [name for name in configured_names if name not in forced_names]:
            forced_names += tuple(new_names)
            continue
        previous, changes = changes, found
        module_names = changes.expected_import.module_names
        parts = list_reachable_objects([*changes.used_values.values()])
        functions = [*pickler.functions, *(part for part in parts if is_user_function(part, module_names))]
        add_library_settings(changes, scripts, libraries, functions)
        subclasses = list_subclasses(functions, [*pickler.objects.values(), *parts], module_names)
        changes = changes._replace(subclasses=subclasses)
        has_new_values = (
            changes.values.keys() - previous.values.keys() or changes.detached.keys() - previous.detached.keys()
        )
        if not has_new_values and set(subclasses) <= set(previous.subclasses):
            return _Contents(
                shipped_analysis, pickler, content, files, changes, functions, libraries, scripts, settings, variables
            )
        pickler, content = _pickle_analysis(shipped_analysis := AnalysisWithChanges(analysis, changes))


def _complete_expected_import(contents: _Contents, directories: Iterable[str]) -> ExpectedImport:
    expected = contents.changes.expected_import
    return replace(
        expected,
        directories=sorted(map(os.fsencode, directories)),
        package_versions=_list_package_versions(contents.files.collector),
        iterated_set=expected.iterated_set or ("the analysis" if may_observe_hashes(contents.functions) else None),
    )


def _describe_environment(
    contents: _Contents, script_calls: ScriptCalls, final_pickler: AnalysisPickler, artifact: AnalysisArtifact
) -> QueryEnvironment:
    """`final_pickler` has also pickled the entries of the client's caches."""
    changes, files, variables = contents.changes, contents.files, contents.variables
    sources = {get_module_name(path): content for path, content in files.contents.items() if path.endswith(".py")}
    small_files = (content for content in files.contents.values() if len(content) <= MAX_TEXT_BYTES)
    texts = [*variables.shipped.values(), *(content for content in small_files if not content.startswith(_GZIP_MAGIC))]
    all_strings = contents.pickler.strings | changes.absolute_paths | final_pickler.strings
    strings = [text.encode(errors="replace") for text in all_strings]
    pickled_text = artifact.pickled_analysis or b"\0".join(strings)
    return QueryEnvironment(
        variables=variables.shipped,
        withheld_names=sorted(map(os.fsencode, variables.withheld_names)),
        imported_modules=sorted(sources.keys() & sys.modules.keys()),
        withheld_paths=list_withheld_paths(files.paths, [pickled_text, *sources.values()]),
        client_directory=os.getcwdb(),
        client_paths=list_client_paths([*(text for text in strings if text.startswith(b"/")), *texts]),
        home_paths=list_home_paths([*strings, *texts]),
        ambiguous_paths=list_ambiguous_paths(files.paths, files.collector.paths, files.contents),
        installed_packages=list_installed_packages(),
        time_zone=b"" if variables.has_time_zone else read_time_zone(),
        set_orders=list_set_orders(final_pickler, changes.expected_import.module_names),
        module_set_orders=changes.set_orders,
        call_settings=encode_call_settings(script_calls, contents.libraries),
        generator_digests=compute_generator_digests(script_calls),
        has_arguments=has_arguments(),
        file_times=read_file_times(files.paths, [*strings, *sources.values()]),
        pickled_layouts=read_pickled_layouts(final_pickler.functions, (value for value, _ in final_pickler.sets)),
        module_layouts=changes.layouts,
    )


@functools.cache
def _report_random_secret() -> None:
    """Not a warning, which a filter could turn into an error."""
    logging.getLogger(__name__).warning(
        "livehist: each worker starts an interpreter for this process's hash seed, which delays its first query by "
        "seconds. Start Python with PYTHONHASHSEED=0 to avoid that."
    )


def _pickle_analysis(
    analysis: Callable[..., Any], caches: list[ClientCache] | None = None, omissions: Reductions | None = None
) -> tuple[AnalysisPickler, bytes]:
    """`caches` become a second pickle, which shares its objects with the first."""

    def dump_analysis(pickler: AnalysisPickler) -> bytes:
        content = pickler.dump_bytes(attach_behaviors(analysis))
        return pickler.dump_bytes(caches) if caches else content

    create_pickler = functools.partial(AnalysisPickler, omits_buffers=True)
    try:
        content = dump_analysis(pickler := create_pickler(omissions))
        evaluated_names: set[str] = set()
        while new_names := _find_evaluated_names(pickler) - evaluated_names:
            evaluated_names |= new_names
            content = dump_analysis(pickler := create_pickler(omissions, evaluated_names))
        if histograms := list(filter(is_filled_histogram, pickler.objects.values())):
            analysis = AnalysisWithFilledHistograms(analysis, histograms)
        if (reductions := build_view_reductions(pickler.objects.values())) or histograms:
            content = dump_analysis(final_pickler := create_pickler(reductions | (omissions or {}), evaluated_names))
            pickler.adopt_content(final_pickler)
        return pickler, content
    except Exception as error:
        raise InvalidRequestError(f"the analysis refers to an object that cannot be pickled: {error}") from error


def _list_data_texts(pickler: AnalysisPickler) -> set[str]:
    """Return the pickled strings, except the names in pickled code."""
    codes = (code for function in pickler.functions for code in iter_code_objects(function.__code__))
    return pickler.strings.difference(*(code.co_names + code.co_varnames for code in codes))


def _find_evaluated_names(pickler: AnalysisPickler) -> set[str]:
    """Return the globals that a pickled function may name in a string, as in `eval(cut)` or `query("x < @CUT")`."""
    names: set[str] = set()
    for function in pickler.functions:
        if used_names := EVALUATION_NAMES.intersection(list_code_names(function.__code__)) - {"evaluate"}:
            local_names = {name for code in iter_code_objects(function.__code__) for name in code.co_varnames}
            pattern = r"(?<=@)\w+" if used_names == {"query"} else r"(?<![\w.])(?!__)\w+"
            words = {word for text in _list_data_texts(pickler) for word in re.findall(pattern, text)} - local_names
            if "globals" in used_names:
                words |= select_affixed_names(list_string_constants(function), function.__globals__)
            names.update(
                name
                for name in words & function.__globals__.keys()
                if pickle_or_omit(function.__globals__[name], _MAX_EVALUATED_GLOBAL_BYTES)
            )
    return names


def _list_package_versions(collector: ModuleCollector) -> dict[str, str | None]:
    names = [name for name in collector.list_libraries() if "." not in name and name not in sys.stdlib_module_names]
    versions = {name: get_package_version(name) for name in names}
    return {name: text for name, text in versions.items() if text is not None or not any(collector.locations[name])}


def _list_module_names(pickler: AnalysisPickler) -> tuple[str, ...]:
    names = set(pickler.module_names)
    for function in pickler.functions:
        names.update(iter_imports(function.__code__, function.__globals__.get("__package__")))
    return tuple(sorted(names))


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
