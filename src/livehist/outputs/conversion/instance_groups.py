"""Finds the instances whose own addition the daemons can perform without their code.

An instance's state divides into summands (histograms, arrays and numbers) and a skeleton, which is everything else.
The executor runs the class's addition on two copies of the skeleton, with symbols in place of the summands. If that
inspects no symbol, adds each pair and preserves the skeleton, then it does so for any values. All instances with that
skeleton form a group, whose summands merge like other outputs. See journal/output-types.md.
"""

import copy
import hashlib
import itertools
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple, NoReturn

import cachetools
import numpy as np

from livehist.errors import OutputError
from livehist.model.user_classes import has_own_addition
from livehist.outputs.limits import MAX_NESTING_DEPTH
from livehist.outputs.user_instances import add_instances, get_state, is_histogram_class, restore_instance

SCALAR_CLASSES = {type(None), bool, int, float, str, bytes}

RANKS_KEY = -1  # The other keys of a group are leaf indexes.
MAX_TRACE_COUNT = 8
MAX_NUMBER_COUNT = 1000
MAX_SKELETON_BYTES = 8 << 20

_MAX_CACHED_TRACE_COUNT = 1024
# Python looks these up on the class, so `__getattr__` does not see them.
_INSPECTING_METHODS = (
    *("bool", "eq", "ne", "lt", "le", "gt", "ge", "hash", "int", "float", "index", "len", "iter", "getitem", "setitem"),
    *("repr", "format", "abs", "neg", "sub", "rsub", "mul", "rmul", "truediv", "rtruediv", "pow", "setattr"),
    *("getattr", "radd", "array_ufunc", "array_function"),
)


class SkeletonCodec(NamedTuple):
    """`encode` gives equal bytes only for equal values, and raises `OutputError` for unsupported ones."""

    encode: Callable[[Any], bytes]
    decode: Callable[[bytes], Any]


class _Symbol:
    """The sum of `_terms`, each a (leaf index, operand index). It records any use other than addition and copying."""

    def __init__(self, value_class: type, terms: list[tuple[int, int]], inspected_indexes: set[int]) -> None:
        vars(self).update(_value_class=value_class, _terms=terms, _inspected_indexes=inspected_indexes)

    def __getattribute__(self, name: str) -> Any:
        return super().__getattribute__("_value_class" if name == "__class__" else name)  # For `isinstance`.

    def _reject_use(self, *_: object, **__: object) -> NoReturn:
        self._inspected_indexes.update(index for index, _ in self._terms)
        raise TypeError("the value of a symbol is unknown")

    def copy(self, _memo: object = None) -> "_Symbol":
        return _Symbol(self._value_class, self._terms.copy(), self._inspected_indexes)

    __copy__ = __deepcopy__ = copy

    def __add__(self, other: Any) -> "_Symbol":
        return self.copy()._add_terms(other)

    def __iadd__(self, other: Any) -> "_Symbol":
        return self._add_terms(other) if _has_bins(self._value_class) else self + other

    def _add_terms(self, other: Any) -> "_Symbol":
        if type(other) is not _Symbol:
            self._reject_use()
        self._terms.extend(other._terms)
        return self


for _name in _INSPECTING_METHODS:
    setattr(_Symbol, f"__{_name}__", _Symbol._reject_use)


def _has_bins(value_class: type) -> bool:
    return value_class is np.ndarray or is_histogram_class(value_class)


def _map_leaves(value: Any, function: Callable[[Any], Any], depth: int = 0) -> Any:
    """Copy the containers in `value`. A list or tuple of only scalars is one leaf."""
    if depth < MAX_NESTING_DEPTH:
        if type(value) in (list, tuple) and not SCALAR_CLASSES.issuperset(map(type, value)):
            return type(value)(_map_leaves(item, function, depth + 1) for item in value)
        if issubclass(type(value), dict) and not has_own_addition(type(value)):
            mapping = copy.copy(value)
            for key, item in value.items():
                mapping[key] = _map_leaves(item, function, depth + 1)
            return mapping
    return function(value)


