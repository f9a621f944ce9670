"""The fast paths against unpatched awkward: equal types, classes, attributes, bits and errors."""

import gc
import itertools
import operator
import os
import pickle
import random
import subprocess
import sys
import weakref

import awkward as ak
import numba
import numpy as np
import pytest
import vector
from awkward.contents import IndexedArray, ListArray, ListOffsetArray, NumpyArray
from awkward.index import Index32, Index64

from livehist.analysis_state.environment import build_template_environment
from livehist.environment.library_patches import SWITCH_VARIABLE, TESTED_VERSIONS, patch_attributes
from livehist.fast_awkward import kernels, vector_formulas
from livehist.fast_awkward.patches import install_fast_paths
from livehist.fast_awkward.slices import select_optional_items


def add_docstrings(array):
    """Give every node a parameter, as NanoEvents does."""

    def add_docstring(layout, continuation, **_):
        return continuation().with_parameter("__doc__", type(layout).__name__)

    return ak.transform(add_docstring, array)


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
    vectors = vector.zip({"pt": abs(plain), "eta": plain, "phi": plain * 2, "mass": plain + 3})
    return {
        "documented": add_docstrings(plain),
        "documented booleans": add_docstrings(plain < 0.5),
        "documented optional items": add_docstrings(ak.mask(plain, plain < 0.5)),
        "documented optional records": add_docstrings(ak.firsts(records)),
        "documented indexed records": add_docstrings(records[ak.local_index(plain)]),
        "documented vectors": add_docstrings(vectors),
        "documented flat booleans": add_docstrings(ak.Array(counts > 0)),
        "documented optional booleans": add_docstrings(ak.mask(plain > 0, plain < 1)),
        "documented optional flat booleans": add_docstrings(ak.firsts(plain) > 0),
        "documented optional masks": add_docstrings(plain >= ak.firsts(plain)),
        "optional lists of indexes": ak.mask(
            ak.argmax(plain, axis=1, keepdims=True) + ak.local_index(plain) * 0, counts != 2
        ),
        "optional indexes": ak.argmax(plain, axis=1, keepdims=True),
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
        "custom cast": ak.Array(plain, behavior={("__cast__", float): operator.neg}),
        "strings": ak.Array(["a" * count for count in counts]),
        "regular": ak.to_regular(ak.Array(np.ones((list_count, 1)))),
        "flat": ak.Array(generator.normal(size=list_count)),
        "flat booleans": ak.Array(counts > 1),
        "flat indexes": ak.Array(-np.arange(list_count)),
        "single": ak.Array([list_count]),
    }


def describe_result(result):
    if isinstance(result, tuple | list):
        return list(map(describe_result, result))
    if not isinstance(result, ak.Array):
        return repr(result)
    metadata = type(result), vars(result).get("__doc__"), dict(result.attrs), result.behavior
    return repr(result.layout.form.type), repr(result.to_list()), ak.validity_error(result), metadata


def describe_call(function, *operands):
    """Return a description of the result or the error, and the result."""
    try:
        with np.errstate(all="ignore"):
            result = function(*operands)
        return describe_result(result), result
    except Exception as error:
        return (type(error), str(error).partition("\n")[0]), None


def install_correction():
    """The reference has the one correction of awkward, which another test compares with a loop."""
    return patch_attributes({(ak.contents.ListArray, "_getitem_next_jagged"): select_optional_items})


def check_calls(function, operands_by_label):
    with install_correction():
        expected = {label: describe_call(function, *operands)[0] for label, operands in operands_by_label.items()}
    with install_fast_paths():
        for label, operands in operands_by_label.items():
            assert describe_call(function, *operands)[0] == expected[label], label


