"""`livehist.jit`.

Machine code is kept per process by content, not by function object, so a function that is defined or unpickled anew
for every chunk is compiled once. In executors, livehist.analysis_state.numba_cache also shares it between processes.
"""

import difflib
import functools
import inspect
import re
import threading
from collections.abc import Callable
from contextlib import ExitStack
from types import FunctionType
from typing import Any, NamedTuple

import cachetools
from cachetools.keys import hashkey
from numba import typed
from numba.core.errors import TypingError

from livehist.compiled.arguments import Argument, UsedNodes, convert_arguments
from livehist.compiled.program import SOURCE_ATTRIBUTE, Program, create_dispatcher
from livehist.compiled.schema import Schema, prune_node

_UNKNOWN_FIELD_PATTERN = re.compile(r"Unknown attribute '(\w+)' of type (?:OptionalType\()?([^#\s]+)#")


class _Kernel(NamedTuple):
    dispatcher: Any
    entry_point: Callable[..., Any]
    used_nodes: UsedNodes


def jit(function: Callable[..., Any]) -> Callable[..., Any]:
    """Compile a loop over events with numba, at its first call.

        @livehist.jit
        def fill_muons(events, histogram):
            for event in events:
                for muon in event.Muon:
                    histogram.fill(muon.pt, weight=event.genWeight)

    Only the columns that the code uses are read. Functions that it calls are compiled too. An index out of range
    raises `IndexError`.
    """
    if not isinstance(function, FunctionType) or inspect.isgeneratorfunction(function):
        raise TypeError(f"livehist.jit takes a Python function that is not a generator, not {function!r}")
    code = function.__code__
    if code.co_kwonlyargcount or code.co_flags & (inspect.CO_VARARGS | inspect.CO_VARKEYWORDS):
        raise TypeError(f"{function.__name__} cannot have *args, **kwargs or keyword-only parameters")

    # A plain function without state can be pickled like the rest of an analysis.
    @functools.wraps(function)
    def call_compiled(*values: Any, **keywords: Any) -> Any:
        return _call_kernel(function, values, keywords)

    setattr(call_compiled, SOURCE_ATTRIBUTE, function)
    return call_compiled


def _call_kernel(function: FunctionType, values: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
    if keywords or len(values) != function.__code__.co_argcount:
        bound = inspect.signature(function).bind(*values, **keywords)
        bound.apply_defaults()
        values = bound.args
    program = Program(function)
    arguments = convert_arguments(values, program.names, function.__code__.co_varnames)
    kernel = _compile_kernel(function, program, arguments)
    with ExitStack() as stack:
        try:
            result = kernel.entry_point(*[argument.bind_value(kernel.used_nodes, stack) for argument in arguments])
        except StopIteration:  # It would silently end an iteration in the caller.
            raise ValueError(f"{function.__name__} called min, max or next on an empty sequence") from None
        return None if result is None else _convert_result(result)


def _convert_result(value: Any) -> Any:
    """Replace numba's containers, whose items may refer to the call's buffers, by Python's."""
    if isinstance(value, typed.Dict):
        items = {key: _convert_result(item) for key, item in value.items()}
        if len(items) != len(value):
            raise ValueError("a returned dict has the two keys 0.0 and -0.0; build it with a comprehension")
        return items
    if isinstance(value, list | typed.List):
        return list(map(_convert_result, value))
    if isinstance(value, tuple):
        return getattr(value, "_make", tuple)(map(_convert_result, value))
    return value


@cachetools.cached(
    cachetools.LRUCache(256),
    key=lambda _, program, arguments: hashkey(program.key, *(item.numba_type for item in arguments)),
    lock=threading.Lock(),
)
def _compile_kernel(function: FunctionType, program: Program, arguments: list[Argument]) -> _Kernel:
    schemas = [schema for argument in arguments for schema in argument.iter_schemas()]
    signature = tuple(argument.numba_type for argument in arguments)
    dispatcher = create_dispatcher(function, {})
    try:
        entry_point = dispatcher.compile(signature)
    except TypingError as error:
        raise _explain_typing_error(error, schemas) from None
    module = dispatcher.overloads[signature].library._get_module_for_linking()
    symbols = {variable.name for variable in module.global_variables}
    return _Kernel(dispatcher, entry_point, {schema.root.label: prune_node(schema.root, symbols) for schema in schemas})


def _explain_typing_error(error: TypingError, schemas: list[Schema]) -> Exception:
    match = _UNKNOWN_FIELD_PATTERN.search(str(error))
    for schema in schemas:
        if match and (field_names := schema.field_names_by_label.get(match[2])) is not None:
            name, label = match.groups()
            if name in field_names:
                return TypeError(f"field {name!r} of {label} has a type that compiled code does not support")
            prefixes = {field_name.partition("_")[0] for field_name in field_names}
            matches = difflib.get_close_matches(name, sorted(prefixes.union(field_names)))
            return AttributeError(f"{label} has no field {name!r}" + (f"; close matches: {matches}" if matches else ""))
    return error.with_traceback(None)
