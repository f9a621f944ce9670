"""Building blocks of the memory and disk caches."""

import contextlib
import os
import threading
import uuid
from collections import OrderedDict
from collections.abc import Hashable
from typing import Generic, TypeVar

T = TypeVar("T")


class LruCache(Generic[T]):
    """A thread-safe cache that evicts the least recently used values when their total size exceeds `capacity`."""

    def __init__(self, capacity: int) -> None:
        self.capacity = capacity
        self.size = 0
        self._items: OrderedDict[Hashable, tuple[T, int]] = OrderedDict()
        self._lock = threading.Lock()

    def get(self, key: Hashable) -> T | None:
        with self._lock:
            if (item := self._items.get(key)) is None:
                return None
            self._items.move_to_end(key)
            return item[0]

    def put(self, key: Hashable, value: T, size: int = 1) -> None:
        with self._lock:
            if key in self._items:
                self.size -= self._items.pop(key)[1]
            if size > self.capacity:
                return
            self._items[key] = value, size
            self.size += size
            while self.size > self.capacity:
                self.size -= self._items.popitem(last=False)[1][1]


def write_cache_file(path: str, content: bytes) -> None:
    """Replace `path` atomically. There is no fsync: readers' checksums reject a file that a power loss has damaged."""
    os.makedirs(os.path.dirname(path), exist_ok=True)
    temporary_path = f"{path}.{uuid.uuid4().hex}.tmp"
    try:
        with open(temporary_path, "wb") as file:
            file.write(content)
        os.replace(temporary_path, path)
    finally:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(temporary_path)
