"""Skims, friends, entry lists and output directories, through a cluster and `run_local`."""

import functools
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import awkward as ak
import numpy as np
import pytest
import uproot

import livehist
from livehist.errors import InvalidRequestError, ReadError
from livehist.export.contents import format_json

FILE_EVENT_COUNT, BASKET_EVENT_COUNT, EVENT_COUNT = 2000, 100, 8000
SKIM_IDS = list(range(0, EVENT_COUNT, 3))


def build_lists(ids):
    return ak.unflatten(np.repeat(ids, ids % 4).astype(np.float32), ids % 4)


def write_tree(path, columns):
    path.parent.mkdir(parents=True, exist_ok=True)
    with uproot.recreate(path, compression=None) as file:
        tree = file.mktree("Events", {name: ak.Array(column).type.content for name, column in columns.items()})
        for start in range(0, len(next(iter(columns.values()))), BASKET_EVENT_COUNT):
            tree.extend({name: column[start : start + BASKET_EVENT_COUNT] for name, column in columns.items()})


@pytest.fixture(scope="module")
def sites(tmp_path_factory):
    """Each friend file is at the other site than its main file."""
    directories = {name: tmp_path_factory.mktemp(name) for name in ("cern", "fnal")}
    for index, ids in enumerate(np.arange(EVENT_COUNT).reshape(-1, FILE_EVENT_COUNT)):
        site, other_site = ("cern", "fnal") if index % 2 else ("fnal", "cern")
        write_tree(directories[site] / f"main/{index}.root", {"id": ids, "Jet_pt": build_lists(ids)})
        write_tree(directories[other_site] / f"extra/weights_{index}.root", {"id": -ids, "weight": ids / 2})
    write_tree(directories["cern"] / "short.root", {"weight": np.ones(5)})
    return directories


@pytest.fixture(scope="module")
def cluster(sites, tmp_path_factory):
    """All nodes have the same `derived_directory`, as on a shared file system."""
    directory = tmp_path_factory.mktemp("state")
    settings = {role: {"derived_directory": str(directory / "derived")} for role in ("worker", "submaster")}
    with livehist.LocalCluster(
        sites, workers_per_site={"cern": 2, "fnal": 1}, state_directory=directory, wan_rtt_ms=0, node_settings=settings
    ) as cluster:
        cluster.connect().register_dataset("main", "main/*.root", metadata={"xsec": 2.5})
        yield cluster


@pytest.fixture
def client(cluster):
    with cluster.connect() as client:
        yield client


def skim_events(events, dataset="skim", delay=0.0, **options):
    time.sleep(delay)
    return {"skim": livehist.Snapshot(events[events.id % 3 == 0], dataset, **options), "count": len(events)}


def list_columns(events, names=("id",)):
    return {name: events[name].tolist() for name in names}


def add_score(events, name="bdt", factor=2):
    return livehist.Friend({"score": events.id * factor, "Jet_score": events.Jet_pt + 1}, name=name)


def run_query(client, analysis, datasets="main", arguments=None, **options):
    return client.submit(functools.partial(analysis, **arguments or {}), datasets, **options).result(timeout=120)


def read_rows(paths):
    is_parquet = paths[0].suffix == ".parquet"
    return ak.concatenate(
        [ak.from_parquet(path) if is_parquet else uproot.open(path)["Events"].arrays() for path in paths]
    )


def list_stored_files(cluster, query_id):
    return sorted(cluster.state_directory.glob(f"derived/*/files/{query_id}/*"))


def list_covered_ids(ranges):
    return [
        int(Path(item.file).stem) * FILE_EVENT_COUNT + entry
        for item in ranges
        for entry in range(item.start, item.stop)
    ]


def wait_until(condition, timeout=60):
    deadline = time.monotonic() + timeout
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


