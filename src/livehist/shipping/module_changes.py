"""Shipping of what the client has changed in its modules since it imported them. See journal/module-changes.md.

A variable that differs from a new import of the files is shipped as the client has it. If its files were edited after
the client's import, the submission is refused instead, so that no query combines two versions.
"""

import ast
import importlib
import os
import re
import sys
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from livehist.errors import InvalidRequestError
from livehist.shipping.aliases import AliasFinder, list_reachable_objects
from livehist.shipping.artifact import ExpectedImport
from livehist.shipping.bundle_files import BundleFiles
from livehist.shipping.bytecode import list_code_names
from livehist.shipping.expected_import import ImportCandidate, build_expected_import
from livehist.shipping.filled_histograms import AnalysisWithFilledHistograms
from livehist.shipping.import_times import get_import_time, sort_by_import
from livehist.shipping.iterated_sets import (
    has_address_order,
    has_secret_order,
    list_iterated_variables,
    pickle_module_set_orders,
)
from livehist.shipping.local_modules import ModuleCollector
from livehist.shipping.module_variables import (
    REFLECTION_NAMES,
    Variable,
    find_quoted_names,
    find_used_names,
    iter_variables,
)
from livehist.shipping.pickling import AnalysisPickler, CachedFunction, is_loaded_specially, is_plain_member
from livehist.shipping.query_environment import Variables
from livehist.shipping.random_state import GENERATOR_TYPES
from livehist.shipping.reference_import import (
    compare_with_import,
    is_being_imported,
    list_client_directories,
)
from livehist.shipping.set_literals import SetLayout, read_module_layouts
from livehist.shipping.temporary_files import read_changed_files
from livehist.shipping.value_digests import compute_digest, is_unusable_connection
from livehist.shipping.withheld_values import WithheldValue, get_type_path

_MIN_SECRET_LENGTH = 6
_SECRET_OPTION = r"(?i)\0--?[\w-]*(?:auth(?!or)|authori[sz]|passw|secret|token(?!i[sz]))[\w-]*[=\0]([^\0-][^\0]*)"
# Code that uses one of these can reach the members of a package that no import statement names.
_DISCOVERY_NAMES = frozenset({"__import__", "__subclasses__", "import_module"})


applied_changes: dict[Variable, Any] = {}  # What this executor has assigned, for the keys of cached steps.


class ModuleChanges(NamedTuple):
    """`constants` apply as each module is imported, and `values` after the import of all `module_names`.

    `modifiable_variables` are those of `values` that hold nothing from a call on the client. `detached` has the
    variables that cannot be shipped, with the pickled objects that they share. `used_values` are the values of all
    variables that the analysis names.
    """

    constants: dict[str, dict[str, str]]
    values: dict[Variable, Any]
    module_names: list[str]
    modifiable_variables: list[Variable]
    detached: dict[Variable, list[Any]]
    used_values: Mapping[Variable, Any] = {}
    expected_import: ExpectedImport = ExpectedImport()
    absolute_paths: frozenset[str] = frozenset()  # Those in `expected_import`.
    set_orders: bytes = b""  # From `pickle_module_set_orders`.
    subclasses: Collection[type] = ()  # From `list_subclasses`.
    layouts: dict[str, list[SetLayout]] = {}  # From `read_module_layouts`.


class DeletedValue:
    """Stands for a variable that the import creates, and that the client lacks."""


class ContainerItems(NamedTuple):
    """Items for a package's container, which keeps its identity. With `is_complete`, they replace all others."""

    items: Any
    is_complete: bool


def _fill_container(container: Any, items: Any, is_complete: bool) -> None:
    if is_complete:
        container.clear()
    (container.extend if isinstance(container, list) else container.update)(items)


