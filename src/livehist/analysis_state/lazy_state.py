"""Finds the variables that an analysis initializes in its first call, and that were already set at submission."""

import dis
import functools
import re
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from types import CodeType, FunctionType
from typing import Any, NamedTuple

from livehist.analysis_state import state_records as records
from livehist.analysis_state.state_snapshot import StateSnapshot
from livehist.shipping.artifact import AnalysisArtifact
from livehist.shipping.bytecode import iter_code_objects, list_code_names
from livehist.shipping.explicit_settings import ANY_ATTRIBUTE

_MISSING = object()
_WHOLE_STATE_ATTRIBUTES = ("__dict__", "__getstate__", "__reduce__", "__reduce_ex__")
_TEST_PATTERN = re.compile(r"\w*JUMP\w*_IF_|TO_BOOL|UNARY_NOT|LOAD_\w+ (IS|COMPARE)_OP")


class LazyVariable(NamedTuple):
    """The entry `name` of `record`, which was probably `initial_value` before the first call."""

    record: records.DictRecord
    name: str
    initial_value: Any


@contextmanager
def _observe_calls(owner_type: type, method_name: str, callback: Callable[[str], None]) -> Iterator[None]:
    """Pass the attribute's name to `callback` in each call of `__getattribute__` or `__setattr__`."""
    own_method, method = vars(owner_type).get(method_name), getattr(owner_type, method_name)

    def call_method(instance: Any, attribute_name: str, *arguments: Any) -> Any:
        callback(attribute_name)
        return method(instance, attribute_name, *arguments)

    type.__setattr__(owner_type, method_name, call_method)
    try:
        yield
    finally:
        if own_method is None:
            type.__delattr__(owner_type, method_name)
        else:
            type.__setattr__(owner_type, method_name, own_method)


def record_reads(variable: LazyVariable, snapshot: StateSnapshot, read_names: set[str]) -> AbstractContextManager[None]:
    """Add the name of `variable` to `read_names` if the block may read it. Only an instance's attribute can tell."""
    if (owner_type := snapshot.type_by_dict_id.get(id(variable.record.owner))) is None:
        read_names.add(variable.name)
        return nullcontext()
    names = variable.name, *_WHOLE_STATE_ATTRIBUTES
    return _observe_calls(
        owner_type, "__getattribute__", lambda name: read_names.add(variable.name) if name in names else None
    )


@contextmanager
def count_assignments(variable: LazyVariable, snapshot: StateSnapshot) -> Iterator[Counter[str]]:
    """Count the block's assignments to each attribute, in all instances of the class that has `variable`."""
    counts, owner_type = Counter[str](), snapshot.type_by_dict_id.get(id(variable.record.owner))
    with _observe_calls(owner_type, "__setattr__", lambda name: counts.update([name])) if owner_type else nullcontext():
        yield counts


class _Accesses(NamedTuple):
    """The globals and attributes that some code assigns, and those that it tests or increments.

    The name of an attribute starts with a dot.
    """

    constants: dict[str, Any]
    computed_names: set[str]
    tested_names: set[str]


def _is_unset(value: Any) -> bool:
    return value is None or (type(value) in (bool, int, float) and not value)


def _uses_arguments(store: dis.Instruction, earlier: list[dis.Instruction]) -> bool:
    """Return whether the statement that ends with `store` reads a local other than `self`, so perhaps the events."""
    first_line = store.positions and store.positions.lineno
    for item in reversed(earlier):
        if (
            item.opname.startswith(("POP_", "STORE_"))
            and item.positions
            and (item.positions.lineno or 0) <= (first_line or 0)
        ):
            break
        is_local = item.opcode in dis.haslocal or item.opcode in dis.hasfree
        if is_local and item.opname.startswith("LOAD_") and item.argval != "self":
            return True
    return False


