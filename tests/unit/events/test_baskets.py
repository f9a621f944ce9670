"""Lists in baskets that uproot cannot write."""

import struct

import pytest

from livehist.events.decoding.basket_keys import encode_basket
from livehist.events.decoding.baskets import decode_lists, open_baskets
from livehist.events.decoding.stored_blocks import StoredBlocks
from livehist.events.index.block_ranges import BlockRange
from livehist.events.index.schema import Stream


def encode_vector(values, byte_count_error=0):
    byte_count = 0x40000000 + 6 + 4 * len(values) + byte_count_error
    return struct.pack(f">IHI{len(values)}i", byte_count, 9, len(values), *values)


def decode_vectors(*entries):
    basket = encode_basket(b"".join(entries), len(entries), None)
    block_range = BlockRange(Stream(0, "int32"), 0, struct.pack("3q", 0, len(basket), len(entries)), b"")
    baskets = open_baskets(block_range, StoredBlocks.from_concatenation(block_range, basket))
    return decode_lists(baskets, "int32", (), 10)


def test_vectors_are_decoded_without_a_trailer():
    offsets, values = decode_vectors(encode_vector([]), encode_vector(range(20)), encode_vector([-1]))
    assert (offsets.tolist(), values.tolist()) == ([0, 0, 20, 21], [*range(20), -1])


@pytest.mark.parametrize("byte_count_error", [-0x40000000, -100, -4, 1, 4, 1 << 20, 0x80000000])
@pytest.mark.parametrize("following_entries", [[], [encode_vector([3])]])
def test_invalid_byte_count_is_an_error(byte_count_error, following_entries):
    with pytest.raises(ValueError, match="entry sizes"):
        decode_vectors(encode_vector([1, 2], byte_count_error), *following_entries)
