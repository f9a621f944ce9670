"""Spares a slow node from sending the same blocks to several workers. See journal/served-reads.md."""

import contextlib
import threading
from collections import defaultdict

from cachetools import LRUCache

from livehist.errors import LivehistError
from livehist.events.cache.column_cache import ColumnCache
from livehist.events.cache.transcoding import is_intact
from livehist.events.index.block_ranges import (
    BlockRange,
    RangeKey,
    check_request_size,
    list_byte_ranges,
    pack_buffers,
    unpack_buffers,
)
from livehist.model.catalog_messages import ReadCachedBlocks, Recipient
from livehist.model.codec import Buffer, encode
from livehist.model.files import FileRecord
from livehist.tasks import run_all
from livehist.transport.interface import Network

MAX_REMEMBERED_RANGE_COUNT = 16_384
CACHE_READ_TIMEOUT = 2.0


class RecipientTable:
    """The worker that last received each block range of one storage root. Thread-safe."""

    def __init__(self) -> None:
        self._addresses = LRUCache[tuple[bytes, RangeKey], str](MAX_REMEMBERED_RANGE_COUNT)
        self._lock = threading.Lock()

    def refer_ranges(
        self, file: FileRecord, block_ranges: list[BlockRange], recipient: Recipient
    ) -> dict[BlockRange, str]:
        """Return the worker for each of `block_ranges` that need not be sent, and record `recipient` for the others.

        Only blocks with checksums can be taken from another cache.
        """
        address_by_range, content_key = {}, file.content_key
        with self._lock:
            for block_range in (item for item in block_ranges if item.checksums and item.byte_count):
                address = self._addresses.get(key := (content_key, block_range.key))
                if recipient.accepts_referrals and address and address != recipient.address:
                    address_by_range[block_range] = address
                elif recipient.address:
                    self._addresses[key] = recipient.address
        return address_by_range


def load_cached_blocks(cache: ColumnCache, file: FileRecord, block_ranges: list[BlockRange]) -> list[Buffer]:
    """Answer `ReadCachedBlocks`."""
    check_request_size(list_byte_ranges(block_ranges))
    return pack_buffers([(item.checksums and cache.load_range(file, item)) or b"" for item in block_ranges])


async def read_referred_blocks(
    network: Network, file: FileRecord, address_by_range: dict[BlockRange, str]
) -> dict[BlockRange, Buffer]:
    """Return the intact entries that those workers have. No failure of theirs is an error."""
    entry_by_range, ranges_by_address = dict[BlockRange, Buffer](), defaultdict(list)
    for block_range, address in address_by_range.items():
        ranges_by_address[address].append(block_range)

    async def read_cache(address: str, block_ranges: list[BlockRange]) -> None:
        with contextlib.suppress(LivehistError):
            response = await network.call(
                address, ReadCachedBlocks(file), [encode(block_ranges)], timeout=CACHE_READ_TIMEOUT
            )
            items = zip(block_ranges, unpack_buffers(response.payload), strict=True)
            entry_by_range.update(item for item in items if is_intact(*item))

    await run_all(read_cache(*item) for item in ranges_by_address.items())
    return entry_by_range
