"""Makes numba's type inference and lowering use the checked operations, and check its implicit conversions.

Only the user's functions are affected: numba's own library code relies on wraparound, for example in its hashes.
"""

import functools
import itertools
import math
import operator
from collections.abc import Container, Iterable
from typing import Any

import numpy as np
from numba.core import cgutils, errors, ir, lowering, types, utils
from numba.cpython import listobj
from numba.np import ufunc_db

from livehist.compiled.counters import find_counter_increments
from livehist.compiled.emitter import Emitter, Operand, get_plain_type, is_integer
from livehist.compiled.operations import COMPARISONS, find_operation

# numba's versions of these functions are correct only if integer arguments are converted to this type.
_ARGUMENT_TYPES = {range: types.int64, math.gcd: types.int64, math.hypot: types.float64}


def _list_item_types(container_type: Any) -> list[Any]:
    if isinstance(container_type, types.BaseTuple):
        return list(container_type.types)  # type: ignore[attr-defined]
    return [container_type.iterator_type.yield_type] if isinstance(container_type, types.IterableType) else []


def _is_searched_as_signed(container_type: Any, value_type: Any) -> bool:
    """Return whether `value in container` converts a uint64 to int64, instead of comparing float64 values."""
    return value_type == types.uint64 and all(
        getattr(item, "signed", False) for item in _list_item_types(container_type)
    )


def _is_compared_as_float(*value_types: Any) -> bool:
    """Return whether numba converts an integer to a float to compare values of `value_types`."""
    are_numbers = all(isinstance(item, types.Number) for item in value_types) and any(map(is_integer, value_types))
    return are_numbers and np.result_type(*(types.unliteral(item).name for item in value_types)).kind == "f"


def _is_truncated_in_place(function: Any, target_type: Any, value_type: Any) -> bool:
    """Return whether numpy refuses the in-place operation `function`, whose result numba would truncate."""
    item_type = getattr(value_type, "dtype", value_type)
    has_float_result = function is operator.itruediv or isinstance(item_type, types.Float)
    return isinstance(target_type, types.Array) and is_integer(target_type.dtype) and has_float_result


def _emit_array_power(emit_power: Any, context: Any, builder: Any, signature: Any, values: Any) -> Any:
    emitter = Emitter(context, builder, "in numpy.power")
    exponent = emitter.widen_integer(Operand(values[1], signature.args[1]))
    emitter.check_exponent(exponent)
    return emit_power(context, builder, signature, values)


def get_checked_ufunc_loops(ufunc: Any) -> Any:
    """Return numba's loops of `ufunc` by type codes. A negative power of an integer raises, as it does in numpy."""
    loops = ufunc_db.get_ufunc_info(ufunc)
    signed_codes = [codes for codes in loops if ufunc is np.power and np.dtype(codes[1]).kind == "i"]
    return loops | {codes: functools.partial(_emit_array_power, loops[codes]) for codes in signed_codes}


def _replace_integer_powers(node: Any, type_by_name: Any) -> tuple[Any, bool]:
    """Return a fused array expression with `numpy.power` for `**` of integers, and whether it has only integers."""
    if isinstance(node, ir.Const):
        return node, isinstance(node.value, int)
    if isinstance(node, ir.Var):
        return node, is_integer(getattr(type_by_name[node.name], "dtype", type_by_name[node.name]))
    children, are_integers = zip(*(_replace_integer_powers(child, type_by_name) for child in node[1]), strict=True)
    return (np.power if node[0] is operator.pow and all(are_integers) else node[0], children), all(are_integers)


def _build_dict(pairs: Any) -> Any:
    """`dict(pairs)`, with 0.0 for the key -0.0."""
    return {(key or key - key): value for key, value in pairs}


class _ContextProxy:
    def __init__(self, context: Any) -> None:
        self._context = context

    def __getattr__(self, name: str) -> Any:
        return getattr(self._context, name)


