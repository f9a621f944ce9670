"""The size-limited memory cache of indexes, schemas and block ranges."""

import threading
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
