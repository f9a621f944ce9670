"""An executor's import of the shipped modules, and its comparison with the client's.

Only here do the hash seed, the installed packages and the files at absolute paths show their effects. A variable that
differs gets the client's value, together with those that share objects with it. Otherwise the analysis is refused.
"""

import importlib
import os
import sys
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any

from livehist.executor.failures import AnalysisRefusedError
from livehist.executor.withheld_inputs import WithheldInputGuard
from livehist.shipping.aliases import SCALAR_TYPES, AliasFinder, list_reachable_objects
from livehist.shipping.artifact import AnalysisArtifact, ExpectedVariable
from livehist.shipping.cache_entries import has_plain_entries
from livehist.shipping.expected_import import list_package_names
from livehist.shipping.module_changes import ChangedValueThatCannotBePickled, assign_constants
from livehist.shipping.module_variables import Variable, iter_variables
from livehist.shipping.pickling import AnalysisUnpickler
from livehist.shipping.value_digests import compute_structure_digest

_MISSING = object()


class ImportCheck:
    """`directories` are the executor's counterparts of the client's working directory and import roots.

    `cached_functions` may have results that `get_replacement` replaces.
    """

    def __init__(self, artifact: AnalysisArtifact, directories: Collection[Path], guard: WithheldInputGuard) -> None:
        self._expected, self._constants, self._guard = artifact.expected_import, artifact.assigned_constants, guard
        self._replacements: dict[int, tuple[Any, Any]] = {}  # The import's value and the client's, by ID of the first.
        self.cached_functions: list[Any] = []
        self.package_names = list_package_names(self._expected.module_names)
        self.directories = [
            *map(os.fsdecode, self._expected.directories),
            *(str(path) for directory in directories for path in (directory, directory.resolve())),
        ]

    def import_modules(self) -> None:
        """Repeat the client's imports and assignments of literals, and give the variables the client's values."""
        module_names = self._expected.module_names
        other_names = [name for name in self._constants if name not in module_names]
        for name in other_names:
            assign_constants(name, self._constants[name])
        for name in module_names:
            try:
                importlib.import_module(name)
            except MemoryError:
                raise
            except Exception:  # The import is repeated, and reports its error, if the analysis needs the module.
                continue
            assign_constants(name, self._constants.get(name, {}))
        for name in other_names if module_names else ():  # A module may have assigned its own value to a package.
            assign_constants(name, self._constants[name])
        self._check_variables()
        self._guard.withhold_defaults(map(os.fsdecode, self._expected.defaulted_names))

    def get_replacement(self, value: Any) -> Any:
        return self._replacements.get(id(value), (value, value))[1]

    def _check_variables(self) -> None:
        names = [name for name in self._expected.module_names if name in sys.modules]
        all_values = dict(item for name in names for item in iter_variables(name))
        expectations = {Variable(item.module_name, item.path): item for item in self._expected.variables}
        values = {key: all_values.get(key, _MISSING) for key in expectations if key.module_name in sys.modules}
        client_values: dict[Variable, Any] | None = None
        replaced: set[Variable] = set()
        self._replacements, self.cached_functions = {}, []
        for variable, value in values.items():
            expected = expectations[variable]
            if variable in replaced or (expected.has_value and self._has_equal_digest(variable, value, expected)):
                continue
            if expected.has_value:
                client_values = self._load_client_values() if client_values is None else client_values
                if (group := _find_linked_variables(variable, values, names)) <= client_values.keys():
                    for member in group:
                        member.set_value(client_values[member])
                        if type(values[member]) not in SCALAR_TYPES:
                            self._replacements[id(values[member])] = values[member], client_values[member]
                    replaced |= group
                    continue
            if not self._is_equivalent(variable, value, expected):
                if expected.is_named:
                    raise self.build_refusal(str(variable))
                variable.set_value(ChangedValueThatCannotBePickled())
        if self._replacements:
            self.cached_functions = list(filter(has_plain_entries, values.values()))

    def _load_client_values(self) -> dict[Variable, Any]:
        try:
            return dict(AnalysisUnpickler(self._expected.pickled_values).load())
        except (AttributeError, ImportError):  # They refer to what this worker lacks.
            return {}

    def _has_equal_digest(self, variable: Variable, value: Any, expected: ExpectedVariable) -> bool:
        return variable.compute_digest(value, self.directories) == expected.digest

    def _is_equivalent(self, variable: Variable, value: Any, expected: ExpectedVariable) -> bool:
        """Rounding and livehist's patches change digests too, so those count only if the import lacked an input."""
        guard = self._guard
        if expected.library_name is not None:
            if not (guard.missing_packages or guard.missing_paths):
                return True
            if expected.library_name in guard.missing_packages:
                return False
        elif guard.missing_paths or (guard.missing_packages and variable.is_defined_as(value)):
            return self._has_equal_digest(variable, value, expected)
        return compute_structure_digest(value, self.directories, self.package_names) == expected.structure_digest

    def build_refusal(
        self, subject: str, step: str = "if it depends on the order of a set, sort that set"
    ) -> AnalysisRefusedError:
        steps = [
            f"the worker lacks the package {name}: name it in requirements= or modules="
            for name in self._guard.missing_packages
        ]
        steps += [f"the worker lacks {path}: ship it with files=" for path in self._guard.missing_paths]
        advice = "; ".join(steps) or step
        return AnalysisRefusedError(
            f"{subject} has another value on the worker than in the client, whose value is too large or cannot be "
            f"pickled. To make them equal: {advice}."
        )


def _find_linked_variables(
    variable: Variable, values: Mapping[Variable, Any], module_names: list[str]
) -> set[Variable]:
    """Return `variable` and those that share mutable objects with it, directly or through one another."""
    group, new_members = set[Variable](), {variable}
    values = {key: value for key, value in values.items() if key == variable or not has_plain_entries(value)}
    while new_members:
        group |= new_members
        finder = AliasFinder(list_reachable_objects([values[member] for member in new_members]), module_names)
        new_members = {key for key, value in values.items() if key not in group and finder.list_shared_objects(value)}
    return group
