"""NanoEvents has the values of a friend's rows, whatever their format and list sizes."""

import awkward as ak
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import uproot
from coffea.nanoevents import BaseSchema, NanoAODSchema
from coffea.nanoevents.schemas.base import zip_forms

import livehist
from livehist.coffea import ProcessorAnalysis

pytestmark = pytest.mark.filterwarnings("ignore:::coffea")

JET_PT = [[10.0, 11.0], [20.0], [30.0]]


class CounterlessSchema(BaseSchema):
    def __init__(self, base_form):
        super().__init__(base_form)
        forms = dict(zip(self._form["fields"], self._form["contents"], strict=True))
        jets = zip_forms({"pt": forms["Jet_pt"], "score": forms["Jet_score"]}, "Jet")
        self._form["fields"], self._form["contents"] = ["Jet"], [jets]


def write_tree(path, columns):
    with uproot.recreate(path) as file:
        file.mktree("Events", {name: column.type.content for name, column in columns.items()}).extend(columns)


def run_processor(tmp_path, function, schema, friend_name):
    columns = {name: ak.Array([1, 2, 3]) for name in ("run", "luminosityBlock", "event")}
    columns["Jet"] = ak.zip(dict.fromkeys(("pt", "eta", "phi", "mass"), ak.Array(JET_PT)))
    write_tree(tmp_path / "events.root", columns)
    friends = {"scores": tmp_path / friend_name}
    return livehist.run_local(ProcessorAnalysis(function, schema), tmp_path / "events.root", friends=friends).outputs


def test_parquet_friend_of_a_root_file_keeps_strings_and_nullable_columns(tmp_path):
    columns = {"score": [0.1, 0.2, 0.3], "region": ["signal", "control", "validation"]}
    schema = pa.schema([("score", pa.float64()), pa.field("region", pa.string(), nullable=False)])
    pq.write_table(pa.table(columns, schema), tmp_path / "scores.parquet")

    def read_columns(events):
        return {name: events[name].tolist() for name in ("score", "region")}

    assert run_processor(tmp_path, read_columns, BaseSchema, "scores.parquet") == columns


@pytest.mark.parametrize("schema", [NanoAODSchema, CounterlessSchema])
@pytest.mark.parametrize("name", ["scores.root", "scores.parquet"])
def test_list_of_a_friend_needs_the_sizes_of_its_collection(tmp_path, schema, name):
    def read_field(scores, field):
        if name.endswith(".root"):
            write_tree(tmp_path / name, {"Jet": ak.zip({"score": scores})})
        else:
            pq.write_table(pa.table({"Jet_score": scores}), tmp_path / name)
        return run_processor(tmp_path, lambda events: events.Jet[field].tolist(), schema, name)

    assert read_field([[1.0, 2.0], [3.0], [4.0]], "score") == [[1.0, 2.0], [3.0], [4.0]]
    assert read_field([[1.0], [2.0, 3.0], [4.0]], "pt") == JET_PT
    with pytest.raises(livehist.LivehistError, match=r"'Jet_score' in one collection with .* list sizes differ"):
        read_field([[1.0], [2.0, 3.0], [4.0]], "score")
