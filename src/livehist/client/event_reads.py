"""The analysis behind `Client.read_events`."""

from typing import Any

import awkward as ak

from livehist.outputs.column import Column


def read_columns(names: list[str] | None, events: Any) -> Column:
    return Column(ak.Array({name: events[name] for name in names or events.fields}))
