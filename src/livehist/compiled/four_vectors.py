"""Four-vectors in compiled code: `FourVector`, and records that have the fields pt, eta, phi and mass.

A value has both its polar and its Cartesian coordinates, so those that it was created from stay exact. LLVM removes
the computation of the unused ones. The formulas emit IR directly, so numba has no function to compile for them.
"""

import functools
import itertools
import math
import operator
from collections.abc import Callable
from typing import Any, NamedTuple, NoReturn

from numba.core import cgutils, errors, types
from numba.core.typing.templates import AbstractTemplate, AttributeTemplate, infer_global
from numba.extending import infer_getattr, lower_builtin, lower_cast, lower_getattr_generic, models, register_model

from livehist.compiled.array_types import RecordType, load_field
from livehist.compiled.emitter import FLOAT64, Operand, emit_c_call, get_plain_type
from livehist.compiled.parameters import Parameter, bind_parameters, create_signature
from livehist.compiled.schema import POLAR_NAMES

_CARTESIAN_NAMES = ("px", "py", "pz", "energy")


class FourVector:
    """A four-momentum in a `livehist.jit` function.

    The forms are `FourVector(pt, eta, phi, mass)`, `FourVector(px=, py=, pz=, energy=)`, `FourVector(record)`, and
    `FourVector()` for zero.
    """

    def __new__(cls, *coordinates: Any, **named_coordinates: float) -> NoReturn:
        raise TypeError("FourVector exists only in livehist.jit functions; use the vector package elsewhere")


class _Float:
    """A float64 in LLVM IR, whose operators emit instructions."""

    def __init__(self, builder: Any, value: Any) -> None:
        self.builder, self.value = builder, value

    def _apply_instruction(self, name: str, other: "_Float | float") -> "_Float":
        operand = other.value if isinstance(other, _Float) else FLOAT64(other)
        return _Float(self.builder, getattr(self.builder, name)(self.value, operand))

    __add__ = functools.partialmethod(_apply_instruction, "fadd")
    __sub__ = functools.partialmethod(_apply_instruction, "fsub")
    __mul__ = functools.partialmethod(_apply_instruction, "fmul")
    __truediv__ = functools.partialmethod(_apply_instruction, "fdiv")

    def select_if(self, comparison: str, limit: float, if_true: "_Float", if_false: "_Float") -> "_Float":
        condition = self.builder.fcmp_ordered(comparison, self.value, FLOAT64(limit))
        return _Float(self.builder, self.builder.select(condition, if_true.value, if_false.value))


def _call_libm(name: str, *arguments: _Float) -> _Float:
    builder, values = arguments[0].builder, [item.value for item in arguments]
    return _Float(builder, emit_c_call(builder, name, FLOAT64, values, ("readnone", "nounwind")))


class _Vector(NamedTuple):
    pt: _Float
    eta: _Float
    phi: _Float
    mass: _Float
    px: _Float
    py: _Float
    pz: _Float
    energy: _Float


def _convert_polar(pt: _Float, eta: _Float, phi: _Float, mass: _Float) -> _Vector:
    pz = pt * _call_libm("sinh", eta)
    energy = _call_libm("sqrt", pt * pt + pz * pz + mass * _call_libm("fabs", mass))
    return _Vector(pt, eta, phi, mass, pt * _call_libm("cos", phi), pt * _call_libm("sin", phi), pz, energy)


def _convert_cartesian(px: _Float, py: _Float, pz: _Float, energy: _Float) -> _Vector:
    """As in ROOT and vector, a spacelike vector has a negative mass."""
    pt_squared = px * px + py * py
    pt, mass_squared = _call_libm("sqrt", pt_squared), energy * energy - (pt_squared + pz * pz)
    mass = _call_libm("copysign", _call_libm("sqrt", _call_libm("fabs", mass_squared)), mass_squared)
    eta = pz.select_if("==", 0, pz, _call_libm("asinh", pz / pt))
    return _Vector(pt, eta, _call_libm("atan2", py, px), mass, px, py, pz, energy)


def _wrap_angle(angle: _Float) -> _Float:
    return angle - _call_libm("rint", angle * (1 / math.tau)) * math.tau


