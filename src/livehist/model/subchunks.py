"""The indexes of subchunks: the halves of a plan's chunk, their halves, and so on. See journal/call-sizes.md.

The high bits of an index number a node of that binary tree. The plan's chunk is node 0, and node n has the halves
2n + 1 and 2n + 2. One node of all chunks thus forms a dense bitmap. A chunk that is divided is replaced by subchunks,
which are scheduled and saved like any other chunk.
"""

import array
from typing import Annotated, Any, NamedTuple

import numpy as np
from msgspec import Meta, Struct
from numpy.typing import NDArray
from pyroaring import BitMap

NODE_SHIFT = 23
FIRST_SUBCHUNK_INDEX = 1 << NODE_SHIFT
PLAN_INDEX_MASK = FIRST_SUBCHUNK_INDEX - 1  # Selects the index of the plan's chunk from that of its subchunk.
MAX_DEPTH = 8
RANKS_PER_CHUNK = 1 << MAX_DEPTH
INDEX_LIMIT = (2 * RANKS_PER_CHUNK - 1) << NODE_SHIFT
_SHARE_BY_NODE = np.repeat(0.5 ** np.arange(MAX_DEPTH + 1), 1 << np.arange(MAX_DEPTH + 1)).astype(np.float32)


class ChunkDivision(Struct, frozen=True, array_like=True):
    """The chunk `index` has not been processed, and is to be replaced by its subchunks at `depth`."""

    index: int
    depth: int
    predicted_seconds: Annotated[float, Meta(ge=0, le=1e9)] = 0.0  # For the whole chunk, if it was timed.


class Division(NamedTuple):
    """The chunks `divided` are replaced by `subchunks`, which have the same events."""

    divided: BitMap
    subchunks: BitMap

    def replace_chunks(self, chunks: BitMap) -> None:
        """Replace the divided ones among `chunks` by their subchunks, in place."""
        if divided := chunks & self.divided:
            chunks -= divided
            chunks |= self.subchunks if divided == self.divided else select_descendants(self.subchunks, divided)


def get_depth(index: int) -> int:
    """Return how many times the plan's chunk is halved to give the chunk `index`."""
    return ((index >> NODE_SHIFT) + 1).bit_length() - 1


def get_parent(index: Any) -> Any:
    """`index` is that of a subchunk, or an array of them."""
    return ((index >> NODE_SHIFT) - 1) >> 1 << NODE_SHIFT | index & PLAN_INDEX_MASK


def get_shares(indexes: NDArray[np.uint32]) -> NDArray[np.float32]:
    """Return 2**-depth for each of `indexes`, which is about its share of the events of the plan's chunk."""
    return _SHARE_BY_NODE.take(indexes >> NODE_SHIFT)


def list_halves(index: Any) -> tuple[Any, Any]:
    """`index` may be an array."""
    first_index = index + (index >> NODE_SHIFT << NODE_SHIFT) + FIRST_SUBCHUNK_INDEX
    return first_index, first_index + FIRST_SUBCHUNK_INDEX


def to_array(chunks: BitMap) -> NDArray[np.uint32]:
    return np.asarray(chunks.to_array())


def to_bitmap(indexes: NDArray[Any]) -> BitMap:
    return BitMap(array.array("I", indexes.astype(np.uint32).tobytes()))


def _halve_chunks(chunks: BitMap) -> BitMap:
    return to_bitmap(np.concatenate(list_halves(to_array(chunks))))


def merge_halves(chunks: BitMap) -> BitMap:
    """Return the fewest chunks that have the events of `chunks`."""
    while subchunks := select_subchunks(chunks):
        parents, counts = np.unique(get_parent(to_array(subchunks)), return_counts=True)
        if not (complete := to_bitmap(parents[counts == 2])):
            break
        chunks = (chunks - _halve_chunks(complete)) | complete
    return chunks


def select_subchunks(chunks: BitMap) -> BitMap:
    return chunks[chunks.rank(PLAN_INDEX_MASK) :] if chunks and chunks.max() > PLAN_INDEX_MASK else BitMap()


def select_descendants(chunks: BitMap, ancestors: BitMap) -> BitMap:
    """Return those of `chunks` that are in `ancestors`, or are subchunks of one of them."""
    selected, indexes = chunks & ancestors, to_array(select_subchunks(chunks))
    parents = indexes
    while len(indexes):
        parents = get_parent(parents)
        selected |= to_bitmap(indexes[np.isin(parents, to_array(ancestors))])
        indexes, parents = indexes[parents > PLAN_INDEX_MASK], parents[parents > PLAN_INDEX_MASK]
    return selected


def _list_ancestors(chunks: BitMap) -> BitMap:
    ancestors = BitMap()
    while chunks := to_bitmap(get_parent(to_array(select_subchunks(chunks)))):
        ancestors |= chunks
    return ancestors


def list_second_halves(chunks: BitMap) -> BitMap:
    """Return the subchunks that begin at each boundary at which a chunk was halved to give `chunks`."""
    return to_bitmap(list_halves(to_array(_list_ancestors(chunks)))[1])


def find_division(chunks: BitMap, subchunks: BitMap) -> Division:
    """Return the fewest halvings of `chunks` that give those of `subchunks` which lie inside them."""
    ancestors = _list_ancestors(subchunks)
    division = Division(level := chunks & ancestors, BitMap())
    while level:
        halves = _halve_chunks(level)
        level = halves & ancestors
        division.subchunks.update(halves - level)
    return division
