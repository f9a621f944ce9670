"""A second import of the shipped modules, in a child of the client, which shows what the client has changed since.

The child still has the client's hash seed, packages and absolute paths. Each executor checks its own import for those.
"""

import functools
import importlib
import inspect
import math
import os
import re
import sys
import tempfile
import threading
import traceback
from collections import ChainMap
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from pathlib import Path, PosixPath
from typing import Any, NamedTuple

from cachetools import LRUCache, cached

from livehist.errors import InvalidRequestError
from livehist.shipping.aliases import SCALAR_TYPES
from livehist.shipping.bundle_files import BundleFiles
from livehist.shipping.child_call import call_in_child, call_in_interpreter
from livehist.shipping.local_modules import get_module_name, is_local_path, list_import_roots
from livehist.shipping.module_variables import Variable, iter_variables
from livehist.shipping.query_environment import Variables
from livehist.shipping.sentinels import find_sentinels, list_sentinel_names
from livehist.shipping.temporary_files import compute_file_digests, list_matching_paths
from livehist.shipping.value_digests import compute_digest

IMPORT_TIMEOUT_SECONDS = 600
_ACCOUNT_VARIABLES = frozenset({"HOME", "PATH", "TMPDIR"})  # A worker has its own.

# Packages that raised in a child. They are imported again too, since a library may refuse a second registration.
_stateful_packages: set[str] = set()
_unforkable_imports: set[tuple[str, ...]] = set()  # The module names of those that hung or crashed in a fork.


class Comparison(NamedTuple):
    """The outcome of an import of `module_names`, which also defined `other_variables` beside the compared ones.

    `constants` are the differences that are literals. Each was assigned directly after the import
    of its module, since later modules may derive values from it. `library_variables` hold objects that the import did
    not create. `environment` has
    the digests of the values that it gave to withheld environment variables. `temporary_paths` has the variables that
    differ only in generated paths, with the client's paths and the digests of the contents at the import's.
    """

    module_names: list[str]
    differences: list[Variable]
    other_variables: list[Variable]
    constants: set[Variable]
    equal_variables: list[Variable]
    library_variables: set[Variable]
    environment: dict[str, bytes]
    temporary_paths: list[tuple[Variable, list[str], list[dict[bytes, bytes]]]]


class ClientValues(NamedTuple):
    """The variables to compare, their digests, and a function to call while a child is importing."""

    values: Mapping[Variable, Any]
    digests: Mapping[Variable, bytes]
    while_waiting: Callable[[], None]


class _Request(NamedTuple):
    """`module_names` are in the order of the client's imports. `digests` ignore `directories`.

    `overrides` are environment variables to set or remove. If there are `constants`, no other literals are assigned.
    """

    file_digests: tuple[tuple[str, str], ...]
    module_names: tuple[str, ...]
    required_names: frozenset[str]
    withheld_names: frozenset[str]
    directories: frozenset[str]
    digests: tuple[tuple[Variable, bytes], ...]
    sentinel_names: tuple[tuple[str, ...], ...]  # For each item of `digests`.
    overrides: tuple[tuple[str, str | None], ...] = ()
    constants: frozenset[Variable] | None = None


class _Unknown:
    """Stands for a value of the client in a new interpreter."""


class _Failure(NamedTuple):
    traceback: str
    package: str  # Of the function that raised.


def _evaluate_cached_properties(value: Any, client_value: Any) -> None:
    with suppress(Exception):
        for name in () if inspect.ismodule(value) or inspect.isclass(value) else vars(client_value):
            if isinstance(getattr(type(value), name, None), functools.cached_property):
                getattr(value, name)


def _record_temporary_names() -> set[str]:
    """Return a set that gets, for each later file or directory of `tempfile`, a pattern of its path in any process."""

    def record_path(event: str, arguments: tuple[Any, ...]) -> None:
        if event in ("tempfile.mkdtemp", "tempfile.mkstemp"):
            head, _, tail = os.fsdecode(arguments[0]).rpartition(os.fsdecode(sys._getframe(1).f_locals["name"]))
            patterns.add(rf"{re.escape(head)}\w{{8}}{re.escape(tail)}")

    patterns: set[str] = set()
    sys.addaudithook(record_path)
    return patterns


