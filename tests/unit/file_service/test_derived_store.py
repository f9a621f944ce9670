"""How much space must be left before a derived file counts as saved."""

from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

import livehist
from livehist.errors import UnavailableError
from tests.cluster.test_derived_data import write_tree


def test_files_are_discarded_if_the_scratch_disk_was_full_while_they_were_written(tmp_path, monkeypatch):
    def write_file(events):
        Path("out/part.txt").write_text("truncated")

    def measure_usage(path):
        return SimpleNamespace(free=next(free_byte_counts, 1 << 40))

    write_tree(tmp_path / "0.root", {"id": np.arange(10)})
    free_byte_counts = iter([0])  # The space is free again before the files are uploaded.
    monkeypatch.setattr("livehist.worker.derived.run_files.shutil", SimpleNamespace(disk_usage=measure_usage))
    with pytest.raises(UnavailableError, match="may have truncated files"):
        livehist.run_local(write_file, tmp_path / "0.root", output_directory="out", derived_directory=tmp_path)
    assert not (tmp_path / "out").exists()
