"""Finds what the client has changed in its modules since it imported them. See journal/module-changes.md.

A variable that differs from a new import of the files is shipped as the client has it. If its files were edited after
the client's import, the submission is refused instead, so that no query combines two versions.
"""

import functools
import itertools
import os
import re
import sys
from collections.abc import Collection, Iterable, Mapping
from types import FunctionType, ModuleType
from typing import Any

import numpy as np
from msgspec.structs import replace

from livehist.errors import InvalidRequestError
from livehist.shipping.aliases import AliasFinder, list_reachable_objects
from livehist.shipping.bundle_files import BundleFiles
from livehist.shipping.bytecode import list_code_names
from livehist.shipping.expected_import import (
    ImportCandidate,
    build_expected_import,
    describe_candidate,
    list_package_names,
)
from livehist.shipping.import_times import get_import_time, sort_by_import
from livehist.shipping.iterated_sets import (
    find_iterated_sets,
    has_address_order,
    has_secret_order,
    pickle_module_set_orders,
)
from livehist.shipping.local_modules import ModuleCollector
from livehist.shipping.module_changes import DeletedValue, ModuleChanges
from livehist.shipping.module_variables import (
    REFLECTION_NAMES,
    Variable,
    find_quoted_names,
    find_used_names,
    iter_variables,
)
from livehist.shipping.pickling import AnalysisPickler, CachedFunction, is_loaded_specially, is_plain_member
from livehist.shipping.query_environment import Variables
from livehist.shipping.reference_import import (
    ClientValues,
    Comparison,
    compare_with_import,
    is_being_imported,
    list_client_directories,
)
from livehist.shipping.set_literals import read_module_layouts
from livehist.shipping.temporary_files import read_changed_files
from livehist.shipping.value_digests import is_unusable_connection
from livehist.shipping.withheld_values import WithheldValue, get_type_path

_MIN_SECRET_LENGTH = 6
_SECRET_OPTION = r"(?i)\0--?[\w-]*(?:auth(?!or)|authori[sz]|passw|secret|token(?!i[sz]))[\w-]*[=\0]([^\0-][^\0]*)"
# Code that uses one of these can reach the members of a package that no import statement names.
_DISCOVERY_NAMES = frozenset({"__import__", "__subclasses__", "import_module"})


def _build_refusal(variable: Variable, reason: str) -> InvalidRequestError:
    return InvalidRequestError(
        f"{variable} differs from what a new import gives, and {reason}. Call importlib.reload on each edited module "
        f"and then on {variable.module_name}; then create the analysis, and repeat any assignments to those modules"
    )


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
    unimported = {name: collector.get_summary(name).names for name in shipped_names if name not in sys.modules}
    while unimported:  # Only their sources show what their functions use.
        parts = {part for name in used_names for part in name.split(".")}
        if not (reached := [name for name in unimported if has_discovery or name.rpartition(".")[2] in parts]):
            break
        used_names |= find_used_names(set().union(*map(unimported.pop, reached)), values)
    import_names = set[str]().union(*(collector.get_summary(name).top_level_names for name in shipped_names))
    return names, values, used_names, find_used_names(import_names - used_names, values) | used_names