def assign_field(array, value):
    array = ak.Array(array)
    array["x"] = value
    return array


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
    "descending order": lambda array: ak.argsort(array, ascending=False),
    "outer order": lambda array: ak.argsort(array, axis=0),
    "field": lambda array: array["x"],
    "member": lambda array: array["0"],
    "attribute": lambda array: array.x,
    "mass": lambda array: (array + array).mass,
    "constant field": lambda array: ak.with_field(array, 1.5, "weight"),
    "field names": ak.fields,
    "iteration": lambda array: list(array)[:2],
    "lengths": ak.num,
    "firsts": ak.firsts,
    "flatten": ak.flatten,
    "flatten all": lambda array: ak.flatten(array, axis=None),
    "to numpy": ak.to_numpy,
    "pad": lambda array: ak.pad_none(array, 2, clip=True),
    "missing": ak.is_none,
    "fill with boolean": lambda array: ak.fill_none(array, True),
    "fill": lambda array: ak.fill_none(array, 0),
    "largest": lambda array: array[ak.argmax(array, axis=-1, keepdims=True)],
    "numpy mask": lambda array: array[np.arange(len(array)) != 1],
    "empty selection": lambda array: array[np.zeros(len(array), bool)],
    "last of non-empty": lambda array: array[ak.num(array) > 0][:, -1],
    **{
        f"slice {where}": operator.itemgetter(where)
        for where in (np.s_[:, 0], np.s_[..., -1], np.s_[:, :2], np.s_[:, 1:-1], np.s_[..., -2:], np.s_[:, :, 3:1])
    },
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
    "select from tail": lambda array, where: array[2:][where[2:]],
    "select from head": lambda array, where: array[:-2][where[:-2]],
    "assign": assign_field,
    "zip": lambda first, second: ak.zip({"x": first, "y": second}),
    "shallow zip": lambda first, second: ak.zip([first, second], depth_limit=2),
    "where": lambda first, second: ak.where(first, second, 0.5),
    "mask": ak.mask,
    "broadcast": ak.broadcast_arrays,
    "angle": lambda first, second: first.deltaphi(second),
    "concatenate": lambda first, second: ak.concatenate([first, second], axis=1),
    "cartesian": lambda first, second: ak.cartesian([first, second]),
    "nested cartesian": lambda first, second: ak.cartesian({"a": first, "b": second}, nested=True),
}


@pytest.fixture(scope="module", params=[(1, 0), (3, 1), (2, 9)])
def arrays(request):
    return build_arrays(*request.param)


@pytest.mark.parametrize("name", UNARY_OPERATIONS)
def test_unary_operation_equals_awkward(arrays, name):
    check_calls(UNARY_OPERATIONS[name], {label: [array] for label, array in arrays.items()})


@pytest.mark.parametrize("name", BINARY_OPERATIONS)
def test_binary_operation_equals_awkward(arrays, name):
    pairs = itertools.product(arrays, repeat=2)
    check_calls(BINARY_OPERATIONS[name], {labels: list(map(arrays.get, labels)) for labels in pairs})


def run_random_program(seed):
    """Yield the results of operations on earlier results, whose layouts and cached indexes come from fast paths."""
    rng = random.Random(seed)
    arrays = build_arrays(seed, rng.choice([2, 6]))
    pool = [item for item in arrays.items() if item[0].startswith("documented") or rng.random() < 0.2]
    for _ in range(400):
        operand_count, operations = rng.choice([(1, UNARY_OPERATIONS), (2, BINARY_OPERATIONS)])
        name = rng.choice(list(operations))
        labels, operands = zip(*rng.choices(pool, k=operand_count), strict=True)
        description, result = describe_call(operations[name], *operands)
        yield (label := f"{name}({', '.join(labels)})"), description
        if isinstance(result, ak.Array) and len(description[0]) + len(description[1]) < 10_000:
            pool.append((label, result))


@pytest.mark.parametrize("seed", range(int(os.environ.get("DIFFERENTIAL_SEED_COUNT", 12))))
def test_random_program_equals_awkward(seed):
    with install_correction():
        expected_steps = list(run_random_program(seed))
    with install_fast_paths():
        for (label, actual), (_, expected) in zip(run_random_program(seed), expected_steps, strict=True):
            assert actual == expected, label


