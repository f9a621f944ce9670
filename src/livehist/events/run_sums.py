"""Per-file sums, such as the generator weights in NanoAOD's `Runs` tree, divided exactly among a file's chunks."""

import math
from typing import Any

import awkward as ak
import cachetools
import numpy as np
import uproot
from numpy.typing import NDArray

from livehist.errors import InvalidRequestError
from livehist.events.cache.file_cache import get_file_key
from livehist.events.columns import ChunkColumns
from livehist.events.formats.parser import translate_errors
from livehist.events.lazy_events import get_chunk_columns

# The key in `attrs` through which an array that is not a chunk's `events`, such as NanoEvents, names its chunk.
COLUMNS_ATTRIBUTE = "@livehist_columns"

_MAX_CACHED_SUM_COUNT = 256


def _read_branches(columns: ChunkColumns, tree: str, names: tuple[str, ...]) -> list[ak.Array]:
    with columns.guard_read(), translate_errors(f"tree {tree!r} of {columns.file.name}"):
        file = columns.open_file()
        table = file.get(tree) if isinstance(file, uproot.ReadOnlyDirectory) else None
        if table is not None and all(name in table for name in names):
            return [table[name].array() for name in names]
    raise InvalidRequestError(f"{columns.file.name} has no tree {tree!r} with the branches {list(names)}")


@cachetools.cached(
    cachetools.LRUCache(_MAX_CACHED_SUM_COUNT), key=lambda columns, *names: (get_file_key(columns.file), names)
)
def _sum_product(columns: ChunkColumns, tree: str, *names: str) -> NDArray[Any]:
    """Return the product of the branches `names`, summed over all entries of `tree` in 64 bits."""
    branches = _read_branches(columns, tree, names)
    try:
        if [branch.ndim for branch in branches] == [2, 1]:  # A run without events has an empty list and no weight.
            contributes = (ak.num(branches[0]) > 0) | (branches[1] != 0)
            branches = [branch[contributes] for branch in branches]
        arrays = [ak.to_numpy(branch, allow_missing=False).T for branch in branches]
        factors = (array.astype(np.int64 if array.dtype.kind in "biu" else np.float64) for array in arrays)
        return np.asarray(np.sum(math.prod(factors), axis=-1)).T
    except (TypeError, ValueError):
        raise InvalidRequestError(
            f"branches {list(names)} of tree {tree!r} in {columns.file.name} must have numbers, or lists of one length"
        ) from None


def compute_share(total: float, start: int, stop: int, entry_count: int) -> float:
    """Return the part of `total` for entries [start, stop). Over any partition, the exact sum of parts is `total`."""
    if stop - start == entry_count or not math.isfinite(total):
        return total
    unit = 1 if isinstance(total, int) else math.ulp(total)
    unit_count = int(total // unit)
    return (unit_count * stop // entry_count - unit_count * start // entry_count) * unit


def sum_runs(events: Any, branch: str = "genEventSumw", *, weight: str | None = None, tree: str = "Runs") -> Any:
    """Return this chunk's share of the sum of `branch`, times the branch `weight`, over `tree` in the chunk's file.

    The share is the chunk's fraction of the file's events. As an output, it therefore counts each covered file once,
    and a partly covered file in proportion. A branch of lists gives a numpy array, or None, which merges with any
    output, if all of the file's lists are empty.
    """
    columns = get_chunk_columns(events) or getattr(events, "attrs", {}).get(COLUMNS_ATTRIBUTE)
    if columns is None:
        raise InvalidRequestError("sum_runs needs the events as the analysis received them; call it before changes")
    if columns.file.entries:
        raise InvalidRequestError("sum_runs is not valid with entries=; use the sum of the query that selected them")
    if columns.omits_empty_files:
        raise InvalidRequestError(
            "the data set has files without events, whose sums would be missing; submit with empty_files=True"
        )
    with columns.guard_read():
        shares = [_sum_share(member, tree, branch, *filter(None, [weight])) for member in columns.list_members()]
    shares = [share for share in shares if share is not None]
    return sum(shares[1:], shares[0]) if shares else None


def _sum_share(columns: ChunkColumns, tree: str, *names: str) -> Any:
    totals = _sum_product(columns, tree, *names)
    if not totals.size:
        return None
    entry_count = columns.file.entry_count
    extent = (
        (columns.start, columns.stop, entry_count) if entry_count else (0, *columns.empty_file_share.as_integer_ratio())
    )
    shares = [compute_share(total, *extent) for total in totals.ravel().tolist()]
    return np.array(shares, totals.dtype).reshape(totals.shape) if totals.ndim else shares[0]
