"""`Runner` processes the events that coffea's would, under the same names, or raises."""

import dataclasses
import time

import awkward as ak
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import uproot
from coffea import processor
from coffea.nanoevents import BaseSchema

import livehist
import livehist.coffea
from livehist.errors import InvalidRequestError, QueryCancelledError
from tests.cluster.test_catalog import write_events
from tests.event_files import invert_byte
from tests.storage_servers import start_https_server

pytestmark = pytest.mark.filterwarnings("ignore:::coffea")


@pytest.fixture(scope="module")
def storage(tmp_path_factory):
    directory = tmp_path_factory.mktemp("storage")
    write_events(directory / "eos/cms/store/nano.root", range(700))
    write_events(directory / "fnal/ext/nano.root", range(1000))
    return directory


@pytest.fixture(scope="module")
def client(storage):
    sites = {"cern": storage / "eos/cms/store", "fnal": storage / "fnal"}
    with livehist.LocalCluster(sites, workers_per_site=1, slots_per_worker=1, wan_rtt_ms=0) as cluster:
        yield cluster.connect()


def create_runners(client, schema=BaseSchema, **options):
    executor = processor.IterativeExecutor(status=False)
    reference = processor.Runner(executor, schema=schema, metadata_cache={}, **options)
    return livehist.coffea.Runner(client, schema, **options), reference


def build_fileset(*paths, **keys):
    return {"dy": {"files": dict.fromkeys(map(str, paths), "Events"), **keys}}


def describe_chunk(events):
    keys = "filename", "treename", "entrystart", "entrystop"
    return {"chunks": {(*map(events.metadata.get, keys), int(ak.sum(events.x)))}}


def test_entries_apply_to_work_items_and_to_every_run(storage, client):
    entries = iter([livehist.EventRange("dy", "nano.root", 10, 30)])
    runner = livehist.coffea.Runner(client, BaseSchema, chunksize=350, entries=entries)
    fileset = build_fileset(storage / "eos/cms/store/nano.root")
    items = list(runner.preprocess(fileset))
    assert [runner(source, lambda events: len(events)) for source in (fileset, items)] == [20, 20]
    with pytest.raises(InvalidRequestError, match="entries cannot be combined with work items"):
        runner(items[:1], len)


def test_file_that_is_listed_twice_counts_once_with_a_warning(storage, client):
    fileset = {"dy": [str(storage / "eos/cms/store/nano.root")] * 2}
    with pytest.warns(UserWarning, match="more than once.*\nnano.root"):
        assert livehist.coffea.Runner(client, BaseSchema)(fileset, lambda events: len(events)) == 700


def test_files_keep_the_paths_of_the_fileset(storage, client):
    (storage / "link").symlink_to(storage / "fnal/ext")
    runner, reference = create_runners(client)
    for path in ["fnal/ext/nano.root", "link/nano.root", "fnal/ext//nano.root"]:
        fileset = build_fileset(storage / "eos/cms/store/nano.root", f"{storage}/{path}")
        expected = reference(fileset, describe_chunk)
        assert runner(fileset, describe_chunk) == runner(runner.preprocess(fileset), describe_chunk) == expected


@pytest.mark.parametrize(
    ("keys", "options"),
    [({}, {"treename": "up"}), ({"treename": "up"}, {}), ({"treename": "up"}, {"treename": "Events"})],
)
def test_treename_overrides_the_tree_of_each_file(storage, client, keys, options):
    with uproot.recreate(path := storage / "fnal/trees.root") as file:
        for value, tree in enumerate(["Events", "up"]):
            file.mktree(tree, {"x": "i8"}).extend({"x": np.array([value])})
    actual, expected = (run(build_fileset(path, **keys), describe_chunk, **options) for run in create_runners(client))
    assert actual == expected == {"chunks": {(str(path), "up", 0, 1, 1)}}


def test_each_work_item_is_one_chunk(storage, client):
    fileset = build_fileset(storage / "fnal/ext/nano.root")
    items = list(create_runners(client, chunksize=130)[1].preprocess(fileset))
    runner, reference = create_runners(client)
    for subset in (items, items[::2]):
        assert runner.run(subset, describe_chunk) == reference.run(subset, describe_chunk)


def test_work_item_of_another_file_is_refused(storage, client):
    runner, _ = create_runners(client)
    first, second = runner.preprocess({"dy": ["ext/nano.root", "nano.root"]})
    with pytest.raises(InvalidRequestError, match="preprocess again"):
        runner.run([dataclasses.replace(second, filename=first.filename)], len)


def test_output_has_exactly_the_processed_items(storage, client):
    with uproot.recreate(path := storage / "fnal/baskets.root") as file:
        tree = file.mktree("Events", {"x": "i8"})
        for start in range(0, 1000, 250):
            tree.extend({"x": np.arange(start, start + 250)})
    with uproot.open(path) as file:
        key = file["Events/x"].basket_key(2)
    invert_byte(path, key.fSeekKey + key.fKeylen)
    runner = livehist.coffea.Runner(client, BaseSchema, 300, skipbadfiles=True, unavailable_timeout=0)
    items = list(runner.preprocess(build_fileset(path)))
    for inputs in (items, build_fileset(path)):
        with pytest.warns(UserWarning, match="skipbadfiles"):
            result = runner.run(inputs, lambda events: events.x.tolist())
        assert (result["processed"], result["out"]) == ({items[0]}, list(range(items[0].entrystop)))


