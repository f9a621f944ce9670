"""Answers a debugger in `run_local`'s executor from the calling thread, which is the one that a notebook prompts."""

import asyncio
import queue
from concurrent.futures import Future
from typing import Any


class Console:
    def __init__(self) -> None:
        self._requests: queue.SimpleQueue[tuple[str, Future[str]] | None] = queue.SimpleQueue()

    async def read_line(self, printed_text: str) -> str:
        """Return a line with its newline, or "" at the end of the input. `printed_text` ends with the prompt."""
        self._requests.put((printed_text, line := Future[str]()))
        return await asyncio.wrap_future(line)

    def serve_until_done(self, future: Future[Any]) -> None:
        future.add_done_callback(lambda _: self._requests.put(None))
        for printed_text, line in iter(self._requests.get, None):
            text, newline, prompt = printed_text.rpartition("\n")
            print(text, end=newline, flush=True)
            if line.set_running_or_notify_cancel():
                try:
                    line.set_result(input(prompt) + "\n")
                except (EOFError, OSError):
                    line.set_result("")