def _import_modules(request: _Request, client_values: Mapping[Variable, Any], directory: str) -> Comparison:
    packages = {get_module_name(path).partition(".")[0] for path, _ in request.file_digests if path.endswith(".py")}
    packages |= _stateful_packages
    for name in [name for name in sys.modules if name.partition(".")[0] in packages]:
        del sys.modules[name]
    for name in request.withheld_names - _ACCOUNT_VARIABLES:
        os.environ.pop(name, None)
    for name, text in request.overrides:
        os.environ.pop(name, None)
        os.environ.update({} if text is None else {name: text})
    os.chdir(directory)
    sys.path.insert(0, directory)
    sys.dont_write_bytecode = True
    del sys.argv[1:]
    digests, comparison = dict(request.digests), Comparison([], [], [], set(), [], set(), {}, [])
    sentinel_names, sentinels = dict(zip(digests, request.sentinel_names, strict=True)), dict[int, Variable]()
    temporary_patterns = _record_temporary_names()

    def is_library_global(value: Any) -> bool:
        modules = [item for name, item in sys.modules.copy().items() if name.partition(".")[0] not in packages]
        is_object = not (callable(value) or inspect.ismodule(value) or type(value) in (*SCALAR_TYPES, tuple))
        return is_object and any(
            item is value for module in modules for item in [*getattr(module, "__dict__", {}).values()]
        )

    def is_different(variable: Variable, value: Any) -> bool:
        if value is client_values[variable] or (client_values[variable] is _Unknown and is_library_global(value)):
            comparison.library_variables.update([] if type(value) in (*SCALAR_TYPES, re.Pattern) else [variable])
            return False
        if isinstance(value, str | Path) and "-packages/" in str(value) and directory not in str(value):
            return str(value) != str(client_values[variable])  # Digests omit the installation, which is the same here.
        _evaluate_cached_properties(value, client_values[variable])
        digest = variable.compute_digest(value, [directory, *request.directories])
        return digests[variable] != digest or sentinel_names[variable] != list_sentinel_names(value, sentinels)

    def find_temporary_paths(variable: Variable, value: Any) -> list[list[str]]:
        """Return those of the import and of the client, if only they differ. Each executor needs its own."""
        pair = [value, client_values[variable]]
        paths = [list_matching_paths(item, temporary_patterns) for item in pair if temporary_patterns]
        if not (paths and all(paths)):
            return []
        directories = [directory, *request.directories, *paths[0], *paths[1]]
        return paths if len({variable.compute_digest(item, directories) for item in pair}) == 1 else []

    for name in request.module_names:
        with suppress(Exception, SystemExit):  # The analysis may never import it.
            importlib.import_module(name)
            for variable, value in iter_variables(name):
                is_assignable = request.constants is None or variable in request.constants
                is_assignable &= type(literal := client_values.get(variable)) in (bool, float, int, str)
                is_assignable &= type(literal) is not float or math.isfinite(literal)
                if is_assignable and is_different(variable, value) and not find_temporary_paths(variable, value):
                    variable.set_value(literal)
                    comparison.constants.add(variable)
    for name in sorted(request.required_names):
        importlib.import_module(name)
    comparison.module_names.extend(filter(sys.modules.__contains__, request.module_names))
    for name in request.withheld_names & os.environ.keys():
        comparison.environment[name] = compute_digest(os.environ[name], [directory, *request.directories])
    values_by_module = {name: dict(iter_variables(name)) for name in comparison.module_names}
    all_values = ChainMap(*values_by_module.values())
    sentinels |= find_sentinels({variable: all_values[variable] for variable in digests if variable in all_values})
    for name, values in values_by_module.items():
        prefixes: tuple[str, ...] = ()  # The members of a definition that differs are not compared.
        for variable in dict.fromkeys([*(variable for variable in digests if variable.module_name == name), *values]):
            if variable.path.startswith(prefixes):
                continue
            if variable not in digests:
                comparison.other_variables.append(variable)
            elif variable not in values or variable in comparison.constants or is_different(variable, values[variable]):
                is_imported = variable in values and variable not in comparison.constants
                if is_imported and (paths := find_temporary_paths(variable, values[variable])):
                    comparison.temporary_paths.append((variable, paths[1], list(map(compute_file_digests, paths[0]))))
                    continue
                prefixes += (f"{variable.path}.",)
                # A reload leaves the definitions that an edit has removed in the client's module.
                if variable in values or not variable.is_defined_as(client_values[variable]) or "." in variable.path:
                    comparison.differences.append(variable)
            else:
                comparison.equal_variables.append(variable)
    return comparison


def _import_or_fail(request: _Request, values: Mapping[Variable, Any], directory: str) -> Comparison | _Failure:
    try:
        return _import_modules(request, values, directory)
    except BaseException as error:
        frames = [frame for frame in traceback.extract_tb(error.__traceback__) if frame.filename.startswith(directory)]
        lines = [*traceback.format_list(frames), *traceback.format_exception_only(error)]
        module_name = [*traceback.walk_tb(error.__traceback__)][-1][0].f_globals.get("__name__", "")
        return _Failure("".join(lines).replace(directory + os.sep, "").rstrip(), module_name.partition(".")[0])


