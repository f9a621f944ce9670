"""The fast paths against unpatched awkward: equal types, classes, attributes, bits and errors."""

import itertools
import pickle

import awkward as ak
import numpy as np
import pytest
import vector
from awkward.contents import IndexedArray, ListArray, ListOffsetArray, NumpyArray
from awkward.index import Index32, Index64

from livehist.fast_awkward import combinatorics, selections, ufuncs
from livehist.fast_awkward.patches import install_fast_paths


def build_arrays(seed, list_count):
    """Return arrays in many layouts. Most have the same list lengths, so they broadcast together."""
    generator = np.random.default_rng(seed)
    counts = generator.choice([0, 0, 1, 2, 3, 5, 9], list_count)
    offsets = np.cumulative_sum(counts, include_initial=True)
    size = offsets[-1]
    values = generator.normal(size=2 * size + 20).astype(np.float32)
    values[::11], values[::13] = np.nan, -0.0
    values.flags.writeable = False
    plain = ak.unflatten(values[:size], counts)
    starts = generator.integers(0, size + 10, list_count)
    indexed = IndexedArray(Index64(generator.integers(0, len(values), size)), NumpyArray(values))
    inner_counts = generator.integers(0, 3, size)
    records = ak.zip({"x": plain, "y": plain * 2})
    form, length, buffers = ak.to_buffers(plain)
    return {
        "plain": plain,
        "shifted": ak.Array(ListOffsetArray(Index64(offsets + 3), NumpyArray(values))),
        "scattered": ak.Array(ListArray(Index64(starts), Index64(starts + counts), NumpyArray(values))),
        "indexed items": ak.Array(ListOffsetArray(Index64(offsets), indexed)),
        "indexed lists": ak.Array(IndexedArray(Index64(np.arange(list_count)), plain.layout)),
        "32-bit offsets": ak.Array(ListOffsetArray(Index32(offsets), NumpyArray(values))),
        "strided": ak.Array(ListOffsetArray(Index64(offsets), NumpyArray(values[::2]))),
        "virtual": ak.from_buffers(form, length, {key: buffer.copy for key, buffer in buffers.items()}),
        "integers": ak.unflatten(generator.integers(-1, 1, size, np.int16), counts),
        "booleans": plain > 0,
        "scattered booleans": ak.Array(ListArray(Index64(starts), Index64(starts + counts), NumpyArray(values > 0))),
        "reversed booleans": (plain > 0)[::-1],
        "reversed": plain[::-1],
        "nested": ak.unflatten(ak.unflatten(values[: inner_counts.sum()], inner_counts), counts),
        "optional items": ak.mask(plain, plain > 0),
        "optional lists": ak.mask(plain, counts != 2),
        "union": ak.where(plain > 0, plain, records),
        "records": records,
        "indexed records": records[ak.ones_like(plain, dtype=bool)],
        "vectors": vector.zip({"x": plain, "y": plain + 1}),
        "parameters": ak.with_parameter(plain, "unit", "GeV"),
        "attributes": ak.Array(plain, attrs={"origin": "test"}),
        "named axes": ak.with_named_axis(plain, ("event", "item")),
        "custom cast": ak.Array(plain, behavior={("__cast__", float): lambda value: value + 1}),
        "strings": ak.Array(["a" * count for count in counts]),
        "regular": ak.to_regular(ak.Array(np.ones((list_count, 1)))),
        "flat": ak.Array(generator.normal(size=list_count)),
        "flat booleans": ak.Array(counts > 1),
        "flat indexes": ak.Array(-np.arange(list_count)),
        "single": ak.Array([list_count]),
    }


def describe_call(function, *operands):
    try:
        with np.errstate(all="ignore"):
            result = function(*operands)
    except (ValueError, TypeError, LookupError, OverflowError, AssertionError, NotImplementedError) as error:
        return type(error)
    if not isinstance(result, ak.Array):
        return repr(result)
    assert ak.validity_error(result) == ""
    return type(result), result.type, dict(result.attrs), result.behavior, repr(result.to_list())


