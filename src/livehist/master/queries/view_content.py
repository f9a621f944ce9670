"""Turns a query's total into what clients receive. These functions run wherever the `ResultStore` has the total."""

from typing import Any

from livehist.master.queries.view_differences import PieceIndex
from livehist.model.client_messages import OutputSelection
from livehist.model.codec import Buffer, count_bytes
from livehist.outputs.chunk_moments import select_moments
from livehist.outputs.partial import Partial
from livehist.transport.bulk import split_records

MIN_INDEXED_BYTES = 128 << 10

Selections = tuple[OutputSelection, ...] | None


def encode_view(total: Partial, selections: Selections) -> tuple[PieceIndex | None, list[Buffer]]:
    """Return the content, with an index if it is worth sending only in part."""
    outputs = total.outputs if selections is None else total.outputs.select(selections)
    moments = total.moments if selections is None else select_moments(total.moments, total.outputs, selections)
    sections = Partial(total.coverage, outputs.round(), total.splits, moments.round()).encode_sections()
    index = PieceIndex.from_buffers(sections) if count_bytes(sections) >= MIN_INDEXED_BYTES else None
    return index, split_records(sections)


def describe_outputs(total: Partial) -> list[dict[str, Any]]:
    return total.outputs.describe()
