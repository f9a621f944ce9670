"""NanoEvents have the titles of branches and trees as `__doc__`, as in coffea."""

import contextlib

import pytest
from coffea.nanoevents import BaseSchema, NanoAODSchema, NanoEventsFactory
from msgspec.structs import replace

import livehist
from livehist.coffea import ProcessorAnalysis
from livehist.events.index.file_index import FileIndex, IndexBuilder
from livehist.events.index.store import decode_record, encode_record
from livehist.events.reader import EventReader
from livehist.events.sources import open_source
from tests.event_files import RecordingSource, build_columns, register_file, write_ttree
from tests.public_samples import RNTUPLE_NAME, TREE_BY_FILE

pytestmark = pytest.mark.filterwarnings("ignore:::coffea")


def list_titles(events):
    names = [name for name in events.fields[:300] if not name.startswith("_")]
    return [events.__doc__, *(events[name].layout.purelist_parameter("__doc__") for name in names)]


@pytest.mark.parametrize(
    ("file_name", "schema"),
    [
        ("nano_dy.root", NanoAODSchema),
        ("nano_dy.root", BaseSchema),
        ("nano_dy.parquet", BaseSchema),
        ("uproot-HZZ-lz4.root", BaseSchema),
        (RNTUPLE_NAME, BaseSchema),
    ],
)
def test_titles_equal_those_of_coffea(public_files, file_name, schema):
    path, tree = str(public_files / file_name), TREE_BY_FILE[file_name]
    if file_name.endswith(".parquet"):
        factory = NanoEventsFactory.from_parquet(path, schemaclass=schema)
    else:
        factory = NanoEventsFactory.from_root({path: tree}, schemaclass=schema)
    result = livehist.run_local(ProcessorAnalysis(list_titles, schema), {"sample": {"files": {path: tree}}})
    assert result.outputs == list_titles(factory.events())


@pytest.mark.parametrize(("requires_titles", "expected"), [(False, False), (True, True)])
def test_stored_index_without_titles_gets_them_only_on_request(tmp_path, requires_titles, expected):
    record = register_file(path := write_ttree(tmp_path / "sample.root", build_columns()))
    with contextlib.closing(open_source(str(path), record, None)) as file_source:
        index, builder = decode_record(file_source.read_index(), FileIndex), IndexBuilder()
        builder.branches = [replace(branch, title="") for branch in index.get_schema().branches]
        untitled = builder.build_index(b"", "")
        index = replace(
            index, title=None, schema_key=untitled.schema_key, compressed_branches=untitled.compressed_branches
        )
        source = RecordingSource(file_source)
        source.read_index = lambda: encode_record(index)
        columns = EventReader(requires_titles).open_chunk(source, record, 0, 10)
        assert {bool(branch.title) for branch in columns.schema.branches} == {expected}