class AnalysisWithChanges:
    """Unpickling it assigns `values`. Stored queries refer to this class by its name."""

    _modifiable_variables: Collection[Variable] = ()  # For stored queries that lack them.
    _detached: Mapping[Variable, list[Any]] = {}

    def __init__(self, analysis: Callable[[Any], Any], changes: ModuleChanges) -> None:
        self._subclasses = changes.subclasses  # First, so that they are created in their order.
        self._analysis, self._values, self._module_names = analysis, changes.values, changes.module_names
        self._modifiable_variables, self._detached = changes.modifiable_variables, changes.detached

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        for name in self._module_names:
            importlib.import_module(name)
        applied_changes.update(self._values)
        for variable, value in self._values.items():
            if isinstance(value, ContainerItems):
                _fill_container(getattr(*variable.find_owner()), *value)
            elif isinstance(value, DeletedValue):
                with suppress(AttributeError):  # Its owner was deleted too.
                    delattr(*variable.find_owner())
            else:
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
    variables = [
        variable for variable, value in analysis._values.items() if not isinstance(value, ContainerItems | DeletedValue)
    ]
    return [variable for variable in variables if variable not in analysis._modifiable_variables]


def assign_constants(module_name: str, literals: Mapping[str, str]) -> None:
    """Import a module and assign `literals`. A container changes in place."""
    importlib.import_module(module_name)
    for path, text in literals.items():
        variable, value = Variable(module_name, path), ast.literal_eval(text)
        applied_changes[variable] = text
        if type(current := variable.get_value()) is type(value) and type(value) in (dict, list, set):
            _fill_container(current, value, is_complete=True)
        else:
            variable.set_value(value)


def _build_refusal(variable: Variable, reason: str) -> InvalidRequestError:
    return InvalidRequestError(
        f"{variable} differs from what a new import gives, and {reason}. Call importlib.reload on each edited module "
        f"and then on {variable.module_name}; then create the analysis, and repeat any assignments to those modules"
    )


def _check_unedited(variable: Variable, collector: ModuleCollector) -> None:
    import_time = get_import_time(variable.module_name)
    for name, path in collector.find_module_paths([variable.module_name]).items():
        if name in sys.modules and path.stat().st_ctime >= import_time:
            raise _build_refusal(variable, f"{path} may have been edited since this process imported it")


def _pickle_value(variable: Variable, value: Any) -> bytes | Exception:
    if variable.is_defined_as(value):
        return TypeError("a pickle has only its name")
    try:
        return AnalysisPickler().dump_bytes(value)
    except Exception as error:
        return error


def _is_resource(variable: Variable, value: Any) -> bool:
    """Such as a memoizing decorator's cache of models. An executor keeps its own."""
    is_attribute = not isinstance(variable.find_owner()[0], ModuleType | type | FunctionType)
    return is_unusable_connection(value) or (is_attribute and not isinstance(_pickle_value(variable, value), bytes))


def _select_value(
    variable: Variable, value: Any, is_named: bool, is_reachable: bool, secrets: Collection[bytes]
) -> Any:
    """Return what to ship for a changed variable. With `is_reachable`, code may read it without naming it.

    None and booleans are always shipped: they hold no credential, and a placeholder cannot observe `is`.
    """
    if value is None or type(value) is bool:
        return value
    content = _pickle_value(variable, value) if is_named or is_reachable or variable.is_defined_as(value) else None
    if isinstance(content, bytes) and (is_named or not any(secret in content for secret in secrets)):
        return value
    if is_named or variable.is_defined_as(value):
        raise _build_refusal(variable, f"it cannot be shipped: {content!s}")
    if variable.path.endswith(".__defaults__"):  # A function accepts only a tuple, and a dict below.
        return (WithheldValue(str(variable)),) * len(value)
    if variable.path.endswith(".__kwdefaults__"):
        return dict.fromkeys(value, WithheldValue(str(variable)))
    return WithheldValue(str(variable), get_type_path(value))


def _list_secret_arguments() -> list[bytes]:
    """Return the values of the command line's options that are named like credentials."""
    texts = re.findall(_SECRET_OPTION, "\0".join(sys.argv))
    return [os.fsencode(text) for text in texts if len(text) >= _MIN_SECRET_LENGTH]


