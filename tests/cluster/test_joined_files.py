"""Queries with `join_files`, over tiny files that alternate between two sites."""

import awkward as ak
import numpy as np
import pytest
import uproot

import livehist
from livehist.errors import IncompleteResultError, QueryFailedError
from livehist.model.joined_files import MAX_JOINED_FILE_COUNT

FILE_COUNT, FILE_EVENT_COUNT = 100, 6
ALL_NUMBERS = list(range(FILE_COUNT * FILE_EVENT_COUNT))


def write_file(path, index):
    numbers = np.arange(FILE_EVENT_COUNT) + index * FILE_EVENT_COUNT
    jets = ak.zip({"pt": ak.unflatten(np.repeat(numbers, numbers % 3) + 0.5, numbers % 3)})
    columns = {"x": numbers, "Jet": jets, "label": [f"event {number}" for number in numbers]}
    columns |= {"rare": numbers} if index % 2 else {}
    path.parent.mkdir(parents=True, exist_ok=True)
    with uproot.recreate(path) as file:
        file.mktree("Events", {name: ak.type(ak.Array(item)).content for name, item in columns.items()}).extend(columns)
        file.mktree("Runs", {"genEventSumw": "f8"}).extend({"genEventSumw": [float(index)]})


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("data")
    for index in range(FILE_COUNT):
        write_file(directory / "all" / f"{index:03}.root", index)
        (directory / "ab"[index % 2]).mkdir(exist_ok=True)
        (directory / "ab"[index % 2] / f"{index:03}.root").hardlink_to(directory / "all" / f"{index:03}.root")
    return directory


@pytest.fixture(scope="module")
def client(directory):
    with livehist.LocalCluster({"a": directory / "a", "b": directory / "b"}) as cluster:
        (client := cluster.connect()).register_dataset("tiny", "*.root")
        yield client


@livehist.jit
def sum_jets(events):
    total = 0.0
    for event in events:
        for pt in event.Jet_pt:
            total += pt
    return total


def describe_events(events):
    return {
        "x": events.x.tolist(),
        "pt": events.Jet_pt.tolist(),
        "label": events.label.tolist(),
        "sum": sum_jets(events),
        "sumw": livehist.sum_runs(events),
    }


def describe_calls(events):
    return describe_events(events) | {"files": [events.metadata["files"]], "random": np.random.random()}


def test_joined_files_give_the_same_events_in_few_calls(client, directory):
    query = client.submit(describe_events, "tiny")
    expected, view = query.result(120), client.submit(describe_calls, "tiny", join_files=True).result(120)
    assert expected.outputs["x"] == ALL_NUMBERS
    assert {key: view.outputs[key] for key in expected.outputs} == expected.outputs
    assert view.coverage == expected.coverage
    assert list(map(len, view.outputs["files"])) == [MAX_JOINED_FILE_COUNT, FILE_COUNT - MAX_JOINED_FILE_COUNT]
    assert [tuple(item) for items in view.outputs["files"] for item in items] == [item[1:] for item in view.coverage]
    assert livehist.run_local(describe_calls, "*.root", root=directory / "all", join_files=True).outputs == view.outputs
    assert any("join_files=True" in text for _, text in query.get_timeline())


@pytest.mark.parametrize("options", [{"sample": 0.9}, {"max_events": 100}, {"chunk_size": 20}], ids=str)
def test_options_select_the_same_events(client, options):
    views = (
        client.submit(lambda events: events.x.tolist(), "tiny", join_files=value, **options).result(120)
        for value in (False, True)
    )
    expected, joined = ((view.outputs, view.coverage, view.event_count) for view in views)
    assert joined == expected


def test_splits_inside_joined_files(directory):
    def process(events):
        np.empty((len(events), 1 << 18), np.uint8)
        return describe_calls(events)

    arguments = {"root": directory / "all", "join_files": True}
    view = livehist.run_local(process, "*.root", **arguments)
    assert view.splits
    assert view.outputs["x"] == ALL_NUMBERS
    assert view.outputs["sumw"] == pytest.approx(sum(range(FILE_COUNT)))
    assert livehist.run_local(describe_calls, "*.root", splits=view.splits, **arguments).outputs == view.outputs


def test_skim_and_entry_list_of_joined_files(client):
    def select_events(events):
        mask = events.x % 7 == 0
        return {"skim": livehist.Snapshot(events[mask][["x"]], "skim"), "entries": livehist.EntryList(mask)}

    entries = client.submit(select_events, "tiny", join_files=True).result(120).outputs["entries"]
    for dataset, options in [("skim", {}), ("tiny", {"entries": entries})]:
        view = client.submit(lambda events: events.x.tolist(), dataset, join_files=True, **options).result(120)
        assert view.outputs == ALL_NUMBERS[::7]


@pytest.mark.parametrize(
    ("analysis", "message"),
    [
        (lambda events: ak.sum(events.rare) if "rare" in events.fields else 0, "is missing or has another type"),
        (lambda events: livehist.Friend({"y": events.x}, "friend"), "cannot have join_files"),
        (lambda events: events.metadata["filename"], "KeyError"),
    ],
)
def test_use_of_a_single_file_is_refused(client, analysis, message):
    with pytest.raises(QueryFailedError, match=message):
        client.submit(analysis, "tiny", join_files=True).result(120)


def test_unreadable_file_makes_its_whole_chunk_missing(client, directory):
    for index in range(4):
        write_file(directory / "a/other" / f"{index}.root", FILE_COUNT + index)
    client.register_dataset("other", "other/*.root")
    (directory / "a/other/3.root").unlink()
    options = {"join_files": True, "chunk_size": 2 * FILE_EVENT_COUNT, "unavailable_timeout": 0}
    with pytest.raises(IncompleteResultError) as error:
        client.submit(lambda events: len(events.x), "other", **options).result(120)
    assert error.value.view.outputs == 2 * FILE_EVENT_COUNT
    assert [item.file for item in error.value.view.missing] == ["other/2.root", "other/3.root"]
