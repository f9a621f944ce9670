"""`Query.resume(analysis=...)`."""

import functools
import json

import pytest
import uproot
from coffea.nanoevents import BaseSchema

import livehist
from livehist.cli.main import main
from livehist.coffea import Runner
from tests.cluster.iteration import analyses


@pytest.fixture
def query(client):
    query = client.submit(analyses.raise_in_two_files, "dy", on_error="skip", chunk_size=250)
    with pytest.raises(livehist.IncompleteResultError):
        query.result()
    return query


def test_fixed_analysis_processes_the_rest_and_the_result_is_marked(cluster, client, query, tmp_path):
    query_count = len(client.list_queries())
    query.resume(analysis=analyses.fill_histogram)
    cluster.restart_node(next(node.name for node in cluster.nodes if node.role == "master"))
    view = query.result()
    assert (len(client.list_queries()), query.list_failures()) == (query_count, [])
    for analysis in (analyses.raise_in_two_files, analyses.fill_histogram):
        rerun = client.submit(analysis, "dy", chunk_size=250, reuse=True, on_error="skip")
        assert query.id not in str(rerun.get_timeline())
    assert (view.outputs, view.coverage) == (rerun.result().outputs, rerun.result().coverage)
    (old_source, old_ranges), (new_source, new_ranges) = view.coverage_by_version
    assert new_ranges == [("dy", "dy/1.root", 0, 1000), ("dy", "dy/2.root", 0, 250)]
    assert (len(old_ranges), old_source != new_source) == (3, True)
    for name in ("result.root", "result.json"):
        livehist.export_view(view, tmp_path / name)
    with uproot.open(tmp_path / "result.root") as file:
        texts = [file["x"].title, repr(view), view._repr_html_(), view.info.format_status()]
    assert all("mixed code versions" in text for text in texts)
    assert json.loads((tmp_path / "result.json").read_text())["x"]["metadata"]["livehist_is_mixed"]


@pytest.mark.parametrize(
    ("analysis", "message"),
    [(analyses.fill_scaled_histogram, r"changes output\['count'\]"), (analyses.raise_always, "no_such_branch")],
)
def test_analysis_that_differs_on_saved_chunks_is_refused(client, query, analysis, message):
    info = query.get_info()
    with pytest.raises(livehist.InvalidRequestError, match=message):
        query.resume(analysis=analysis)
    assert client.list_queries(1) == [info]


def test_mixed_query_publishes_no_derived_data(client, query):
    query.resume(analysis=analyses.write_friend_of_file_1)
    with pytest.raises(livehist.QueryFailedError, match="one version of the analysis"):
        query.result()
    assert [info.name for info in client.list_datasets()] == ["dy"]


def test_command_replaces_code_that_has_saved_nothing_without_a_mark(cluster, client, tmp_path, monkeypatch):
    query = client.submit(analyses.raise_always, "dy")
    with pytest.raises(livehist.QueryFailedError):
        query.result()
    (tmp_path / "fixed_code.py").write_text("def process(events):\n    return len(events)\n")
    monkeypatch.setenv("LIVEHIST_URL", cluster.url)
    monkeypatch.setenv("LIVEHIST_TOKEN", cluster.connect().create_token("alice"))
    monkeypatch.syspath_prepend(tmp_path)
    with pytest.raises(SystemExit, match=r"^0$"):
        main(["query", "resume", query.id, "--analysis", str(tmp_path / "fixed_code.py")])
    assert (query.result().outputs, query.get_info().is_mixed) == (4000, False)
    with pytest.raises(livehist.InvalidRequestError, match="is complete"):
        query.resume(analysis=analyses.fill_histogram)


def test_runner_resumes_with_a_corrected_processor(client, root):
    def process(limit, events):
        assert events.seed[0] < limit
        return {events.metadata["filename"]: len(events) * events.metadata["factor"]}

    runner = Runner(client, BaseSchema, on_error="skip")
    fileset = {"dy": {"files": {f"{root}/dy/{index}.root": "Events" for index in range(4)}, "metadata": {"factor": 2}}}
    query = runner.submit(fileset, functools.partial(process, 3))
    with pytest.raises(livehist.IncompleteResultError):
        query.result()
    with pytest.raises(livehist.InvalidRequestError, match="'dy' or its metadata differs"):
        runner.resume(
            query.query.id, {"dy": fileset["dy"] | {"metadata": {"factor": 3}}}, functools.partial(process, 4)
        )
    paths = list(fileset["dy"]["files"])
    reduced_fileset = {"dy": fileset["dy"] | {"files": dict.fromkeys(paths[1:], "Events")}}
    reduced_query = runner.submit(reduced_fileset, functools.partial(process, 3))
    for other_query, other_fileset in ((query, reduced_fileset), (reduced_query, fileset)):
        with pytest.raises(livehist.InvalidRequestError, match=r"dy/0\.root of data set 'dy' was added, removed"):
            runner.resume(other_query.query.id, other_fileset, functools.partial(process, 4))
    view = runner.resume(query.query.id, fileset, functools.partial(process, 4)).result()
    assert view.outputs == dict.fromkeys(fileset["dy"]["files"], 2000)
    assert view.info.is_mixed


def count_events(limit, events):
    assert events.seed[0] < limit
    return len(events)


@pytest.mark.filterwarnings("ignore:skipbadfiles")
@pytest.mark.parametrize("options", [{"skipbadfiles": True}, {"maxchunks": 100}])
def test_runner_that_skips_files_or_limits_events_resumes_only_with_the_same_files(client, root, options):
    def build_fileset(indexes):
        names = [*indexes, *(["absent"] if "skipbadfiles" in options else [])]
        return {"dy": {"files": {f"{root}/dy/{name}.root": "Events" for name in names}}}

    runner = Runner(client, BaseSchema, on_error="skip", **options)
    query = runner.submit(build_fileset([1, 2, 3]), functools.partial(count_events, 3))
    with pytest.raises(livehist.IncompleteResultError):
        query.result()
    for indexes, name in (([0, 1, 2, 3], 0), ([2, 3], 1)):
        with pytest.raises(livehist.InvalidRequestError, match=rf"dy/{name}\.root of data set 'dy' was added, removed"):
            runner.resume(query.query.id, build_fileset(indexes), functools.partial(count_events, 4))
    query = runner.resume(query.query.id, build_fileset([1, 2, 3]), functools.partial(count_events, 4))
    assert query.result().outputs == 3000


@pytest.mark.filterwarnings("ignore:skipbadfiles")
def test_runner_resumes_without_a_skipped_file_that_has_become_readable(client, root):
    (path := root / "repaired.root").write_bytes(b"truncated")
    fileset = {"dy": {"files": {f"{root}/dy/3.root": "Events", str(path): "Events"}}}
    runner = Runner(client, BaseSchema, on_error="skip", skipbadfiles=(Exception,))
    query = runner.submit(fileset, functools.partial(count_events, 3))
    query.query.stop()
    path.write_bytes((root / "dy/0.root").read_bytes())
    query = runner.resume(query.query.id, fileset, functools.partial(count_events, 4))
    assert (query.result().outputs, len(query.skipped_files)) == (1000, 1)