def test_stopped_query_raises(client):
    def stop_query(view):
        client.get_query(view.info.id).stop()

    def process(events):
        time.sleep(0.2)
        return len(events)

    runner = livehist.coffea.Runner(client, BaseSchema, 1, skipbadfiles=True)
    with pytest.raises(QueryCancelledError, match=r"stopped after \d+ of 700 events"):
        runner({"dy": ["nano.root"]}, process, report_view=stop_query)


def test_callable_object_is_called(storage, client):
    class Selection:
        def __call__(self, events):
            return self.process(events[events.x < 30])

        def process(self, events):
            return {"count": len(events)}

    actual, expected = (
        run(build_fileset(storage / "fnal/ext/nano.root"), Selection()) for run in create_runners(client)
    )
    assert actual == expected == {"count": 30}


def test_schema_reads_the_metadata_of_each_dataset(storage, client):
    class RenamingSchema(BaseSchema):
        def __init__(self, base_form):
            super().__init__(base_form)
            self._form["fields"] = [base_form["parameters"]["metadata"].get("field", "x")]

    path = storage / "fnal/ext/nano.root"
    fileset = {name: build_fileset(path, metadata={"field": name})["dy"] for name in "ab"}
    runner, _ = create_runners(client, RenamingSchema)
    assert runner(fileset, lambda events: {events.metadata["dataset"]: events.fields}) == {"a": ["a"], "b": ["b"]}


def test_nullable_parquet_columns_are_fields(storage, client):
    columns = {"weight": [0.5, None], "count": [1, 2], "pt": [[1.0, 2.0], None], "flag": [1, None]}
    pq.write_table(pa.table(columns), path := storage / "fnal/nullable.parquet")
    runner, _ = create_runners(client, format="parquet")
    output = runner(build_fileset(path), lambda events: [ak.nan_to_num(events[["weight", "count", "pt"]]).tolist()])
    assert output == [[{"weight": 0.5, "count": 1, "pt": [1.0, 2.0]}, {"weight": 0.0, "count": 2, "pt": []}]]
    with pytest.raises(livehist.QueryFailedError, match="'flag' has null values"):
        runner(build_fileset(path), lambda events: events.flag.tolist())


def test_parquet_strings_keep_their_values(storage, client):
    ak.to_parquet(ak.Array({"channel": ["ee", "mumu", "ee"]}), path := storage / "fnal/strings.parquet")
    runner, _ = create_runners(client, format="parquet")
    assert runner(build_fileset(path), lambda events: events.channel.tolist()) == ["ee", "mumu", "ee"]


def test_named_replica_is_read_although_another_is_truncated(storage, client):
    path = write_events(storage / "fnal/replica.root", [1, 2])
    (truncated_path := storage / "eos/cms/store/replica.root").write_bytes(path.read_bytes()[:300])
    runner, _ = create_runners(client)
    assert runner(build_fileset(path), len) == 2
    with pytest.raises(OSError, match="storage root cern"):
        runner(build_fileset(truncated_path), len)


def test_work_items_keep_url_parameters(tmp_path, monkeypatch, require_program):
    with (
        start_https_server(tmp_path, monkeypatch, require_program) as server,
        livehist.LocalCluster({"site": None}, workers_per_site=1) as cluster,
    ):
        write_events(server.directory / "a.root", [1])
        url = f"{server.url}/a.root?versionId=1"
        runner, _ = create_runners(cluster.connect())
        assert runner(runner.preprocess(build_fileset(url)), describe_chunk) == {"chunks": {(url, "Events", 0, 1, 1)}}


def test_later_client_sees_the_skipped_files(client):
    runner = livehist.coffea.Runner(client, BaseSchema, skipbadfiles=True)
    with pytest.warns(UserWarning, match=r"absent\.root"):
        query_id = runner.submit({"dy": ["nano.root"], "tt": ["absent.root"]}, len).query.id
    with pytest.warns(UserWarning, match=r"absent\.root"):
        attached = runner.get_query(query_id)
    assert len(attached.skipped_files) == 1
    assert "files were skipped" in attached.result().info.format_status()


def test_skipbadfiles_does_not_return_the_rows_of_an_unpublished_skim(storage, client):
    paths = [write_events(storage / f"fnal/unpublished/{index}.root", range(index, 100)) for index in range(2)]
    with uproot.open(paths[1]) as file:
        key = file["Events"]["x"].basket_key(0)
    invert_byte(paths[1], key.fSeekKey + key.fKeylen)  # The signature of the compressed block.
    runner = livehist.coffea.Runner(client, BaseSchema, skipbadfiles=True, unavailable_timeout=0)
    with pytest.raises(livehist.IncompleteResultError, match="only a complete query publishes"):
        runner(build_fileset(*paths), lambda events: livehist.Snapshot(events, "unpublished"))
