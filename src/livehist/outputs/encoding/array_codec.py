"""The encoded form of exact arrays. See journal/output-encoding.md.

The functions take many arrays at once, and release the GIL once per step for all of them.
"""

from collections.abc import Sequence
from typing import Annotated, Any, NamedTuple

import numpy as np
import zstandard
from msgspec import Meta, Struct

from livehist.errors import ProtocolError
from livehist.model.codec import Buffer
from livehist.outputs.arrays.exact import MIN_PACKED_LENGTH, ExactArray, drop_zero_terms, iter_pairs, widen_term
from livehist.outputs.kernels.calls import (
    Bytes,
    Floats,
    compute_max_packed_size,
    measure_packed_sizes,
    pack_pairs,
    unpack_pairs,
)
from livehist.outputs.limits import MAX_DECODED_BYTES
from livehist.outputs.nodes.base import check_format

_MAX_TERM_COUNT = 256

Size = Annotated[int, Meta(ge=0, le=MAX_DECODED_BYTES)]


class ArrayRecord(Struct, array_like=True):
    """`packed_sizes` has the sizes of the tags and the data of each pair of terms; if it is empty, each term is dense.

    With `has_narrow_term`, the second of two dense terms is float32. Carries are the last section.
    """

    length: Size
    term_count: Annotated[int, Meta(ge=0, le=_MAX_TERM_COUNT)]
    has_carries: bool
    packed_sizes: list[tuple[Size, Size]]
    has_narrow_term: bool = False

    @property
    def decoded_size(self) -> int:
        return 8 * self.length * (self.term_count + self.has_carries)

    def list_dense_dtypes(self) -> list[type]:
        carries: list[type] = [np.int64] * self.has_carries
        if self.has_narrow_term:
            check_format(self.term_count == 2 and not self.packed_sizes, "term count")
            return [np.float64, np.float32, *carries]
        return carries if self.packed_sizes else [*[np.float64] * self.term_count, *carries]

    def list_section_sizes(self) -> list[int]:
        sizes = [size for pair in self.packed_sizes for size in pair]
        if sizes:
            check_format(len(self.packed_sizes) == (self.term_count + 1) // 2, "term count")
            check_format(self.length > 0 and max(sizes) <= compute_max_packed_size(self.length), "packed size")
        return sizes + [np.dtype(dtype).itemsize * self.length for dtype in self.list_dense_dtypes()]


class EncodedArray(NamedTuple):
    record: ArrayRecord
    sections: list[Buffer]


def encode_arrays(arrays: Sequence[ExactArray], dense: bool) -> list[EncodedArray]:
    """Pack the terms of each array, unless it is short or `dense` is set. Dense sections are views of the terms."""
    arrays, encoded_arrays = [array.to_dense() for array in arrays], []
    pairs: list[tuple[Floats, Floats]] = []
    pair_owners: list[EncodedArray] = []
    for array in arrays:
        terms = drop_zero_terms(array.terms)
        encoded = EncodedArray(ArrayRecord(array.length, len(terms), array.carries is not None, []), [])
        encoded_arrays.append(encoded)
        if dense or array.length < MIN_PACKED_LENGTH:
            encoded.record.has_narrow_term = len(terms) == 2 and terms[1].itemsize == 4
            encoded.sections.extend([term.data.cast("B") for term in terms])
        else:
            pairs += iter_pairs(terms)
            pair_owners += [encoded] * (len(pairs) - len(pair_owners))
    if pairs:
        destination = np.empty(sum(compute_max_packed_size(len(high)) for high, _ in pairs), np.uint8)
        tags, data = zip(*pack_pairs(pairs, destination), strict=True)
        for encoded, frame, packed in zip(pair_owners, _compress_tags(tags), data, strict=True):
            encoded.sections.extend([frame, packed.data])
            encoded.record.packed_sizes.append((len(frame), len(packed)))
    for array, encoded in zip(arrays, encoded_arrays, strict=True):
        if array.carries is not None:
            encoded.sections.append(array.carries.tobytes())
    return encoded_arrays


def decode_arrays(encoded_arrays: Sequence[EncodedArray]) -> list[ExactArray]:
    """A long dense term shares the memory of its section, if that is writable and aligned."""
    packed_pairs = _list_packed_pairs(encoded_arrays)
    terms_by_pair = iter(unpack_pairs(packed_pairs) if packed_pairs else ())
    arrays = []
    for record, sections in encoded_arrays:
        terms = [term for _ in record.packed_sizes for term in next(terms_by_pair)]
        terms += map(_read_dense_section, sections[2 * len(record.packed_sizes) :], record.list_dense_dtypes())
        carries: Any = terms.pop() if record.has_carries else None
        arrays.append(ExactArray(record.length, list(map(widen_term, terms)) if len(terms) > 2 else terms, carries))
    return arrays


def validate_arrays(encoded_arrays: Sequence[EncodedArray]) -> None:
    """Raise `ProtocolError` if `decode_arrays` would fail, at a fifth of its cost."""
    if pairs := _list_packed_pairs(encoded_arrays):
        sizes = measure_packed_sizes([tags for tags, _, _ in pairs])
        check_format(sizes == [len(data) for _, data, _ in pairs], "tags of a packed array")


def _list_packed_pairs(encoded_arrays: Sequence[EncodedArray]) -> list[tuple[Bytes, Bytes, int]]:
    """Return the tags, the data and the term count of each packed pair."""
    pairs = [(array, start) for array in encoded_arrays for start in range(0, 2 * len(array.record.packed_sizes), 2)]
    if not pairs:
        return []
    frames = [array.sections[start] for array, start in pairs]
    tags_by_pair = _decompress_tags(frames, [array.record.length for array, _ in pairs])
    return [
        (tags, np.frombuffer(array.sections[start + 1], np.uint8), min(2, array.record.term_count - start))
        for tags, (array, start) in zip(tags_by_pair, pairs, strict=True)
    ]


def _read_dense_section(section: Buffer, dtype: type) -> Any:
    values: Any = np.frombuffer(section, dtype)
    # A short array is copied, so that it does not keep a large payload alive.
    is_shared = len(values) >= MIN_PACKED_LENGTH and values.flags.writeable and values.flags.aligned
    return values if is_shared else values.copy()


def _compress_tags(tags: Sequence[Bytes]) -> list[bytes]:
    frames = zstandard.ZstdCompressor(level=1).multi_compress_to_buffer([array.data for array in tags])
    return [frames[index].tobytes() for index in range(len(tags))]


def _decompress_tags(frames: Sequence[Buffer], sizes: Sequence[int]) -> list[Bytes]:
    """Decompress exactly `sizes` bytes, whatever sizes `frames` declare."""
    try:
        tags = zstandard.ZstdDecompressor().multi_decompress_to_buffer([*frames], np.array(sizes, np.uint64).tobytes())
    except zstandard.ZstdError as error:
        raise ProtocolError(f"malformed partial: {error}") from error
    return [np.frombuffer(tags[index].tobytes(), np.uint8) for index in range(len(frames))]
