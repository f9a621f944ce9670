"""`evaluate` of correctionlib's corrections in compiled code. See journal/compiled-physics.md.

A loop calls the library's public C++ method, so no node type is implemented here. If that throws, or a string is not
ASCII, the loop repeats the call through Python, which gives the library's own exception or value.
"""

import ctypes
import functools
import sys
import threading
from typing import Any

import cachetools
import numpy as np
from llvmlite import binding, ir
from numba.core import cgutils, types
from numba.core.typing.templates import AttributeTemplate, bound_function
from numba.extending import infer_getattr, lower_builtin, register_model

from livehist.compiled.address_types import AddressModel, AddressType
from livehist.compiled.emitter import FLOAT64, INT64, Operand
from livehist.compiled.parameters import Parameter, bind_parameters, create_signature, format_parameters
from livehist.compiled.python_calls import emit_python_call
from livehist.compiled.subroutines import emit_as_subroutine

_KIND_BY_INPUT_TYPE = {"int": "integer", "real": "float", "string": "string"}
# `evaluate(const std::vector<std::variant<int64_t, double, std::string>>&) const` with libstdc++'s C++11 ABI. The
# symbol thus determines the layout of the argument. With a build that lacks it, every call goes through Python.
_METHOD_SYMBOL = (
    "_ZNK10correction{}{}8evaluateERKSt6vectorISt7variantIJldNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEEEEE"
    "SaIS9_EE"
)
_VARIANT_TYPES = (types.int64, types.float64, types.unicode_type)
_METHOD_TYPE = ir.FunctionType(FLOAT64, [INT64, INT64])  # The addresses of the object and the vector.
_GUARD_NAME = "call_guarded"
_GUARD_TYPE = ir.FunctionType(FLOAT64, [INT64, *_METHOD_TYPE.args])


def _is_instance(value: Any, *class_names: str) -> bool:
    module = sys.modules.get("correctionlib.highlevel")  # The package is optional.
    return module is not None and isinstance(value, tuple(getattr(module, name) for name in class_names))


def is_correction(value: Any) -> bool:
    return _is_instance(value, "Correction", "CompoundCorrection")


def is_correction_set(value: Any) -> bool:
    return _is_instance(value, "CorrectionSet", "_CompoundMap")


class CorrectionType(AddressType):
    """A value is the address of a `CorrectionTable`. Corrections with equal inputs share their machine code."""

    def __init__(self, correction: Any) -> None:
        self.parameters = tuple(Parameter(item.name, _KIND_BY_INPUT_TYPE[item.type]) for item in correction.inputs)
        super().__init__(f"correction({format_parameters(self.parameters)})")


register_model(CorrectionType)(AddressModel)


@functools.cache
def _find_symbol(name: str) -> int:
    """Return the address of `name` in correctionlib or the libraries that it links, or 0."""
    library = ctypes.CDLL(sys.modules["correctionlib._core"].__file__)
    return ctypes.cast(getattr(library, name, 0), ctypes.c_void_p).value or 0


@cachetools.cached({}, lock=threading.Lock())  # Concurrent first calls get the one engine that the cache keeps alive.
def _compile_guard() -> Any:
    """Return an engine with the function `_GUARD_NAME`, which calls a C++ method and returns NaN if it throws."""
    module = ir.Module()
    module.triple = binding.get_process_triple()

    def declare_function(name: str, *argument_types: Any) -> Any:
        binding.add_symbol(name, _find_symbol(name))
        return ir.Function(module, ir.FunctionType(ir.VoidType(), argument_types), name)

    guard = ir.Function(module, _GUARD_TYPE, _GUARD_NAME)
    guard.attributes.add("uwtable")  # llvmlite omits the personality of a function without attributes.
    guard.attributes.personality = declare_function("__gxx_personality_v0")
    entry, success, failure = (ir.IRBuilder(guard.append_basic_block()) for _ in range(3))
    method = entry.inttoptr(guard.args[0], _METHOD_TYPE.as_pointer())
    success.ret(entry.invoke(method, guard.args[1:], success.block, failure.block))
    landing_pad = failure.landingpad(ir.LiteralStructType([cgutils.voidptr_t, cgutils.int32_t]))
    landing_pad.add_clause(ir.CatchClause(cgutils.voidptr_t(None)))
    failure.call(declare_function("__cxa_begin_catch", cgutils.voidptr_t), [failure.extract_value(landing_pad, 0)])
    failure.call(declare_function("__cxa_end_catch"), [])
    failure.ret(FLOAT64(np.nan))
    machine = binding.Target.from_triple(module.triple).create_target_machine(opt=0, jit=True)
    engine = binding.create_mcjit_compiler(binding.parse_assembly(str(module)), machine)
    engine.finalize_object()
    return engine


class CorrectionTable:
    """Has four addresses: the Python method, the guard, the C++ method and the C++ object."""

    def __init__(self, correction: Any) -> None:
        core, class_name = correction._base, type(correction._base).__name__
        self._evaluate = core.evaluate
        self._words = np.array([id(self._evaluate), 0, 0, 0], np.int64)
        self.address: int = self._words.ctypes.data
        method = _find_symbol(_METHOD_SYMBOL.format(len(class_name), class_name))
        if method and type(type(core)).__name__ == "pybind11_type":  # The C++ pointer follows the object header.
            instance = ctypes.c_int64.from_address(id(core) + object.__basicsize__).value
            self._words[1:] = _compile_guard().get_function_address(_GUARD_NAME), method, instance


@infer_getattr
class _CorrectionAttributes(AttributeTemplate):
    key = CorrectionType

    @bound_function("livehist.evaluate")
    def resolve_evaluate(self, correction_type: CorrectionType, positional: Any, keywords: Any) -> Any:
        argument_types = bind_parameters("evaluate", correction_type.parameters, positional, keywords)
        return create_signature(types.float64, *argument_types)


def _store_words(builder: Any, words: list[Any]) -> Any:
    """Return the address of a copy of `words` on the stack."""
    return builder.ptrtoint(cgutils.alloca_once_value(builder, cgutils.pack_array(builder, words, INT64)), INT64)


@lower_builtin("livehist.evaluate", CorrectionType, types.VarArg(types.Any))
@emit_as_subroutine
def _lower_evaluate(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    python_method, guard, method, instance = (builder.load(cgutils.gep(builder, values[0], word)) for word in range(4))
    operands = list(map(Operand, values[1:], signature.args[1:]))
    can_call_method, words = cgutils.is_not_null(builder, method), []
    for value, value_type in operands:  # A variant has four words of storage, then the index of its type.
        if value_type == types.unicode_type:
            string = context.make_helper(builder, value_type, value)
            can_call_method = builder.and_(can_call_method, cgutils.is_not_null(builder, string.is_ascii))
            words += [builder.ptrtoint(string.data, INT64), string.length, string.length, INT64(0)]
        else:
            words += [builder.bitcast(value, INT64), *[INT64(0)] * 3]
        words.append(INT64(_VARIANT_TYPES.index(value_type)))
    result = cgutils.alloca_once_value(builder, FLOAT64(np.nan))
    with builder.if_then(can_call_method, likely=True):
        start = _store_words(builder, words)
        end = builder.add(start, INT64(8 * len(words)))
        arguments = [method, instance, _store_words(builder, [start, end, end])]
        builder.store(builder.call(builder.inttoptr(guard, _GUARD_TYPE.as_pointer()), arguments), result)
    with builder.if_then(builder.fcmp_unordered("uno", builder.load(result), FLOAT64(0)), likely=False):
        builder.store(emit_python_call(context, builder, python_method, operands, types.float64), result)
    return builder.load(result)
