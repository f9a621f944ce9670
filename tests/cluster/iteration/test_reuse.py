"""`reuse=True` equals a full run bit for bit, and processes only what earlier results lack."""

import functools
import os
import random
import runpy
import sys
from fractions import Fraction

import numpy as np
import pytest
from coffea.nanoevents import BaseSchema

import livehist
from livehist.coffea import Runner
from tests.cluster.iteration import analyses
from tests.cluster.iteration.files import write_events
from tests.cluster.iteration.output_checks import build_outputs, describe_bits


def count_new_events(view):
    return view.event_count - view.info.reused_event_count


def list_notes(client, view):
    return "\n".join(text for _, text in client.get_query(view.info.id).get_timeline() if "reused" in text)


def test_rerun_runs_no_chunk_and_outlives_its_source_and_a_restart(cluster, client):
    first = client.submit(analyses.fill_histogram, "dy")
    expected = first.result()
    second = client.submit(analyses.fill_histogram, "dy", reuse=True)
    first.delete()
    cluster.restart_node(next(node.name for node in cluster.nodes if node.role == "master"))
    for view in (second.result(), client.submit(analyses.fill_histogram, "dy", reuse=True).result()):
        assert (describe_bits(view.outputs), view.coverage) == (describe_bits(expected.outputs), expected.coverage)
        assert (view.info.reused_event_count, view.info.usage.chunk_count) == (4000, 0)
    assert list_notes(client, view) == f"reused 4,000 events of query {second.id}"
    assert not client.submit(analyses.fill_histogram, "dy").result().info.reused_event_count
    assert not cluster.connect("bob").submit(analyses.fill_histogram, "dy", reuse=True).result().info.reused_event_count


def test_only_new_files_and_changed_data_sets_are_processed(client, root):
    def run_query(factor):
        for name in ("a", "b"):
            client.register_dataset(name, f"{name}/*.root")
        return client.submit(analysis, {"a": {}, "b": {"factor": factor}}, reuse=True).result()

    analysis = functools.partial(build_outputs, 1)
    for seed, name in enumerate(["a/5", "a/6", "b/5", "b/6"]):
        write_events(root / f"{name}.root", seed)
    assert "no ended query has the same code" in list_notes(client, run_query(1))
    write_events(root / "a/0.root", seed=10, event_count=70)
    assert count_new_events(run_query(1)) == 70
    assert count_new_events(view := run_query(1.0)) == 2000
    assert "the metadata of 'b' has changed" in list_notes(client, view)
    write_events(root / "b/6.root", seed=11)
    assert count_new_events(view := run_query(1.0)) == 2000
    assert "of b/6.root, which have changed" in list_notes(client, view)


def test_each_added_file_is_the_only_one_processed(client, root):
    """Whatever the plan derives from all files, such as the chunk that is probed, must not prevent reuse."""
    for index in range(12):
        write_events(root / f"growing/{20 - index}.root", seed=index, event_count=100 + index)
        view = client.submit(analyses.fill_histogram, {"growing": "growing/*.root"}, reuse=True).result()
        assert count_new_events(view) == 100 + index


def test_added_file_that_changes_the_joined_calls_equals_a_full_run(client, root):
    for name in "acb":
        write_events(root / f"joined/{name}.root", seed=ord(name), event_count=10)
        view = client.submit(lambda events: [len(events)], "joined/*.root", join_files=True, reuse=True).result()
    assert view.outputs == [30]


def test_rest_of_a_stopped_query_is_processed(client):
    stopped = client.submit(analyses.spend_time, "dy", chunk_size=100)
    next(stopped.iter_views())
    event_count = stopped.stop().event_count
    view = client.submit(analyses.spend_time, "dy", chunk_size=100, reuse=True).result()
    assert (view.outputs, view.info.reused_event_count) == (4000, event_count)


def test_repeated_sample_has_the_same_estimates(client):
    first, second = (client.submit(analyses.fill_histogram, "dy", sample=0.3, reuse=True).result() for _ in range(2))
    assert (count_new_events(first), count_new_events(second)) == (1200, 0)
    assert describe_bits(first.scaled_outputs) == describe_bits(second.scaled_outputs)


@pytest.mark.parametrize("limit", [{"sample": 0.301}, {"max_events": 1204}])
def test_full_run_reuses_the_whole_chunks_of_a_trial(client, limit):
    submit = functools.partial(client.submit, functools.partial(build_outputs, len(str(limit))), "dy", chunk_size=25)
    trial = submit(reuse=True, **limit).result()
    view = submit(reuse=True).result()
    assert (trial.event_count, view.info.reused_event_count) == (1204, 1200)
    assert describe_bits(view.outputs) == describe_bits(submit().result().outputs)
    other_trial = submit(**limit).result()
    assert (other_trial.coverage, describe_bits(other_trial.outputs)) == (trial.coverage, describe_bits(trial.outputs))


