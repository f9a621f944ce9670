import asyncio
import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
import uvloop

from livehist.system.channel import AsyncChannel, BlockingChannel


@pytest.mark.parametrize("is_closed", [False, True])
def test_large_send_occupies_no_thread_while_its_peer_does_not_read(is_closed):
    async def check_send(payload):
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
        with closing(AsyncChannel()) as channel, (peer := BlockingChannel(channel.peer_socket.detach())).socket:
            send = asyncio.create_task(channel.send("message", payload))
            await asyncio.sleep(0)
            await asyncio.wait_for(asyncio.to_thread(int), 10)
            assert not send.done()
            if is_closed:
                channel.close()
                with pytest.raises(ConnectionError):
                    await send
            else:
                asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(2))
                assert await asyncio.to_thread(peer.receive, str) == ("message", b"".join(payload))
                await send

    uvloop.run(check_send([random.Random(seed).randbytes(3_000_001) for seed in range(3)]))
