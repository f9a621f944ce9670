import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import livehist
from livehist.outputs.arrays.exact import ExactArray
from livehist.outputs.kernels import calls, uncompiled
from tests.unit.output_samples import create_mixed_output, create_partial

READ_VIEW = """
import sys, threading, time
from livehist.outputs.kernels import calls, object_code
from livehist.outputs.partial import Partial

del object_code._run_compiler
object_code.defer_compilation()
total = Partial.decode(sys.stdin.buffer.read()).outputs.to_user()["values"].sum()
print(total, calls.load_kernel.cache_info().currsize > 0)
for thread in threading.enumerate():
    if thread.daemon:
        thread.join()
time.sleep(object_code._CACHE_CHECK_SECONDS)
print(object_code.is_compilation_pending())
"""

LOAD_IN_THREADS = """
import threading
from concurrent.futures import ThreadPoolExecutor
from livehist.outputs.kernels.calls import load_kernel

barrier = threading.Barrier(8)

def load_engine(_):
    barrier.wait()
    return load_kernel("add_rows").engine

with ThreadPoolExecutor(8) as pool:
    engines = list(pool.map(load_engine, range(8)))
print(len(set(map(id, engines))))
"""


def test_concurrent_first_calls_share_one_engine():
    assert subprocess.check_output([sys.executable, "-c", LOAD_IN_THREADS], text=True, timeout=100) == "1\n"


def test_new_installation_reads_a_large_view_without_waiting_for_the_compiler(tmp_path):
    shutil.copytree(Path(livehist.__file__).parent, tmp_path / "livehist", ignore=shutil.ignore_patterns("kernels-*"))
    environment = os.environ | {"PYTHONPATH": str(tmp_path), "XDG_CACHE_HOME": str(tmp_path / "cache")}
    values = np.repeat([1.0, 0.0, 1.0], [150_000, 150_000, 1000])  # Full and sparse segments.
    content = b"".join(create_partial({"values": values, "mixed": create_mixed_output(0)}).encode())
    command = [sys.executable, "-c", READ_VIEW]
    outputs = [subprocess.check_output(command, input=content, env=environment, timeout=100) for _ in range(2)]
    assert outputs == [b"151000.0 False\nFalse\n", b"151000.0 True\nFalse\n"]


def create_hard_values(rng, length):
    """Return numbers of every packed length, with some that are stored raw, overflow in a sum or are not finite."""
    values = rng.normal(size=length) * 2.0 ** rng.integers(-70, 70, length)
    values = (values.view(np.int64) >> (shifts := rng.integers(0, 53, length)) << shifts).view(np.float64)
    values[rng.integers(length, size=60)] = [0.0, np.inf, -np.inf, np.nan, 1.7e308, 5e-324] * 10
    return values


@pytest.mark.parametrize("term_count", [1, 2])
def test_uncompiled_unpacking_equals_the_kernel(term_count):
    rng = np.random.default_rng(term_count)
    high = create_hard_values(rng, 20_000)
    low = np.nan_to_num(high, posinf=0, neginf=0) * 2.0**-54 * rng.integers(-(2**40), 2**40, len(high)) / 2**40
    destination = np.empty(calls.compute_max_packed_size(len(high)), np.uint8)
    [(tags, data)] = calls.pack_pairs([(high, low if term_count == 2 else calls.ABSENT_TERM)], destination)
    [expected] = calls.unpack_pairs([(tags, data, term_count)], np.float64)
    np.testing.assert_array_equal(uncompiled.unpack_pair(tags, data, term_count), expected)
    assert uncompiled.measure_packed_size(tags) == len(data)
    for wrong_data in (data[:-1], np.append(data, data[:1])):
        with pytest.raises(ValueError, match="do not describe"):
            uncompiled.unpack_pair(tags, wrong_data, term_count)


@pytest.mark.parametrize("columns", [calls.CONTIGUOUS, np.arange(0, 200, 2)])
def test_uncompiled_addition_equals_the_kernel(columns, monkeypatch):
    rng = np.random.default_rng(1)
    addend = ExactArray(4000, [create_hard_values(rng, 4000), rng.normal(size=4000).astype(np.float32)])
    addend.buffers[0][::200] = 1.7e308
    targets, rows, results = rng.integers(5, size=20) * 100, calls.Rows(np.arange(20) * 200, 100, columns), []
    for is_pending in (bool, lambda: True):
        monkeypatch.setattr(calls, "is_compilation_pending", is_pending)
        (total := ExactArray(500)).add_rows(targets, addend, rows)
        results.append(total.to_canonical_terms(3))
    np.testing.assert_array_equal(*results)