@pytest.mark.parametrize("file_format", ["rntuple", "ttree", "parquet"])
def test_skim_becomes_a_combined_dataset_that_is_downloaded_and_deleted(cluster, client, tmp_path, file_format):
    view = run_query(client, skim_events, arguments={"format": file_format}, chunk_size=1000)
    assert view.outputs["skim"].row_count == len(SKIM_IDS)
    client.get_query(view.info.id).delete()
    info, (file,) = client.get_dataset("skim"), client.list_files("skim")
    assert (info.event_count, info.metadata, len(set(file.replicas))) == (len(SKIM_IDS), {"xsec": 2.5}, 3)
    assert (info.origin.query_id, list(info.origin.sources)) == (view.info.id, ["main"])
    assert (client.list_source_ranges("skim"), client.verify_dataset("skim")) == (view.coverage, [])
    expected = {"id": SKIM_IDS, "Jet_pt": build_lists(np.array(SKIM_IDS)).tolist()}
    assert run_query(client, list_columns, "skim", {"names": list(expected)}, chunk_size=700).outputs == expected
    assert list_columns(read_rows(client.download_dataset("skim", tmp_path)), expected) == expected
    wait_until(lambda: len(list_stored_files(cluster, view.info.id)) == 3)
    client.delete_dataset("skim")
    wait_until(lambda: not list_stored_files(cluster, view.info.id))


def test_rows_equal_the_coverage_through_a_crash_a_stop_and_a_resume(cluster, client, tmp_path):
    analysis = functools.partial(skim_events, dataset="resumed", delay=0.3)
    query = client.submit(analysis, "main", chunk_size=200, view_interval=0.1)
    next(query.iter_views())
    cluster.kill_node("worker-cern-0")
    query.stop()
    cluster.restart_node("worker-cern-0")
    expected_ids = [item for item in list_covered_ids(query.result().coverage) if item % 3 == 0]
    assert 0 < len(expected_ids) < len(SKIM_IDS)
    paths = query.download_files("resumed", tmp_path)
    assert read_rows(paths).id.tolist() == expected_ids
    wait_until(lambda: len(list_stored_files(cluster, query.id)) == 3 * len(paths))
    with pytest.raises(livehist.NotFoundError):
        client.get_dataset("resumed")
    query.resume()
    cluster.restart_node("master-0")
    query.result(timeout=120)
    assert run_query(client, list_columns, "resumed").outputs == {"id": SKIM_IDS}


def test_lost_copy_is_restored_and_corrupt_copy_is_not_downloaded(cluster, client, tmp_path):
    query_id = run_query(client, skim_events, arguments={"dataset": "copies"}, max_events=1000).info.id
    first, second, third = list_stored_files(cluster, query_id)
    node_name = second.parents[2].name
    cluster.kill_node(node_name)
    shutil.rmtree(second.parents[2])
    assert run_query(client, list_columns, "copies").outputs == {"id": SKIM_IDS[:334]}
    cluster.restart_node(node_name)
    wait_until(lambda: not client.verify_dataset("copies"))
    content = first.read_bytes()
    for path in (second, third):
        path.write_bytes(content[:-1] + b"?")
    assert [path.read_bytes() for path in client.download_dataset("copies", tmp_path / "intact")] == [content]
    wait_until(lambda: not client.verify_dataset("copies"))
    for path in (first, second, third):
        path.write_bytes(content[:-1] + b"?")
    problems = client.verify_dataset("copies")
    assert len(problems) == 3 and all("has changed" in problem for problem in problems)
    assert any(f"derived@{node_name}" in problem for problem in problems)
    with pytest.raises(ReadError, match="cannot download"):
        client.download_dataset("copies", tmp_path / "corrupt")
    client.delete_dataset("copies")


def test_skim_replaces_only_a_derived_dataset_of_its_user(cluster, client):
    def skim_nothing(events):
        return livehist.Snapshot(events[:0], "owned")

    run_query(client, skim_events, arguments={"dataset": "owned"}, max_events=10)
    run_query(client, skim_nothing)
    assert client.get_dataset("owned").event_count == 0
    with cluster.connect("bob") as other:
        run_query(other, skim_events, arguments={"dataset": "owned"})
    assert [client.get_dataset(name).event_count for name in ("owned", "bob/owned")] == [0, len(SKIM_IDS)]
    with pytest.raises(InvalidRequestError, match="was written by a query"):
        client.register_dataset("owned", "main/*.root")
    with pytest.raises(livehist.QueryFailedError, match="would replace the data set 'main'"):
        run_query(client, skim_events, arguments={"dataset": "main"})