def list_leaves(state: Any) -> list[Any]:
    leaves: list[Any] = []
    _map_leaves(state, leaves.append)
    return leaves


def _replace_leaves(state: Any, value_by_index: Mapping[int, Any]) -> Any:
    indexes = itertools.count()
    return _map_leaves(state, lambda leaf: value_by_index.get(next(indexes), leaf))


def _build_placeholder(leaf: Any) -> tuple[Any, ...] | None:
    """Return (class name, dtype, *shape), or None unless nodes add `leaf` as its `+` does."""
    if (leaf_class := type(leaf)) is np.ndarray or issubclass(leaf_class, np.generic):
        is_summable = leaf.dtype.kind in "if" and leaf.itemsize <= 8 and (leaf.ndim or leaf_class is not np.ndarray)
        details = (leaf.dtype.str, *leaf.shape)
    else:
        is_summable, details = leaf_class in (int, float) or is_histogram_class(leaf_class), ("",)
    is_summable = is_summable and not has_own_addition(leaf_class)
    return (leaf_class.__name__, *details) if is_summable else None


@cachetools.cached(
    cachetools.LRUCache(_MAX_CACHED_TRACE_COUNT),
    key=lambda value_class, skeleton, summands, _: (value_class, hashlib.sha256(skeleton).digest(), len(summands)),
)
def _trace_addition(value_class: type, skeleton: bytes, summands: Mapping[int, Any], codec: SkeletonCodec) -> set[int]:
    """Return the leaf indexes to remove from `summands`: none if the addition sums them and does nothing else."""
    inspected_indexes: set[int] = set()

    def create_operand(operand_index: int) -> Any:
        symbols = {
            index: _Symbol(type(leaf), [(index, operand_index)], inspected_indexes) for index, leaf in summands.items()
        }
        return restore_instance(value_class, *_replace_leaves(codec.decode(skeleton), symbols))

    try:
        state = get_state(total := add_instances(create_operand(0), create_operand(1)))
        placeholders = {
            index: _build_placeholder(summands[index])
            for index, leaf in enumerate(list_leaves(state))
            if type(leaf) is _Symbol and sorted(leaf._terms) == [(index, 0), (index, 1)]
        }
        if rejected_indexes := inspected_indexes | (summands.keys() - placeholders.keys()):
            return rejected_indexes
        if type(total) is value_class and codec.encode(_replace_leaves(state, placeholders)) == skeleton:
            return set()
    except MemoryError:  # The outcome must not depend on the machine.
        raise
    except Exception:  # If the addition also fails for real values, the client reports that.
        pass
    return inspected_indexes or set(summands)


def split_state(value_class: type, state: Any, codec: SkeletonCodec) -> tuple[bytes, dict[int, Any]] | None:
    """Return the skeleton and the summands by leaf index, or None unless those include a histogram or an array."""
    leaves = list_leaves(state)
    placeholders = {index: item for index, item in enumerate(map(_build_placeholder, leaves)) if item}
    for _ in range(MAX_TRACE_COUNT):
        summands = {index: leaves[index] for index in placeholders}
        number_count = sum(not _has_bins(type(leaf)) for leaf in summands.values())
        if number_count == len(summands) or number_count > MAX_NUMBER_COUNT:
            break
        try:
            skeleton = codec.encode(_replace_leaves(state, placeholders))
        except OutputError:
            break
        if len(skeleton) > MAX_SKELETON_BYTES:
            break
        if not (rejected_indexes := _trace_addition(value_class, skeleton, summands, codec)):
            return skeleton, summands
        placeholders = {index: item for index, item in placeholders.items() if index not in rejected_indexes}
    return None


def join_state(decoded_skeleton: Any, sums: Mapping[int, Any]) -> Any:
    """Invert `split_state`. Each of `sums` gets the dtype of its summands."""
    placeholders = list_leaves(decoded_skeleton)

    def restore_dtype(index: int) -> Any:
        _, dtype, *_ = placeholders[index]
        return np.asarray(sums[index]).astype(dtype, copy=False)[()] if dtype else sums[index]

    return _replace_leaves(decoded_skeleton, {index: restore_dtype(index) for index in sums})