def _combine_vectors(function: Any, left: _Vector, right: _Vector) -> _Vector:
    return _convert_cartesian(*map(function, left[4:], right[4:]))


def _scale_vector(function: Any, vector: _Vector, factor: _Float) -> _Vector:
    pt, mass = (function(item, _call_libm("fabs", factor)) for item in (vector.pt, vector.mass))
    eta = factor.select_if("<", 0, vector.eta * -1, vector.eta)
    phi = factor.select_if("<", 0, _wrap_angle(vector.phi + math.pi), vector.phi)
    return _Vector(pt, eta, phi, mass, *(function(item, factor) for item in vector[4:]))


def _compute_delta_phi(subtract: Callable[[str], _Float]) -> _Float:
    return _wrap_angle(subtract("phi"))


def _compute_delta_r(subtract: Callable[[str], _Float]) -> _Float:
    delta_eta, delta_phi = subtract("eta"), _compute_delta_phi(subtract)
    return _call_libm("sqrt", delta_eta * delta_eta + delta_phi * delta_phi)


# With the names of coffea, and those of vector.
_METHODS = dict.fromkeys(("delta_r", "deltaR"), _compute_delta_r)
_METHODS |= dict.fromkeys(("delta_phi", "deltaphi"), _compute_delta_phi)


class _FourVectorType(types.Type):
    def unify(self, _: Any, other: Any) -> Any:
        """A variable that holds both records and vectors is a vector."""
        return self if isinstance(other, RecordType) else None


_VECTOR_TYPE = _FourVectorType("FourVector")
_VECTOR_CLASSES = (_FourVectorType, RecordType)


@register_model(_FourVectorType)
class _FourVectorModel(models.StructModel):
    def __init__(self, manager: Any, vector_type: Any) -> None:
        super().__init__(manager, vector_type, [(name, types.float64) for name in _Vector._fields])


def check_identity_test(function: Any, argument_types: Any) -> None:
    """Refuse `is` between vectors, which numba would evaluate as false."""
    is_identity_test = getattr(function, "typing_key", function) in (operator.is_, operator.is_not)
    if is_identity_test and set(map(get_plain_type, argument_types)) == {_VECTOR_TYPE}:
        raise errors.TypingError("a FourVector has no identity; compare indexes or the original records instead")


def _load_coordinate(context: Any, builder: Any, operand: Operand, name: str) -> _Float:
    if operand.type == _VECTOR_TYPE:
        return _Float(builder, builder.extract_value(operand.value, _Vector._fields.index(name)))
    if name not in operand.type.fields:  # In numba's words, from which `jit` makes an `AttributeError`.
        raise errors.TypingError(f"Unknown attribute '{name}' of type {operand.type}")
    value = load_field(context, builder, operand.type, operand.value, name)
    field_type = context.typing_context.resolve_getattr(operand.type, name)
    return _Float(builder, context.cast(builder, value, field_type, types.float64))


def _load_vector(context: Any, builder: Any, operand: Operand) -> _Vector:
    load = functools.partial(_load_coordinate, context, builder, operand)
    if operand.type == _VECTOR_TYPE:
        return _Vector(*map(load, _Vector._fields))
    return _convert_polar(*map(load, POLAR_NAMES))


def _pack_vector(vector: _Vector) -> Any:
    return cgutils.pack_struct(vector.pt.builder, [item.value for item in vector])


@lower_cast(RecordType, _FourVectorType)
def _convert_record(context: Any, builder: Any, record_type: Any, _: Any, record: Any) -> Any:
    return _pack_vector(_load_vector(context, builder, Operand(record, record_type)))


@lower_getattr_generic(_FourVectorType)
def _lower_coordinate(context: Any, builder: Any, vector_type: Any, vector: Any, name: str) -> Any:
    return _load_coordinate(context, builder, Operand(vector, vector_type), name).value