def list_secrets(withheld_names: Collection[str]) -> list[bytes]:
    return [os.fsencode(text) for name in withheld_names if len(text := os.getenv(name, "")) >= _MIN_SECRET_LENGTH]


def _find_variables(
    pickler: AnalysisPickler, collector: ModuleCollector, shipped_names: Collection[str], has_discovery: bool
) -> tuple[list[str], dict[Variable, Any], set[str], set[str]]:
    """Return those of `shipped_names` that this process has imported, their variables, and the names in use.

    The last set has those names, and the names that the imports use.
    """
    names = [name for name in list(sys.modules) if name in shipped_names and not is_loaded_specially(name)]
    names = sort_by_import(collector.sort_cycles(names))
    values = dict(item for name in names for item in iter_variables(name))
    code_names = (name for function in pickler.functions for name in list_code_names(function.__code__))
    used_names = find_used_names([*pickler.global_names, *code_names], values)
    unimported = {name: collector.summaries[name].names for name in shipped_names if name not in sys.modules}
    while unimported:  # Only their sources show what their functions use.
        parts = {part for name in used_names for part in name.split(".")}
        if not (reached := [name for name in unimported if has_discovery or name.rpartition(".")[2] in parts]):
            break
        used_names |= find_used_names(set().union(*map(unimported.pop, reached)), values)
    import_names = set[str]().union(*(summary.top_level_names for summary in collector.summaries.values()))
    return names, values, used_names, find_used_names(import_names - used_names, values) | used_names


