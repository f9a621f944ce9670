"""Building blocks of the memory and disk caches."""

import contextlib
import os
import threading
import uuid
from collections.abc import Hashable
from operator import itemgetter
from typing import Generic, TypeVar

from cachetools import LRUCache

T = TypeVar("T")


class LruCache(Generic[T]):
    """A thread-safe `LRUCache` whose caller gives the size of each value. A value above `capacity` is not stored."""

    def __init__(self, capacity: int) -> None:
        self._items: LRUCache[Hashable, tuple[T, int]] = LRUCache(capacity, getsizeof=itemgetter(1))
        self._lock = threading.Lock()

    def get(self, key: Hashable) -> T | None:
        with self._lock:
            return self._items[key][0] if key in self._items else None

    def put(self, key: Hashable, value: T, size: int = 1) -> None:
        with self._lock:
            if size <= self._items.maxsize:
                self._items[key] = value, size
            else:
                self._items.pop(key, None)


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
