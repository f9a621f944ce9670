import subprocess
import sys

LOAD_IN_THREADS = """
import threading
from concurrent.futures import ThreadPoolExecutor
from livehist.outputs.kernels import load_kernels

barrier = threading.Barrier(8)

def load_engine(_):
    barrier.wait()
    return load_kernels()["add_rows"].engine

with ThreadPoolExecutor(8) as pool:
    engines = list(pool.map(load_engine, range(8)))
print(len(set(map(id, engines))))
"""


def test_concurrent_first_calls_share_one_engine():
    assert subprocess.check_output([sys.executable, "-c", LOAD_IN_THREADS], text=True, timeout=100) == "1\n"
