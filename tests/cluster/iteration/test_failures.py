"""`on_error="skip"`, `list_failures`, and the debugger."""

import io
import time

import pytest
from coffea.nanoevents import BaseSchema

import livehist
from livehist.cli.main import main
from livehist.coffea import Runner
from tests.cluster.iteration import analyses


def get_incomplete_view(get_result):
    with pytest.raises(livehist.IncompleteResultError) as error:
        get_result()
    return error.value.view


@pytest.fixture(scope="module")
def skipping_query(client):
    query = client.submit(analyses.raise_in_two_files, "dy", on_error="skip", chunk_size=250)
    get_incomplete_view(query.result)
    return query


def test_raising_chunks_are_missing_and_the_others_equal_a_local_run(skipping_query, root):
    view = get_incomplete_view(skipping_query.result)
    assert [item[1:4] for item in view.missing] == [("dy/1.root", 0, 1000), ("dy/2.root", 0, 250)]
    assert view.missing[0].reason.startswith("the analysis raised IndexError at analyses.py:")
    assert view.outputs["count"] == view.event_count == 2750
    assert view.info.usage.chunk_count - view.info.usage.speculative_chunk_count == 16
    options = {"root": root, "on_error": "skip", "chunk_size": 250}
    local = get_incomplete_view(lambda: livehist.run_local(analyses.raise_in_two_files, {"dy": "dy/*"}, **options))
    assert (local.outputs, local.missing) == (view.outputs, view.missing)


def test_failures_are_grouped_by_traceback_and_survive_a_restart(cluster, skipping_query):
    cluster.restart_node(next(node.name for node in cluster.nodes if node.role == "master"))
    frequent, rare = skipping_query.list_failures()
    assert (frequent.ranges, rare.ranges) == ([("dy", "dy/1.root", 0, 1000)], [("dy", "dy/2.root", 0, 250)])
    assert "events.x[10_000" in frequent.traceback
    assert rare.traceback.endswith("ValueError: the first chunk of file 2")


def test_query_ends_early_if_nearly_every_chunk_raises(client):
    query = client.submit(analyses.raise_always, "dy", on_error="skip", chunk_size=1)
    view = get_incomplete_view(query.result)
    assert sum(item.stop - item.start for item in view.missing) == 4000
    assert "nearly every chunk" in view.info.error
    assert 20 <= query.list_failures()[0].event_count < 2000


def test_unsupported_output_is_not_skipped(client):
    with pytest.raises(livehist.QueryFailedError, match="unsupported output"):
        client.submit(analyses.return_unsupported_output, "dy", on_error="skip").result()


def test_debugger_opens_in_the_analysis_and_reads_further_branches(skipping_query, monkeypatch, capsys):
    monkeypatch.setattr("sys.stdin", io.StringIO("p seed * 4321, events.weight.type.length, events.metadata\nq\n"))
    skipping_query.list_failures()[0].debug()
    assert "(4321, 250, {'dataset': 'dy', 'filename': 'dy/1.root'" in capsys.readouterr().out


def test_failed_query_with_a_friend_is_debugged_by_the_command(cluster, client, monkeypatch, capsys):
    client.submit(analyses.write_friend, "dy").result()
    query = client.submit(analyses.raise_with_friend, "dy", friends="doubled")
    with pytest.raises(livehist.QueryFailedError):
        query.result()
    with pytest.raises(livehist.AuthenticationError):
        cluster.connect().get_query(query.id).list_failures()[0].debug()
    monkeypatch.setenv("LIVEHIST_URL", cluster.url)
    monkeypatch.setenv("LIVEHIST_TOKEN", cluster.connect().create_token("alice"))
    monkeypatch.setattr("sys.stdin", io.StringIO("p ratio * 4321\n"))
    for command in ("failures", "debug"):
        with pytest.raises(SystemExit, match=r"^0$"):
            main(["query", command, query.id])
    assert all(map(capsys.readouterr().out.__contains__, ["Failure 1: ", "ValueError: 2.0", "8642.0"]))


def test_wait_at_a_local_breakpoint_is_not_timed(client, root, monkeypatch, capsys):
    commands = iter(["p len(events) * 4321", "continue"])
    monkeypatch.setattr("builtins.input", lambda prompt: time.sleep(2) or next(commands))
    assert livehist.run_local(analyses.pause_at_breakpoint, root / "dy/0.root", chunk_timeout=2).outputs == 1000
    assert "4321000" in capsys.readouterr().out


def test_breakpoint_fails_a_cluster_query_with_a_hint(client):
    with pytest.raises(livehist.QueryFailedError, match="has a prompt only in run_local"):
        client.submit(analyses.pause_at_breakpoint, "dy", on_error="skip").result()


def test_runner_skips_only_the_classes_of_skipbadfiles(client):
    def run_processor(processor, *classes):
        runner = Runner(client, BaseSchema, chunksize=250, skipbadfiles=classes)
        return runner({"dy": [f"dy/{index}.root" for index in range(4)]}, processor, treename="Events")

    with pytest.warns(UserWarning, match="1250 of 4000 events are missing"):
        assert run_processor(analyses.raise_in_two_files, IndexError, ValueError)["count"] == 2750
    with pytest.raises(livehist.QueryFailedError, match="first chunk of file 2"):
        run_processor(analyses.raise_in_two_files, IndexError)
    with pytest.raises(livehist.QueryFailedError, match="no_such_branch"):
        run_processor(analyses.raise_always, AttributeError)