@infer_global(FourVector)
class _Constructor(AbstractTemplate):
    def generic(self, positional: Any, keywords: Any) -> Any:
        are_vectors = all(isinstance(get_plain_type(item), _VECTOR_CLASSES) for item in positional)
        if not keywords and len(positional) <= 1 and are_vectors:
            return create_signature(_VECTOR_TYPE, [_VECTOR_TYPE] * len(positional), {})
        parameters = [Parameter(name, "float") for name in (_CARTESIAN_NAMES if "px" in keywords else POLAR_NAMES)]
        hint = "; the other forms take one record, or the keyword arguments px, py, pz and energy"
        return create_signature(_VECTOR_TYPE, *bind_parameters("FourVector", parameters, positional, keywords, hint))


@lower_builtin(FourVector, types.VarArg(types.Any))
def _lower_constructor(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    if len(values) <= 1:
        return values[0] if values else context.get_constant_null(_VECTOR_TYPE)
    convert: Any = _convert_cartesian if "px" in signature.pysig.parameters else _convert_polar
    return _pack_vector(convert(*(_Float(builder, value) for value in values)))


def _register_operator(key: Any, function: Any, emit: Any, *operand_types: Any) -> None:
    """numba converts the operands of `key` to `operand_types`. `emit` takes `function`, a vector and the other one."""

    @infer_global(key)
    class Template(AbstractTemplate):
        def generic(self, arguments: Any, _: Any) -> Any:
            classes = [
                _VECTOR_CLASSES if item == _VECTOR_TYPE else types.Float | types.Integer for item in operand_types
            ]
            is_match = all(map(isinstance, map(get_plain_type, arguments), classes))
            return _VECTOR_TYPE(*operand_types) if is_match else None

    @lower_builtin(key, *operand_types)
    def lower_operator(context: Any, builder: Any, _: Any, values: Any) -> Any:
        operands = [
            _load_vector(context, builder, item) if item.type == _VECTOR_TYPE else _Float(builder, item.value)
            for item in map(Operand, values, operand_types)
        ]
        return _pack_vector(emit(function, *(operands if operand_types[0] == _VECTOR_TYPE else operands[::-1])))


for _name, _emit, _right_type in (
    ("add", _combine_vectors, _VECTOR_TYPE),
    ("sub", _combine_vectors, _VECTOR_TYPE),
    ("mul", _scale_vector, types.float64),
    ("truediv", _scale_vector, types.float64),
):
    for _key in (_name, f"i{_name}"):
        _register_operator(getattr(operator, _key), getattr(operator, _name), _emit, _VECTOR_TYPE, _right_type)
_register_operator(operator.mul, operator.mul, _scale_vector, types.float64, _VECTOR_TYPE)


def _register_method(name: str) -> Any:
    """Return the method's template. It loads only the coordinates that it needs, so `delta_phi` applies to MET."""

    class Template(AbstractTemplate):
        key = f"livehist.{name}"
        this: Any

        def generic(self, positional: Any, keywords: Any) -> Any:
            operand_types = list(map(get_plain_type, positional))
            if keywords or len(positional) != 1 or not isinstance(operand_types[0], _VECTOR_CLASSES):
                raise errors.TypingError(f"{name} takes one record or FourVector")
            return create_signature(types.float64, operand_types, {}).replace(recvr=self.this)

    def lower_method(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        def subtract(coordinate: str) -> _Float:
            operands = map(Operand, values, signature.args)
            left, right = (_load_coordinate(context, builder, operand, coordinate) for operand in operands)
            return left - right

        return _METHODS[name](subtract).value

    for classes in itertools.product(_VECTOR_CLASSES, repeat=2):
        lower_builtin(Template.key, *classes)(lower_method)
    return Template


_TEMPLATE_BY_METHOD = {name: _register_method(name) for name in _METHODS}


@infer_getattr
class _RecordMethods(AttributeTemplate):
    key: Any = RecordType

    def generic_resolve(self, value_type: Any, name: str) -> Any:  # type: ignore[override]
        return types.BoundFunction(_TEMPLATE_BY_METHOD[name], value_type) if name in _METHODS else None


@infer_getattr
class _VectorAttributes(_RecordMethods):
    key = _FourVectorType

    def generic_resolve(self, value_type: Any, name: str) -> Any:  # type: ignore[override]
        return types.float64 if name in _Vector._fields else super().generic_resolve(value_type, name)
