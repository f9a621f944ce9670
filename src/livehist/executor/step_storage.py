"""Loads and stores the entries of cached steps through the executor's daemon."""

from livehist.executor.protocol import LoadStep, StoreStep
from livehist.executor.sources import ReadChannel


class DaemonStepStorage:
    def __init__(self, channel: ReadChannel) -> None:
        self._channel = channel

    def load_entry(self, key: bytes) -> bytes:
        return b"".join(self._channel.call_daemon(LoadStep(key)))

    def store_entry(self, key: bytes, content: bytes) -> None:
        self._channel.call_daemon(StoreStep(key, memoryview(content)))
