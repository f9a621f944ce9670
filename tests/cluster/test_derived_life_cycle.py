"""The privacy, replacement, repair and accounting of derived data on a cluster."""

import functools
import itertools
import os
import shutil
import time
from pathlib import Path

import awkward as ak
import numpy as np
import pytest

import livehist
from livehist.client.downloads import download_files
from livehist.errors import AuthenticationError, InvalidRequestError, NotFoundError, QueryFailedError, RegistrationError
from tests.cluster.test_derived_data import read_rows, wait_until, write_tree

IDS = list(range(400))
WORKERS = ("worker-site-0", "worker-site-1")


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("data")
    for index, ids in enumerate(np.reshape(IDS, (4, -1))):
        write_tree(directory / f"{index}.root", {"id": ids})
    return directory


@pytest.fixture(scope="module")
def cluster(data_directory):
    with livehist.LocalCluster({"site": data_directory}, workers_per_site=2) as cluster:
        cluster.connect().register_dataset("main", "*.root")
        cluster.connect().register_dataset("small", "0.root")
        yield cluster


def submit_skim(client, name, datasets="main", replace=False, delay=0.0, **options):
    def write_skim(events):
        time.sleep(delay)
        return livehist.Snapshot({"id": events.id}, name, replace=replace)

    return client.submit(write_skim, datasets, **options)


def read_ids(client, name):
    return client.submit(lambda events: events.id.tolist(), name).result(120).outputs


def list_stored_paths(cluster, query):
    return [path for node in cluster.nodes for path in node.state_directory.glob(f"derived/*/files/{query.id}/*")]


def test_skim_is_private_on_every_path_until_it_is_shared(cluster, tmp_path):
    owner, other = cluster.connect("user_a"), cluster.connect("user_b")
    (query := submit_skim(owner, "private", "small")).result(120)
    files, paths = owner.list_files("private"), list_stored_paths(cluster, query)

    def check_privacy():
        assert not any("private" in info.name for info in other.list_datasets())
        for name in ("private", "user_a/private", "user_a\tprivate"):
            for call in (
                other.get_dataset,
                other.verify_dataset,
                other.delete_dataset,
                functools.partial(read_ids, other),
            ):
                with pytest.raises(NotFoundError, match="register it first"):
                    call(name)
        for dataset, is_published in [("user_a/private", True), ("main", True), ("private", False)]:
            with pytest.raises((NotFoundError, AuthenticationError)):
                download_files(other._connection, dataset, files, tmp_path / "refused", is_published)

    def count_readable_files(events):
        count = 0
        for path in events.metadata["paths"]:
            try:
                count += bool(Path(path).read_bytes())
            except OSError:
                continue
        return count

    check_privacy()
    assert len(paths) == 2
    assert other.submit(count_readable_files, {"main": {"paths": list(map(str, paths))}}).result(120).outputs == 0
    owner.share_dataset("private", "user_b")
    submit_skim(owner, "private").result(120)
    cluster.restart_node("master-0")
    assert "user_a/private" in [info.name for info in other.list_datasets()]
    assert read_rows(other.download_dataset("user_a/private", tmp_path / "shared")).id.tolist() == IDS
    assert read_ids(other, "user_a/private") == IDS
    with pytest.raises(AuthenticationError):
        other.delete_dataset("user_a/private")
    owner.unshare_dataset("private", "user_b")
    files = owner.list_files("private")
    check_privacy()


def test_ambiguous_name_is_refused_with_the_qualified_names(cluster):
    owner, other = cluster.connect("user_a"), cluster.connect("user_b")
    submit_skim(owner, "twice").result(120)
    other.register_dataset("twice", "0.root")
    cluster.restart_node("master-0")
    with pytest.raises(InvalidRequestError, match="'user_b/twice' or 'user_a/twice'"):
        read_ids(owner, "twice")
    assert [read_ids(owner, f"{user}/twice") for user in ("user_a", "user_b")] == [IDS, IDS[:100]]
    for name in ("user_a/twice", "user_a::twice"):
        other.register_dataset(name, "0.root")
    with pytest.raises(InvalidRequestError, match="'user_b/twice' or 'user_a::twice'"):
        read_ids(owner, "twice")
    assert read_ids(owner, "user_a::twice") == IDS