class CheckedTypingContext(_ContextProxy):
    def resolve_function_type(self, function: Any, arguments: Any, keywords: Any) -> Any:
        argument_types = [*arguments, *dict(keywords).values()]
        if operation := find_operation(function, argument_types):
            return operation.result_type(*argument_types)
        key: Any = getattr(function, "typing_key", None)
        if key in _ARGUMENT_TYPES:
            arguments = tuple(_ARGUMENT_TYPES[key] if is_integer(item) else item for item in arguments)
        elif key is operator.contains and _is_searched_as_signed(*arguments):
            arguments = arguments[0], types.int64
        elif key in (str, repr) and any(isinstance(get_plain_type(item), types.Float) for item in arguments):
            raise errors.TypingError("numba cannot convert a float to a string; convert it to int first")
        elif key in utils.INPLACE_BINOPS_TO_OPERATORS.values() and _is_truncated_in_place(key, *arguments):
            raise errors.TypingError("an in-place operation would store floats in an array of integers")
        return self._context.resolve_function_type(function, arguments, keywords)

    def unify_pairs(self, first: Any, second: Any) -> Any:
        unified = type(self._context).unify_pairs(self, first, second)
        # numba's common type of uint64 and a signed integer is float64.
        return types.int64 if unified == types.float64 and is_integer(first) and is_integer(second) else unified

    def unify_types(self, *value_types: Any) -> Any:
        return type(self._context).unify_types(self, *value_types)


class _CheckedTargetContext(_ContextProxy):
    emitter: Emitter | None = None  # That of the current statement.
    must_be_exact = False

    def cast(self, builder: Any, value: Any, value_type: Any, result_type: Any) -> Any:
        # numba converts a literal, a tuple or an optional value by calling this method again for its parts.
        if self.emitter and value_type != result_type and not isinstance(value_type, types.Literal):
            self.emitter.check_conversion(Operand(value, value_type), result_type, self.must_be_exact)
        return type(self._context).cast(self, builder, value, value_type, result_type)