@pytest.mark.parametrize(
    ("analysis", "arguments", "name", "limit"),
    [
        (add_score, {"name": "full"}, "main+admin+full", {"fraction": 0.1}),
        (add_score, {"name": "full"}, "main+admin+full", {"max_events": 800}),
        (skim_events, {"dataset": "full"}, "full", {"sample": 0.1}),
    ],
)
def test_trial_does_not_replace_a_full_result(client, analysis, arguments, name, limit):
    run_query(client, analysis, arguments=arguments)
    expected = client.get_dataset(name)
    query = client.submit(functools.partial(analysis, **arguments), "main", **limit)
    with pytest.raises(livehist.QueryFailedError, match="events that this query does not cover"):
        query.result(timeout=120)
    assert client.get_dataset(name) == expected
    client.delete_dataset(name)
    query.resume()
    assert query.result(timeout=120).event_count == 800
    assert client.get_dataset(name).origin.query_id == query.id


def write_text_files(events):
    os.makedirs("parts/nominal", exist_ok=True)
    Path(f"parts/nominal/{events.id[0]}.txt").write_text(str(len(events)))
    Path("parts/same.txt").write_text(str(events.id[0]))
    return len(events)


def test_output_directory_is_downloaded_by_the_command_line(cluster, client, tmp_path):
    run_query(client, write_text_files, output_directory="parts")
    environment = os.environ | {"LIVEHIST_URL": cluster.url, "LIVEHIST_TOKEN": cluster.token}
    subprocess.run(
        [sys.executable, "-m", "livehist", "dataset", "download", "parts", tmp_path], env=environment, check=True
    )
    starts = list(map(str, range(0, EVENT_COUNT, FILE_EVENT_COUNT)))
    assert {path.stem: path.read_text() for path in tmp_path.glob("nominal/*")} == dict.fromkeys(starts, "2000")
    assert [path.read_text() for path in sorted(tmp_path.glob("same-*.txt"))] == starts
    assert len(client.download_dataset("parts", tmp_path)) == 8
    (tmp_path / "notes.txt").touch()
    with pytest.raises(InvalidRequestError, match="choose an empty output_directory"):
        client.download_dataset("parts", tmp_path)
    with pytest.raises(InvalidRequestError, match="can only be downloaded"):
        client.submit(list_columns, "parts")


def test_friend_is_read_at_any_chunk_size_and_pinned_at_submission(client):
    def sum_scores(events):
        time.sleep(0.1)
        return ak.sum(events.score)

    run_query(client, add_score, chunk_size=700)
    ids = np.arange(EVENT_COUNT)
    expected = {"id": ids.tolist(), "score": (2 * ids).tolist(), "Jet_score": (build_lists(ids) + 1).tolist()}
    for chunk_size in (330, 5000):
        view = run_query(
            client, list_columns, arguments={"names": list(expected)}, friends=["bdt"], chunk_size=chunk_size
        )
        assert view.outputs == expected
    query = client.submit(sum_scores, "main", friends="bdt", chunk_size=500)
    assert query.stop().event_count < EVENT_COUNT
    run_query(client, add_score, arguments={"factor": 3})
    assert run_query(client, sum_scores, friends="bdt").outputs == 3 * ids.sum()
    time.sleep(1.5)  # The collector has then seen the replacement.
    query.resume()
    assert query.result(timeout=120).outputs == 2 * ids.sum()


def test_friend_must_cover_the_events_and_belong_to_the_user(cluster, client):
    run_query(client, add_score, arguments={"name": "half"}, fraction=0.4)
    assert run_query(client, list_columns, friends=["half"], fraction=0.3).event_count == 2400
    with pytest.raises(InvalidRequestError, match=r"does not cover the entries \[0, 2000\) of main/1.root"):
        client.submit(list_columns, "main", friends=["half"])
    with cluster.connect("bob") as other, pytest.raises(livehist.NotFoundError, match="no friend called 'half'"):
        other.submit(list_columns, "main", friends=["half"])