class _ModuleUse:
    """The variables of the shipped modules that the analysis in `pickler` may use. `texts` are the strings in its data.

    `values` has those that are compared, and `used_values` those that the analysis names.
    """

    def __init__(self, pickler: AnalysisPickler, texts: Collection[str], collector: ModuleCollector) -> None:
        shipped_names: Collection[str] = collector.find_module_paths(collector.root_names)
        module_names, values, used_names, compared_names = _find_variables(pickler, collector, shipped_names, False)
        self.has_dynamic_imports = not _DISCOVERY_NAMES.isdisjoint(compared_names)
        if self.has_dynamic_imports:
            shipped_names = {name for name in collector.sources if name in module_names or not is_being_imported(name)}
            has_discovery = not _DISCOVERY_NAMES.isdisjoint(used_names)
            module_names, values, used_names, compared_names = _find_variables(
                pickler, collector, shipped_names, has_discovery
            )
        self.module_names, self.used_names, self._texts = module_names, used_names, texts
        self.compares_all = not REFLECTION_NAMES.isdisjoint(compared_names)
        self._has_reflection = not REFLECTION_NAMES.isdisjoint(used_names)
        self.values = {
            key: item for key, item in values.items() if self.compares_all or key.global_name in compared_names
        }
        self.used_values = {key: item for key, item in values.items() if key.global_name in used_names}
        self._users = [*pickler.functions, *self.used_values.values()]

    @functools.cached_property
    def quoted_names(self) -> set[str]:
        return find_quoted_names([*self._users, list(self._texts)], self.values) if self._has_reflection else set()

    @functools.cached_property
    def parts(self) -> dict[Variable, list[Any]]:
        """The objects that each of `values` holds. Many variables are imports of the same value."""
        parts_by_id = {key: list_reachable_objects(item) for key, item in _index_objects(self.values.values()).items()}
        return {variable: parts_by_id[id(value)] for variable, value in self.values.items()}

    @functools.cached_property
    def iterated_sets(self) -> dict[Variable, list[Any]]:
        return find_iterated_sets(self.parts, self._users)

    def list_candidates(
        self, variables: Iterable[Variable], digests: Mapping[Variable, bytes]
    ) -> list[ImportCandidate]:
        """Describe those of `variables` that the analysis can reach."""
        return [
            ImportCandidate(key, self.values[key], digests[key], is_named, key.global_name in self.quoted_names)
            for key in variables
            if (is_named := key in self.used_values) or self._has_reflection
        ]


def _index_objects(objects: Iterable[Any]) -> dict[int, Any]:
    return {id(item): item for item in objects}


class ChangeFinder:
    """Compares modules with an import without the environment variables `withheld_names`, during one submission.

    `texts` are the strings in the analysis's own data. `overrides` are the declared environment variables that differ
    from this process's. Executors import with them.
    """

    def __init__(self, texts: Collection[str], withheld_names: Collection[str], overrides: Variables) -> None:
        self._texts, self._withheld_names, self._overrides = texts, withheld_names, overrides
        self._secrets = [*list_secrets(withheld_names), *_list_secret_arguments()]
        self._digests: dict[object, tuple[bytes, Any]] = {}  # Holding each value keeps its ID unique.

    def _compute_digest(self, variable: Variable, value: Any, directories: frozenset[str]) -> bytes:
        """Several modules may have imported `value`, and a submission may call `find_changes` several times."""
        if (key := (id(value), variable.is_defined_as(value), directories)) not in self._digests:
            self._digests[key] = variable.compute_digest(value, directories), value
        return self._digests[key][0]

    def find_changes(self, pickler: AnalysisPickler, files: BundleFiles) -> ModuleChanges:
        use, directories = _ModuleUse(pickler, self._texts, files.collector), list_client_directories(files)
        if not use.module_names:
            return ModuleChanges({}, {}, [], [], {}, has_dynamic_imports=use.has_dynamic_imports)
        digests = {key: self._compute_digest(key, item, directories) for key, item in use.values.items()}

        def prepare_descriptions() -> None:
            """This process would otherwise be idle during the import in its child."""
            _, package_names = use.iterated_sets, list_package_names(use.module_names)
            for candidate in use.list_candidates(use.values, digests):
                describe_candidate(candidate, directories, package_names)

        comparison = compare_with_import(
            files,
            use.module_names,
            pickler.module_names,
            ClientValues(use.values, digests, prepare_descriptions),
            self._withheld_names,
            self._overrides,
        )
        differences = [key for key in comparison.differences if not _is_resource(key, use.values[key])]
        comparison = comparison._replace(differences=differences)
        _check_versions(comparison, use, files.collector)
        temporary_files = self._read_temporary_files(comparison, use)
        changes = self._select_differences(comparison, use, files.collector)
        own_sets = {
            key: sets
            for key, sets in use.iterated_sets.items()
            if key in use.used_values and key not in comparison.library_variables
        }
        unordered = [key for key, sets in own_sets.items() if any(map(has_address_order, sets))]
        _add_unordered_sets(changes, {key: use.values[key] for key in unordered}, differences)
        _add_aliases(changes, use, AliasFinder(pickler.objects.values(), use.module_names))
        candidates = use.list_candidates(
            (key for key in comparison.equal_variables if key not in changes.values), digests
        )
        expected_import, absolute_paths = build_expected_import(comparison, candidates, directories)
        holders = [item.variable for item in candidates if item.variable in use.iterated_sets]
        return changes._replace(
            used_values=use.used_values,
            has_dynamic_imports=use.has_dynamic_imports,
            expected_import=replace(
                expected_import,
                temporary_files=temporary_files,
                iterated_set=next(
                    (str(key) for key in holders if any(map(has_secret_order, use.iterated_sets[key]))), None
                ),
                unordered_set=next((str(key) for key in unordered if key not in changes.values), None),
            ),
            absolute_paths=absolute_paths,
            set_orders=pickle_module_set_orders({key: use.values[key] for key in holders if key in own_sets}),
            layouts=read_module_layouts(itertools.chain(*use.parts.values()), use.module_names),
        )

    def _read_temporary_files(
        self, comparison: Comparison, use: _ModuleUse
    ) -> list[tuple[str, str, dict[bytes, bytes]]]:
        temporary_files = []
        for variable, paths, file_digests in comparison.temporary_paths:
            contents = read_changed_files(paths, file_digests, self._secrets) if variable in use.used_values else {}
            if contents is None:
                raise InvalidRequestError(
                    f"the analysis was refused: {variable} has the temporary path {paths[0]}, whose content differs "
                    "from what a new import leaves, and each worker has its own. "
                    "Ship data with files=[...], or call importlib.reload on its module"
                )
            temporary_files += [(*variable, contents)] if contents else []
        return temporary_files

    def _select_differences(self, comparison: Comparison, use: _ModuleUse, collector: ModuleCollector) -> ModuleChanges:
        deletions = {variable: DeletedValue() for variable in comparison.other_variables if use.compares_all}
        changes = ModuleChanges({}, dict(deletions), comparison.module_names.copy(), [], {})
        for variable in comparison.differences:
            name, value = variable.global_name, use.values[variable]
            is_read_at_import = variable in comparison.constants and any(
                name in collector.get_summary(other).top_level_names
                for other in use.module_names
                if other != variable.module_name
            )
            is_reachable = name in use.quoted_names or is_read_at_import
            changes.values[variable] = _select_value(
                variable, value, name in use.used_names, is_reachable, self._secrets
            )
            if changes.values[variable] is value and variable in comparison.constants:
                changes.constants.setdefault(variable.module_name, {})[variable.path] = repr(value)
        return changes


