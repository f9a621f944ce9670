"""What the client has changed in its modules, and how an executor repeats that. `change_finder` finds the changes."""

import ast
import importlib
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from typing import Any, NamedTuple

from livehist.errors import InvalidRequestError
from livehist.shipping.artifact import ExpectedImport
from livehist.shipping.filled_histograms import AnalysisWithFilledHistograms
from livehist.shipping.module_variables import Variable
from livehist.shipping.random_state import GENERATOR_TYPES
from livehist.shipping.set_literals import SetLayout
from livehist.shipping.value_digests import compute_digest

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
    has_dynamic_imports: bool = False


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
