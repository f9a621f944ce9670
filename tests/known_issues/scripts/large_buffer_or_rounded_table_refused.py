"""An analysis is refused for a large scratch buffer, or for a table of small arrays that differ only by rounding.

Class: refusal, and a regression from 188a457. Promises: A1, A14 (memo caches and buffers pass).

Trigger: a value above 1 MiB that is either cached by a trial call, or a global of a module with an unrelated
`list(set(...))`. It is a buffer or, on a client with AVX-512, a list or many small arrays from `np.exp`. For the
global, the refusal advises sorting a set on which it does not depend.

Cause: `summarize_value` hashes Python floats and arrays of under 16 items exactly, and `has_changes` subjects every
large variable to that comparison, whether or not it derives from a replaced one.

Found by an independent model that tested the second fixes of analysis code.
"""

import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

GLOBAL = """
import numpy as np
NAMES = list(set("abcde"))
TABLE = EXPRESSION
def process(events):
    return dict.fromkeys(NAMES, len(TABLE))
"""
CACHED = """
import functools, numpy as np
@functools.cache
def get_table():
    return EXPRESSION
def process(events):
    return {"sum": float(np.multiply(np.asarray(events["x"]), 2, out=get_table()[: len(events["x"])]).sum())}
"""
PER_RUN = "{run: np.exp(np.linspace(0, run / 1000, 10)) for run in range(15000)}"
SCRIPT = "from analysis import process\n"
TRIAL_SCRIPT = SCRIPT + "process({'x': [1.0]})\n"
CASES = {
    label: {"main.py": script, "analysis.py": source.replace("EXPRESSION", expression)}
    for label, script, source, expression in [
        ("control: sorted", SCRIPT, GLOBAL.replace("list(", "sorted("), PER_RUN),
        ("table per run, with AVX-512", SCRIPT, GLOBAL, PER_RUN),
        ("cached buffer after a trial call", TRIAL_SCRIPT, CACHED, "np.zeros(300_000)"),
    ]
}
PLAIN_CALL = """
import uproot
print("RESULT", sorted(process(uproot.open("../data/0.root:Events").arrays()).items()))
"""
CLUSTER_CALL = """
import livehist
with livehist.LocalCluster({"site": "../data"}) as cluster:
    client = cluster.connect()
    client.register_dataset("sample", "*.root")
    try:
        print("RESULT", sorted(client.submit(process, "sample").result(60).outputs.items()))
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
        file.mktree("Events", {"x": "f8"}).extend({"x": np.arange(100.0)})
    exit_status = 0
    for index, (label, files) in enumerate(CASES.items()):
        expected = run_script(directory / f"plain{index}", files, PLAIN_CALL)
        actual = run_script(directory / f"cluster{index}", files, CLUSTER_CALL)
        is_correct = actual == expected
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
