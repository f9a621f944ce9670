"""The compiled loops against the decoders in Python, on intact and on damaged baskets."""

import contextlib

import numpy as np
import pytest
import uproot

from livehist.events.decoding.basket_keys import parse_baskets
from livehist.events.decoding.baskets import open_baskets
from livehist.events.decoding.compression import DECOMPRESSION_ERRORS, decompress_into
from livehist.events.decoding.stored_blocks import StoredBlocks
from livehist.events.files import scan_file
from livehist.model.catalog_messages import ScanDepth
from tests.event_files import build_columns, write_ttree

MAX_DATA_BYTES = 1 << 20


def decode_in_python(blocks):
    keys, payloads = parse_baskets(blocks.block_range, blocks.list_buffers())
    if sum(keys.data_sizes) > MAX_DATA_BYTES:
        raise ValueError("a damaged key is too large for this test")
    parts = [bytearray(size) for size in keys.data_sizes]
    for payload, size, part in zip(payloads, keys.uncompressed_sizes, parts, strict=True):
        decompress_into(payload, size, memoryview(part))
    return b"".join(parts)


@pytest.mark.parametrize("codec", [uproot.ZSTD(1), uproot.ZLIB(1), uproot.LZ4(1), uproot.LZMA(1), None], ids=str)
def test_compiled_loops_accept_only_what_python_decodes_to_the_same_bytes(tmp_path, codec):
    path = write_ttree(tmp_path / "a.root", build_columns(), codec)
    index = scan_file(str(path), "a.root", "Events", None, ScanDepth.CONTENT)[1].file_index
    (block_range,) = index.find_block_ranges(index.get_schema()["Muon_pt"].values, 0, 2500)
    block_range = type(block_range)(block_range.stream, block_range.start, block_range.rows, b"")
    stored = b"".join(path.read_bytes()[offset : offset + size] for offset, size in block_range.ranges)
    generator, accepted_count = np.random.default_rng(1), 0
    for position in [None, *range(120), *generator.integers(0, len(stored), 200)]:
        content, actual, expected = bytearray(stored), None, None
        if position is not None:
            content[position] ^= 1 << generator.integers(8)
        blocks = StoredBlocks.from_concatenation(block_range, content)
        with contextlib.suppress(*DECOMPRESSION_ERRORS):
            expected = decode_in_python(blocks)
        with contextlib.suppress(*DECOMPRESSION_ERRORS):
            actual = open_baskets(block_range, blocks).decompress_data().tobytes()
        assert actual == expected, position
        accepted_count += actual is not None
    assert 0 < accepted_count < 321
