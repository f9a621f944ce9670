"""Turns a query's total into what clients receive. These functions run wherever the `ResultStore` has the total."""

from typing import Any

from livehist.master.queries.view_differences import PieceIndex
from livehist.merging.handles import Encoding
from livehist.model.client_messages import OutputSelection
from livehist.model.codec import Buffer
from livehist.model.descriptions import pack_descriptions
from livehist.outputs.chunk_moments import select_moments
from livehist.outputs.partial import Partial
from livehist.transport.bulk import split_records

Selections = tuple[OutputSelection, ...] | None


def start_view(partials: list[Partial], selections: Selections, part_bytes: int) -> Encoding:
    (total,) = partials
    outputs = total.outputs if selections is None else total.outputs.select(selections)
    moments = total.moments if selections is None else select_moments(total.moments, total.outputs, selections)
    view = Partial(total.coverage, outputs.round(), total.splits, moments.round())
    return Encoding.from_partial(view, part_bytes, joins_body=False)


def encode_view_part(view: Encoding, index: int) -> tuple[PieceIndex, list[Buffer]]:
    sections = view.encoder.encode_part(index)
    return PieceIndex.from_buffers(sections), split_records(sections)


def describe_outputs(total: Partial) -> list[Any]:
    return pack_descriptions(total.outputs.describe())
