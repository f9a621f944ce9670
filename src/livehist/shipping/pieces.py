"""Divides large files and pickles into pieces, which an edit mostly leaves unchanged. See journal/code-pieces.md."""

import hashlib
import io
import itertools
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import xxhash

from livehist.model.codec import Buffer

PIECE_BYTES = 8 << 20
MIN_DIVIDED_PICKLE_BYTES = 512 << 10
MIN_PAYLOAD_BYTES = 128 << 10  # A pickler's writes of this size are the content of one string.
MIN_BUFFER_BYTES = 32 << 10  # Of an array that is pickled out of band.
MIN_UNSHARED_BYTES = 2 << 20  # Of an array that has pieces of its own.
_BUFFER_ALIGNMENT = 64
HASHING_THREAD_COUNT = 4

Segment = tuple[int, int, int]  # The index of a piece, and a range of its bytes.

_MAX_CACHED_DIGEST_COUNT = 10_000
_digest_by_checksum: dict[bytes, str] = {}  # SHA-256 takes five times as long as the checksum.


def compute_digests(pieces: Sequence[Buffer]) -> list[str]:
    def compute_digest(piece: Buffer) -> str:
        if len(piece) < MIN_UNSHARED_BYTES:
            return hashlib.sha256(piece).hexdigest()
        if (digest := _digest_by_checksum.get(checksum := xxhash.xxh3_128_digest(piece))) is None:
            digest = _digest_by_checksum[checksum] = hashlib.sha256(piece).hexdigest()
        return digest

    if len(_digest_by_checksum) > _MAX_CACHED_DIGEST_COUNT:
        _digest_by_checksum.clear()
    if sum(map(len, pieces)) <= PIECE_BYTES:
        return list(map(compute_digest, pieces))
    with ThreadPoolExecutor(HASHING_THREAD_COUNT) as pool:
        return list(pool.map(compute_digest, pieces))


def read_pieces(path: Path) -> list[bytes]:
    with path.open("rb") as file:
        return list(iter(lambda: file.read(PIECE_BYTES), b"")) or [b""]


def divide_pickle(content: bytes, payload_ranges: Iterable[tuple[int, int]]) -> tuple[list[bytes], list[Segment]]:
    """Return the pieces of `content`, and the segments of those that it consists of.

    The payloads get other pieces than the opcodes between them, which shift with every edit of the code.
    """
    bounds = [0, *itertools.chain.from_iterable(payload_ranges), len(content)]
    pieces, segments = list[list[memoryview]](), list[Segment]()
    indexes, sizes = [0, 0], [PIECE_BYTES, PIECE_BYTES]  # Of the last piece of opcodes, and of that of payloads.
    for kind, (start, stop) in zip(itertools.cycle((0, 1)), itertools.pairwise(bounds)):
        if kind and 2 * (stop - start) >= PIECE_BYTES:  # Its pieces then do not depend on the earlier payloads.
            sizes[kind] = PIECE_BYTES
        while start < stop:
            if sizes[kind] == PIECE_BYTES:
                indexes[kind], sizes[kind] = len(pieces), 0
                pieces.append([])
            size = min(stop - start, PIECE_BYTES - sizes[kind])
            pieces[indexes[kind]].append(memoryview(content)[start : start + size])
            segments.append((indexes[kind], sizes[kind], sizes[kind] + size))
            start, sizes[kind] = start + size, sizes[kind] + size
    return list(map(b"".join, pieces)), segments


def divide_buffers(buffers: Iterable[memoryview]) -> tuple[list[Buffer], list[tuple[int, int]]]:
    """Return pieces, and the range of each buffer in a mapping that has a piece every `PIECE_BYTES`.

    The pieces of a large buffer refer to its memory.
    """
    pieces, ranges = list[Buffer](), list[tuple[int, int]]()
    shared_index, shared_piece = -1, bytearray()
    for buffer in buffers:
        if len(buffer) >= MIN_UNSHARED_BYTES:
            start = len(pieces) * PIECE_BYTES
            pieces += (buffer[offset : offset + PIECE_BYTES] for offset in range(0, len(buffer), PIECE_BYTES))
        else:
            if shared_index < 0 or len(shared_piece) + len(buffer) > PIECE_BYTES:
                shared_index, shared_piece = len(pieces), bytearray()
                pieces.append(shared_piece)
            start = shared_index * PIECE_BYTES + len(shared_piece)
            shared_piece += buffer
            shared_piece += bytes(-len(buffer) % _BUFFER_ALIGNMENT)
        ranges.append((start, start + len(buffer)))
    return pieces, ranges


class _SegmentReader(io.RawIOBase):
    def __init__(self, ranges: Iterator[tuple[Path, int, int]]) -> None:
        self._ranges, self._range = ranges, next(ranges, None)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        if self._range is None:
            return 0
        path, start, stop = self._range
        with path.open("rb", buffering=0) as file:
            file.seek(start)
            size = file.readinto(memoryview(buffer)[: stop - start]) or 0
        self._range = (path, start + size, stop) if start + size < stop else next(self._ranges, None)
        return size


def open_segments(paths: Sequence[Path], segments: Iterable[Segment]) -> io.BufferedReader:
    """Return a stream of the pickle whose pieces are the files `paths`. It holds none of them in memory."""
    return io.BufferedReader(_SegmentReader((paths[index], start, stop) for index, start, stop in segments))
