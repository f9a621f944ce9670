"""Differential tests of the float32 loops against numpy's own, in a process with the numeric profile.

`python -m tests.unit.outputs.test_fast_numpy` compares all 2^32 values of the first argument, in about 20 minutes.
"""

import os
import platform
from unittest import mock

import loky
import numpy as np
import pytest

from livehist.environment.library_patches import SWITCH_VARIABLE
from livehist.environment.profile import build_profile_environment
from livehist.outputs.fast_numpy import patches, unique_rows
from livehist.outputs.kernels.calls import UFUNC_NAMES, load_kernel

LIBC_NAME, LIBC_VERSION = platform.libc_ver()
requires_fdlibm = pytest.mark.skipif(
    (platform.machine(), LIBC_NAME) != ("x86_64", "glibc") or LIBC_VERSION >= "2.41",
    reason="the C library has other algorithms, so the loops are not installed",
)
BOUNDARIES = [
    0,
    1e-40,
    2**-12,
    np.log(2) / 2,
    7 / 16,
    11 / 16,
    0.75,
    1,
    19 / 16,
    2,
    39 / 16,
    15,
    89,
    2**12,
    2**20,
    2**24,
]


def start_pool():
    return loky.ProcessPoolExecutor(1, env=build_profile_environment())


@pytest.fixture(scope="module")
def pool():
    with start_pool() as pool:
        yield pool


def check_equal_results(name, compute):
    """Compare the bits of `compute(ufunc)`, and the floating-point errors that it reports."""

    def observe_call():
        errors = []
        with np.errstate(all="call", call=lambda error, _: errors.append(error)):
            return compute(ufunc).view(np.uint32), errors

    ufunc = getattr(np, name)
    expected = observe_call()
    stock_loop = patches.replace_loop(ufunc, load_kernel(f"run_{name}").with_gil)
    actual = observe_call()
    patches.replace_loop(ufunc, stock_loop)
    np.testing.assert_equal(actual, expected)


def check_values(name, *inputs):
    check_equal_results(name, lambda ufunc: ufunc(*inputs[: ufunc.nin]))


def check_bit_patterns(name, step):
    generator = np.random.default_rng(0)
    offsets = np.arange(0, 2**22, step, np.uint32)
    others = (generator.normal(size=len(offsets)) * 2 ** generator.normal(0, 8, len(offsets))).astype(np.float32)
    for start in range(0, 2**32, 2**22):
        check_values(name, (offsets + np.uint32(start)).view(np.float32), others)


def check_special_values(name):
    bits = np.array([*BOUNDARIES, np.inf, np.nan], np.float32).view(np.int32)
    values = (bits[:, None] + np.array([-1, 0, 1], np.int32)).view(np.float32).ravel()
    values = np.concatenate([values, -values])
    for value in values:
        check_values(name, np.full_like(values, value), values)
        check_values(name, np.full(40, 0.3, np.float32), value)


def check_memory_layouts(name):
    values = np.random.default_rng(0).normal(size=(30, 70)).astype(np.float32)
    values[::7, ::9] = 0
    for view in (values[:0], values[1, 1], values.T, values.ravel()[::-3], values.astype(">f4")):
        check_values(name, view, np.float32(-0.7))
    check_equal_results(name, lambda ufunc: ufunc(*[output := values.copy(), values[0]][: ufunc.nin], out=output))
    check_equal_results(name, lambda ufunc: ufunc(*[values] * ufunc.nin, out=values.copy(), where=values > -1))
    if name == "arctan2":
        check_equal_results(name, lambda ufunc: ufunc.reduce(values, axis=1))
        check_equal_results(name, lambda ufunc: ufunc.accumulate(values, axis=1))


def count_loop_replacements(variables):
    replace_loop = mock.Mock(wraps=patches.replace_loop)
    with (
        mock.patch.dict(os.environ, variables),
        mock.patch.object(patches, "replace_loop", replace_loop),
        patches.install_fast_loops(),
    ):
        return replace_loop.call_count


@requires_fdlibm
@pytest.mark.parametrize("name", UFUNC_NAMES)
def test_loop_equals_the_stock_loop(pool, name):
    pool.submit(check_bit_patterns, name, step=1009).result()
    pool.submit(check_special_values, name).result()
    pool.submit(check_memory_layouts, name).result()


@requires_fdlibm
def test_every_loop_is_installed_unless_disabled(pool):
    assert pool.submit(count_loop_replacements, {}).result() == len(UFUNC_NAMES)
    assert pool.submit(count_loop_replacements, {SWITCH_VARIABLE: "1"}).result() == 0


def test_loop_with_other_results_is_not_installed(monkeypatch):
    monkeypatch.setattr(patches, "UFUNC_NAMES", ["sinh"])
    monkeypatch.setattr(patches, "load_kernel", lambda _: load_kernel("run_cosh"))
    with patches.install_fast_loops():
        assert np.sinh(np.float32(0)) == 0


if __name__ == "__main__":
    for ufunc_name in UFUNC_NAMES:
        start_pool().submit(check_bit_patterns, ufunc_name, step=1).result()
        print(f"{ufunc_name} is equal")


@pytest.mark.parametrize("dtype", ["i1", "u4", ">i4", "i8", "u8", "f4"])
@pytest.mark.parametrize("shape", [(200, 2), (200, 1), (50, 2, 2), (0, 2)])
@pytest.mark.parametrize("scale", [1, 2**61])
def test_unique_rows_equal_those_of_numpy(dtype, shape, scale):
    rows = (np.random.default_rng(0).integers(-3, 3, shape) * scale).astype(dtype)

    def describe_results():
        results = [np.unique(rows, bool(flags & 1), bool(flags & 2), bool(flags & 4), axis=0) for flags in range(8)]
        arrays = [array for item in results for array in (item if type(item) is tuple else [item])]
        return [(array.dtype, array.shape, array.tobytes()) for array in arrays]

    expected = describe_results()
    with patches.install_fast_loops():
        assert describe_results() == expected


def test_unique_rows_of_integers_are_sorted_as_numbers():
    spy = mock.patch.object(unique_rows, "_find_unique_numbers", wraps=unique_rows._find_unique_numbers)
    with patches.install_fast_loops(), spy as find_numbers:
        assert np.unique([[2, 1], [1, 2], [2, 1]], axis=0).tolist() == [[1, 2], [2, 1]]
    assert find_numbers.call_count == 1