def test_skim_is_written_again(client):
    def write_skim(events):
        return livehist.Snapshot({"x": events.x}, "skim")

    views = [client.submit(write_skim, "dy", reuse=True).result() for _ in range(2)]
    assert "has written derived data other than friends" in list_notes(client, views[1])
    assert client.get_dataset("skim").origin.query_id == views[1].info.id


def test_friend_grows_with_its_data_sets_and_equals_a_new_one(cluster, client, root):
    def write_friend(events):
        return livehist.Friend({"y": events.x * np.random.random(len(events))}, "noise")

    def run_query(client, **options):
        for name in ("first", "second"):
            cluster.connect().register_dataset(name, f"{name}/*.root")
        view = client.submit(write_friend, ["first", "second"], chunk_size=40, **options).result()
        column = client.submit(lambda events: livehist.Column(events.y), ["first", "second"], friends="noise")
        rows = client.submit(lambda events: livehist.Column(events.y), f"first+{view.info.user}+noise")
        return view, (view.outputs.row_count, *(item.result().outputs.value.tolist() for item in (column, rows)))

    for seed, name in enumerate(["first/5", "first/7", "second/5"]):
        write_events(root / f"{name}.root", seed, event_count=100)
    earlier_view, _ = run_query(client, reuse=True)
    for name in ("first/6", "first/0"):
        write_events(root / f"{name}.root", seed=len(list(root.glob("first/*"))) + 10, event_count=70)
        view, contents = run_query(client, reuse=True)
        assert count_new_events(view) == 70
        assert contents == run_query(cluster.connect("reference"))[1]
    client.get_query(earlier_view.info.id).delete()
    cluster.restart_node(next(node.name for node in cluster.nodes if node.role == "master"))
    view, same_contents = run_query(client, reuse=True)
    assert (count_new_events(view), same_contents) == (0, contents)
    client.delete_dataset("second+alice+noise")
    view, same_contents = run_query(client, reuse=True)
    assert "is unpublished, replaced or deleted" in list_notes(client, view)
    assert same_contents == contents


def test_data_sets_that_cannot_be_added_fail_the_query(client):
    datasets = {"first": ["dy/0.root"], "second": ["dy/1.root"]}
    with pytest.raises(livehist.QueryFailedError, match=r"output\['x'\]: the type differs"):
        client.submit(analyses.return_type_by_file, datasets, reuse=True).result()


def test_runner_processes_only_added_files(client, root):
    runner = Runner(client, BaseSchema, reuse=True)
    for file_count, expected_count in ((3, 3000), (4, 1000)):
        fileset = {"dy": [str(root / f"dy/{index}.root") for index in range(file_count)]}
        view = runner.submit(fileset, analyses.fill_histogram, treename="Events").result()
        assert (view.outputs["count"], count_new_events(view)) == (1000 * file_count, expected_count)


def test_repeated_file_list_notices_a_changed_or_deleted_file(client, root):
    paths = [root / f"listed/{index}.root" for index in range(2)]
    for seed, path in enumerate(paths):
        write_events(path, seed)

    def run_query():
        view = client.submit(lambda events: [int(events.seed[0])], {"listed": paths}, reuse=True).result()
        return view.outputs, view.info.datasets[0].manifest_blob

    assert run_query() == run_query()
    times = paths[1].stat()
    write_events(paths[1], seed=2)
    os.utime(paths[1], ns=(times.st_atime_ns, times.st_mtime_ns))
    assert run_query()[0] == [0, 2]
    paths[0].unlink()
    with pytest.raises(livehist.RegistrationError, match="matches no file"):
        run_query()


def test_repeated_file_list_follows_a_changed_link(client, root, tmp_path):
    for seed in range(2):
        write_events(root / f"version{seed}/0.root", seed)
        (tmp_path / "latest").unlink(missing_ok=True)
        (tmp_path / "latest").symlink_to(root / f"version{seed}")
        assert client.submit(lambda events: int(events.seed[0]), [tmp_path / "latest/0.root"]).result().outputs == seed


def test_runner_recomputes_only_the_data_set_that_has_changed(client, root):
    def process(events):
        return {events.metadata["filename"]: len(events) * events.metadata["factor"]}

    def run_fileset():
        view = Runner(client, BaseSchema, reuse=True).submit(fileset, process, treename="Events").result()
        assert view.outputs == {
            path: 1000 * item["metadata"]["factor"] for item in fileset.values() for path in item["files"]
        }
        return count_new_events(view)

    fileset = {"a": {"files": [f"{root}/dy/0.root", "dy/1.root"], "metadata": {"factor": 1, "year": "2018"}}}
    assert run_fileset() == 2000
    fileset["b"] = {"files": [f"{root}/dy/2.root"], "metadata": {"factor": 1}}
    assert run_fileset() == 1000
    fileset["b"]["metadata"]["factor"] = 2
    assert run_fileset() == 1000
    fileset["a"]["files"].append("dy/3.root")
    assert run_fileset() == 1000
    fileset["b"]["files"] = ["dy/2.root"]
    assert run_fileset() == 1000
    fileset["b"]["metadata"]["factor"] = Fraction(3)  # It travels with the code.
    assert run_fileset() == 4000


