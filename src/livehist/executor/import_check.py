"""An executor's import of the shipped modules, and its comparison with the client's.

Only here do the hash secret, the installed packages and the files at absolute paths show their effects. If a variable
differs, the import is repeated in an executor with the client's hash secret. One that still differs gets the client's
value. The analysis is refused if it, or what the import derived from it, cannot.
"""

import enum
import importlib
import os
import sys
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from livehist.executor.failures import AnalysisRefusedError
from livehist.executor.frozen_values import compute_current_keys
from livehist.executor.protocol import HashRequest, HashStage, SharedStatus
from livehist.executor.value_merging import ValueMerger, list_links
from livehist.executor.withheld_inputs import WithheldInputGuard
from livehist.shipping.aliases import SCALAR_TYPES
from livehist.shipping.artifact import AnalysisArtifact, ExpectedVariable, ValueSummary
from livehist.shipping.cache_entries import has_plain_entries
from livehist.shipping.expected_import import get_package_version, list_package_names
from livehist.shipping.module_changes import ChangedValueThatCannotBePickled, assign_constants
from livehist.shipping.module_variables import Variable, iter_variables
from livehist.shipping.pickling import AnalysisUnpickler
from livehist.shipping.sentinels import find_sentinels
from livehist.shipping.value_digests import compute_digest, compute_structure_digest
from livehist.shipping.value_summaries import are_equal_summaries, summarize_value
from livehist.system.hash_secret import get_hash_secret

_MISSING = object()


class HashSecretCheck(NamedTuple):
    """`client_secret` is empty in queries that an earlier version has stored."""

    client_secret: bytes
    request: HashRequest
    status: SharedStatus

    @property
    def has_other_secret(self) -> bool:
        return self.request.stage is not HashStage.INDEPENDENT and self.client_secret not in (b"", get_hash_secret())

    def request_next_stage(self, import_digest: int = 0) -> None:
        self.status.import_digest, self.status.needs_next_hash_stage = import_digest, True


class ImportCheck:
    """`directories` are the executor's counterparts of the client's working directory and import roots.

    `cached_functions` may have results that `get_replacement` replaces.
    """

    def __init__(
        self,
        artifact: AnalysisArtifact,
        directories: Collection[Path],
        guard: WithheldInputGuard,
        secret_check: HashSecretCheck,
    ) -> None:
        self._secret_check, self._is_dependence_checked = secret_check, False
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
            except (
                Exception,
                SystemExit,
            ):  # The import is repeated, and reports its error, if the analysis needs the module.
                continue
            assign_constants(name, self._constants.get(name, {}))
        for name in other_names if module_names else ():  # A module may have assigned its own value to a package.
            assign_constants(name, self._constants[name])
        self._check_variables()
        self._guard.withhold_defaults(map(os.fsdecode, self._expected.defaulted_names))

    def require_hash_secret(self, subject: str, is_in_import: bool = False) -> None:
        """End the run unless this process has the client's hash secret, on which `subject` may depend.

        The daemon repeats the run with that secret, so the refusal reaches the user only if the kernel prevents that.
        """
        if self._secret_check.has_other_secret:
            if self._secret_check.request.stage is HashStage.UNKNOWN:
                self._secret_check.request_next_stage(self._compute_import_digest() if is_in_import else 0)
            self._guard.refuse_analysis(
                f"{subject} may depend on the order of a set or on hash(), and this worker needs ptrace to reproduce "
                "those of the client. Start the client with PYTHONHASHSEED=0; or replace sets by sorted lists, and "
                "compute values that describe the machine inside a function."
            )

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
        unchecked = [variable for variable in self._values if not expectations[variable].has_value]
        differences = [
            variable
            for variable, value in self._values.items()
            if expectations[variable].has_value and not self._has_equal_digest(variable, value, expectations[variable])
        ]
        if self._secret_check.has_other_secret:
            self._check_hash_independence({key: expectations[key] for key in (*differences, *unchecked)})
        elif self._secret_check.request.stage is HashStage.CLIENT:
            self._check_hash_dependence()
        client_values = self._load_client_values() if differences else {}
        if self._has_other_packages():
            if not (self._guard.missing_packages or self._guard.missing_paths):
                return
            client_values = {}
        unchecked += [variable for variable in differences if variable not in client_values]
        has_changes = self._replace_values({key: client_values[key] for key in differences if key in client_values})
        if has_changes and (name := self._expected.unordered_set) is not None:
            raise self.build_refusal(f"the order of a set in {name}", "replace it by a list")
        if has_changes:
            self._check_links(differences)
        for variable in unchecked:
            if not self._is_equivalent(variable, self._values[variable], expectations[variable], has_changes):
                if expectations[variable].is_named:
                    raise self.build_refusal(str(variable))
                variable.set_value(ChangedValueThatCannotBePickled())

    def _has_other_packages(self) -> bool:
        """Values then differ for a reason that the client's cannot account for, such as the query's requirements."""
        versions = self._expected.package_versions.items()
        return any(get_package_version(name) not in (None, version) for name, version in versions)

    def _check_hash_independence(self, expectations: Mapping[Variable, ExpectedVariable]) -> None:
        if self._expected.iterated_set is not None:
            self.require_hash_secret(self._expected.iterated_set)
        for variable, expected in expectations.items():
            if expected.library_name is None and not self.has_summary(self._values[variable], expected.summary):
                self.require_hash_secret(str(variable), is_in_import=True)

    def _check_hash_dependence(self) -> None:
        """Return to the seed 0 if only the machine made the import differ: on another machine it may not."""
        import_digest = self._secret_check.request.import_digest
        if import_digest and not self._is_dependence_checked and import_digest == self._compute_import_digest():
            self._secret_check.request_next_stage()
            self._guard.refuse_analysis("its import does not depend on the hash secret")
        self._is_dependence_checked = True

    def _compute_import_digest(self) -> int:
        own_variables = [
            Variable(item.module_name, item.path) for item in self._expected.variables if not item.library_name
        ]
        digests = [
            key.compute_digest(self._values[key], self.directories) for key in own_variables if key in self._values
        ]
        return int.from_bytes(compute_digest(digests)[:7]) + 1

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
            self.require_hash_secret(str(variable), is_in_import=True)
            variable.set_value(value)
            has_changes |= is_changed
            if type(own) not in SCALAR_TYPES:
                self._replacements[id(own)] = own, value
        for function, key in compute_current_keys().items() if has_changes else ():
            if key != keys[function]:
                raise self.build_refusal(f"a global that the import compiled into {function.__qualname__}")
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
        return compute_structure_digest(value, self.directories, self.package_names) == expected.structure_digest

    def build_refusal(
        self, subject: str, step: str = "compute it in a function, or from values that are equal on all machines"
    ) -> AnalysisRefusedError:
        steps = [
            f"the worker lacks the package {name}: name it in requirements= or modules="
            for name in self._guard.missing_packages
        ]
        steps += [f"the worker lacks {path}: ship it with files=" for path in self._guard.missing_paths]
        advice = "; ".join(steps) or step
        return AnalysisRefusedError(
            f"{subject} has another value on the worker than in the client, whose value cannot be sent in its place."
            f" To make them equal: {advice}."
        )