def _check_versions(comparison: Comparison, use: _ModuleUse, collector: ModuleCollector) -> None:
    """Refuse the differences that an edit after this process's import may have caused."""
    for variable in {variable.module_name: variable for variable in comparison.differences}.values():
        import_time = get_import_time(variable.module_name)
        for name, path in collector.find_module_paths([variable.module_name]).items():
            if name in sys.modules and path.stat().st_ctime >= import_time:
                raise _build_refusal(variable, f"{path} may have been edited since this process imported it")
    for variable in comparison.other_variables:
        if variable.global_name in use.used_names:
            raise _build_refusal(variable, "this process lacks it")


def _add_unordered_sets(changes: ModuleChanges, values: Mapping[Variable, Any], differences: list[Variable]) -> None:
    """Ship the sets among `values` whose members hash by address. Only a pickle carries their order."""
    lengths = {
        len(item)
        for item in map(changes.values.__getitem__, differences)
        if type(item) in (list, tuple) or (type(item) is np.ndarray and item.ndim)
    }
    for variable, value in values.items():
        if variable in changes.values or not has_address_order(value):
            continue
        if all(map(is_plain_member, value)):
            changes.values[variable] = value
            changes.modifiable_variables.append(variable)
        elif len(value) in lengths:  # Copies of its members would not be the objects that other variables hold.
            raise InvalidRequestError(
                f"the analysis was refused: the set {variable} has another order in each process, since its members "
                "hash by address, and a sequence of its length differs from a new import. Replace the set by a list"
            )


def _add_aliases(changes: ModuleChanges, use: _ModuleUse, finder: AliasFinder) -> None:
    """Ship the variables that share objects with the pickled analysis. They stay linked only in the same pickle."""
    owners = {(variable.module_name, variable.path.rpartition(".")[0]) for variable in changes.values}
    for variable, value in use.values.items():
        is_imported = variable not in changes.values and variable.module_name in changes.module_names
        is_imported &= variable not in owners  # Its shipped attribute is the link.
        if (
            is_imported
            and type(value) is not CachedFunction
            and (shared := finder.list_shared_objects(use.parts[variable]))
        ):
            if isinstance(_pickle_value(variable, value), bytes):
                changes.values[variable] = value
                changes.modifiable_variables.append(variable)
            else:
                changes.detached[variable] = shared
