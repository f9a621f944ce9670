"""Calls from synchronous code, for clients."""

import asyncio
import concurrent.futures
import os
import threading
import weakref
from collections.abc import Sequence
from pathlib import Path

import uvloop

from livehist.errors import LivehistError
from livehist.model.codec import Buffer
from livehist.model.message import Message
from livehist.transport.caller import Caller
from livehist.transport.credentials import load_user_credentials
from livehist.transport.interface import Response


class BlockingCaller:
    """A thread-safe caller with a user's token. Without `ca_file` it reaches only loopback addresses.

    Its connections belong to an event loop in a background thread, so it also works inside a running event loop.
    """

    def __init__(self, token: str, ca_file: str | Path | None = None) -> None:
        self._credentials = load_user_credentials(token, ca_file)
        self._start_thread()

    def call(self, address: str, message: Message, payload: Sequence[Buffer] = (), *, timeout: float) -> Response:
        """Behave as `Network.call`. `KeyboardInterrupt` cancels the call."""
        future = self.start_call(address, message, payload, timeout=timeout)
        try:
            return future.result()
        except concurrent.futures.CancelledError:
            raise LivehistError("the client is closed") from None
        finally:
            future.cancel()

    def start_call(
        self, address: str, message: Message, payload: Sequence[Buffer] = (), *, timeout: float
    ) -> concurrent.futures.Future[Response]:
        """Like `call`, without waiting. `close` cancels the future."""
        if self._process_id != os.getpid():  # A forked child inherits no thread.
            self._start_thread()
        with self._lock:
            if not self._stop_loop.alive:
                raise LivehistError("the client is closed")
            return asyncio.run_coroutine_threadsafe(self._caller.call(address, message, payload, timeout), self._loop)

    def open_connection(self, address: str) -> None:
        """Start to open a connection for a later call, unless one is idle."""
        with self._lock:
            if self._stop_loop.alive and self._process_id == os.getpid():
                asyncio.run_coroutine_threadsafe(self._caller.open_connection(address), self._loop)

    def close(self) -> None:
        """Close every connection. Calls in progress, and later ones, raise `LivehistError`."""
        with self._lock:
            self._stop_loop()
        self._thread.join()

    def _start_thread(self) -> None:
        self._lock = threading.Lock()
        self._loop = uvloop.new_event_loop()
        self._caller = Caller(self._credentials)
        self._stop_loop = weakref.finalize(self, _stop_loop, self._loop, os.getpid())
        self._stop_loop.atexit = False
        self._thread = threading.Thread(
            target=_run_loop, args=(self._loop, self._caller), name="livehist-client", daemon=True
        )
        self._thread.start()
        self._process_id = os.getpid()


def _stop_loop(loop: asyncio.AbstractEventLoop, owner_process_id: int) -> None:
    if owner_process_id == os.getpid():
        loop.call_soon_threadsafe(loop.stop)


def _run_loop(loop: asyncio.AbstractEventLoop, caller: Caller) -> None:
    with asyncio.Runner(loop_factory=lambda: loop):  # Leaving the runner cancels the calls in progress.
        loop.run_forever()
        caller.close()
