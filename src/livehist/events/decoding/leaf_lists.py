"""Decoding of branches with several leaves, such as "n/I:x[n]/F"."""

from collections.abc import Callable, Sequence

import awkward as ak
import numpy as np

from livehist.events.decoding.basket_keys import SerializedEntries
from livehist.events.decoding.baskets import compute_item_size, compute_offsets
from livehist.events.decoding.conversions import decode_numbers
from livehist.events.index.schema import Leaf


def decode_leaf_list(
    leaves: Sequence[Leaf], parts: Sequence[SerializedEntries], read_layout: Callable[[str], ak.contents.Content]
) -> ak.contents.Content:
    """Return one record per entry. `read_layout` provides the counters that are not among `leaves`."""
    data = np.concatenate([part.data for part in parts])
    entry_offsets = compute_offsets(np.concatenate([part.compute_entry_sizes() for part in parts]))
    positions, ends = entry_offsets[:-1], entry_offsets[1:]
    contents: dict[str, ak.contents.Content] = {}
    for leaf in leaves:
        counts = np.ones(len(positions), np.uint32)
        if leaf.counter_leaf is not None:
            counter = contents[leaf.counter_leaf] if leaf.counter is None else read_layout(leaf.counter)
            counts = (counter[leaf.counter_leaf] if counter.is_record else counter).data
        item_size, offsets = compute_item_size(leaf.dtype, leaf.item_shape), compute_offsets(counts)
        sizes = np.diff(offsets) * item_size
        if (positions + sizes > ends).any():
            raise ValueError(f"the leaf {leaf.name!r} extends past the end of its entry")
        byte_indexes = np.repeat(positions - offsets[:-1] * item_size, sizes) + np.arange(offsets[-1] * item_size)
        values = decode_numbers(data[byte_indexes], leaf.dtype, leaf.conversion).reshape(-1, *leaf.item_shape)
        content = ak.contents.NumpyArray(values).to_RegularArray()
        if leaf.counter_leaf is not None:
            content = ak.contents.ListOffsetArray(ak.index.Index64(offsets), content)
        contents.setdefault(leaf.name, content)  # ROOT finds the first leaf of a name.
        positions = positions + sizes
    if (positions != ends).any():
        raise ValueError("an entry is larger than its leaves")
    return ak.contents.RecordArray(list(contents.values()), list(contents))
