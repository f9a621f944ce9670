"""The outputs of a simulated analysis, which reveal any event that is lost, repeated or from another query."""

import math
import zlib
from itertools import count, pairwise, takewhile

from livehist.errors import ProtocolError
from livehist.model.subchunks import RANKS_PER_CHUNK
from livehist.outputs.encoding.segment_groups import is_segment_group
from livehist.outputs.partial import Partial
from tests.simulation.divisions import get_chunk, get_defect


def _hash_entry(query_id, file_name, entry):
    return zlib.crc32(f"{query_id} {file_name} {entry}".encode()) ** 2


def compute_checksum(query_id, file_name, start, stop):
    """The checksums of adjacent ranges add up to that of their union, whatever the chunk boundaries."""
    return _hash_entry(query_id, file_name, stop) - _hash_entry(query_id, file_name, start)


def compute_weight(chunk):
    """Return a float from so wide a range that a rounded sum would depend on the merge order."""
    position = sum(divmod(chunk.rank, RANKS_PER_CHUNK))
    return math.sin(position + 1) * 10.0 ** (position * 7 % 24 - 12)


def analyze_chunk(query, chunk):
    """`chunk` may be a part. Only the first has the chunk's weight and size; the others name their first entry."""
    checksum = compute_checksum(query.id, chunk.file.name, chunk.start, chunk.stop)
    if chunk.start > get_chunk(query, chunk.index).start:
        return {"checksum": checksum, "splits": {(chunk.index, chunk.start)}}
    return {
        "checksum": checksum,
        "weight": [0] if get_defect(query, chunk.index) == "schema" else compute_weight(chunk),
        query.fixed_bytes: query.bytes_per_chunk,
    }


def get_nominal_size(partial):
    """Replaces `Partial.byte_count`: the integer key of the outputs is a fixed size, and its value a growing one."""
    return 64 + sum(key + value for key, value in partial.outputs.to_user().items() if isinstance(key, int))


def decode_partial(content):
    return Partial.decode(bytearray(content))


def decode_partials(contents):
    """Each of `contents` begins a partial, or continues that of its predecessor."""
    starts = [index for index, content in enumerate(contents) if not index or not is_segment_group(content)]
    return [decode_partial(b"".join(contents[start:stop])) for start, stop in pairwise([*starts, len(contents)])]


def find_logged_batch(blobs, name):
    """Return the batch of which `name` is a part, if `blobs` have all of it."""
    name = name.partition("+")[0]
    later_names = list(takewhile(blobs.__contains__, (f"{name}+{index}" for index in count(1))))
    if name not in blobs:
        return None
    batch = Partial.decode_first_part(bytearray(blobs[name]), 0)
    batch.add_parts([bytearray(blobs[later]) for later in later_names], is_last=False)
    return None if batch._segment_reader._missing else batch


def measure_payload(content):
    """Return the number of bytes that `content` counts as on a link or disk."""
    try:
        return get_nominal_size(decode_partial(content)) if content else 0
    except ProtocolError:
        return len(content)
