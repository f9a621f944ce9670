"""Shipping of what the client has changed in its modules since it imported them. See journal/module-changes.md."""

import importlib
import os
import sys
import threading
from collections.abc import Callable, Collection, Iterable, Mapping
from pathlib import Path
from typing import Any, NamedTuple

from cachetools import LRUCache, cached

from livehist.errors import InvalidRequestError
from livehist.shipping.aliases import AliasFinder
from livehist.shipping.filled_histograms import AnalysisWithFilledHistograms
from livehist.shipping.imported_files import HISTORY
from livehist.shipping.local_modules import ModuleCollector, get_module_name, list_import_roots
from livehist.shipping.module_settings import find_changed_settings
from livehist.shipping.module_variables import (
    MODULE_BODY,
    REFLECTION_NAMES,
    Variable,
    find_used_names,
    iter_code_names,
    iter_variables,
    list_cached_properties,
)
from livehist.shipping.pickling import AnalysisPickler, is_loaded_specially
from livehist.shipping.random_state import GENERATOR_TYPES
from livehist.shipping.reference_import import ImportRequest, Reference, import_reference
from livehist.shipping.value_digests import compute_digest
from livehist.shipping.value_leaves import list_leaf_digests

_ENVIRONMENT_NAMES = ("environ", "expandvars", "getenv")
_REMEDY = "call importlib.reload on the module to discard the change"

# (variable, import time of its module) for each variable that has had its reference value at some submission.
_confirmed_variables: set[tuple[Variable, float]] = set()


class ModuleChanges(NamedTuple):
    """`settings` apply as each module is imported, and `values` after the import of all `module_names`.

    `modifiable_variables` are those of `values` that hold nothing from a call on the client. `detached` has the
    variables that cannot be shipped, with the pickled objects that they share.
    """

    settings: dict[str, dict[str, str]]
    values: dict[Variable, Any]
    module_names: list[str]
    modifiable_variables: Collection[Variable] = ()
    detached: Mapping[Variable, list[Any]] = {}


class ChangedValueThatCannotBePickled:
    """Replaces a variable that the analysis does not name, so that using it through `getattr` fails."""


class AnalysisWithChanges:
    """Unpickling it assigns `values`. Stored queries refer to this class by its name."""

    _modifiable_variables: Collection[Variable] = ()  # For stored queries that lack them.
    _detached: Mapping[Variable, list[Any]] = {}

    def __init__(self, analysis: Callable[[Any], Any], changes: ModuleChanges) -> None:
        self._analysis, self._values, self._module_names = analysis, changes.values, changes.module_names
        self._modifiable_variables, self._detached = changes.modifiable_variables, changes.detached

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        for name in self._module_names:
            importlib.import_module(name)
        for variable, value in self._values.items():
            variable.set_value(value)

    def __call__(self, events: Any) -> Any:
        digests = self._compute_digests()
        outputs = self._analysis(events)
        for variable, _ in sorted(self._compute_digests() - digests):
            raise InvalidRequestError(
                f"the analysis modifies an object that {variable} shares with another variable, but {variable} cannot "
                "be shipped, so each has its own copy; refer to the object through only one of them"
            )
        return outputs

    def _compute_digests(self) -> set[tuple[Variable, bytes]]:
        return {
            (variable, compute_digest([variable.get_value(), objects], (), GENERATOR_TYPES))
            for variable, objects in self._detached.items()
        }


def list_changed_variables(analysis: Any) -> list[Variable]:
    """Return the variables whose values in the unpickled `analysis` may come from a call on the client."""
    if isinstance(analysis, AnalysisWithFilledHistograms):
        analysis = analysis._analysis
    if not isinstance(analysis, AnalysisWithChanges):
        return []
    return [variable for variable in analysis._values if variable not in analysis._modifiable_variables]


@cached(LRUCache(64), key=compute_digest, condition=threading.Condition())
def _get_reference(request: ImportRequest) -> Reference:
    return import_reference(request)


def _list_directories(roots: Collection[Path]) -> set[str]:
    return {convert(path) for path in (Path(), *roots) for convert in (os.path.abspath, os.path.realpath)}


def _find_differences(values: Mapping[Variable, Any], reference: Reference, roots: Collection[Path]) -> list[Variable]:
    directories = _list_directories(roots)
    return [
        variable
        for variable, value in values.items()
        if reference.library_object_ids.get(variable) != id(value)
        and reference.digests.get(variable) != compute_digest(value, directories)
        and reference.digests.get(variable) != compute_digest(value)  # A literal path is the same in both imports.
    ]


def _find_environment_values(
    values: Mapping[Variable, Any], request: ImportRequest, needed_names: Collection[str], roots: Collection[Path]
) -> list[Variable]:
    """Return those of `needed_names` that come from the client's environment. Any other may be a secret."""
    try:
        reference = _get_reference(request._replace(keeps_environment=False))
    except InvalidRequestError:
        return []  # The import requires a variable, so it also fails on a worker that lacks it.
    needed_values = {
        variable: value for variable, value in values.items() if variable.get_source_name() in needed_names
    }
    return _find_differences(needed_values, reference, roots)