@pytest.mark.parametrize("name", ["two masks", "sum over axis -1", "all over axis -1"])
def test_lists_across_prefix_sum_windows(name):
    counts = [1023, 1, 0, 1, 3000, 0, 71]
    flags = np.random.default_rng(1).random(sum(counts)) < 0.5
    check_calls(UNARY_OPERATIONS[name], {"booleans": [ak.unflatten(flags, counts)]})


@pytest.mark.parametrize("name", ["sort", "descending order", "outer order"])
@pytest.mark.parametrize("max_length", [kernels.MAX_SORTED_LENGTH, kernels.MAX_SORTED_LENGTH + 1])
def test_order_of_equal_keys_equals_awkward(name, max_length):
    counts = [*range(20), max_length]
    keys = np.random.default_rng(1).choice([-np.inf, -1, -0.0, 0.0, 1e-45, 2, np.inf], sum(counts))
    check_calls(UNARY_OPERATIONS[name], {dtype: [ak.unflatten(keys.astype(dtype), counts)] for dtype in "efd"})


@pytest.mark.parametrize("length", [73, 724, 725])
def test_combinations_at_the_pattern_limit(length):
    check_calls(UNARY_OPERATIONS["pairs"], {length: [ak.unflatten(np.arange(length + 3), [3, length])]})


@pytest.mark.parametrize("name", ["x", "z", "t", "rapidity"])
@pytest.mark.parametrize("block_length", [7, vector_formulas.BLOCK_LENGTH])
def test_formula_of_repeated_vectors_equals_vector(name, block_length, monkeypatch):
    monkeypatch.setattr(vector_formulas, "BLOCK_LENGTH", block_length)
    members = ak.unzip(ak.combinations(build_arrays(1, 60)["documented vectors"], 3))
    assert ak.count(members[0].pt) > vector_formulas.DUPLICATE_SAMPLE_LENGTH
    check_calls(operator.attrgetter(name), {index: [member] for index, member in enumerate(members)})


@pytest.mark.parametrize(
    "formula",
    [operator.add, lambda first, second: first.deltaR(second), lambda first, _: first * 2, lambda a, b: a.isclose(b)],
)
def test_formula_in_blocks_equals_vector(formula, monkeypatch):
    monkeypatch.setattr(vector_formulas, "BLOCK_LENGTH", 7)
    vectors = build_arrays(1, 60)["documented vectors"]
    operands = {"pairs": ak.unzip(ak.combinations(vectors, 2)), "lists": [vectors, vectors[:, ::-1]]}
    check_calls(formula, operands | {"optional": [vectors, ak.firsts(vectors)]})


@pytest.mark.parametrize("label", ["plain", "shifted", "scattered", "nested", "virtual", "documented optional items"])
def test_common_layouts_need_no_fallback(label, monkeypatch):
    arrays = build_arrays(2, 9)
    array, indexes = arrays[label], ak.argmax(arrays["plain"], axis=1, keepdims=True)
    monkeypatch.setattr(ak._broadcasting, "apply_step", None)
    monkeypatch.setattr(ak.contents.Content, "_getitem", None)
    with install_fast_paths():
        results = [array + arrays["flat"], array[arrays["booleans"]], array[indexes], array[:, :2]]
        results += [ak.zip([array, array]), ak.combinations(array, 2), ak.cartesian([array, array])]
    assert {len(result) for result in results} == {len(array)}


def test_results_follow_modified_buffers():
    values, starts = np.arange(6.0), np.array([4, 0])
    array = ak.Array(ListArray(Index64(starts), Index64([6, 2]), NumpyArray(values)))
    with install_fast_paths():
        selected = array[np.array([True, False])]
        assert ((array + 0).to_list(), (selected + 0).to_list()) == ([[4, 5], [0, 1]], [[4, 5]])
        values[5], starts[1] = 9, 1
        assert ((array + 0).to_list(), (selected + 0).to_list()) == ([[4, 9], [1]], [[4, 9]])


@pytest.mark.parametrize("is_optional", [False, True])
def test_flattened_array_is_a_view_only_as_in_awkward(is_optional):
    values = np.arange(4.0)
    array = ak.unflatten(values, [1, 3])
    array = ak.mask(array, array >= 0) if is_optional else array
    check_calls(lambda: np.shares_memory(ak.flatten(array, axis=None).to_numpy(), values), {"array": []})


