"""What must reach the disk, and how much space must be left, before a derived file counts as saved."""

import asyncio
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

import livehist
from livehist.errors import UnavailableError
from livehist.events.index.file_index import IndexBuilder
from livehist.file_service.derived_store import DirectoryStore
from livehist.model.derived import JobTag, build_file_name
from tests.cluster.test_derived_data import write_tree


def test_index_with_untyped_columns_is_flushed(tmp_path, monkeypatch):
    async def store_file():
        upload, index = DirectoryStore("node", tmp_path).create_upload("user"), IndexBuilder().build_index(b"", "")
        await upload.append_block(b"content")
        await upload.seal_file(
            build_file_name("query", JobTag(), (0, 0, 0), "", "a"), replace(index, untyped_names=("x",))
        )

    monkeypatch.setattr("livehist.events.index.store.sync_path", (synced_paths := []).append)
    asyncio.run(store_file())
    (index_path,) = tmp_path.rglob("*.index")
    assert {index_path, index_path.parent} <= set(synced_paths)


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