def check_call(label, function, *operands):
    expected = describe_call(function, *operands)
    with install_fast_paths():
        assert describe_call(function, *operands) == expected, label


UNARY_OPERATIONS = {
    "function": np.sinh,
    "scalars": lambda array: (array**2 - 0.1) * np.float64(3) + True,
    "numpy operand": lambda array: np.arange(len(array), dtype=np.int8) * array,
    "integer overflow": lambda array: array + 100_000,
    "two results": lambda array: np.divmod(array, 2)[1],
    "pairs": lambda array: ak.combinations(array, 2),
    "triplets": lambda array: ak.combinations(array, 3, fields=["a", "b", "c"], with_name="Triplet"),
    "quadruplet indexes": lambda array: ak.argcombinations(array, 4),
    "replacement": lambda array: ak.combinations(array, 2, replacement=True),
    "inner pairs": lambda array: ak.combinations(array, 2, axis=2),
    "outer pairs": lambda array: ak.combinations(array, 2, axis=0),
    "pair sums": lambda array: np.add(*ak.unzip(ak.combinations(array, 2))),
    "two masks": lambda array: (selected := array[array > -1])[selected < 1],
    "sort": lambda array: array[ak.argsort(array)],
    "pickle": lambda array: pickle.loads(pickle.dumps(ak.Array(ak.combinations(array, 2).layout))),
    **{
        f"{reducer.__name__} over axis {axis}": lambda array, reducer=reducer, axis=axis: reducer(array, axis=axis)
        for reducer, axis in itertools.product([ak.sum, ak.prod, ak.any, ak.all, ak.min, ak.max], [0, -1])
    },
}
BINARY_OPERATIONS = {
    "subtract": np.subtract,
    "compare": np.not_equal,
    "select": lambda array, where: array[where],
    "cartesian": lambda first, second: ak.cartesian([first, second]),
    "nested cartesian": lambda first, second: ak.cartesian({"a": first, "b": second}, nested=True),
}


@pytest.fixture(scope="module", params=[(1, 0), (3, 1), (2, 9)])
def arrays(request):
    return build_arrays(*request.param)


@pytest.mark.parametrize("name", UNARY_OPERATIONS)
def test_unary_operation_equals_awkward(arrays, name):
    for label, array in arrays.items():
        check_call(label, UNARY_OPERATIONS[name], array)


@pytest.mark.parametrize("name", BINARY_OPERATIONS)
def test_binary_operation_equals_awkward(arrays, name):
    for labels in itertools.product(arrays, repeat=2):
        check_call(labels, BINARY_OPERATIONS[name], *map(arrays.get, labels))


@pytest.mark.parametrize("length", [73, 74])
def test_combinations_at_the_pattern_limit(length):
    check_call(length, UNARY_OPERATIONS["pairs"], ak.unflatten(np.arange(length + 3), [3, length]))


@pytest.mark.parametrize("label", ["plain", "shifted", "scattered", "indexed items", "nested", "virtual"])
def test_common_layouts_need_no_fallback(arrays, label):
    array = arrays[label]
    results = [
        ufuncs.apply_ufunc(np.add, "__call__", [array, arrays["flat"]], {}),
        selections.apply_list_mask(array, arrays["booleans"]),
        combinatorics.build_combinations(array.layout, 2, False, None, None, axis=1, depth=1),
        combinatorics.build_cartesian_product([array, array], 1, True, None, None, True, None, None),
    ]
    assert {len(result) for result in results} == {len(array)}


def test_descending_offsets_are_an_error():
    array = ak.Array(ListOffsetArray(Index64([0, 1000, 2]), NumpyArray(np.zeros(2))))
    with install_fast_paths(), pytest.raises(ValueError, match="do not ascend"):
        array + np.ones(2)


def test_awkward_is_restored():
    original = ak.Array.__getitem__
    with install_fast_paths():
        assert ak.Array.__getitem__ is not original
    assert ak.Array.__getitem__ is original
