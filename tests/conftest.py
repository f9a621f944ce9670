from pathlib import Path

import pytest


@pytest.fixture(scope="session")
def public_files():
    directory = Path(__file__).resolve().parents[2] / "shared" / "public_files"
    if not directory.is_dir():
        pytest.skip(f"the public sample files are absent from {directory}")
    return directory