@pytest.mark.parametrize("is_opened", [True, False])
def test_unshipped_file_causes_no_stale_result(client, tmp_path, is_opened):
    def open_file(events):
        return int(np.loadtxt(f"{directory}/factor.txt"))

    def measure_file(events):  # As compiled code does, it gives no audit event.
        return path.stat().st_size

    directory, path = str(tmp_path), tmp_path / "factor.txt"
    for text, expected in (("1", 4), ("02", 8)):
        path.write_text(text)
        view = client.submit(open_file if is_opened else measure_file, "dy", reuse=True).result()
        assert view.outputs == expected
    assert ("factor.txt', which may have changed" in list_notes(client, view)) == is_opened


SCRIPT = """
import os
import reused_helper

def process(events):
    with open("factor.txt") as file:
        return len(events) * (int(file.read()) + reused_helper.OFFSET + int(os.environ["SHIFT"]))
"""


def test_each_input_of_the_code_is_in_the_key_and_other_files_are_not(client, tmp_path, monkeypatch):
    def run_script(shift="0"):
        sys.modules.pop("reused_helper", None)
        process = runpy.run_path("script.py")["process"]
        view = client.submit(process, "dy", files="factor.txt", environment={"SHIFT": shift}, reuse=True).result()
        return view.outputs, count_new_events(view)

    monkeypatch.chdir(tmp_path)
    monkeypatch.syspath_prepend(tmp_path)
    for name, text in {"script.py": SCRIPT, "factor.txt": "1", "reused_helper.py": "OFFSET = 0"}.items():
        (tmp_path / name).write_text(text)
    assert run_script() == (4000, 4000)
    (tmp_path / "result.png").touch()
    assert run_script() == (4000, 0)
    assert run_script(shift="1") == (8000, 4000)
    (tmp_path / "factor.txt").write_text("3")
    assert run_script() == (12000, 4000)
    (tmp_path / "reused_helper.py").write_text("OFFSET = 10")
    assert run_script() == (52000, 4000)
    (tmp_path / "script.py").write_text(SCRIPT.replace("len(events) *", "os.path.exists(str(7) + '.json') +"))
    assert run_script() == (52, 4000)
    (tmp_path / "7.json").touch()
    with pytest.raises(livehist.QueryFailedError, match=r"7\.json"):
        run_script()


@pytest.mark.parametrize("seed", range(4))
def test_random_edits_file_changes_and_faults_equal_full_runs(cluster, root, seed):
    generator, client, reference = random.Random(seed), cluster.connect(f"user{seed}"), cluster.connect("reference")
    metadata = {f"random{seed}_{index}": {} for index in range(3)}
    scale, options, reused_count = 1, {"chunk_size": 40}, 0

    def write_file(dataset, index):
        write_events(root / f"{dataset}/{index}.root", generator.randrange(1000), generator.choice([30, 100]))
        client.register_dataset(dataset, f"{dataset}/*.root")

    for name in metadata:
        write_file(name, 5)
    for step in range(14):
        action, name = generator.choice("ffffmedcsxrl"), generator.choice(list(metadata))
        selected = {key: item for key, item in metadata.items() if action != "d" or key != name}
        limits = {"max_events": generator.choice([40, 70, 110])} if action == "l" else {}
        if action == "f":  # A file is added or replaced.
            write_file(name, generator.randrange(10))
        elif action == "m":
            metadata[name]["factor"] = generator.choice([1, 1.0, 2])
        elif action == "e":
            scale = generator.choice([1, 2])
        elif action == "c":
            options["chunk_size"] = generator.choice([40, 50])
        submit = functools.partial(
            client.submit, functools.partial(build_outputs, scale), selected, **options, **limits
        )
        if action == "s":
            write_file(name, 10 + step)
            submit(reuse=generator.random() < 0.5).stop()
        query = submit(reuse=True)
        if action == "r":
            cluster.restart_node(generator.choice(cluster.nodes).name)
        view, expected = query.result(), reference.submit(*submit.args, **submit.keywords).result()
        assert describe_bits(view.outputs) == describe_bits(expected.outputs), (step, action)
        assert describe_bits(view.scaled_outputs) == describe_bits(expected.scaled_outputs), (step, action)
        assert view.coverage == expected.coverage
        reused_count += view.info.reused_event_count
        if action == "x":
            query.delete()
    assert reused_count > 1000
