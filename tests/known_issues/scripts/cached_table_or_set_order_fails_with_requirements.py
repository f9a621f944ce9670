"""With `requirements=` of another version, a cached DataFrame crashes the query, and an array from a set is misordered.

Class: crash, a regression from 188a457; and wrong answer, which is none. Promises: A1, A35. Needs a package index.

Trigger: the script has called a cached loader of a DataFrame, and the query requires another pandas; or the script
takes labels from a module's `np.array(list(set(...)))`, and the query requires another version of any used package.

Cause: the client's cache entries are unpickled with the other version. `_check_orders` sees no moved items in an array.

Found by an independent model that tested the second fixes of analysis code.
"""

import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

CACHED = """
import functools, pandas as pd
@functools.cache
def get_table():
    return pd.DataFrame({"name": ["a"], "weight": [2.0]})
def process(events):
    return {"weight": float(get_table().weight[0])}
"""
ARRAY = """
import numpy as np, pandas
CUTS = dict(a=10, b=20, c=30, d=40, e=50)
NAMES = np.array(list(set(CUTS)))
def count_events(events):
    return [int((events.x < CUTS[name]).to_numpy().sum()) for name in NAMES]
"""
SCRIPT = "from analysis import *\nREQUIREMENTS = ['pandas==2.2.3']\n"
LABELS = "LABELS = NAMES.tolist()\ndef process(events):\n    return dict(zip(LABELS, count_events(events)))\n"
CASES = {
    "control: empty cache": {"main.py": SCRIPT, "analysis.py": CACHED},
    "filled cache": {"main.py": SCRIPT + "get_table()", "analysis.py": CACHED},
    "array from a set": {"main.py": SCRIPT + LABELS, "analysis.py": ARRAY},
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
        query = client.submit(process, "sample", requirements=REQUIREMENTS)
        print("RESULT", sorted(query.result(60).outputs.items()))
    except livehist.QueryFailedError as error:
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
