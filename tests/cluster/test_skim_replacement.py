"""Which queries may replace a skim that was made from another skim, on a cluster and in `run_local`."""

import functools
from types import SimpleNamespace

import numpy as np
import pytest

import livehist
from livehist.errors import QueryFailedError, UnavailableError
from livehist.master.derived.publisher import Publisher
from tests.cluster.test_derived_data import read_rows, write_tree

EVENT_COUNT = 200


def write_skim(events, name, limit, replace):
    """Each chunk's rows exceed 2 MiB, so that they are not combined."""
    ids = events.id[events.id < limit]
    return livehist.Snapshot(
        {"id": ids, "padding": np.ones((len(ids), 3000))}, name, compression="none", replace=replace
    )


class ClusterSkims:
    def __init__(self, client):
        self._client = client

    def write_skim(self, name, source, limit=EVENT_COUNT, replace=False, **options):
        analysis = functools.partial(write_skim, name=name, limit=limit, replace=replace)
        self._client.submit(analysis, source, **options).result(120)

    def list_files(self, name):
        return [file.name for file in self._client.list_files(name)]

    def count_rows(self, name):
        return self._client.get_dataset(name).event_count


class LocalSkims:
    def __init__(self, data_directory, derived_directory):
        self._data_directory, self._derived_directory = data_directory, derived_directory

    def write_skim(self, name, source, limit=EVENT_COUNT, replace=False, **options):
        if isinstance(source, str):
            source = self._data_directory / "*.root" if source == "main" else self.list_files(source)
        analysis = functools.partial(write_skim, name=name, limit=limit, replace=replace)
        livehist.run_local(analysis, source, derived_directory=self._derived_directory, **options)

    def list_files(self, name):
        return sorted((self._derived_directory / name).glob("*.root"))

    def count_rows(self, name):
        return len(read_rows(self.list_files(name)))


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("data")
    for index, ids in enumerate(np.arange(EVENT_COUNT).reshape(2, -1)):
        write_tree(directory / f"{index}.root", {"id": ids})
    return directory


@pytest.fixture(scope="module")
def cluster(data_directory):
    with livehist.LocalCluster({"site": data_directory}, workers_per_site=1) as cluster:
        cluster.connect().register_dataset("main", "*.root")
        yield cluster


@pytest.fixture(params=["cluster", "local"])
def skims(request, data_directory, tmp_path):
    """The full skim "second", which was made from the full skim "first"."""
    if request.param == "local":
        skims = LocalSkims(data_directory, tmp_path)
    else:
        skims = ClusterSkims(request.getfixturevalue("cluster").connect(tmp_path.name))
    skims.write_skim("first", "main")
    skims.write_skim("second", "first")
    return skims


def check_refusal(skims, name, source):
    with pytest.raises(QueryFailedError, match="replace=True"):
        skims.write_skim(name, source)
    assert skims.count_rows(name) == EVENT_COUNT


def test_neither_one_file_of_its_source_nor_another_skim_replaces_a_skim(skims):
    skims.write_skim("unrelated", "main", limit=1)
    skims.write_skim("from_list", skims.list_files("first"))
    for name in ("second", "from_list"):
        check_refusal(skims, name, skims.list_files("first")[:1])
        check_refusal(skims, name, skims.list_files("unrelated"))


def test_trial_of_a_pipeline_replaces_no_later_stage(skims):
    skims.write_skim("third", "second")
    skims.write_skim("first", "main", replace=True, max_events=10)
    check_refusal(skims, "second", "first")
    skims.write_skim("second", "first", replace=True)
    check_refusal(skims, "third", "second")
    skims.write_skim("first", "main")
    skims.write_skim("second", "first", max_events=10, replace=True)
    check_refusal(skims, "third", "second")


@pytest.mark.parametrize("limit", [50, 0])
def test_pipeline_with_a_tighter_selection_replaces_every_stage(skims, limit):
    skims.write_skim("third", "second")
    skims.write_skim("first", "main", limit)
    skims.write_skim("second", "first")
    skims.write_skim("third", "second")
    assert [skims.count_rows(name) for name in ("second", "third")] == [limit, limit]


