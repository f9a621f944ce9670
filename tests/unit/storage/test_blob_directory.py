import asyncio
import errno
import os
import stat
import threading
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from livehist.errors import InvalidRequestError, NotFoundError, ProtocolError
from livehist.storage.blobs import directory as blobs
from livehist.storage.blobs.directory import DirectoryBlobStore
from livehist.tasks import MIN_BULK_BYTES, run_all


@pytest.fixture
def store(tmp_path):
    return DirectoryBlobStore(tmp_path)


@pytest.mark.parametrize("content", [[], [b"a", bytearray(b"bc"), b""], [np.arange(1e6).reshape(2, -1).data]], ids=len)
def test_blob_is_read_back_writable_and_aligned(tmp_path, store, content):
    asyncio.run(store.write("name", content))
    result = asyncio.run(DirectoryBlobStore(tmp_path).read("name"))
    assert bytes(result) == b"".join(content)
    array = np.frombuffer(result, np.uint8)
    assert array.flags.writeable and array.ctypes.data % 8 == 0


def test_file_is_synced_before_the_rename_and_the_directory_after(tmp_path, store, monkeypatch):
    synced = []

    def record_sync(descriptor):
        status = os.fstat(descriptor)
        synced.append(("directory" if stat.S_ISDIR(status.st_mode) else status.st_size, (tmp_path / "name").exists()))

    monkeypatch.setattr(os, "fsync", record_sync)
    asyncio.run(store.write("name", [b"content"]))
    assert synced == [((tmp_path / "name").stat().st_size, False), ("directory", True)]


def test_every_changed_byte_and_truncation_is_detected(tmp_path, store):
    asyncio.run(store.write("name", [b"content"]))
    original = (tmp_path / "name").read_bytes()
    for index in range(len(original)):
        for corrupt in (original[:index], original[:index] + bytes([original[index] ^ 2]) + original[index + 1 :]):
            (tmp_path / "name").write_bytes(corrupt)
            with pytest.raises(NotFoundError, match="corrupt"):
                asyncio.run(store.read("name"))
            assert asyncio.run(store.list_names()) == []


def test_blob_of_a_later_version_is_refused_and_kept(store, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(blobs, "FORMAT_VERSION", 2)
        asyncio.run(store.write("name", [b"content"]))
    with pytest.raises(ProtocolError, match="version 2"):
        asyncio.run(store.read("name"))
    assert asyncio.run(store.list_names()) == ["name"]


@pytest.mark.parametrize("name", ["", ".", "..", "a/b", ".hidden", "a\n", "a\0", "é", "a" * 201])
def test_invalid_name_is_refused(store, name):
    for operation in (store.write(name, []), store.read(name), store.delete([name])):
        with pytest.raises(InvalidRequestError):
            asyncio.run(operation)


def test_full_disk_raises_and_leaves_no_file(tmp_path, store, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "fsync", fail_sync)
    with pytest.raises(OSError, match="No space"):
        asyncio.run(store.write("name", [b"content"]))
    assert not os.listdir(tmp_path)


def test_small_write_does_not_wait_for_bulk_writes(store, monkeypatch):
    small_write_started, results = threading.Event(), []

    def write_file(path, content):
        if path.name == "small":
            small_write_started.set()
        results.append(small_write_started.wait(2))

    monkeypatch.setattr(blobs, "write_file", write_file)
    writes = [store.write(f"bulk{index}", [bytes(MIN_BULK_BYTES)]) for index in range(10)]
    asyncio.run(run_all([*writes, store.write("small", [b"content"])]))
    assert results == [True] * 11


def test_blob_is_not_deleted_without_a_quorum_of_its_own_cluster(tmp_path):
    store = blobs.DirectoryBlobStore(tmp_path, AsyncMock(side_effect=[False, True]))
    asyncio.run(store.write("name", [b"content"]))
    for expected_names in (["name"], []):
        asyncio.run(store.delete(["name"]))
        assert asyncio.run(store.list_names()) == expected_names


def test_temporary_files_of_a_crash_are_deleted(tmp_path):
    (tmp_path / ".tmp-0123").write_bytes(b"partial")
    DirectoryBlobStore(tmp_path)
    assert not os.listdir(tmp_path)


def test_listing_reflects_every_completed_write_and_deletion(store):
    async def check_listings(prefix):
        for index in range(100):
            name = f"{prefix}{index}"
            await store.write(name, [b"content"])
            assert name in await store.list_names()
            await store.delete([name, "absent"])
            assert name not in await store.list_names()

    async def check_concurrently():
        await asyncio.gather(*map(check_listings, "abcdef"))

    asyncio.run(check_concurrently())


@pytest.mark.parametrize(("error_number", "expected_names"), [(errno.EIO, []), (errno.EMFILE, ["name"])])
def test_only_a_media_error_removes_a_blob_from_the_listing(store, monkeypatch, error_number, expected_names):
    def fail_read(path):
        raise OSError(error_number, os.strerror(error_number))

    asyncio.run(store.write("name", [b"content"]))
    monkeypatch.setattr(blobs, "_read_verified_content", fail_read)
    with pytest.raises((NotFoundError, OSError)):
        asyncio.run(store.read("name"))
    assert asyncio.run(store.list_names()) == expected_names


@pytest.mark.parametrize("error", [OSError(errno.EIO, "path failover"), None], ids=["EIO", "wrong bytes"])
def test_blob_is_readable_again_after_a_transient_error(tmp_path, store, monkeypatch, error):
    asyncio.run(store.write("name", [b"content"]))
    with monkeypatch.context() as patches:
        patches.setattr(blobs, "_read_verified_content", Mock(side_effect=error, return_value=None))
        for _ in range(2):
            with pytest.raises(NotFoundError, match="corrupt"):
                asyncio.run(store.read("name"))
    assert bytes(asyncio.run(store.read("name"))) == b"content"
    assert asyncio.run(store.list_names()) == [path.name for path in tmp_path.rglob("*name")] == ["name"]


def test_scrub_is_limited_in_bytes_and_in_blobs_per_second(store, monkeypatch):
    delays = []

    async def record_delay(seconds):
        if seconds == blobs.SCRUB_PAUSE_SECONDS:
            raise StopAsyncIteration
        delays.append(seconds)

    asyncio.run(store.write("small", [b"content"]))
    asyncio.run(store.write("large", [bytes(2_000_000)]))
    monkeypatch.setattr(asyncio, "sleep", record_delay)
    with pytest.raises(StopAsyncIteration):
        asyncio.run(store.scrub_blobs())
    assert sorted(delays) == [1 / blobs.SCRUB_BLOBS_PER_SECOND, 2_000_000 / blobs.SCRUB_BYTES_PER_SECOND]
