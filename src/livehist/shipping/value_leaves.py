"""Leaf-by-leaf comparison of values that differ in each import, like `{"start": time.time(), "count": 0}`."""

import itertools
import re
import time
from collections.abc import Collection, Iterator
from contextlib import suppress
from typing import Any

import numpy as np

from livehist.shipping.aliases import SCALAR_TYPES
from livehist.shipping.value_digests import MAX_DEPTH, compute_digest, list_definition_parts, list_parts

MAX_OBJECT_COUNT = 100_000
MAX_SPLIT_ARRAY_SIZE = 256
MAX_TIMESTAMP_AGE_SECONDS = 100 * 86_400


def _list_children(value: Any) -> Collection[Any]:
    if type(value) in (list, tuple):
        return list(value)
    if type(value) is np.ndarray and value.size <= MAX_SPLIT_ARRAY_SIZE:
        return [value.dtype.str, value.tolist()]
    if type(value) not in SCALAR_TYPES:
        with suppress(Exception):  # An extension type that cannot be pickled is a leaf.
            return list_parts(value)
    return ()


def _iter_objects(value: Any) -> Iterator[tuple[Any, int]]:
    """Yield each object in `value` with its child count, depth first."""
    children_by_id: dict[int, tuple[object, Collection[Any]]] = {}  # Holding each object keeps its ID unique.
    stack = [(list_definition_parts(value) or value, 0)]
    while stack:
        item, depth = stack.pop()
        if id(item) not in children_by_id:
            children_by_id[id(item)] = item, (children := _list_children(item) if depth < MAX_DEPTH else ())
            stack.extend((child, depth + 1) for child in children)
        yield item, len(children_by_id[id(item)][1])


def _hash_leaf(value: Any, directories: Collection[str]) -> bytes:
    """Ignore integer and formatted timestamps: two imports in the same second would not show that they vary."""
    is_recent_time = type(value) is int and 0 <= int(time.time()) + 1 - value < MAX_TIMESTAMP_AGE_SECONDS
    if is_recent_time or (type(value) is str and re.search(r"\d\d[-:/]\d\d|\d{6}", value)):
        return b"timestamp"
    return compute_digest(value, directories)


def list_leaf_digests(value: Any, directories: Collection[str], max_count: int = MAX_OBJECT_COUNT) -> list[bytes]:
    """Return a digest of each leaf and of each container's size, or nothing beyond `max_count` objects."""
    objects = list(itertools.islice(_iter_objects(value), max_count + 1))
    if len(objects) > max_count:
        return []
    return [b"%d" % child_count if child_count else _hash_leaf(item, directories) for item, child_count in objects]
