"""An analysis cannot write to a temporary directory that its module creates at the top level.

Class: crash; not a regression from 188a457. Promises: A1; code-shipping.md: an executor "keeps its own temporary
directory"; isolation.md: `/tmp` is private and writable.

Trigger: `DIRECTORY = tempfile.mkdtemp()` in a module.

Cause: the reference import gives another name, so the client's path is shipped as a changed variable, before
`ValueMerger` could keep the executor's own.

Found by an independent model that tested the second fixes of analysis code.
"""

import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

ANALYSIS = """
import pathlib, tempfile
DIRECTORY = tempfile.TemporaryDirectory()
PATH = pathlib.Path(DIRECTORY.name, "card.txt")
def process(events):
    return {"size": PATH.write_text("abc")}
"""
SOURCES = {
    "control: inside the function": ANALYSIS.replace("PATH.write", "pathlib.Path(tempfile.mkdtemp(), 'a').write"),
    "top level": ANALYSIS,
}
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
