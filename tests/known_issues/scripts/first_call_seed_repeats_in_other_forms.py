"""A generator that only the first call seeds still gives every chunk the same numbers, without the documented refusal.

Class: wrong answer; other forms of random_stream_repeats_in_every_chunk, and no regression. Promises: A17, and
docs/user/random-numbers.md ("a generator that only the first call seeds, or a seed from a count of calls: refused").

Trigger: `GENERATORS.setdefault(name, default_rng(1))`; numba's generator seeded in the first call;
`Philox(key=count)`; a cached Python generator that draws.

Cause: `SeedGuard._find_lost_seeds` requires that a second call does not use the seed, but `setdefault` evaluates it
again. `take_explicit_seeds` sees neither numba's `seed` nor a Philox key.

Found by an independent model that tested the fixes of analysis code.
"""

import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

HEADER = """
import functools
import numba
import numpy as np
GENERATOR, GENERATORS, call_count = np.random.default_rng(1), {}, 0
@numba.njit
def seed_numba(seed):
    np.random.seed(seed)
@numba.njit
def draw_numba():
    return np.random.random()
@functools.cache
def iter_numbers():
    generator = np.random.default_rng(1)
    while True:
        yield generator.random()
def process(events):
    global call_count
"""
CASES = {
    label: {"main.py": HEADER + f"    {statement}\n    return {{str({expression}): 1}}"}
    for label, statement, expression in (
        ("control: global generator", "pass", "GENERATOR.random()"),
        ("setdefault", "pass", "GENERATORS.setdefault('dy', np.random.default_rng(1)).random()"),
        ("numba", "if not call_count: seed_numba(call_count := 1)", "draw_numba()"),
        ("Philox key", "call_count += 1", "np.random.Generator(np.random.Philox(key=call_count)).random()"),
        ("cached Python generator", "pass", "next(iter_numbers())"),
    )
}
PLAIN_CALL = """
import uproot
events = uproot.open("../data/0.root:Events").arrays()
print("RESULT", len(process(events[:50]) | process(events[50:])), "distinct numbers")
"""
CLUSTER_CALL = """
import livehist
with livehist.LocalCluster({"site": "../data"}) as cluster:
    client = cluster.connect()
    client.register_dataset("sample", "*.root")
    try:
        print("RESULT", len(client.submit(process, "sample", chunk_size=50).result(60).outputs), "distinct numbers")
    except livehist.LivehistError as error:
        print("RESULT", type(error).__name__, " ".join(str(error).split())[:350])
"""


def run_script(directory, files, call):
    directory.mkdir()
    for name, text in files.items():
        (directory / name).write_text(text + call * (name == "main.py"))
    environment = os.environ | {"PYTHONHASHSEED": "1"}  # Any seed but the executors' 0, as by default.
    command = [sys.executable, "main.py"]
    output = subprocess.check_output(command, cwd=directory, env=environment, text=True, timeout=80)
    return output.rpartition("RESULT ")[2].strip()


def run_cases(directory):
    import numpy as np
    import uproot

    (directory / "data").mkdir()
    with uproot.recreate(directory / "data/0.root") as file:
        tree = file.mktree("Events", {"x": "f8"})
        for start in (0.0, 50.0):
            tree.extend({"x": np.arange(start, start + 50)})
    exit_status = 0
    for index, (label, files) in enumerate(CASES.items()):
        expected = run_script(directory / f"plain{index}", files, PLAIN_CALL)
        actual = run_script(directory / f"cluster{index}", files, CLUSTER_CALL)
        is_correct = actual == expected or (index > 0 and "was refused" in actual)
        print(f"{'PASS' if is_correct else 'FAIL'} {label}\n  expected: {expected}\n  actual:   {actual}", flush=True)
        if not is_correct:
            exit_status = max(exit_status, 2 if label.startswith("control") else 1)
    return exit_status


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as temporary_directory:
            sys.exit(run_cases(Path(temporary_directory)))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