def _repeat_import(request: _Request, client: ClientValues, directory: str) -> Comparison | _Failure:
    """Some libraries' thread pools do not survive a fork. A new interpreter gets only the client's plain values."""
    try:
        if request.module_names not in _unforkable_imports:
            with suppress(ChildProcessError):
                function = functools.partial(_import_or_fail, request, client.values, directory)
                return call_in_child(function, directory, IMPORT_TIMEOUT_SECONDS, client.while_waiting)
            _unforkable_imports.add(request.module_names)
        plain_types = (*SCALAR_TYPES, PosixPath)
        values = {key: value if type(value) in plain_types else _Unknown for key, value in client.values.items()}
        function = functools.partial(_import_or_fail, request, values, directory)
        return call_in_interpreter(function, directory, IMPORT_TIMEOUT_SECONDS)
    except TimeoutError:
        return _Failure(f"the import took more than {IMPORT_TIMEOUT_SECONDS} s", "")
    except ChildProcessError:
        return _Failure("the import crashed", "")


def _can_reimport(package: str) -> bool:
    """Return whether `package` is an installed one in pure Python that the last child took from the client."""
    modules = [module for name, module in sys.modules.copy().items() if name.partition(".")[0] == package]
    paths = [path for module in modules if (path := getattr(module, "__file__", None))]
    is_candidate = bool(paths) and package not in {"livehist", *sys.stdlib_module_names, *_stateful_packages}
    return is_candidate and all(path.endswith(".py") and not is_local_path(package, path) for path in paths)


@cached(LRUCache(64), key=lambda request, *_: request, condition=threading.Condition())
def _run_comparison(request: _Request, files: BundleFiles, client: ClientValues) -> Comparison:
    with tempfile.TemporaryDirectory(prefix="livehist-") as directory:
        for relative_path in files.pieces:
            path = Path(directory, relative_path)
            path.parent.mkdir(parents=True, exist_ok=True)
            if relative_path in files.contents:
                path.write_bytes(files.contents[relative_path])
            else:  # `FileProtection` redirects a write to it.
                path.symlink_to(files.paths[relative_path].absolute())
        arguments = request, client, os.path.realpath(directory)
        while isinstance(result := _repeat_import(*arguments), _Failure) and _can_reimport(result.package):
            _stateful_packages.add(result.package)
    if isinstance(result, _Failure):
        raise InvalidRequestError(
            "the analysis's modules cannot be imported from the shipped files; files=[...] ships data files, "
            f"modules=[...] further modules and environment={{...}} variables:\n{result.traceback}"
        )
    return result


def is_being_imported(module_name: str) -> bool:
    return getattr(getattr(sys.modules.get(module_name), "__spec__", None), "_initializing", False)


def list_client_directories(files: BundleFiles) -> frozenset[str]:
    """Return the directories for which an executor has its own."""
    roots = [Path(), *list_import_roots(files.collector.paths)]
    return frozenset(convert(path) for path in roots for convert in (os.path.abspath, os.path.realpath))


def compare_with_import(
    files: BundleFiles,
    module_names: Collection[str],
    required_names: Collection[str],
    client: ClientValues,
    withheld_names: Collection[str],
    overrides: Variables,
) -> Comparison:
    """Import the modules as an executor does, and compare them with the `client`'s values.

    The import of `required_names` must succeed. A variable that `overrides` would change does not count as equal.
    """
    for name in module_names:
        if is_being_imported(name):
            raise InvalidRequestError(
                f"importing {name} submits an analysis that needs {name}, so every worker would submit it again; "
                'move the submission under `if __name__ == "__main__":`'
            )
    directories, sentinels = list_client_directories(files), find_sentinels(client.values)
    request = _Request(
        files.list_digests(),
        tuple(module_names),
        frozenset(required_names).intersection(module_names),
        frozenset(withheld_names),
        directories,
        tuple((variable, client.digests[variable]) for variable in client.values),
        tuple(list_sentinel_names(value, sentinels) for value in client.values.values()),
    )
    comparison = _run_comparison(request, files, client)
    if overrides:
        request = request._replace(overrides=tuple(overrides.items()), constants=frozenset(comparison.constants))
        unaffected = set(_run_comparison(request, files, client).equal_variables)
        equal_variables = list(filter(unaffected.__contains__, comparison.equal_variables))
        comparison = comparison._replace(equal_variables=equal_variables)
    return comparison
