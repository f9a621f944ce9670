"""Some changes that a script makes to a cached configuration or table are silently dropped.

Class: wrong answer; not a regression from 188a457. Promises: A1, and the row on caches in code-shipping.md.

Trigger: the script changes one item of a large float32 table by 3%, or replaces a sentinel by another.

Cause: `summarize_value` allows 8 ulps in the mean logarithm of a block, so 6% in one of its 62,500 items. Digests
ignore identity, so `_select_result` takes any two `object()` or empty dicts as equal.

Found by an independent model that tested the second fixes of analysis code.
"""

import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

TABLE = """
import functools, numpy as np
@functools.cache
def get_table():
    return np.ones((1000, 1000), "f4")
def process(events):
    return {"weight": round(float(get_table()[0, 5]) * len(events))}
"""
SENTINEL = """
import functools
LOOSE, TIGHT = object(), object()
@functools.cache
def get_config():
    return {"working_point": LOOSE}
def process(events):
    return {"tight" if get_config()["working_point"] is TIGHT else "loose": len(events)}
"""
SCRIPT = "from analysis import *\n"
CASES = {
    "control: small table": {
        "main.py": SCRIPT + "get_table()[0, 5] = 1.03",
        "analysis.py": TABLE.replace("1000", "10"),
    },
    "large table": {"main.py": SCRIPT + "get_table()[0, 5] = 1.03", "analysis.py": TABLE},
    "sentinel": {"main.py": SCRIPT + "get_config()['working_point'] = TIGHT", "analysis.py": SENTINEL},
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
