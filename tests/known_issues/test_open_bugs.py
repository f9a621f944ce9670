"""Runs the script of each bug in docs/known-issues.md, as an expected failure.

A script exits with 1 if its bug shows, with 0 if it does not, and with 2 if it lacks a requirement.
"""

import subprocess
import sys
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
SHARED_DIRECTORY = DIRECTORY.parents[2] / "shared" / "reproductions"
SHARED_SCRIPT_NAMES = (DIRECTORY / "shared_scripts.txt").read_text().split()
SCRIPT_PATHS = [*sorted(DIRECTORY.glob("scripts/*.py")), *(SHARED_DIRECTORY / name for name in SHARED_SCRIPT_NAMES)]
SCRIPT_TIMEOUT_SECONDS = 400
REQUIRED_PASS_COUNT = 3  # Some bugs depend on the schedule, so one pass does not show a fix.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
@pytest.mark.timeout(REQUIRED_PASS_COUNT * (SCRIPT_TIMEOUT_SECONDS + 20))
@pytest.mark.parametrize("path", SCRIPT_PATHS, ids=lambda path: path.stem)
def test_script_passes(path, tmp_path):
    if not path.exists():
        pytest.skip(f"{path} is absent")
    command = ["timeout", "--kill-after=10", str(SCRIPT_TIMEOUT_SECONDS), sys.executable, "-B", path]
    log_path = tmp_path / "script.log"
    for _ in range(REQUIRED_PASS_COUNT):
        with log_path.open("w") as log:
            status = subprocess.run(command, cwd=tmp_path, stdin=subprocess.DEVNULL, stdout=log, stderr=log).returncode
        output = log_path.read_text(errors="replace")[-2000:]
        if status == 2:
            pytest.skip(f"the script cannot run here: {output}")
        assert status == 0, output