def test_only_a_covering_query_or_replace_replaces_a_skim_and_its_download(cluster, tmp_path):
    client = cluster.connect()
    submit_skim(client, "full", "0.root").result(120)
    for _ in range(2):
        submit_skim(client, "full").result(120)
        submit_skim(client, "second_stage", "full").result(120)
    entries = [livehist.EventRange("main", f"{index}.root", 0, 99) for index in range(4)]
    for options in ({"datasets": "0.root"}, {"datasets": "small"}, {"entries": entries}):
        with pytest.raises(QueryFailedError, match="replace=True"):
            submit_skim(client, "full", **options).result(120)
    assert read_rows(client.download_dataset("full", tmp_path)).id.tolist() == IDS
    submit_skim(client, "full", "small", replace=True).result(120)
    (path,) = client.download_dataset("full", tmp_path)
    assert read_rows(list(tmp_path.glob("*.root"))).id.tolist() == IDS[:100]
    path.write_bytes(b"edited")
    with pytest.raises(InvalidRequestError, match="not a file of this download"):
        client.download_dataset("full", tmp_path)


def test_second_tree_is_refused_if_each_executor_writes_only_one(cluster):
    def write_own_tree(events):
        time.sleep(0.2)
        return livehist.Snapshot({"id": events.id}, "trees", tree=f"tree_{os.getpid()}")

    with pytest.raises(QueryFailedError, match="both trees"):
        cluster.connect().submit(write_own_tree, "main", chunk_size=20).result(120)


def test_storage_root_that_contains_the_stores_does_not_expose_them(tmp_path):
    write_tree(tmp_path / "0.root", {"id": np.array(IDS)})
    with livehist.LocalCluster({"site": tmp_path}, workers_per_site=2, state_directory=tmp_path / "state") as cluster:
        (query := submit_skim(cluster.connect("user_a"), "private", "0.root")).result(120)
        (path, _), other = list_stored_paths(cluster, query), cluster.connect("user_b")
        (tmp_path / "link").symlink_to(path.parent)
        assert read_ids(other, "**/*.root") == IDS
        for pattern in (str(path), f"link/{path.name}"):
            with pytest.raises(RegistrationError, match="matches no file"):
                other.register_dataset("exposed", pattern)


def test_trial_of_run_local_needs_replace(data_directory, tmp_path):
    def write_skim(pattern, replace=False):
        run = functools.partial(livehist.run_local, paths=data_directory / pattern, derived_directory=tmp_path)
        run(lambda events: livehist.Snapshot(events, "skim", replace=replace))
        return len(read_rows(list(tmp_path.glob("skim/*.root"))))

    assert [write_skim("0.root"), write_skim("*.root")] == [100, 400]
    with pytest.raises(QueryFailedError, match="replace=True"):
        write_skim("0.root")
    assert write_skim("0.root", replace=True) == 100


def test_friend_of_a_trial_is_not_read_after_a_full_computation(cluster):
    owner, other = cluster.connect("user_a"), cluster.connect("user_c")

    def compute_friend(dataset, value):
        owner.submit(lambda events: livehist.Friend({"w": 0 * events.id + value}, "w"), dataset).result(120)

    def sum_friend(dataset, client=owner, name="w"):
        return client.submit(lambda events: ak.sum(events.w), dataset, friends=name).result(120).outputs

    for dataset, value in [("0.root", 1), ("small", 1), ("main", 2)]:
        compute_friend(dataset, value)
    assert sum_friend("0.root") == 200
    with pytest.raises(InvalidRequestError, match="may be outdated"):
        sum_friend("small")
    compute_friend("0.root", 3)
    assert [sum_friend(dataset) for dataset in ("0.root", "*.root", "main")] == [300, 800, 800]
    owner.share_dataset("main+user_a+w", "user_c")
    assert sum_friend("main", other, "user_a/w") == 800


def test_parts_without_any_copy_are_recomputed(cluster):
    client = cluster.connect()
    query = submit_skim(client, "recomputed", delay=0.3, chunk_size=20, view_interval=0.1)
    next(query.iter_views())
    assert query.stop().event_count < len(IDS)
    names = [*WORKERS, "submaster-site"]
    for name in names:
        cluster.kill_node(name)
        shutil.rmtree(cluster.get_node(name).state_directory / "derived")
    for name in reversed(names):
        cluster.restart_node(name)
    query.resume()
    assert query.result(120).outputs.row_count == len(IDS)
    assert read_ids(client, "recomputed") == IDS


@pytest.fixture
def lose_saved_parts(tmp_path):
    """Return a function that resumes a skim whose saved parts are lost, with `marker` in `tmp_path` for one chunk."""

    def write_skim(events):
        markers = [path.suffix for path in tmp_path.glob(f"{events.metadata['entrystart']}.*")]
        time.sleep(300 if ".stall" in markers else 0.2)
        return livehist.Snapshot({"id": events.id[1:] if ".drop_row" in markers else events.id}, "lost")

    def resume_query(marker):
        query = client.submit(write_skim, "data.root", chunk_size=20, view_interval=0.1)
        start = next(view for view in query.iter_views() if view.coverage).coverage[0].start
        assert query.stop().event_count < len(IDS)
        for name in (names := ("submaster-site", WORKERS[0])):
            cluster.kill_node(name)
            shutil.rmtree(cluster.get_node(name).state_directory / "derived")
        (path := tmp_path / f"{start}.{marker}").touch()
        for name in names:
            cluster.restart_node(name)
        query.resume()
        return client, query, path

    write_tree(tmp_path / "data.root", {"id": np.array(IDS)})
    with livehist.LocalCluster({"site": tmp_path}, workers_per_site=1) as cluster:
        client = cluster.connect()
        yield resume_query


