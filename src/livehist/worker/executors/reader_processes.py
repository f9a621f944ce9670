"""The daemon's handles on the processes of `file_reader`."""

import os
import socket
import subprocess
import sys

from livehist.executor.protocol import READ_CHANNEL_COUNT, OpenFile
from livehist.system.channel import AsyncChannel


class ReaderForkServer:
    """Holds the imports of the reader processes."""

    def __init__(self) -> None:
        self._server: tuple[subprocess.Popen[bytes], socket.socket] | None = None

    def start(self) -> socket.socket:
        """Start the server unless it is running, and return its control socket."""
        if self._server is None or self._server[0].poll() is not None:
            self.close()
            control, peer = socket.socketpair()
            with peer:
                process = subprocess.Popen(
                    [sys.executable, "-P", "-m", "livehist.executor.file_reader"],
                    env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},  # A process that forks must have no other thread.
                    stdin=peer.fileno(),
                    stdout=subprocess.DEVNULL,
                    process_group=0,
                )
            self._server = process, control
        return self._server[1]

    def fork_reader(self) -> socket.socket:
        """Return a connection to a new reader process, which is killed when the connection closes."""
        connection, peer = socket.socketpair()
        connection.setblocking(False)
        with peer:
            socket.send_fds(self.start(), [b"\0"], [peer.fileno()])
        return connection

    def close(self) -> None:
        if self._server is not None:
            (process, control), self._server = self._server, None
            control.close()
            process.kill()
            process.wait()


class ReaderProcess:
    """The reader of one executor. It is forked on demand."""

    def __init__(self, fork_server: ReaderForkServer) -> None:
        self._fork_server = fork_server
        self._connection: socket.socket | None = None

    async def open_file(self, request: OpenFile, recipient: socket.socket) -> None:
        """Send `recipient` one byte with the descriptors of the channels on which the reader serves the file."""
        channels = [AsyncChannel() for _ in range(READ_CHANNEL_COUNT)]
        try:
            self._send_descriptors([channel.peer_socket.fileno() for channel in channels])
            for channel in channels:
                channel.peer_socket.close()
            await channels[0].send(request)
            socket.send_fds(recipient, [b"\0"], [channel.socket.fileno() for channel in channels])
        finally:
            for channel in channels:  # `channel.close` would shut down the recipient's socket too.
                channel.socket.close()
                channel.peer_socket.close()

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()

    def _send_descriptors(self, descriptors: list[int]) -> None:
        if self._connection is not None:
            try:
                socket.send_fds(self._connection, [b"\0"], descriptors)
                return
            except OSError:  # The reader has died, or is stopped.
                self._connection.close()
        self._connection = self._fork_server.fork_reader()
        socket.send_fds(self._connection, [b"\0"], descriptors)