@pytest.mark.parametrize("is_optional", [False, True])
@pytest.mark.parametrize("flags", list(itertools.product([False, True], repeat=3)))
def test_flattened_selection_is_a_view_only_as_in_awkward(flags, is_optional):
    values = np.arange(6.0)
    array = ak.unflatten(values, [1, 3, 2])
    array = (array.mask if is_optional else array)[np.array(flags)]
    check_calls(lambda: np.shares_memory(ak.flatten(array, axis=None).to_numpy(), values), {"array": []})


def test_cached_indexes_are_not_pickled_and_need_no_garbage_collection(request):
    gc.disable()
    request.addfinalizer(gc.enable)
    with install_fast_paths():
        array = ak.firsts(ak.Array([[1], [], [2]]))
        size = len(pickle.dumps(array.layout.index))
        assert (array + 1).to_list() == [2, None, 3]
        assert len(pickle.dumps(array.layout.index)) == size
        reference = weakref.ref(array.layout.index)
        del array
        assert reference() is None


def test_result_is_accepted_by_numba():
    with install_fast_paths():
        array = ak.Array([[{"x": 1}, {"x": 2}], []])
        assert numba.njit(lambda lists: lists[0][0].x)(array[array.x > 1]) == 2


def test_descending_offsets_are_an_error():
    array = ak.Array(ListOffsetArray(Index64([0, 1000, 2]), NumpyArray(np.zeros(2))))
    with install_fast_paths(), pytest.raises(ValueError, match="do not ascend"):
        array + np.ones(2)


def test_awkward_is_restored():
    original = ak.Array.__getitem__
    with install_fast_paths():
        assert ak.Array.__getitem__ is not original
    assert ak.Array.__getitem__ is original


def test_switch_disables_patches(monkeypatch):
    monkeypatch.setenv(SWITCH_VARIABLE, "1")
    original = ak.Array.__getitem__
    with install_fast_paths():
        assert ak.Array.__getitem__ is original
    assert build_template_environment()[SWITCH_VARIABLE] == "1"


def test_untested_version_is_not_patched(monkeypatch):
    monkeypatch.setitem(TESTED_VERSIONS, "awkward", ("2.1",))
    original = ak.Array.__getitem__
    with install_fast_paths():
        assert ak.Array.__getitem__ is original


def test_kernels_compile_without_a_writable_cache_directory():
    environment = os.environ | {"NUMBA_CACHE_LOCATOR_CLASSES": "ZipCacheLocator"}  # It finds no directory.
    subprocess.run([sys.executable, "-c", f"import {kernels.__name__}"], env=environment, check=True)


def test_optional_indexes_select_from_their_own_event_of_a_masked_array():
    generator = np.random.default_rng(0)
    for _ in range(100):
        counts = generator.integers(generator.choice([0, 3]), 4, 6)
        values = ak.unflatten(generator.random(counts.sum()), counts)
        cut = generator.random(6) < 0.6
        selections = [
            ak.argmax(values, axis=1, keepdims=True),
            ak.argmax(values.mask[generator.random(6) < 0.6], axis=1, keepdims=True),
            ak.pad_none(ak.argsort(values), 2, clip=True),
            ak.mask(ak.local_index(values), values > 0.5),
        ]
        for masked, selection in itertools.product([values.mask[cut], ak.Array(values.mask[cut].tolist())], selections):
            expected = [
                None if None in (items, indexes) else [None if index is None else items[index] for index in indexes]
                for items, indexes in zip(masked.tolist(), selection.tolist(), strict=True)
            ]
            with install_fast_paths():
                assert masked[selection].tolist() == expected


def test_nested_selection_with_missing_lists_selects_from_its_own_event():
    values = ak.Array([[[1, 2]], [[3, 4], [5], [6]]])
    with install_fast_paths():
        assert values[ak.Array([None, [[1], None, [0]]])].tolist() == [None, [[4], None, [6]]]