def test_existing_friend_files_are_attached_at_registration(client):
    client.register_dataset("weighted", "main/*.root", friends={"extra": "extra/*.root"})
    client.refresh_dataset("weighted")
    assert client.verify_dataset("weighted") == []
    ids = np.arange(EVENT_COUNT)
    expected = {"id": ids.tolist(), "weight": (ids / 2).tolist(), "extra.id": (-ids).tolist()}
    assert run_query(client, list_columns, "weighted", {"names": list(expected)}, chunk_size=900).outputs == expected
    with pytest.raises(livehist.RegistrationError, match=r"short\.root has 5 entries, but main/0\.root has 2000"):
        client.register_dataset("misaligned", "main/0.root", friends={"extra": "short.root"})
    with pytest.raises(livehist.RegistrationError, match="has 1 files, but the data set has 4"):
        client.register_dataset("misaligned", "main/*.root", friends={"extra": "extra/weights_0.root"})


def test_entry_list_reads_only_the_baskets_of_its_events(client):
    ids = [3, 7, 101, 1999, 6000, 7950]
    full_view = run_query(client, lambda events: {"selected": livehist.EntryList(np.isin(events.id.to_numpy(), ids))})
    selected = full_view.outputs["selected"]
    assert '["main", "main/3.root", 1950, 1951]' in format_json(selected)
    view = run_query(client, list_columns, entries=selected, speculation=False)
    assert view.outputs["id"] == list_covered_ids(view.coverage) == list_covered_ids(selected) == ids
    assert view.event_count == view.total_event_count == len(selected) == len(ids)
    usage = view.info.usage
    assert (usage.node_bytes + usage.site_bytes + usage.remote_bytes) // (8 * BASKET_EVENT_COUNT) == 5
    events = client.read_events(selected, ["id", "Jet_pt"])
    assert (events.id.tolist(), events.Jet_pt.tolist()) == (ids, build_lists(np.array(ids)).tolist())
    assert client.read_events(livehist.EventRange("main", "main/1.root", 5, 7)).id.tolist() == [2005, 2006]
    assert run_query(client, list_columns, entries=[]).event_count == 0
    for item, message in [(("main/9.root", 0, 1), "does not have"), (("main/0.root", 0, 2001), "has only 2000")]:
        with pytest.raises(InvalidRequestError, match=message):
            client.submit(list_columns, "main", entries=[livehist.EventRange("main", *item)])


def test_quota_stops_a_skim_resumably_and_halved_chunks_keep_their_order(sites):
    def skim_with_large_allocation(events):
        np.empty(3 << 30 if len(events) > 30 and events.id[0] < 2100 else 1, np.uint8)
        return skim_events(events, delay=0.1, compression="none")

    settings = {"master": {"user_quota_bytes": 400_000}, "worker": {"memory_limit_bytes": 2 << 30}}
    with livehist.LocalCluster({"cern": sites["cern"]}, workers_per_site=1, node_settings=settings) as cluster:
        client = cluster.connect()
        client.register_dataset("main", "main/1.root")
        run_query(client, lambda events: livehist.Snapshot({"x": np.zeros(47_500)}, "filler", compression="none"))
        query = client.submit(skim_with_large_allocation, "main", chunk_size=50, view_interval=0.1)
        with pytest.raises(livehist.IncompleteResultError, match="livehist dataset delete"):
            query.result(timeout=120)
        client.delete_dataset("filler")
        query.resume()
        assert len(query.result(timeout=120).splits) == 2
        assert run_query(client, list_columns, "skim").outputs == {"id": list(range(2001, 4000, 3))}


