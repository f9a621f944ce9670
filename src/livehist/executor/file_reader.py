"""Reader processes, which have the node's storage credentials and run no user code. Each serves one executor.

The daemon opens a file by passing sockets to a reader, and sending `OpenFile` on the first. It then passes the other
ends to the executor, which can therefore read only that file, and never learns a credential.
"""

import functools
import gc
import socket
import sys
import threading
from collections.abc import Sequence
from contextlib import closing, suppress

from livehist.errors import LivehistError
from livehist.events.backends.interface import get_backend
from livehist.events.sources import Source, encode_index_and_blocks, open_source
from livehist.executor.protocol import READ_CHANNEL_COUNT, OpenFile, ReadRemote, ReadReply
from livehist.executor.sources import DeferredSource
from livehist.model.codec import Buffer
from livehist.system.channel import BlockingChannel
from livehist.system.fork_server import ForkServer


def _read_source(source: Source, request: ReadRemote) -> Sequence[Buffer]:
    if request.ranges is not None:
        return source.read_ranges(request.ranges)
    if request.prediction is not None:
        return encode_index_and_blocks(*source.read_index_and_blocks(request.prediction))
    return [source.read_index() or b""]


def _serve_reads(channel: BlockingChannel, source: Source) -> None:
    with channel.socket, suppress(ConnectionError):
        while True:
            request = channel.receive(ReadRemote)[0]
            try:
                channel.send(ReadReply(), _read_source(source, request))
            except LivehistError as error:
                channel.send(ReadReply(str(error)))


def _serve_file(channels: Sequence[BlockingChannel]) -> None:
    with suppress(ConnectionError):
        request = channels[0].receive(OpenFile)[0]
        location = request.location
        open_file = functools.partial(
            open_source, location.location, request.file, location.index_directory, request.stored_index
        )
        with closing(DeferredSource(open_file)) as source:
            threads = [threading.Thread(target=_serve_reads, args=(channel, source)) for channel in channels]
            for thread in threads:
                thread.start()
            for thread in threads:
                thread.join()


def _serve_daemon(connection: socket.socket) -> None:
    while descriptors := socket.recv_fds(connection, 1, READ_CHANNEL_COUNT)[1]:
        threading.Thread(target=_serve_file, args=(list(map(BlockingChannel, descriptors)),)).start()


def main() -> None:
    with suppress(LivehistError):  # XRootD is imported after the fork, since its client starts threads.
        get_backend("https://")
    gc.freeze()
    ForkServer(socket.socket(fileno=sys.stdin.fileno()), _serve_daemon, lambda _: b"").serve_requests()


if __name__ == "__main__":
    main()