class CheckedLower(lowering.Lower):
    _condition: Any = None  # While statements are executed speculatively, whether their effects apply.
    _key_names: Container[str] = ()

    def __init__(self, *arguments: Any, **keywords: Any) -> None:
        super().__init__(*arguments, **keywords)
        self._counter_increments = find_counter_increments(self.func_ir, self.fndesc.typemap)
        self._unchecked_context: Any = self.context
        self.context: Any = _CheckedTargetContext(self.context)

    def lower_inst(self, statement: Any) -> None:
        location = f"in {self.func_ir.func_id.func_name}, line {statement.loc.line}"
        self.context.emitter = Emitter(self._unchecked_context, self.builder, location, self._condition)
        self.context.must_be_exact = not self._converts_in_python(statement)
        self._key_names = self._list_key_names(statement)
        super().lower_inst(statement)
        self._key_names = ()

    def _list_key_names(self, statement: Any) -> list[str]:
        """Return the variables that `statement` uses as keys of a dict."""
        node: Any = statement.value if isinstance(statement, ir.Assign) else statement
        kind = node.op if isinstance(node, ir.Expr) else type(node)
        if kind == "build_map":
            return [key.name for key, _ in node.items]
        if kind == "call":
            container_type, keys = getattr(self.typeof(node.func.name), "this", None), node.args[:1]
        elif kind == "binop" and node.fn is operator.contains:
            container_type, keys = self.typeof(node.lhs.name), [node.rhs]
        elif kind in ("getitem", ir.SetItem, ir.DelItem):
            container_type, keys = self.typeof((node.value if kind == "getitem" else node.target).name), [node.index]
        else:
            return []
        return [key.name for key in keys] if isinstance(container_type, types.DictType) else []

    def loadvar(self, name: str) -> Any:
        value = super().loadvar(name)
        return self._normalize_key(Operand(value, self.typeof(name))) if name in self._key_names else value

    def _normalize_key(self, key: Operand) -> Any:
        """numba's dicts compare numbers by their bytes, so -0.0 must become 0.0."""
        if isinstance(key.type, types.Float):
            return self.builder.select(
                self.builder.fcmp_ordered("==", key.value, zero := key.value.type(0)), zero, key.value
            )
        if isinstance(key.type, types.Optional):
            optional = self.context.make_helper(self.builder, key.type, key.value)
            optional.data = self._normalize_key(Operand(optional.data, key.type.type))
            return optional._getvalue()
        if isinstance(key.type, types.BaseTuple):
            items = map(self._normalize_key, self.context.emitter.unpack_tuple(key))
            return self.context.make_tuple(self.builder, key.type, list(items))
        return key.value

    def _converts_in_python(self, statement: Any) -> bool:
        """Return whether Python too would convert between integers and floats. It does not when it stores a value."""
        if isinstance(statement, ir.SetItem | ir.StaticSetItem):
            return not isinstance(self.typeof(statement.target.name), types.List | types.ListType | types.DictType)
        kind = getattr(getattr(statement, "value", None), "op", None)
        if kind != "call":
            return kind in ("unary", "binop", "inplace_binop") or isinstance(statement, ir.SetAttr | ir.Branch)
        function = self.typeof(statement.value.func.name)
        is_container_method = isinstance(getattr(function, "this", None), types.List | types.Set)
        return not is_container_method and getattr(function, "typing_key", None) is not range

    def _load_operand(self, variable: Any) -> Operand:
        return Operand(self.loadvar(variable.name), self.typeof(variable.name))

    def _load_call(self, expression: Any) -> tuple[Any, list[Operand]]:
        """Return the function that `expression` applies, if any, and its operands."""
        if expression.op in ("binop", "inplace_binop"):
            return expression.fn, [self._load_operand(expression.lhs), self._load_operand(expression.rhs)]
        if expression.op == "unary":
            return expression.fn, [self._load_operand(expression.value)]
        is_lookup = expression.op in ("getitem", "static_getitem")
        if is_lookup and isinstance(self.typeof(expression.value.name), types.DictType):
            key = expression.index if expression.op == "getitem" else expression.index_var
            return operator.getitem, [self._load_operand(expression.value), self._load_operand(key)]
        if expression.op == "build_map":
            return dict, [self._load_operand(variable) for item in expression.items for variable in item]
        if expression.op != "call":
            return None, []
        operands = list(map(self._load_operand, [*expression.args, *dict(expression.kws).values()]))
        if expression.vararg is not None:
            operands += self.context.emitter.unpack_tuple(self._load_operand(expression.vararg))
        return self.typeof(expression.func.name), operands

    def lower_expr(self, result_type: Any, expression: Any) -> Any:
        if expression.op == "arrayexpr":
            expression.expr = _replace_integer_powers(expression.expr, self.fndesc.typemap)[0]
        function, operands = self._load_call(expression)
        if id(expression) in self._counter_increments:
            return self.builder.add(*(self.context.cast(self.builder, *operand, types.int64) for operand in operands))
        is_dict_call = getattr(function, "typing_key", None) is dict and len(operands) == 1
        if is_dict_call and operands[0].type != result_type and isinstance(result_type.key_type, types.Float):
            ((pairs, pairs_type),) = operands
            return self._unchecked_context.compile_internal(self.builder, _build_dict, result_type(pairs_type), [pairs])
        if (operation := find_operation(function, [operand.type for operand in operands])) is None:
            self._check_container_operands(function, operands, result_type)
            self._check_integer_arguments(getattr(function, "typing_key", None), operands)
            result = super().lower_expr(result_type, expression)
            receiver = getattr(function, "this", None)
            if isinstance(receiver, types.DictType):  # `get` unifies with its default.
                self._check_comparison(Operand(result, result_type), [receiver.value_type])
            return result
        operands = list(map(self.context.emitter.unwrap_operand, operands))
        result = operation.emit(self.context.emitter, operation.function, operands, operation.result_type)
        return self.context.cast(self.builder, result, operation.result_type, result_type)

    def _check_integer_arguments(self, function: Any, operands: list[Operand]) -> None:
        """numba's `range` subtracts its bounds in int64, and its `math.gcd` takes absolute values in int64."""
        if function not in (range, math.gcd) or len(operands) < 2:
            return
        emitter = self.context.emitter
        first, second = (emitter.widen_integer(emitter.unwrap_operand(operand)) for operand in operands[:2])
        for value in [self.builder.sub(second, first)] if function is range else [first, second]:
            emitter.narrow_integer(emitter.emit_abs(value), types.int64)

    def lower_setitem(self, container: Any, key: Any, value: Any, signature: Any) -> Any:
        variables = [key, value] if isinstance(signature.args[0], types.DictType) else [value]
        self._check_stored_items(signature.args[0], map(self._load_operand, variables), self.context.must_be_exact)
        return super().lower_setitem(container, key, value, signature)

    def _check_container_operands(self, function: Any, operands: list[Operand], result_type: Any) -> None:
        """Check the conversions that the code of numba's containers will make."""
        receiver, name = getattr(function, "this", None), getattr(function, "typing_key", None)
        is_lookup = function in (operator.contains, operator.getitem)
        if function is dict:
            self._check_stored_items(result_type, operands)
        elif (function is operator.iadd or name == "list.extend") and isinstance(operands[-1].type, types.List):
            items = listobj.ListInstance(self.context, self.builder, operands[-1].type, operands[-1].value)
            with cgutils.for_range(self.builder, items.size) as loop:
                self._check_stored_items(receiver or result_type, [Operand(items.getitem(loop.index), items.dtype)])
        elif isinstance(receiver, types.DictType):
            self._check_stored_items(receiver, operands if name == (types.DictType, "setdefault") else operands[:1])
        elif is_lookup and isinstance(operands[0].type, types.DictType | types.Set):
            self._check_stored_items(operands[0].type, operands[1:])
        elif function is operator.contains and not _is_searched_as_signed(operands[0].type, operands[1].type):
            self._check_comparison(operands[1], _list_item_types(operands[0].type))
        elif isinstance(receiver, types.List | types.BaseTuple) and operands:  # `count`, `index` and `remove`.
            self._check_comparison(operands[0], _list_item_types(receiver))
        elif function in COMPARISONS and isinstance(operands[0].type, types.BaseTuple | types.List):
            for first, second in itertools.permutations(operands):
                self._check_comparison(first, [second.type])

    def _check_stored_items(self, container_type: Any, items: Iterable[Operand], must_be_exact: bool = True) -> None:
        """For a dict, `items` alternate between keys and values."""
        names = ("key_type", "value_type") if isinstance(container_type, types.DictType) else ("dtype",)
        for item, name in zip(items, itertools.cycle(names)):
            self._check_stored_item(item, getattr(container_type, name, None), must_be_exact)

    def _check_stored_item(self, item: Operand, stored_type: Any, must_be_exact: bool) -> None:
        emitter = self.context.emitter
        if isinstance(stored_type, types.Number | types.Boolean):
            emitter.check_conversion(emitter.unwrap_operand(item), stored_type, must_be_exact)
        elif isinstance(stored_type, types.BaseTuple) and isinstance(item.type, types.BaseTuple):
            for member, member_type in zip(emitter.unpack_tuple(item), _list_item_types(stored_type), strict=False):
                self._check_stored_item(member, member_type, must_be_exact)

    def _check_comparison(self, operand: Operand, other_types: list[Any]) -> None:
        """Raise if numba would round an integer in `operand` to compare it with a value of one of `other_types`."""
        if isinstance(operand.type, types.Optional):
            optional = self.context.make_helper(self.builder, operand.type, operand.value)
            with self.builder.if_then(cgutils.as_bool_bit(self.builder, optional.valid)):
                self._check_comparison(Operand(optional.data, operand.type.type), other_types)
        for other_type in dict.fromkeys(other_types):
            if isinstance(operand.type, types.BaseTuple) and isinstance(other_type, types.BaseTuple):
                items = self.context.emitter.unpack_tuple(operand)
                for item, item_type in zip(items, _list_item_types(other_type), strict=False):
                    self._check_comparison(item, [item_type])
            elif isinstance(operand.type, types.List) and isinstance(other_type, types.List):
                if operand.type.dtype != other_type.dtype:
                    values = listobj.ListInstance(self.context, self.builder, operand.type, operand.value)
                    with cgutils.for_range(self.builder, values.size) as loop:
                        self._check_comparison(Operand(values.getitem(loop.index), values.dtype), [other_type.dtype])
            elif _is_compared_as_float(operand.type, other_type):
                self.context.emitter.check_exact_as_float(operand)