def test_run_local_writes_and_reads_derived_data(sites, tmp_path):
    run = functools.partial(livehist.run_local, paths=sites["fnal"] / "main/0.root", derived_directory=tmp_path)
    for chunk_size in (300, 2000):
        assert run(skim_events, chunk_size=chunk_size).outputs == {"skim": {"skim": 667}, "count": 2000}
        assert read_rows(sorted(tmp_path.glob("skim/*.root"))).id.tolist() == SKIM_IDS[:667]
    run(write_text_files, output_directory="parts")
    assert (tmp_path / "parts/nominal/0.txt").read_text() == "2000"
    run(add_score, chunk_size=300)
    selected = run(lambda events: livehist.EntryList(events.score % 1000 == 2), friends=["bdt"]).outputs
    narrowed = run(lambda events: livehist.EntryList(events.id > 600), entries=selected).outputs
    analysis = functools.partial(list_columns, names=["id", "Jet_score"])
    assert run(analysis, friends=["bdt"], entries=narrowed).outputs == {
        "id": [1001, 1501],
        "Jet_score": [[1002], [1502]],
    }
    friends = {"extra": sites["cern"] / "extra/weights_0.root"}
    assert run(lambda events: events.weight.tolist(), friends=friends, entries=narrowed).outputs == [500.5, 750.5]


@pytest.mark.parametrize(
    ("analysis", "message"),
    [
        (lambda events: livehist.Friend({"x": events.id[1:]}, "f"), "one row per event: 2000, not 1999"),
        (lambda events: livehist.Friend({"id": events.id}, "f"), r"would hide: \['id'\]"),
        (lambda events: livehist.EntryList(events.id), "one boolean per event"),
        (lambda events: {"a": livehist.EntryList(events.id[1:] > 0)}, r"output\['a'\].*2000, not 1999"),
        (lambda events: livehist.Snapshot(events.id, "s"), "an array with fields"),
        (lambda events: livehist.Snapshot(events, "../s"), "dataset must be a name"),
        (lambda events: livehist.Snapshot(events, "s", format="csv"), "format='csv' is not supported"),
        (lambda events: livehist.Snapshot({"x": [[[1]]]}, "s", format="ttree"), "cannot store the columns"),
        (lambda events: livehist.Snapshot({"x": np.ones(1, "f2")}, "s"), "'x' has the dtype float16; convert"),
        (lambda events: livehist.Snapshot({"x": [[{"y": 1j}]]}, "s"), "'x' has the dtype complex128"),
        (lambda events: livehist.Snapshot({"x": np.zeros(1, "M8[s]")}, "s"), "'x' has the dtype datetime64"),
    ],
)
def test_invalid_outputs_are_refused_by_name(sites, tmp_path, analysis, message):
    with pytest.raises(livehist.QueryFailedError, match=message):
        livehist.run_local(analysis, sites["fnal"] / "main/0.root", derived_directory=tmp_path)
    assert not list(tmp_path.iterdir())


def test_stored_friend_in_another_file_is_read_once_attached(tmp_path):
    path = Path(__file__).parents[1] / "root_files/external_friend.root"
    factors = np.arange(uproot.open(path)["Events"].num_entries) / 2
    write_tree(tmp_path / "factors.root", {"sf": factors})
    friends = {"Factors": tmp_path / "factors.root"}
    assert livehist.run_local(lambda events: events.sf.tolist(), path, friends=friends).outputs == factors.tolist()
    with pytest.raises(livehist.QueryFailedError, match=r"in several friends; select one, as in events\['Other.sf'\]"):
        livehist.run_local(lambda events: events.sf, path, friends=friends | {"Other": friends["Factors"]})


def test_friend_with_other_event_numbers_is_refused(tmp_path):
    write_tree(tmp_path / "main.root", {"event": np.arange(200)})
    write_tree(tmp_path / "friend.root", {"event": np.r_[:150, 199:149:-1], "x": np.ones(200)})
    options = {"paths": tmp_path / "main.root", "friends": {"extra": tmp_path / "friend.root"}}
    assert livehist.run_local(lambda events: ak.sum(events.x), max_events=150, **options).outputs == 150
    with pytest.raises(livehist.QueryFailedError, match="friend 'extra' is misaligned: its branch 'event' differs"):
        livehist.run_local(lambda events: ak.sum(events.x), **options)


