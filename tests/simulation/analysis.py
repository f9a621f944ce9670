"""The outputs of a simulated analysis, which reveal any event that is lost, repeated or from another query."""

import math
import zlib

from livehist.errors import ProtocolError
from livehist.model.subchunks import RANKS_PER_CHUNK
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


def measure_payload(content):
    """Return the number of bytes that `content` counts as on a link or disk."""
    try:
        return get_nominal_size(decode_partial(content)) if content else 0
    except ProtocolError:
        return len(content)