def _find_nondeterministic_values(
    values: Mapping[Variable, Any], request: ImportRequest, roots: Collection[Path]
) -> list[Variable]:
    """Return those of `values` that differ from an import only in leaves in which two imports differ too."""

    def repeat_import(repetition: int) -> Reference:
        return _get_reference(request._replace(leaf_digest_variables=list(values), repetition=repetition))

    def is_nondeterministic(variable: Variable) -> bool:
        is_stable = repeat_import(1).digests.get(variable) == _get_reference(request).digests.get(variable)
        first, second = (repeat_import(repetition).leaf_digests[variable] for repetition in (1, 1 if is_stable else 2))
        actual = list_leaf_digests(values[variable], _list_directories(roots), len(first))
        return 0 < len(actual) == len(first) == len(second) and all(
            digest == first[index] or first[index] != second[index] for index, digest in enumerate(actual)
        )

    return list(filter(is_nondeterministic, values))


def _find_pickling_problem(variable: Variable, value: Any) -> str | None:
    if variable.is_defined_as(value):
        return "an import defines it differently"
    try:
        AnalysisPickler().dump_bytes(value)
    except Exception as error:
        return str(error)
    return None


def _exclude_edits(values: Mapping[Variable, Any], differences: Mapping[Variable, float]) -> list[Variable]:
    """`differences` has the time at which each variable's files were written. After an edit, old values differ too."""
    import_times = {variable: HISTORY.get_import_time(variable.module_name) for variable in values}
    _confirmed_variables.update((variable, import_times[variable]) for variable in values.keys() - differences)
    changes = []
    for variable, written_at in differences.items():
        if written_at < import_times[variable] or (variable, import_times[variable]) in _confirmed_variables:
            changes.append(variable)
        elif not variable.is_defined_as(values[variable]):
            raise InvalidRequestError(
                f"{variable} differs from the value that its files give, and those may have been edited since the "
                f"import; call importlib.reload({variable.module_name}), and then repeat any assignments to it"
            )
    return changes


def _select_values(values: Mapping[Variable, Any], used_names: Collection[str]) -> dict[Variable, Any]:
    selected = {}
    for variable, value in values.items():
        if (problem := _find_pickling_problem(variable, value)) is None:
            selected[variable] = value
        elif variable.get_source_name() in used_names:
            raise InvalidRequestError(
                f"{variable} has changed since the import, and cannot be shipped: {problem}; {_REMEDY}"
            )
        else:
            selected[variable] = ChangedValueThatCannotBePickled()
    return selected


def find_module_changes(
    pickler: AnalysisPickler, collector: ModuleCollector, paths: Mapping[str, Path], contents: Mapping[str, bytes]
) -> ModuleChanges:
    """Compare the variables that the pickled analysis may use with those of a new import of the shipped files."""
    reachable_names = collector.list_reachable_names(collector.root_names)
    path_by_module = {get_module_name(path): path for path in sorted(collector.paths) if path.endswith(".py")}
    path_by_module = {name: path for name, path in path_by_module.items() if name in reachable_names}
    module_names = [name for name in list(sys.modules) if name in path_by_module and not is_loaded_specially(name)]
    if not module_names:
        return ModuleChanges({}, {}, [])
    files = HISTORY.get_files(paths, contents)
    imported_contents = {**contents, **{path: file.content for path, file in files.items()}}
    code_names = (name for function in pickler.functions for name in iter_code_names(function.__code__))
    root_names, sources = [*pickler.global_names, *code_names], [contents[path] for path in path_by_module.values()]
    used_names = find_used_names([MODULE_BODY, *root_names], sources)
    uses_reflection = not REFLECTION_NAMES.isdisjoint(used_names)
    values = {
        variable: value
        for name in module_names
        for variable, value in iter_variables(name)
        if uses_reflection or variable.get_source_name() in used_names
    }
    settings = find_changed_settings({name: imported_contents[path_by_module[name]] for name in module_names}, values)
    required_names = [name for name in module_names if name in pickler.module_names]
    optional_names = [
        name for name in module_names if name in collector.root_names or name.rpartition(".")[2] in used_names
    ]
    request = ImportRequest(imported_contents, settings, required_names, optional_names, list_cached_properties(values))
    reference, roots = _get_reference(request), list_import_roots(collector.paths)
    values = {variable: value for variable, value in values.items() if variable.module_name in reference.module_names}
    differences = _find_differences(values, reference, roots)
    unchanged_variables = values.keys() - differences
    if not used_names.isdisjoint(_ENVIRONMENT_NAMES):
        differences += _find_environment_values(values, request, find_used_names(root_names, sources), roots)

    def get_write_time(names: Iterable[str]) -> float:
        return max(files[path_by_module[name]].written_at for name in names if name in module_names)

    write_times = {item: get_write_time(collector.list_reachable_names([item.module_name])) for item in differences}
    write_times |= {Variable(name, path): get_write_time([name]) for name in settings for path in settings[name]}
    changes = _exclude_edits(values, write_times)
    changed_values = {variable: values[variable] for variable in differences if variable in changes}
    selected_values = _select_values(changed_values, used_names)
    unchanged_variables.update(_find_nondeterministic_values(changed_values, request, roots))
    detached = {}
    finder = AliasFinder(pickler.objects.values(), module_names)
    for variable, value in values.items():  # An alias of a pickled object stays linked only in the same pickle.
        if variable not in changed_values and (shared_objects := finder.list_shared_objects(value)):
            if _find_pickling_problem(variable, value) is None:
                selected_values[variable] = value
            else:
                detached[variable] = shared_objects
    modifiable_variables = [variable for variable in selected_values if variable in unchanged_variables]
    return ModuleChanges(settings, selected_values, reference.module_names, modifiable_variables, detached)
