"""The members of a TTree's record that uproot skips or misreads.

With `minimal_ttree_metadata=False`, uproot would also read `fUserInfo`, whose classes it may not support.
"""

import re
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
import uproot

from livehist.events.decoding.basket_keys import KEY_END, KEY_START, POSITION_DTYPE, encode_basket
from livehist.events.decoding.root_framing import BYTE_COUNT_FLAG, NEW_CLASS_TAG, WORD
from livehist.model.codec import Buffer

_ARRAY_HEADER_SIZE = 17  # An unnamed TObjArray, up to its length.
_BASKET_ROW_SIZE = 20  # An item of each of fBasketBytes, fBasketEntry and fBasketSeek.
_GENERATED_OFFSETS_FLAG = 80
_ENTRIES_RESHUFFLED = 1 << 19
# The byte count and version of each class down to TNamed; then TObject's version, fUniqueID and fBits.
_TREE_BITS = re.compile(rb"(?:[\x40-\x7f].{5})+\x00.{5}(.{4})", re.DOTALL)


class TreeRelations(NamedTuple):
    """`friends` has uproot's `TFriendElement` objects."""

    friends: list[Any]
    index_expressions: tuple[str, ...]


def is_reshuffled(record: Buffer) -> bool:
    """Return the bit `kEntriesReshuffled` from the start of a TTree's `record`."""
    match = _TREE_BITS.match(record)
    return bool(match and int.from_bytes(match[1]) & _ENTRIES_RESHUFFLED)


def _read_index_expressions(chunk: Any, cursor: Any) -> tuple[str, ...]:
    """Return `fMajorName` and `fMinorName` of the `TTreeIndex` whose pointer is at `cursor`."""
    cursor.skip(WORD.size)
    if cursor.field(chunk, WORD, {}) == NEW_CLASS_TAG:
        cursor.classname(chunk, {})
    uproot.deserialization.numbytes_version(chunk, cursor, {})
    cursor.skip_over(chunk, {})  # TVirtualIndex
    return cursor.string(chunk, {}), cursor.string(chunk, {})


def read_relations(tree: Any) -> TreeRelations:
    if tree.has_member("fIndex"):  # uproot has read this version whole. The oldest ones, Geant4's among them, end here.
        index, friends = (tree.member(name, none_if_missing=True) for name in ("fTreeIndex", "fFriends"))
        expressions: tuple[str, ...] = (
            () if index is None else (str(index.member("fMajorName")), str(index.member("fMinorName")))
        )
        return TreeRelations(list(friends or []), expressions)
    leaves, chunk = tree.member("fLeaves"), tree.chunk
    cursor = leaves.cursor.copy()
    cursor.skip(leaves.num_bytes)

    def skip_pointer() -> bool:
        word = cursor.field(chunk, WORD, {})
        cursor.skip(word ^ BYTE_COUNT_FLAG if word & BYTE_COUNT_FLAG else 0)
        return bool(word)

    skip_pointer()  # fAliases
    for item_size in (8, 4):  # fIndexValues, fIndex
        cursor.skip(item_size * cursor.field(chunk, WORD, {}))
    index_cursor = cursor.copy()
    expressions = _read_index_expressions(chunk, index_cursor) if skip_pointer() else ()
    friends = uproot.deserialization.read_object_any(chunk, cursor, {}, tree.file, tree.file, tree)
    return TreeRelations(list(friends or []), expressions)


def _find_baskets_cursor(branch: Any) -> Any:
    """Return a cursor at `fBaskets`, or None for a version of TBranch that uproot reads through its streamer."""
    if hasattr(branch, "_cursor_baskets"):
        return branch._cursor_baskets.copy()
    return _find_baskets_cursor(branch.bases[0]) if branch.bases else None


def read_basket_file_name(branch: Any) -> str:
    """Return the name that was passed to `TBranch::SetFile`, or "" if the baskets are in the tree's file."""
    if branch.has_member("fFileName"):
        return str(branch.member("fFileName"))
    cursor, chunk = _find_baskets_cursor(branch), branch.tree.chunk
    cursor.skip_over(chunk, {})
    cursor.skip(3 + _BASKET_ROW_SIZE * branch.member("fMaxBaskets"))  # Each array follows a one-byte marker.
    return str(cursor.string(chunk, {}))


def read_embedded_baskets(branch: Any, first_index: int) -> Iterator[tuple[bytes, int]]:
    """Yield the encoded content and the entry count of the baskets in `fBaskets[first_index:]`."""
    cursor, chunk = _find_baskets_cursor(branch), branch.tree.chunk
    if cursor is None:
        for basket in branch.embedded_baskets:
            yield encode_basket(basket.data.tobytes(), basket.num_entries, basket.byte_offsets), basket.num_entries
        return
    cursor.skip(_ARRAY_HEADER_SIZE)
    basket_count = cursor.field(chunk, WORD, {})
    cursor.skip(WORD.size)  # fLowerBound
    for index in range(basket_count):
        if not (byte_count := cursor.field(chunk, WORD, {})):
            continue
        record = cursor.bytes(chunk, byte_count ^ BYTE_COUNT_FLAG, {}).tobytes()
        is_new_class = WORD.unpack_from(record)[0] == NEW_CLASS_TAG
        record = record[WORD.size + is_new_class * len(b"TBasket\0") :]
        key_size = KEY_START.unpack_from(record)[2]
        entry_count, data_end = KEY_END.unpack_from(record, key_size - KEY_END.size)
        if index < first_index or not entry_count:
            continue
        flag, positions = record[key_size - 1], None
        if flag < _GENERATED_OFFSETS_FLAG and flag % 10 == 1:
            starts = np.frombuffer(record, POSITION_DTYPE, entry_count, key_size + WORD.size)
            positions = np.append(starts, data_end) - key_size
        yield encode_basket(record[len(record) - data_end + key_size :], entry_count, positions), entry_count
