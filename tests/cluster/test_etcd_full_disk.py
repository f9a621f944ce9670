"""A member whose disk refuses writes is ready to start as soon as the disk accepts them again."""

import asyncio
import errno

from livehist.storage.etcd import member as etcd_member
from tests.cluster.etcd_cluster import EtcdCluster
from tests.cluster.test_etcd import run_in_event_loop


@run_in_event_loop
async def test_etcd_is_not_started_while_its_disk_refuses_writes(tmp_path, monkeypatch, require_program):
    def refuse_write(path, content):
        loop.call_soon_threadsafe(refusals.put_nowait, path)
        raise OSError(errno.ENOSPC, "No space left on device")

    require_program("etcd")
    loop, refusals = asyncio.get_running_loop(), asyncio.Queue()
    async with EtcdCluster(tmp_path) as cluster:
        member_ids = await cluster.bootstrap_members()
        with monkeypatch.context() as patch:
            patch.setattr(etcd_member, "write_file", refuse_write)
            cluster.find_process("c").kill()
            async with asyncio.timeout(90):
                for _ in range(40):
                    await refusals.get()
            assert cluster.find_process("c") is None
        assert await cluster.wait_for_voters("abc") == member_ids
        await cluster.check_saved_entries("c")
