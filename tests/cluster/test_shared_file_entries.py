"""`entries=` for one of several data sets that share files."""

import pickle

import pytest

import livehist
from livehist.errors import InvalidRequestError
from tests.cluster.test_catalog import copy_file, write_events

DATASETS = {"low": "[ab].root", "high": "[ab].root"}


def select_events(events):
    """`low` has selected entries only in a.root, and `high` only in b.root."""
    return {"list": livehist.EntryList(events.x < 2 if events.metadata["dataset"] == "low" else events.x > 3)}


def list_values(events):
    return events.x.tolist()


@pytest.fixture(scope="module")
def root_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("site")
    write_events(directory / "a.root", [0, 1, 2])
    copy_file(write_events(directory / "b.root", [3, 4, 5]), directory / "copy.root")
    return directory


@pytest.fixture(scope="module")
def client(root_directory):
    with livehist.LocalCluster({"site": root_directory}, workers_per_site=1) as cluster:
        yield cluster.connect()


@pytest.fixture(params=["cluster", "local"])
def run_query(request, root_directory):
    if request.param == "local":
        return lambda *arguments, **options: livehist.run_local(*arguments, root=root_directory, **options)
    client = request.getfixturevalue("client")
    return lambda *arguments, **options: client.get_query(client.submit(*arguments, **options).id).result()


def build_fileset(**pattern_by_dataset):
    return {name: pattern.split() for name, pattern in pattern_by_dataset.items()}


SHARED = build_fileset(low="a.root b.root", high="a.root b.root")


@pytest.mark.parametrize("low_patterns", ["a.root b.root", "a.root copy.root"])
def test_selection_applies_to_one_of_the_datasets(run_query, low_patterns):
    datasets = SHARED | build_fileset(low=low_patterns)
    first = run_query(select_events, datasets).outputs["list"]
    view = run_query(select_events, datasets, entries=first)
    second = view.outputs["list"]
    assert second == run_query(select_events, datasets, entries=view.coverage).outputs["list"]
    assert view.coverage == list(first) == [("high", "b.root", 1, 3), ("low", "a.root", 0, 2)]
    for entries in (list(first), second, list(second), pickle.loads(pickle.dumps(view.coverage))):
        assert run_query(list_values, {"low": datasets["low"]}, entries=entries).outputs == [0, 1]
    assert run_query(list_values, {"high": datasets["high"]}, entries=second).outputs == [4, 5]


def test_selection_of_a_limited_query_applies_to_one_of_the_datasets(run_query):
    view = run_query(select_events, build_fileset(low="a.root b.root", high="b.root"), max_events=3)
    for entries, expected in ((view.outputs["list"], [0, 1]), (view.coverage, [0, 1, 2])):
        assert run_query(list_values, {"low": SHARED["low"]}, entries=entries).outputs == expected


@pytest.mark.parametrize("is_refined", [False, True])
def test_dataset_without_a_selection_does_not_get_that_of_another(run_query, is_refined):
    def select_low_events(events):
        is_low = events.metadata["dataset"] == "low"
        return {"list": livehist.EntryList((events.x < 2) & is_low)} if is_low or is_refined else {}

    selected = run_query(select_low_events, SHARED).outputs["list"]
    if is_refined:
        selected = run_query(select_events, SHARED, entries=selected).outputs["list"]
    for entries in (selected, list(selected)):
        assert run_query(list_values, SHARED, entries=entries).outputs == [0, 1]
        if is_refined:  # The list records that `high` had no chunks.
            assert run_query(list_values, {"high": SHARED["high"]}, entries=entries).event_count == 0
        else:
            with pytest.raises(InvalidRequestError, match="which the query does not have"):
                run_query(list_values, {"high": SHARED["high"]}, entries=entries)
    assert run_query(list_values, {"renamed": SHARED["low"]}, entries=selected).outputs == [0, 1]


def test_list_applies_to_its_dataset_without_chunks_alone(run_query, root_directory):
    write_events(root_directory / "unselected.root", [2])
    datasets = build_fileset(low="a.root", other="unselected.root")
    first_list = run_query(select_events, datasets).outputs["list"]
    refined = run_query(select_events, datasets, entries=first_list).outputs["list"]
    view = run_query(list_values, build_fileset(other="unselected.root"), entries=refined)
    assert (view.status, view.event_count) == ("complete", 0)
    with pytest.raises(InvalidRequestError, match="which the query does not have"):
        run_query(list_values, build_fileset(unrelated="unselected.root"), entries=refined)


def test_dataset_without_chunks_is_no_renamed_dataset(run_query, root_directory):
    write_events(root_directory / "unselected.root", [2])
    datasets = build_fileset(low="a.root", high="b.root", other="unselected.root")
    refined = run_query(select_events, datasets, entries=run_query(select_events, datasets).outputs["list"]).outputs[
        "list"
    ]
    assert run_query(list_values, build_fileset(low="a.root", other="unselected.root"), entries=refined).outputs == [
        0,
        1,
    ]
    with pytest.raises(InvalidRequestError, match="but the query has that file in 'other'"):
        run_query(list_values, build_fileset(low="a.root", other="b.root"), entries=refined)


def test_events_are_read_without_the_dataset_that_shared_their_file(client):
    client.register_dataset("registered", "a.root")
    view = client.submit(len, {"registered": {}, "unregistered": ["a.root"]}).result()
    assert client.read_events(view.coverage[0], "x").x.tolist() == [0, 1, 2]


def test_gained_file_is_refused_beside_a_shared_file(run_query):
    datasets = SHARED | build_fileset(low="a.root")
    view = run_query(select_events, datasets, entries=run_query(select_events, datasets).outputs["list"])
    for entries in (view.outputs["list"], list(view.outputs["list"]), view.coverage):
        with pytest.raises(InvalidRequestError, match=r"b\.root of data set 'high', but the query has that file in"):
            run_query(list_values, {"low": SHARED["low"]}, entries=entries)


def test_unselected_shared_file_may_be_absent(run_query):
    ranges = list(run_query(select_events, SHARED).outputs["list"])
    assert run_query(list_values, build_fileset(low="a.root", high="b.root"), entries=ranges).outputs == [4, 5, 0, 1]


def test_ranges_of_another_dataset_select_no_shared_file(run_query):
    ranges = [item for item in run_query(select_events, SHARED).outputs["list"] if item.dataset == "high"]
    with pytest.raises(InvalidRequestError, match="which the query does not have"):
        run_query(list_values, {"low": SHARED["low"]}, entries=ranges)


def test_skim_with_a_friend_and_its_source_ranges(client):
    for name, pattern in DATASETS.items():
        client.register_dataset(name, pattern)
    client.submit(lambda events: livehist.Friend({"y": events.x * 10}, name="scaled"), list(DATASETS)).result()
    selected = client.submit(select_events, list(DATASETS)).result().outputs["list"]
    assert client.read_events(list(selected), "x").x.tolist() == [4, 5, 0, 1]
    for _ in range(2):
        client.submit(
            lambda events: livehist.Snapshot({"y": events.y}, dataset="skim"),
            list(DATASETS),
            entries=selected,
            friends="scaled",
        ).result()
    assert sorted(client.submit(lambda events: events.y.tolist(), "skim").result().outputs) == [0, 10, 40, 50]
    assert client.submit(list_values, "low", entries=client.list_source_ranges("skim")).result().outputs == [0, 1]
