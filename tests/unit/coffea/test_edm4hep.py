"""EDM4hep's schema needs C++ type names and podio's metadata, which the basket index lacks."""

from pathlib import Path

import pytest
from coffea.nanoevents import EDM4HEPSchema, NanoEventsFactory
from coffea.nanoevents.schemas import edm4hep

import livehist
from livehist.coffea import ProcessorAnalysis

PATH = Path(__file__).parents[2] / "coffea_files" / "edm4hep.root"


def describe_events(events):
    described = {
        f"{name}.{field}": [repr(row) for row in events[name][field].to_list()]
        for name in events.fields
        for field in events[name].fields
    }
    parents = events.MCParticleCollection.Map_Relation("parents", "MCParticleCollection")
    classes = {(name, events[name].layout.purelist_parameter("__record__")) for name in events.fields}
    return described | {"parents": parents.PDG.to_list(), "classes": classes}


@pytest.mark.filterwarnings("ignore:::coffea")
@pytest.mark.skipif(not hasattr(edm4hep, "podio_collection_types"), reason="this coffea cannot read podio's links")
@pytest.mark.parametrize("options", [{}, {"filter_name": "/^(?!.*(PARAMETERS|_.*Map))/"}])
def test_fields_and_relations_equal_those_of_coffea(options):
    schema = EDM4HEPSchema.version("00.99.02")
    expected = {}
    for start, stop in ((0, 1), (1, 3)):  # Global indexes count from the start of a chunk.
        factory = NanoEventsFactory.from_root(
            {PATH: "events"}, schemaclass=schema, iteritems_options=options, entry_start=start, entry_stop=stop
        )
        expected[start] = describe_events(factory.events())
    analysis = ProcessorAnalysis(
        lambda events: {events.metadata["entrystart"]: describe_events(events)}, schema, iteritems_options=options
    )
    assert livehist.run_local(analysis, PATH, tree="events", chunk_size=2).outputs == expected
