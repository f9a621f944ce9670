"""Limits the bytes of the listings that the leader sends, whatever metadata their items have."""

from collections.abc import Iterable
from typing import TypeVar

from msgspec.structs import replace

from livehist.model.client_messages import Datasets, ListDatasets, Queries
from livehist.model.codec import encode

T = TypeVar("T")

PAGE_BYTES = 4 << 20


def take_page(items: Iterable[T]) -> list[T]:
    """Return the first `items`, up to the one that reaches `PAGE_BYTES`."""
    page, byte_count = [], 0
    for item in items:
        page.append(item)
        if (byte_count := byte_count + len(encode(item))) >= PAGE_BYTES:
            break
    return page


def page_datasets(listing: Datasets, request: ListDatasets) -> Datasets:
    """`listing` is sorted by name."""
    infos = [info for info in listing.datasets if info.name > request.after_name]
    page = take_page(infos if request.has_metadata else (replace(info, metadata={}, origin=None) for info in infos))
    return Datasets(page, has_more=len(page) < len(infos))


def page_queries(listing: Queries) -> Queries:
    page = take_page(listing.queries)
    return replace(listing, queries=page, has_more=len(page) < len(listing.queries))
