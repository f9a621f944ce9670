import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np

import livehist
from tests.unit.output_samples import create_mixed_output, create_partial

COMPILE_IN_BACKGROUND = """
import sys, threading
from livehist.outputs.kernels.object_code import KernelGroup, compile_in_background

compile_in_background(KernelGroup.READING)
threads = [thread for thread in threading.enumerate() if thread.daemon]
for thread in threads:
    thread.join()
print(len(threads), "llvmlite.binding" in sys.modules)
"""

DECODE_WITHOUT_COMPILER = """
import sys
from livehist.outputs.kernels import object_code
from livehist.outputs.partial import Partial

del object_code._run_compiler
print(Partial.decode(sys.stdin.buffer.read()).outputs.to_user()["values"].sum())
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


def test_background_compilation_of_a_new_installation_suffices_for_a_large_view(tmp_path):
    shutil.copytree(Path(livehist.__file__).parent, tmp_path / "livehist", ignore=shutil.ignore_patterns("kernels-*"))
    environment = os.environ | {"PYTHONPATH": str(tmp_path), "XDG_CACHE_HOME": str(tmp_path / "cache")}

    def run_script(script, content=b""):
        return subprocess.check_output([sys.executable, "-c", script], input=content, env=environment, timeout=100)

    assert [run_script(COMPILE_IN_BACKGROUND) for _ in range(2)] == [b"1 False\n", b"0 False\n"]
    values = np.repeat([1.0, 0.0, 1.0], [150_000, 150_000, 1000])  # Full and sparse segments.
    content = b"".join(create_partial({"values": values, "mixed": create_mixed_output(0)}).encode())
    assert run_script(DECODE_WITHOUT_COMPILER, content) == b"151000.0\n"
