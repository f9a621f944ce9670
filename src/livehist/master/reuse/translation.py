"""Builds a query's first total from earlier ones. This runs wherever the `ResultStore` has those."""

from typing import NamedTuple

from pyroaring import BitMap

from livehist.master.reuse.matching import ChunkMap
from livehist.model.client_messages import OutputSelection
from livehist.model.derived import PartsByTarget
from livehist.model.view import MIXED_PATHS_KEY, UNMEASURED_PATHS_KEY, UNSHIPPED_PATHS_KEY, YIELDS_KEY
from livehist.outputs.dataset_totals import index_totals, wrap_total
from livehist.outputs.nodes.mapping import AnyNode
from livehist.outputs.nodes.ranks import map_ranks
from livehist.outputs.partial import Partial
from livehist.outputs.tree import Outputs

# A page needs the yields to recognize processes, also if it does not scale them.
_PATH_SELECTIONS = [OutputSelection((MIXED_PATHS_KEY,)), OutputSelection((YIELDS_KEY,))]


class Extract(NamedTuple):
    """The `chunks` of an earlier total, which has their sum under `key` if it `is_keyed`.

    Without a `key`, they are a whole total that would have several.
    """

    source_index: int
    key: str | None
    is_keyed: bool
    chunks: BitMap
    chunk_map: ChunkMap | None


def _translate_outputs(outputs: Outputs, chunk_map: ChunkMap | None) -> Outputs:
    if outputs.root is None or chunk_map is None or not chunk_map.ranks.offsets.any():
        return outputs
    return Outputs(map_ranks(outputs.root, chunk_map.ranks))


def find_unshipped_path(total: Partial) -> str | None:
    """Return a file outside the key that the analysis has opened."""
    moments = total.moments.select([OutputSelection((UNSHIPPED_PATHS_KEY,))]).to_user()
    return min(moments.get(UNSHIPPED_PATHS_KEY, ()), default=None)


def translate_totals(
    sources: list[Partial],
    extracts: list[Extract],
    derived: PartsByTarget,
    has_dataset_totals: bool,
    keeps_moments: bool,
    is_unmeasured: bool,
) -> Partial:
    """`keeps_moments` requires a single source. With `is_unmeasured`, views of the result are not scaled."""
    total, totals_by_source = Partial(derived=derived), dict[int, dict[str, AnyNode]]()
    for source_index, key, is_keyed, chunks, chunk_map in extracts:
        source = sources[source_index]
        outputs = source.outputs
        if key is not None and is_keyed:
            if source_index not in totals_by_source:
                totals_by_source[source_index] = index_totals(outputs)
            outputs = Outputs(totals_by_source[source_index][key])
        outputs = _translate_outputs(outputs, chunk_map)
        if key is not None and has_dataset_totals and outputs.root is not None:
            outputs = wrap_total(key, outputs.root)
        new_indexes = dict(zip(chunks, chunk_map.map_indexes(chunks) if chunk_map else chunks, strict=True))
        splits = {new_indexes[index]: entries for index, entries in source.splits.items() if index in chunks}
        total.merge(Partial(BitMap(new_indexes.values()), outputs, splits))
    for source in sources:  # The ranks of moments only order their categories, which are matched by label.
        total.moments.merge(source.moments if keeps_moments else source.moments.select(_PATH_SELECTIONS))
    if is_unmeasured:
        total.moments.add_user({UNMEASURED_PATHS_KEY: {()}}, 0)
    return total
