"""An executor's import of the shipped modules, and its comparison with the client's.

Only here do the installed packages and the files at absolute paths show their effects. A variable that differs gets
the client's value. The analysis is refused if it, or what the import derived from it, cannot.
"""

import enum
import importlib
import os
import sys
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any

import numpy as np

from livehist.analysis_state.frozen_values import compute_current_keys
from livehist.analysis_state.package_dependents import find_dependent_names
from livehist.analysis_state.value_merging import ValueMerger, list_links
from livehist.analysis_state.withheld_inputs import WithheldInputGuard
from livehist.model.failures import AnalysisRefusedError
from livehist.shipping.aliases import SCALAR_TYPES
from livehist.shipping.artifact import AnalysisArtifact, ExpectedVariable, ValueSummary
from livehist.shipping.cache_entries import has_plain_entries
from livehist.shipping.expected_import import get_package_version, list_package_names
from livehist.shipping.module_changes import assign_constants
from livehist.shipping.module_variables import Variable, iter_variables
from livehist.shipping.sentinels import find_sentinels
from livehist.shipping.temporary_files import write_changed_files
from livehist.shipping.unpickling import AnalysisUnpickler
from livehist.shipping.value_digests import compute_structure_digest
from livehist.shipping.value_summaries import are_equal_summaries, summarize_value
from livehist.shipping.withheld_values import WithheldValue

_Expectations = Mapping[Variable, ExpectedVariable]

_MISSING = object()
_COMPILATION_HINT = (
    "pass it as an argument, or let the first call compile the function; or send its variable with environment="
)
_PTRACE_HINT = (
    "and may depend on the order of a set or on hash(). Those differ from the client's, since a worker of this cluster "
    "forbids ptrace. Start the client with PYTHONHASHSEED=0; or replace sets by sorted lists, and compute values that "
    "describe the machine inside a function."
)


