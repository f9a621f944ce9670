"""An upload to a derived store never touches the disk on the event loop."""

import asyncio
import os
import tempfile
import threading
from unittest.mock import Mock

import pytest

from livehist.events.index.file_index import IndexBuilder
from livehist.file_service import derived_store
from livehist.file_service.derived_service import DerivedService
from livehist.model.derived import JobTag, build_file_name
from livehist.model.derived_messages import CopyFile
from livehist.tasks import get_time
from livehist.transport.interface import Request
from tests.unit.storage_fakes import run_with_virtual_clock


def record_threads(monkeypatch, module, name):
    """Return a queue that gets the thread of each finished call."""

    def call_function(*arguments, **options):
        result = function(*arguments, **options)
        loop.call_soon_threadsafe(threads.put_nowait, threading.current_thread())
        return result

    function, loop, threads = getattr(module, name), asyncio.get_running_loop(), asyncio.Queue()
    monkeypatch.setattr(module, name, call_function)
    return threads


@pytest.mark.parametrize("blocks", [[b"content"], []])
def test_temporary_file_is_created_in_a_thread(tmp_path, monkeypatch, blocks):
    async def upload_blocks():
        threads = record_threads(monkeypatch, tempfile, "NamedTemporaryFile")
        upload = store.create_upload("user")
        for block in blocks:
            await upload.append_block(block)
        await upload.seal_file(name, IndexBuilder().build_index(b"", ""))
        assert await threads.get() is not threading.current_thread()

    store, name = (
        derived_store.DirectoryStore("node", tmp_path),
        build_file_name("query", JobTag(), (0, 0, 0), "", "a"),
    )
    asyncio.run(upload_blocks())
    assert (tmp_path / "node/files" / name).read_bytes() == b"".join(blocks)
    assert os.listdir(tmp_path / "node/uploads") == []


def test_abandoned_upload_is_deleted_in_a_thread(tmp_path, monkeypatch):
    async def abandon_upload():
        threads = record_threads(monkeypatch, derived_store, "_discard_file")
        await derived_store.DirectoryStore("node", tmp_path).create_upload("user").append_block(b"content")
        assert await asyncio.wait_for(threads.get(), 60) is not threading.current_thread()

    asyncio.run(abandon_upload())
    assert os.listdir(tmp_path / "node/uploads") == []


@pytest.mark.parametrize("hang_time", [0, 8])
@run_with_virtual_clock
async def test_copy_is_refused_once_the_disk_is_known_to_hang(hang_time):
    started_at = get_time()
    service = DerivedService(Mock(), Mock(), None, is_disk_hung=lambda: get_time() >= started_at + hang_time)
    service._copy_file = lambda *_: asyncio.sleep(1000)
    reply = await service.handle_request(Request(CopyFile(Mock(), "source", "user"), b"", None))
    assert "does not respond" in (await reply.message).error
    assert get_time() - started_at < hang_time + 1