def test_other_files_with_the_same_names_do_not_replace_a_skim(data_directory, tmp_path):
    for index in range(2):
        write_tree(tmp_path / f"{index}.root", {"id": np.arange(EVENT_COUNT)})
    skims = LocalSkims(data_directory, tmp_path / "derived")
    skims.write_skim("first", ["0.root", "1.root"], root=data_directory)
    with pytest.raises(QueryFailedError, match="replace=True"):
        skims.write_skim("first", ["0.root", "1.root"], root=tmp_path)


def test_query_waits_until_the_writer_of_the_current_version_is_complete():
    old = SimpleNamespace(origin=SimpleNamespace(query_id="first"))
    catalog, running_ids = SimpleNamespace(find_replaced_dataset=lambda *_: old), {"first"}
    publisher = Publisher(catalog, SimpleNamespace(is_running=running_ids.__contains__))
    with pytest.raises(UnavailableError, match="query first has published 'skim'"):
        publisher._check_predecessors(SimpleNamespace(id="second", user="user"), ["skim"])
    running_ids.clear()
    publisher._check_predecessors(SimpleNamespace(id="second", user="user"), ["skim"])


def test_friend_of_a_skim_without_rows_is_read(cluster):
    skims = ClusterSkims(client := cluster.connect("friend_owner"))
    skims.write_skim("empty", "main", limit=0)
    client.submit(lambda events: livehist.Friend({"twice": 2 * events.id}, "friend"), "empty").result(120)
    assert (
        client.submit(lambda events: len(events.twice), "empty", friends="friend", empty_files=True).result(120).outputs
        == 0
    )


@pytest.fixture(params=["cluster", "local"])
def run_samples(request, data_directory, tmp_path):
    """Return a function that runs an analysis of the samples "0" and "1", and one that counts a skim's rows."""
    if request.param == "local":
        fileset = {name: data_directory / f"{name}.root" for name in "01"}
        run = functools.partial(livehist.run_local, paths=fileset, derived_directory=tmp_path)
        return run, LocalSkims(data_directory, tmp_path).count_rows
    client = request.getfixturevalue("cluster").connect(tmp_path.name)
    fileset = {name: {"files": {f"{name}.root": "Events"}} for name in "01"}

    def run_query(analysis, **options):
        return client.submit(analysis, fileset, **options).result(120)

    return run_query, ClusterSkims(client).count_rows


def test_sample_without_selected_entries_empties_its_skim_or_fails_the_query(run_samples):
    def write_own_skim(events, needs_events=False):
        assert len(events) or not needs_events
        return livehist.Snapshot({"id": events.id}, f"skim_{events.metadata['dataset']}", replace=True)

    run, count_rows = run_samples
    run(write_own_skim)
    entries = run(lambda events: livehist.EntryList(events.id < 50)).outputs
    assert run(lambda events: [int(max(events.id))], entries=entries).outputs == [49]
    with pytest.raises(QueryFailedError, match="skim_1' would keep its earlier rows"):
        run(functools.partial(write_own_skim, needs_events=True), entries=entries)
    assert run(write_own_skim, entries=entries).outputs == {"skim_0": 50}
    assert [count_rows("skim_0"), count_rows("skim_1")] == [50, 0]
    run(functools.partial(write_own_skim, needs_events=True), entries=entries)


def test_analysis_that_needs_events_reads_a_skim_without_rows(cluster):
    skims = ClusterSkims(client := cluster.connect("reader"))
    skims.write_skim("empty", "main", limit=0)
    for datasets, expected in [(["empty", "main"], [99, 199]), (["empty"], {})]:
        assert client.submit(lambda events: [int(max(events.id))], datasets).result(120).outputs == expected


@pytest.mark.xfail(strict=True, raises=QueryFailedError, reason="a call that raises does not show what it would write")
def test_analysis_that_needs_events_reads_an_empty_selection_beside_an_unrelated_skim(run_samples):
    run, _ = run_samples
    run(lambda events: livehist.Snapshot({"id": events.id}, f"skim_{events.metadata['dataset']}"))
    entries = run(lambda events: livehist.EntryList(events.id < 0)).outputs
    assert run(lambda events: [int(max(events.id))], entries=entries).outputs == {}


