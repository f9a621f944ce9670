import asyncio
import shutil
from types import SimpleNamespace

import pytest

from livehist.deploy import assembly
from livehist.system import disk_reserve

TOTAL_BYTES, RESERVE_BYTES, BALLAST_BYTES = 32 << 20, 8 << 20, 1 << 20


@pytest.fixture
def disk(monkeypatch):
    usage = SimpleNamespace(total=TOTAL_BYTES, free=TOTAL_BYTES)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    return usage


@pytest.mark.parametrize(
    ("total", "free", "expected_bytes"),
    [(TOTAL_BYTES, 10 << 20, 2 << 20), (TOTAL_BYTES, RESERVE_BYTES - 1, 0), (1 << 40, 1 << 30, 512 << 20)],
)
def test_available_bytes_exclude_the_reserve(tmp_path, disk, total, free, expected_bytes):
    disk.total, disk.free = total, free
    assert disk_reserve.measure_available_bytes(tmp_path) == expected_bytes


def test_ballast_is_freed_on_a_full_disk_and_returns_only_with_the_whole_reserve(tmp_path, disk):
    path, allocated_bytes = tmp_path / "ballast", []
    for disk.free in (RESERVE_BYTES, BALLAST_BYTES, BALLAST_BYTES - 1, RESERVE_BYTES - 1, RESERVE_BYTES):
        disk_reserve._update_ballast(path)
        allocated_bytes.append(path.exists() and min(512 * path.stat().st_blocks, path.stat().st_size))
    assert allocated_bytes == [BALLAST_BYTES, BALLAST_BYTES, 0, 0, BALLAST_BYTES]


def test_ballast_is_created_after_a_failed_write(tmp_path, disk):
    async def run_maintenance(path):
        task = asyncio.create_task(disk_reserve.maintain_ballast(path))
        assert not (await asyncio.wait([task], timeout=0.1))[0]
        path.parent.mkdir()
        async with asyncio.timeout(30):
            while not (path.exists() and path.stat().st_size):
                await asyncio.sleep(0.01)
        task.cancel()

    asyncio.run(run_maintenance(tmp_path / "missing" / "ballast"))


def test_master_frees_its_ballast_before_it_opens_its_store(tmp_path, disk, monkeypatch):
    async def open_store(*_):
        raise OSError(f"ballast exists: {path.exists()}")

    disk_reserve._update_ballast(path := tmp_path / "ballast")
    disk.free = 0
    monkeypatch.setattr(assembly, "open_metadata_store", open_store)
    with pytest.raises(OSError, match="ballast exists: False"):
        asyncio.run(assembly._assemble_master(SimpleNamespace(state_directory=tmp_path), None, None, None))