@functools.lru_cache(maxsize=4096)
def _list_accesses(outer_code: CodeType) -> _Accesses:
    accesses, flag_names = _Accesses({}, set(), set()), set()
    for code in iter_code_objects(outer_code):
        instructions = [item for item in dis.get_instructions(code) if item.opname != "EXTENDED_ARG"]
        for index, item in enumerate(instructions):
            name = f".{item.argval}" if item.opname.endswith("_ATTR") else item.argval
            if item.opname in ("LOAD_ATTR", "LOAD_GLOBAL"):
                following = " ".join(other.opname for other in instructions[index + 1 : index + 3])
                accesses.tested_names.update([name] if _TEST_PATTERN.match(following) else [])
            elif item.opname in ("STORE_ATTR", "STORE_GLOBAL"):
                source = instructions[index - 1 - (item.opname == "STORE_ATTR")]  # The owner follows the value.
                constant = source.argval if source.opname in ("LOAD_CONST", "LOAD_SMALL_INT") else _MISSING
                accesses.constants[name] = constant if accesses.constants.get(name, constant) is constant else _MISSING
                flag_names.update([name] if constant is True else [])
                if is_increment := instructions[index - 1].opname == "SWAP":
                    accesses.tested_names.add(name)
                # A trial call would have left the same value as any other, unless that depends on its events.
                if is_increment or _uses_arguments(item, instructions[:index]):
                    accesses.computed_names.add(name)
    accesses.computed_names.update(flag_names if accesses.computed_names else ())
    return accesses


def _list_lazy_names(functions: Iterable[FunctionType]) -> set[str]:
    accesses = [_list_accesses(function.__code__) for function in functions]
    computed_names = {name for item in accesses for name in item.computed_names}
    return computed_names & {name for item in accesses for name in item.tested_names}


def _find_initial_values(instance_type: type, snapshot: StateSnapshot) -> dict[str, Any]:
    """Return the attributes that the class or its constructor leaves unset, and that another method computes."""
    members = [
        item for base in reversed(instance_type.__mro__) if snapshot.has_saved(base) for item in vars(base).items()
    ]
    functions = [
        (name, getattr(value, "fget", value)) for name, value in members if type(value) in (FunctionType, property)
    ]
    functions = [(name, function) for name, function in functions if type(function) is FunctionType]
    values = {f".{name}": value for name, value in members}
    for constructor in (function for name, function in functions if name == "__init__"):
        values |= _list_accesses(constructor.__code__).constants
    values = {name[1:]: value for name, value in values.items() if name[0] == "." and _is_unset(value)}
    methods = (
        item for name, item in functions if name != "__init__" and values.keys() & list_code_names(item.__code__)
    )
    names = _list_lazy_names(methods)
    return {name: value for name, value in values.items() if f".{name}" in names}


def list_lazy_variables(snapshot: StateSnapshot, artifact: AnalysisArtifact) -> list[LazyVariable]:
    """Return the client's variables that the analysis's code assigns, and that no longer are None, False or zero."""
    explicit_names = set(artifact.explicit_names)
    record_by_id = {id(record.owner): record for record in snapshot.origins if isinstance(record, records.DictRecord)}
    functions = [record.owner for record in snapshot.origins if type(record.owner) is FunctionType]
    writers = [function for function in functions if dis.opmap["STORE_GLOBAL"] in function.__code__.co_code[::2]]
    variables = [
        LazyVariable(record, name, False if record.saved[name] is True else None)
        for key in dict.fromkeys(id(function.__globals__) for function in writers)
        if (record := record_by_id.get(key)) is not None
        for name in sorted(_list_lazy_names(item for item in functions if id(item.__globals__) == key))
        if name in record.saved and (snapshot.origins[record].is_pickled or (key, name) in snapshot.client_bindings)
        if (name if snapshot.origins[record].is_pickled else f".{name}") not in explicit_names
    ]
    find_initial_values = functools.cache(lambda instance_type: _find_initial_values(instance_type, snapshot))
    attributes = [
        LazyVariable(record, name, value)
        for key, instance_type in snapshot.type_by_dict_id.items()
        if (record := record_by_id.get(key)) is not None and snapshot.origins[record].is_pickled
        for name, value in find_initial_values(instance_type).items()
        if explicit_names.isdisjoint([f".{name}", ANY_ATTRIBUTE])
    ]
    return [
        variable for variable in (*variables, *attributes) if not _is_unset(variable.record.saved.get(variable.name))
    ]