def test_analysis_that_accepts_no_events_reads_an_empty_selection_beside_an_unrelated_skim(run_samples):
    run, count_rows = run_samples
    run(lambda events: livehist.Snapshot({"id": events.id}, f"skim_{events.metadata['dataset']}"))
    entries = run(lambda events: livehist.EntryList(events.id < 0)).outputs
    assert run(lambda events: [int(max(events.id))] if len(events) else {}, entries=entries).outputs == {}
    assert count_rows("skim_0") == 100


def test_edited_writer_that_raises_on_its_only_and_empty_input_fails(skims, monkeypatch):
    def write_nonempty_skim(events, name, **_):
        return livehist.Snapshot({"id": [max(events.id)]}, name)

    skims.write_skim("first", "main", limit=0)
    monkeypatch.setitem(globals(), "write_skim", write_nonempty_skim)
    with pytest.raises(QueryFailedError, match="second' would keep its earlier rows"):
        skims.write_skim("second", "first")


def write_unless_empty(template, limit, events):
    ids = events.id[events.id < limit]
    return {"rows": livehist.Snapshot({"id": ids}, template.format(events.metadata["dataset"]))} if len(ids) else {}


def test_sample_that_returns_no_snapshot_stays_a_source_of_a_common_skim(run_samples):
    def write_regions(limit, events):
        return write_unless_empty("skim", limit, events) | {"all": write_unless_empty("all", EVENT_COUNT, events)}

    run, count_rows = run_samples
    for limit in (EVENT_COUNT, 50, 20):
        run(functools.partial(write_regions, limit))
        assert count_rows("skim") == limit


def test_emptied_skim_stays_a_source_of_a_common_skim(cluster):
    client = cluster.connect("combiner")
    fileset = {name: {"files": {f"{name}.root": "Events"}} for name in "01"}
    combine_skims = functools.partial(write_unless_empty, "combined", EVENT_COUNT)

    def write_own_skim(limit, events):
        return livehist.Snapshot({"id": events.id[events.id < limit]}, f"skim_{events.metadata['dataset']}")

    for limit in (150, 50, 20, 150):
        client.submit(functools.partial(write_own_skim, limit), fileset).result(120)
        client.submit(combine_skims, ["skim_0", "skim_1"]).result(120)
        assert client.get_dataset("combined").event_count == limit
    entries = (
        client.submit(lambda events: livehist.EntryList(events.id < 100), ["skim_0", "skim_1"]).result(120).outputs
    )
    with pytest.raises(QueryFailedError, match="does not cover"):
        client.submit(combine_skims, ["skim_0", "skim_1"], entries=entries).result(120)
    assert client.get_dataset("combined").event_count == 150


def test_sample_that_returns_no_snapshot_does_not_keep_its_own_skim_silently(run_samples):
    run, count_rows = run_samples
    run(functools.partial(write_unless_empty, "skim_{}", EVENT_COUNT))
    run(functools.partial(write_unless_empty, "other_{}", 50))
    with pytest.raises(QueryFailedError, match="skim_1' would keep its earlier rows while others"):
        run(functools.partial(write_unless_empty, "skim_{}", 50))
    assert [count_rows("skim_0"), count_rows("skim_1")] == [100, 100]


def test_sample_with_another_output_does_not_keep_its_own_skim_silently(run_samples):
    def write_regions(limit, events):
        return write_unless_empty("skim_{}", limit, events) | {"all": write_unless_empty("all_{}", EVENT_COUNT, events)}

    run, _ = run_samples
    run(functools.partial(write_regions, EVENT_COUNT))
    run(lambda events: livehist.Snapshot({"id": events.id}, f"all_{events.metadata['dataset']}"))
    with pytest.raises(QueryFailedError, match="skim_1' would keep its earlier rows while others"):
        run(functools.partial(write_regions, 50), output_directory="parts")