class ImportCheck:
    """`directories` are the executor's counterparts of the client's working directory and import roots.

    `cached_functions` may have results that `get_replacement` replaces.
    """

    def __init__(
        self,
        artifact: AnalysisArtifact,
        directories: Collection[Path],
        guard: WithheldInputGuard,
        has_other_secret: bool,
    ) -> None:
        self._has_other_secret = has_other_secret
        self._expected, self._constants, self._guard = artifact.expected_import, artifact.assigned_constants, guard
        self._replacements: dict[int, tuple[Any, Any]] = {}  # The import's value and the client's, by ID of the first.
        self.cached_functions: list[Any] = []
        self._values: dict[Variable, Any] = {}
        self.sentinels: dict[int, Variable] = {}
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
            except (Exception, SystemExit):  # An analysis that needs the module repeats the import, and gets its error.
                continue
            self._assign_constants(name)
        for name in other_names if module_names else ():  # A module may have assigned its own value to a package.
            self._assign_constants(name)
        self._check_variables()
        for module_name, path, contents in self._expected.temporary_files:
            variable = Variable(module_name, path)
            if module_name in sys.modules and not write_changed_files(variable.get_value(), contents):
                raise self.build_refusal(f"the temporary file in {variable}", "close it, or write it in a function")
        self._guard.withhold_defaults(map(os.fsdecode, self._expected.defaulted_names))

    def _assign_constants(self, module_name: str) -> None:
        if literals := self._constants.get(module_name):
            keys = compute_current_keys()
            assign_constants(module_name, literals)
            self.check_compiled_functions(keys)

    def check_compiled_functions(self, keys: Mapping[Any, int | None], step: str = _COMPILATION_HINT) -> None:
        """Refuse if numba has frozen a value that was replaced since `compute_current_keys` returned `keys`."""
        for function, key in compute_current_keys().items() if keys else ():
            if key != keys.get(function, key):
                raise self.build_refusal(f"a global that the import compiled into {function.__qualname__}", step)

    def check_hash_independence(self, subject: str) -> None:
        """Refuse to give `subject` the client's value if the code could combine it with a set of another order."""
        if self._has_other_secret and self._expected.iterated_set is not None:
            self._guard.refuse_analysis(f"{subject} has another value on the worker, {_PTRACE_HINT}")

    def get_replacement(self, value: Any) -> Any:
        return self._replacements.get(id(value), (value, value))[1]

    def create_merger(self) -> ValueMerger:
        return ValueMerger(self.directories, self.package_names, self._values.values(), not self._guard.missing_paths)

    def _check_variables(self) -> None:
        names = [name for name in self._expected.module_names if name in sys.modules]
        all_values = dict(item for name in names for item in iter_variables(name))
        expectations = {Variable(item.module_name, item.path): item for item in self._expected.variables}
        self._values = {key: all_values.get(key, _MISSING) for key in expectations if key.module_name in sys.modules}
        self._replacements, self.cached_functions = {}, []
        self.sentinels = find_sentinels({key: item for key, item in self._values.items() if expectations[key].is_named})
        dependents = self._find_package_dependents(names, expectations)
        if not (self._guard.missing_packages or self._guard.missing_paths):
            self._values = {key: value for key, value in self._values.items() if key not in dependents}
        unchecked = [variable for variable in self._values if not expectations[variable].has_value]
        differences = [
            variable
            for variable, value in self._values.items()
            if expectations[variable].has_value and not self._has_equal_digest(variable, value, expectations[variable])
        ]
        client_values = self._load_client_values() if set(differences) - dependents else {}
        client_values = {key: value for key, value in client_values.items() if key not in dependents}
        unchecked += [variable for variable in differences if variable not in client_values]
        has_changes = self._replace_values({key: client_values[key] for key in differences if key in client_values})
        if has_changes and (name := self._expected.unordered_set) is not None:
            raise self.build_refusal(f"the order of a set in {name}", "replace it by a list")
        if has_changes:
            self._check_links(differences)
        for variable in unchecked:
            needs_summary = self._has_other_secret and expectations[variable].library_name is None
            if needs_summary and not self.has_summary(self._values[variable], expectations[variable].summary):
                raise AnalysisRefusedError(f"{variable} has another value on the worker, {_PTRACE_HINT}")
            if not self._is_equivalent(variable, self._values[variable], expectations[variable], has_changes):
                if expectations[variable].is_named:
                    raise self.build_refusal(str(variable))
                variable.set_value(WithheldValue(str(variable)))

    def _find_package_dependents(self, module_names: list[str], expectations: _Expectations) -> set[Variable]:
        """Return the variables that derive from a package whose version is not the client's, as with requirements."""
        versions = self._expected.package_versions.items()
        if not (packages := [name for name, version in versions if get_package_version(name) not in (None, version)]):
            return set()
        paths = filter(None, (getattr(sys.modules[name], "__file__", None) for name in module_names))
        names = find_dependent_names((Path(path).read_bytes() for path in paths), packages)
        dependents = {variable for variable in self._values if variable.global_name in names}
        values = ((key, self._values[key]) for key in sorted(dependents) if expectations[key].has_value)
        if different := [str(key) for key, value in values if not self.has_summary(value, expectations[key].summary)]:
            message = f"{', '.join(different)} differ from the client's, which has another version of {packages}"
            print(f"livehist: {message}", file=sys.stderr)
        return dependents

    def _check_links(self, differences: list[Variable]) -> None:
        """Equal objects, such as empty histograms, may belong to other names than in the client, or be copies."""
        client_values = {key: value for key, value in self._load_client_values().items() if key in self._values}
        values = [variable.get_value() for variable in client_values]
        if list_links(values, self.package_names) != list_links(list(client_values.values()), self.package_names):
            raise self.build_refusal(
                f"an object that {' or '.join(map(str, differences))} shares with another variable"
            )

    def _replace_values(self, client_values: Mapping[Variable, Any]) -> bool:
        """Return whether a value has changed by more than rounding, paths or the state of a library's object."""
        if not client_values:
            return False
        merger, keys, has_changes = self.create_merger(), compute_current_keys(), False
        for variable, client_value in client_values.items():
            if (value := merger.merge_values(own := self._values[variable], client_value)) is own:
                continue
            is_changed = not self.has_summary(value, summarize_value(own, self.directories, self.package_names))
            if isinstance(owner := variable.find_owner()[0], type) and issubclass(owner, enum.Enum | tuple):
                if is_changed:  # The members or fields of such a class are fixed when it is created.
                    raise self.build_refusal(f"{variable.module_name}.{owner.__qualname__}")
                continue
            self.check_hash_independence(str(variable))
            variable.set_value(value)
            has_changes |= is_changed
            if type(own) not in SCALAR_TYPES:
                self._replacements[id(own)] = own, value
        if has_changes:
            self.check_compiled_functions(keys, "compute it from values that are equal on all machines")
        self.cached_functions = list(filter(has_plain_entries, self._values.values()))
        return has_changes

    def has_summary(self, value: Any, summary: ValueSummary) -> bool:
        return are_equal_summaries(summary, summarize_value(value, self.directories, self.package_names))

    def _load_client_values(self) -> dict[Variable, Any]:
        try:
            return dict(AnalysisUnpickler(self._expected.pickled_values).load())
        except (AttributeError, ImportError, TypeError, ValueError):  # This worker lacks their packages or versions.
            return {}

    def _has_equal_digest(self, variable: Variable, value: Any, expected: ExpectedVariable) -> bool:
        return variable.compute_digest(value, self.directories) == expected.digest

    def _is_equivalent(self, variable: Variable, value: Any, expected: ExpectedVariable, has_changes: bool) -> bool:
        """Rounding and livehist's patches change digests too, so those count only if there is another cause.

        With `has_changes`, the import may have derived `value` from a variable that has since been replaced.
        """
        guard = self._guard
        lacks_input = bool(guard.missing_packages or guard.missing_paths)
        if expected.library_name is not None:
            if not lacks_input:
                return True
            if expected.library_name in guard.missing_packages:
                return False
        elif lacks_input or has_changes:
            # A summary omits the correction set or model that a missing file may have held.
            if variable.is_defined_as(value) or (guard.missing_paths and type(value) is not np.ndarray):
                return self._has_equal_digest(variable, value, expected)
            return self.has_summary(value, expected.summary)
        elif expected.has_value or not expected.is_named:  # Its pickle is unreadable here, or was withheld.
            return self.has_summary(value, expected.summary)
        return compute_structure_digest(value, self.directories, self.package_names) == expected.structure_digest

    def build_refusal(
        self, subject: str, step: str = "compute it in a function, or from values that are equal on all machines"
    ) -> AnalysisRefusedError:
        steps = [
            f"the worker lacks the package {name}: name it in requirements= or modules="
            for name in self._guard.missing_packages
        ]
        steps += [f"the worker lacks {path}: ship it with files=" for path in self._guard.missing_paths]
        hint = "; ".join(steps) or step
        return AnalysisRefusedError(
            f"{subject} has another value on the worker than in the client, whose value cannot be sent in its place."
            f" To make them equal: {hint}."
        )
