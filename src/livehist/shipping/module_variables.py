"""The variables of shipped modules, and those among them that an analysis may use."""

import enum
import gc
import operator
import re
import sys
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from livehist.shipping.aliases import list_reachable_objects
from livehist.shipping.bytecode import list_code_names
from livehist.shipping.computed_lookups import list_string_constants, select_affixed_names
from livehist.shipping.instance_attributes import get_defined_attribute
from livehist.shipping.local_modules import is_local_path
from livehist.shipping.model_defaults import DEFAULTS_NAME, list_field_class_names, set_model_defaults
from livehist.shipping.pickling import EVALUATION_NAMES, is_importable
from livehist.shipping.value_digests import compute_digest, list_members
from livehist.shipping.withheld_values import WithheldValue, guard_global

# Code that uses one of these can reach a variable without naming it.
REFLECTION_NAMES = EVALUATION_NAMES | {
    *(
        "__dict__",
        "__getattribute__",
        "__subclasses__",
        "attrgetter",
        "dir",
        "getattr",
        "getmembers",
        "hasattr",
        "methodcaller",
        "vars",
    ),
}


class Variable(NamedTuple):
    """A global, or an attribute of a class or function. `path` is like "CUTS" or "Options.triggers"."""

    module_name: str
    path: str

    def __str__(self) -> str:
        return f"{self.module_name}.{self.path}"

    @property
    def global_name(self) -> str:
        return self.path.partition(".")[0]

    def get_value(self) -> Any:
        owner, name = self.find_owner()
        return list_members(owner).get(name)

    def set_value(self, value: Any) -> None:
        owner, name = self.find_owner()
        if name == DEFAULTS_NAME:
            set_model_defaults(owner, value)
        else:
            setattr(owner, name, value)
        if type(value) is WithheldValue and isinstance(owner, ModuleType):
            guard_global(owner, name)

    def is_defined_as(self, value: Any) -> bool:
        """Return whether `value` comes from a `def` or `class` statement at this path."""
        is_definition = callable(value) or isinstance(value, classmethod)
        names = tuple(get_defined_attribute(value, name) for name in ("__module__", "__qualname__"))
        return is_definition and names == self

    def compute_digest(self, value: Any, directories: Iterable[str]) -> bytes:
        """Include the members of a class or function, unless those are variables themselves."""
        digest = compute_digest(value, directories)
        if not callable(value) or self.is_defined_as(value) or (isinstance(value, type) and is_importable(value)):
            return digest
        return digest + compute_digest(list_members(value), directories)

    def find_owner(self) -> tuple[Any, str]:
        module, (owner_path, _, name) = sys.modules[self.module_name], self.path.rpartition(".")
        return operator.attrgetter(owner_path)(module) if owner_path else module, name


def iter_variables(module_name: str, owner: Any = None, prefix: str = "") -> Iterator[tuple[Variable, Any]]:
    """Yield the variables of an imported module, with their values."""
    for name, value in list_members(sys.modules[module_name] if owner is None else owner).items():
        variable = Variable(module_name, prefix + name)
        if not (isinstance(value, ModuleType) and value.__name__ == str(variable)):  # Any import adds a submodule.
            yield variable, value
        if variable.is_defined_as(value):
            yield from iter_variables(module_name, value, f"{variable.path}.")
            for member in value._member_map_.values() if issubclass(type(value), enum.EnumType) else ():
                yield from iter_variables(module_name, member, f"{variable.path}.{member.name}.")


def is_user_function(value: Any, shipped_names: Container[str]) -> bool:
    """`shipped_names` may include installed modules."""
    if type(value) is not FunctionType:
        return False
    return value.__module__ in shipped_names or is_local_path(value.__module__ or "", value.__code__.co_filename)


def find_used_names(root_names: Iterable[str], values: Mapping[Variable, Any]) -> set[str]:
    """Return `root_names`, and the names in all of the user's code that is reachable from globals of those names."""
    values_by_name = defaultdict(list)
    for variable, value in values.items():
        values_by_name[variable.global_name].append(value)
    used_names, module_names = set[str](), {variable.module_name for variable in values}
    names = {"__getattr__", *root_names}
    while names := names - used_names:
        used_names |= names
        for item in list_reachable_objects([values_by_name[name] for name in names]):
            if is_user_function(item, module_names):
                names.update([item.__qualname__.partition(".")[0], *list_code_names(item.__code__)])
            elif issubclass(type(item), type):
                names.update(base.__qualname__.partition(".")[0] for base in (*item.__mro__, type(item)))
                names.update(list_field_class_names(item))
    return used_names


def find_quoted_names(root_values: list[Any], values: Mapping[Variable, Any]) -> set[str]:
    """Return the names that reflection can be seen to reach from `root_values`, and those that their values use.

    Those are the strings, and the globals with a prefix such as "cut_" or a suffix such as "_up" that code spells out.
    """
    module_names, global_names = {key.module_name for key in values}, {key.global_name for key in values}
    names, tail_length = set[str](), max(map(len, global_names), default=0) + 1
    while root_values:
        parts = list_reachable_objects(root_values)
        functions = [part for part in parts if is_user_function(part, module_names)]
        texts = [item for item in gc.get_referents(*filter(_is_data, parts)) if type(item) is str]
        for function in functions:
            constants = list_string_constants(function)
            texts += [*constants, *select_affixed_names(constants, global_names)]
            if not EVALUATION_NAMES.isdisjoint(list_code_names(function.__code__)):
                texts += [word for text in constants for word in re.findall(r"\w+", text)]
        if any("__subclasses__" in list_code_names(item.__code__) for item in functions):
            texts += [
                key.path
                for key, value in values.items()
                if issubclass(type(value), type) and value.__base__ is not object
            ]
        quoted_names = global_names.intersection(text[-tail_length:].rpartition(".")[2] for text in texts)
        names |= (new_names := find_used_names(quoted_names, values) - names)
        root_values = [value for key, value in values.items() if key.global_name in new_names]
    return names


def _is_data(value: Any) -> bool:
    """A function refers to its name, and a module to the names of all its variables."""
    return not issubclass(type(value), FunctionType | ModuleType | type)