def test_compiled_and_coffea_analyses_read_friends_and_selected_entries(sites, tmp_path):
    from coffea.nanoevents import BaseSchema

    @livehist.jit
    def sum_scores(events):
        total = 0.0
        for event in events:
            for score in event.Jet_score:
                total += score + event.id
        return total

    def process(events):
        return {"skim": livehist.Snapshot(events, "nano"), "sum": ak.sum(events.Jet_score + events.id)}

    path = sites["fnal"] / "main/0.root"
    run = functools.partial(livehist.run_local, paths=path, derived_directory=tmp_path)
    run(add_score)
    options = {"friends": "bdt", "entries": [("local", str(path), 1, 3), ("local", str(path), 1001, 1002)]}
    assert run(lambda events: sum_scores(events), **options).outputs == 3 + 2 * 5 + 2003
    analysis = livehist.coffea.ProcessorAnalysis(process, BaseSchema)
    assert run(analysis, **options).outputs == {"skim": {"nano": 3}, "sum": 2016}


def test_nested_records_are_stored_in_every_format_and_root_reads_them(sites, tmp_path, request):
    encodings = [("ttree", "lzma"), ("ttree", "zstd"), ("rntuple", "zstd"), ("rntuple", "lz4"), ("parquet", "zlib")]

    def skim_records(events):
        jets = ak.zip({"pt": events.Jet_pt, "tagged": events.Jet_pt > 5})
        records = {"id": events.id, "Jet": jets, "Jet_high": events.Jet_pt[events.Jet_pt > 1990]}
        return {item: livehist.Snapshot(records, "-".join(item), item[0], compression=item[1]) for item in encodings}

    view = livehist.run_local(skim_records, sites["fnal"] / "main/0.root", derived_directory=tmp_path, chunk_size=800)
    livehist.export_view(view, tmp_path / "result.json")
    expected = build_lists(np.arange(FILE_EVENT_COUNT))
    for item in encodings:
        rows = read_rows(list((tmp_path / "-".join(item)).glob("part.*")))
        assert (rows.Jet_pt if item[0] == "ttree" else rows.Jet.pt).tolist() == expected.tolist()
    hadd_path = request.getfixturevalue("hadd_path")
    program = (
        "import sys, ROOT\n"
        "for path in sys.argv[1:]:\n"
        "    frame = ROOT.RDataFrame('Events', path)\n"
        "    names = ['id', 'Jet_high', 'Jet_pt' if 'ttree-' in path else 'Jet.pt']\n"
        "    print(*(round(frame.Stats(name).GetMean() * frame.Stats(name).GetN()) for name in names))"
    )
    output = subprocess.check_output([hadd_path.with_name("python"), "-c", program, *tmp_path.glob("*/*.root")])
    values = ak.flatten(expected).to_numpy().astype(int)
    assert list(map(int, output.split())) == [1999000, values[values > 1990].sum(), values.sum()] * 4


def test_sampled_query_cannot_replace_a_friend(sites, tmp_path):
    run = functools.partial(livehist.run_local, paths=sites["fnal"] / "main/0.root", derived_directory=tmp_path)
    run(add_score)
    with pytest.raises(livehist.QueryFailedError, match="cannot have entries= or sample="):
        run(add_score, sample=0.1)
    assert run(lambda events: ak.sum(events.score == 2 * events.id), friends="bdt", sample=0.1).outputs == 200


@pytest.mark.parametrize("file_format", ["rntuple", "ttree"])
def test_separators_in_column_names_become_underscores(sites, tmp_path, file_format):
    def store_columns(columns):
        path = sites["fnal"] / "main/0.root"
        livehist.run_local(lambda _: livehist.Snapshot(columns, "s", file_format), path, derived_directory=tmp_path)

    store_columns({"a.b": [1], "c/d": [2]})
    assert read_rows([tmp_path / "s/part.root"]).tolist() == [{"a_b": 1, "c_d": 2}]
    for columns, message in [
        ({"a.b": [1], "a_b": [2]}, "both be called 'a_b'"),
        ({"x": np.ones(1, "f2")}, "x: float16"),
    ]:
        with pytest.raises(livehist.QueryFailedError, match=message):
            store_columns(columns)
