import os
import shutil
import signal
from pathlib import Path

import pytest


def pytest_configure():
    """A shell starts a background job with SIGINT ignored, which the commands under test would inherit."""
    signal.signal(signal.SIGINT, signal.default_int_handler)


def pytest_xdist_auto_num_workers():
    """Most tests start several processes, so one test per core would overload the machine."""
    return max(1, len(os.sched_getaffinity(0)) // 3)


@pytest.fixture(scope="session")
def public_files():
    directory = Path(__file__).resolve().parents[2] / "shared" / "public_files"
    if not directory.is_dir():
        pytest.skip(f"the public sample files are absent from {directory}")
    return directory


@pytest.fixture(scope="session")
def require_program():
    """Return a function that finds a program on PATH. A missing one skips the test, or fails it in CI."""

    def find_program(name):
        path = shutil.which(name)
        if path is None:
            (pytest.fail if os.environ.get("CI") else pytest.skip)(f"{name} is not installed")
        return path

    return find_program


@pytest.fixture(scope="session")
def hadd_path(require_program):
    """The path of ROOT's `hadd`. The `python` beside it can import ROOT."""
    return Path(require_program("hadd")).resolve()