def test_part_that_cannot_be_recomputed_fails_the_query_without_missing_ranges(lose_saved_parts):
    client, query, marker_path = lose_saved_parts("drop_row")
    with pytest.raises(QueryFailedError, match=rf"data.root \[{marker_path.stem}, .*another number of rows"):
        query.result(120)
    view = query.get_view()
    assert (view.event_count, view.missing, client.list_datasets()) == (len(IDS), [], [])
    marker_path.unlink()
    query.resume()
    assert query.result(120).outputs.row_count == len(IDS)
    assert read_ids(client, "lost") == IDS


def test_stalled_publication_has_new_views_and_can_be_cancelled(lose_saved_parts):
    client, query, _ = lose_saved_parts("stall")
    full_views = (view for view in query.iter_views() if view.event_count == len(IDS))
    assert [view.status for view in itertools.islice(full_views, 3)] == ["running"] * 3
    assert query.cancel().status == "cancelled"
    assert client.list_datasets() == []


def test_deleted_skim_counts_towards_the_quota_while_a_query_pins_it(data_directory):
    def write_large_skim(events):
        return livehist.Snapshot({"x": np.zeros(75_000)}, "large", compression="none")

    settings = {"master": {"user_quota_bytes": 1_000_000}}
    with livehist.LocalCluster({"site": data_directory}, workers_per_site=1, node_settings=settings) as cluster:
        client = cluster.connect()
        (writer := client.submit(write_large_skim, "0.root")).result(120)
        reader = client.submit(lambda events: events.misspelled, "large")
        wait_until(lambda: reader.get_info().status == "failed")
        client.submit(write_large_skim, "0.root").result(120)
        with pytest.raises(InvalidRequestError, match="quota"):
            read_ids(client, "0.root")
        reader.delete()
        assert read_ids(client, "0.root") == IDS[:100]
        wait_until(lambda: not list_stored_paths(cluster, writer))


def test_drained_workers_hand_over_published_saved_and_pinned_files(data_directory, tmp_path):
    def read_slowly(events):
        time.sleep(0.3)
        return events.id.tolist()

    with livehist.LocalCluster({"site": data_directory}, workers_per_site=3) as cluster:
        client = cluster.connect()
        client.register_dataset("main", "*.root")
        submit_skim(client, "pinned").result(120)
        (reader := client.submit(read_slowly, "pinned", chunk_size=20)).stop()
        submit_skim(client, "pinned").result(120)
        writer = submit_skim(client, "saved", delay=0.3, chunk_size=10, view_interval=0.1)
        next(writer.iter_views())
        saved_event_count = writer.stop().event_count
        for name in WORKERS:
            client.drain_node(name)
        for name in WORKERS:
            cluster.kill_node(name)
        assert len(read_rows(writer.download_files("saved", tmp_path))) == saved_event_count
        reader.resume()
        assert reader.result(120).outputs == read_ids(client, "pinned") == IDS


def test_growing_friend_recomputes_the_chunks_of_a_lost_reused_file(tmp_path):
    def write_friend(events):
        while events.id[0] >= 200 and not os.path.exists(marker):
            time.sleep(0.05)
        return livehist.Friend({"double": 2 * events.id}, "doubles")

    def add_file(index):
        write_tree(tmp_path / "data" / f"{index}.root", {"id": np.arange(100) + 100 * index})

    (tmp_path / "data").mkdir()
    marker = str(tmp_path / "data" / "marker")
    add_file(0)
    add_file(1)
    with livehist.LocalCluster({"site": tmp_path / "data"}, workers_per_site=2) as cluster:
        (client := cluster.connect()).register_dataset("main", "*.root")
        client.submit(write_friend, "main", chunk_size=25).result(120)
        add_file(2)
        client.refresh_dataset("main")
        query = client.submit(write_friend, "main", chunk_size=25, reuse=True)
        assert query.get_info().reused_event_count == 200
        paths = list_stored_paths(cluster, query)
        assert len({path.name for path in paths}) == 2  # Each combines four chunks.
        for path in paths:
            if path.name == min(item.name for item in paths):
                path.unlink()
        Path(marker).touch()
        query.result(120)
        view = client.submit(lambda events: events.double.tolist(), "main", friends=["doubles"]).result(120)
        assert view.outputs == list(range(0, 600, 2))
