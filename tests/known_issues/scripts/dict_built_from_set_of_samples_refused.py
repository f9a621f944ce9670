"""An analysis is refused if its module has a set of names and a dict built from it, or another set of that length.

Class: refusal, and a regression from 188a457. Promises: A1, A5.

Trigger: `SAMPLES = {...}` and `CROSS_SECTIONS = {name: ... for name in SAMPLES}`. The outputs depend on no order.

Cause: `ImportCheck._check_sets` refuses every used set whose length equals that of any reordered value.

Found by an independent model that tested the second fixes of analysis code.
"""

import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

DICT = """
SAMPLES = set("abcde")
CROSS_SECTIONS = {name: ord(name) for name in SAMPLES}
def process(events):
    return {name: CROSS_SECTIONS[name] * len(events) for name in SAMPLES}
"""
UNRELATED = """
SIMULATED = set("vwxyz")
REGIONS = list(set("abcde"))
def process(events):
    return {region: len(events) * ("x" in SIMULATED) for region in REGIONS}
"""
SOURCES = {"control: list": DICT.replace("set(", "list("), "dict from a set": DICT, "unrelated set": UNRELATED}
CASES = {label: {"main.py": "from analysis import process\n", "analysis.py": text} for label, text in SOURCES.items()}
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
