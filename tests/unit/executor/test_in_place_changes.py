"""An analysis that modifies a column in place gets the values that it gets from an eager awkward array."""

import awkward as ak
import numpy as np
import pytest
import uproot

from livehist.events.lazy_events import build_events
from tests.event_files import open_chunk, register_file
from tests.unit.execution_fixtures import create_project  # noqa: F401

SCALING = """
def sum_scaled(events, scale):
    values = events.x.to_numpy()
    values *= scale
    return int(values.sum())
"""
REPEATED_ANALYSES = {
    "memo cache": "scales = {2017: 3}\ndef process(events): return sum_scaled(events, scales.setdefault(2018, 2))",
    "setting": """
class Processor:
    def __init__(self): self.scale = 1
    def __call__(self, events):
        self.scale = 2
        return sum_scaled(events, self.scale)
process = Processor()
""",
}


@pytest.mark.parametrize("case", REPEATED_ANALYSES)
def test_repeated_call_gets_unmodified_columns(project, case):
    assert project.compute_outputs(project.load_cell(SCALING + REPEATED_ANALYSES[case])) == 2 * sum(range(30))


def test_weight_variation_of_selected_events_is_divided_once(project):
    pytest.importorskip("coffea")
    project.write_events("events.root", np.full(30, 4.0))
    analysis = project.load_cell("""
        from coffea.analysis_tools import Weights
        def process(events):
            selected = events[events.x > 0]
            for _ in range(2):
                weights = Weights(len(selected))
                weights.add("scale", selected.x / 2, selected.x)
            return float(weights.weight("scaleUp").sum())
    """)
    assert project.compute_outputs(analysis) == 4 * 30


def assign_field(events):
    events["new"] = events.x * 1
    return events


MASK = np.arange(12) % 3 > 0
SELECTIONS = {
    "none": lambda events: events,
    "mask": lambda events: events[MASK],
    "complete mask": lambda events: events[MASK | True],
    "awkward mask": lambda events: events[events.x > 2],
    "indexes": lambda events: events[[3, 1, 1]],
    "range": lambda events: events[2:9],
    "step": lambda events: events[::2],
    "mask of a mask": lambda events: events[MASK][[0, 2]],
    "range of a mask": lambda events: events[MASK][1:],
    "fields of a mask": lambda events: events[MASK][["x", "grid", "items"]],
    "mask of fields": lambda events: events[["x", "grid", "items"]][MASK],
    "assignment to a mask": lambda events: assign_field(events[MASK]),
    "mask of an assignment": lambda events: assign_field(events)[MASK],
    "with_field of a mask": lambda events: ak.with_field(events[MASK], 1, "new"),
    "without_field of a mask": lambda events: ak.without_field(assign_field(events)[MASK], "new"),
    "packed mask": lambda events: ak.to_packed(events[MASK]),
}
CONVERSIONS = {
    "number": lambda events: events.x.to_numpy(),
    "asarray": lambda events: np.asarray(events["x"]),
    "regular": lambda events: events.grid.to_numpy(),
    "list": lambda events: ak.flatten(events["items"]).to_numpy(),
}


@pytest.mark.parametrize("conversion", CONVERSIONS)
@pytest.mark.parametrize("selection", SELECTIONS)
def test_selection_copies_where_awkward_copies(tmp_path, selection, conversion):
    numbers = np.arange(12.0)
    columns = {"x": numbers, "grid": np.outer(numbers, [1, 2]), "items": ak.unflatten(numbers, np.arange(12) % 3)}
    with uproot.recreate(path := tmp_path / "events.root") as file:
        file.mktree("Events", {name: ak.type(array).content for name, array in columns.items()}).extend(columns)

    def modify_columns(events):
        selected = SELECTIONS[selection](events)
        CONVERSIONS[conversion](selected)[...] *= 2
        return [array[list(columns)].tolist() for array in (selected, events)]

    with open_chunk(path, register_file(path)) as chunk:
        eager_events = ak.Array({name: ak.copy(chunk.read_column(name)) for name in columns})
        assert modify_columns(build_events(chunk, {})) == modify_columns(eager_events)