def find_module_changes(
    pickler: AnalysisPickler,
    texts: Collection[str],
    files: BundleFiles,
    withheld_names: Collection[str],
    overrides: Variables,
) -> ModuleChanges:
    """Compare the variables that the pickled analysis may use with an import without the variables `withheld_names`.

    `texts` are the strings in the analysis's own data. `overrides` are the declared environment variables that differ
    from this process's. Executors import with them.
    """
    collector = files.collector
    shipped_names: Collection[str] = collector.find_module_paths(collector.root_names)
    module_names, values, used_names, compared_names = _find_variables(pickler, collector, shipped_names, False)
    if not _DISCOVERY_NAMES.isdisjoint(compared_names):
        shipped_names = {name for name in collector.summaries if name in module_names or not is_being_imported(name)}
        has_discovery = not _DISCOVERY_NAMES.isdisjoint(used_names)
        module_names, values, used_names, compared_names = _find_variables(
            pickler, collector, shipped_names, has_discovery
        )
    if not module_names:
        return ModuleChanges({}, {}, [], [], {})
    if REFLECTION_NAMES.isdisjoint(compared_names):
        values = {variable: value for variable, value in values.items() if variable.global_name in compared_names}
    comparison, digests = compare_with_import(
        files, module_names, pickler.module_names, values, withheld_names, overrides
    )
    differences = [variable for variable in comparison.differences if not _is_resource(variable, values[variable])]
    comparison = comparison._replace(differences=differences)
    for variable in {variable.module_name: variable for variable in comparison.differences}.values():
        _check_unedited(variable, files.collector)
    for variable in comparison.other_variables:
        if variable.global_name in used_names:
            raise _build_refusal(variable, "this process lacks it")
    secrets, temporary_files = [*list_secrets(withheld_names), *_list_secret_arguments()], []
    for variable, paths, file_digests in comparison.temporary_paths:
        if variable.global_name not in used_names:
            continue
        if contents := read_changed_files(paths, file_digests, secrets):
            temporary_files.append((variable.module_name, variable.path, contents))
        elif contents is None:
            raise InvalidRequestError(
                f"the analysis was refused: {variable} has the temporary path {paths[0]}, whose content differs from "
                "what a new import leaves, and each worker has its own. "
                "Ship data with files=[...], or call importlib.reload on its module"
            )
    changes = ModuleChanges({}, {}, comparison.module_names.copy(), [], {})
    for variable in () if REFLECTION_NAMES.isdisjoint(compared_names) else comparison.other_variables:
        changes.values[variable] = DeletedValue()
    used_values = {variable: value for variable, value in values.items() if variable.global_name in used_names}
    users = [*pickler.functions, *used_values.values()]
    has_reflection = not REFLECTION_NAMES.isdisjoint(used_names)
    quoted_names = find_quoted_names([*users, list(texts)], values) if has_reflection else set()
    for variable in comparison.differences:
        name = variable.global_name
        is_read_at_import = variable in comparison.constants and any(
            name in collector.summaries[other].top_level_names
            for other in module_names
            if other != variable.module_name
        )
        is_reachable = name in quoted_names or is_read_at_import
        changes.values[variable] = _select_value(variable, values[variable], name in used_names, is_reachable, secrets)
        if changes.values[variable] is values[variable] and variable in comparison.constants:
            changes.constants.setdefault(variable.module_name, {})[variable.path] = repr(values[variable])
    own_values = {key: value for key, value in used_values.items() if key not in comparison.library_variables}
    unordered = [
        key for key in list_iterated_variables(own_values, users, has_address_order) if key not in changes.values
    ]
    sequences = [changes.values[key] for key in comparison.differences]
    lengths = {
        len(item) for item in sequences if type(item) in (list, tuple) or (type(item) is np.ndarray and item.ndim)
    }
    for variable in [key for key in unordered if has_address_order(values[key])]:
        if all(map(is_plain_member, value := values[variable])):  # Only a pickle carries the order of such a set.
            changes.values[variable] = value
            changes.modifiable_variables.append(variable)
        elif len(value) in lengths:  # Copies of its members would not be the objects that other variables hold.
            raise InvalidRequestError(
                f"the analysis was refused: the set {variable} has another order in each process, since its members "
                "hash by address, and a sequence of its length differs from a new import. Replace the set by a list"
            )
    finder = AliasFinder(pickler.objects.values(), module_names)
    owners = {(variable.module_name, variable.path.rpartition(".")[0]) for variable in changes.values}
    for variable, value in values.items():  # An alias of a pickled object stays linked only in the same pickle.
        is_imported = variable not in changes.values and variable.module_name in comparison.module_names
        is_imported &= (variable.module_name, variable.path) not in owners  # Its shipped attribute is the link.
        if is_imported and type(value) is not CachedFunction and (shared_objects := finder.list_shared_objects(value)):
            if isinstance(_pickle_value(variable, value), bytes):
                changes.values[variable] = value
                changes.modifiable_variables.append(variable)
            else:
                changes.detached[variable] = shared_objects
    candidates = [
        ImportCandidate(variable, values[variable], digests[variable], is_named, variable.global_name in quoted_names)
        for variable in comparison.equal_variables
        if variable not in changes.values and ((is_named := variable.global_name in used_names) or has_reflection)
    ]
    expected_import, absolute_paths = build_expected_import(comparison, candidates, list_client_directories(files))
    imported_values = {item.variable: item.value for item in candidates}
    iterated = list_iterated_variables(imported_values, users, has_secret_order)
    holders = list_iterated_variables(imported_values, users, lambda value: type(value) in (set, frozenset))
    set_orders = pickle_module_set_orders({key: own_values[key] for key in holders if key in own_values})
    expected_import = replace(
        expected_import,
        temporary_files=temporary_files,
        iterated_set=next(map(str, iterated), None),
        unordered_set=next((str(variable) for variable in unordered if variable not in changes.values), None),
    )
    return changes._replace(
        used_values=used_values,
        expected_import=expected_import,
        absolute_paths=absolute_paths,
        set_orders=set_orders,
        layouts=read_module_layouts(list_reachable_objects([*values.values()]), module_names),
    )
