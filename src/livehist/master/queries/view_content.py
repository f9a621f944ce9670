"""Turns a query's total into what clients receive. These functions run wherever the `ResultStore` has the total."""

from typing import Any

from livehist.model.client_messages import OutputSelection
from livehist.model.codec import Buffer
from livehist.outputs.chunk_moments import select_moments
from livehist.outputs.partial import Partial

Selections = tuple[OutputSelection, ...] | None


def encode_view(total: Partial, selections: Selections) -> tuple[None, list[Buffer]]:
    outputs = total.outputs if selections is None else total.outputs.select(selections)
    moments = total.moments if selections is None else select_moments(total.moments, total.outputs, selections)
    return None, Partial(total.coverage, outputs.round(), total.splits, moments.round()).encode()


def describe_outputs(total: Partial) -> list[dict[str, Any]]:
    return total.outputs.describe()
