"""The JSON messages between a page and its back end, over a WebSocket or a Jupyter comm.

The page sends commands. The back end publishes a message per topic, which replaces the topic's previous message.
Both ends come from the same installation, so the messages have no version.
"""

from collections.abc import Callable
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from livehist.errors import InvalidRequestError
from livehist.web.pdf_file import Scene

MAX_PLOT_COUNT = 2000  # That a page lists at once. Its search covers all.
MAX_DRAWN_BIN_COUNTS = (4000, 100_000)  # Of one series, and of a map.

Topic = Literal[
    "catalog",
    "view",
    "overlay",
    "queries",
    "diagnostics",
    "insights",
    "ranges",
    "download",
    "cluster",
    "error",
    "heartbeat",
]
Publish = Callable[[Topic, str], None]


class Category(Struct, frozen=True):
    """A bin of a category axis, by label: the indexes of a growing axis change between views."""

    category: str


AxisRole = Literal["x", "y", "series", "sum"] | int | Category
Range = tuple[float, float]


class SliceRequest(Struct, frozen=True):
    """What one card shows. `roles` has an item per axis; `dataset=None` selects every data set of the plot.

    Only a slice with more than `MAX_DRAWN_BIN_COUNTS` is cropped to its ranges.
    """

    plot_id: str
    roles: tuple[AxisRole, ...] = ()
    dataset: str | None = None
    x_range: Range | None = None
    y_range: Range | None = None


class Normalization(Struct, frozen=True):
    """What the user has entered. `source` names the sum of weights, among those of `Normalizer.describe_inputs`."""

    luminosity: float | None = None
    source: str | None = None
    cross_sections: dict[str, float] = {}


class Subscribe(Struct, tag="subscribe"):
    """Replace the requests of `viewer_id`. A widget that is displayed several times has several viewers.

    `requests` are those of the visible cards, and `changed_requests` those of all cards that the user has changed.
    The catalog lists the plots that match `search`, and `large_id`.
    """

    viewer_id: str
    requests: Annotated[list[SliceRequest], Meta(max_length=MAX_PLOT_COUNT)]
    changed_requests: Annotated[list[SliceRequest], Meta(max_length=MAX_PLOT_COUNT)] = []
    overlay_id: str | None = None
    search: str = ""
    large_id: str | None = None
    normalization: Normalization | None = None


class Search(Struct, tag="search"):
    """Filter the queries of the cluster page."""

    text: str


class ListMore(Struct, tag="list_more"):
    """Double the length of the page's list of queries."""


class Control(Struct, tag="control"):
    action: Literal["stop", "cancel", "stop_superseded"]


class GetRanges(Struct, tag="get_ranges"):
    viewer_id: str


class ExportPdf(Struct, tag="export_pdf"):
    viewer_id: str
    name: str
    scene: Scene


Command = Subscribe | Search | ListMore | Control | GetRanges | ExportPdf
_COMMAND_DECODER: msgspec.json.Decoder[Command] = msgspec.json.Decoder(Command)


def decode_command(text: str | bytes) -> Command:
    try:
        return _COMMAND_DECODER.decode(text)
    except msgspec.DecodeError as error:
        raise InvalidRequestError(f"invalid command: {error}") from error


def encode_message(message: object) -> str:
    return msgspec.json.encode(message).decode()
