"""A `LocalCluster` continues from the state of a run with more workers."""

from types import SimpleNamespace

import numpy as np
import pytest

import livehist
from livehist.deploy.earlier_workers import list_needed_workers
from tests.cluster.test_derived_data import write_tree


@pytest.mark.parametrize(
    ("files_by_index", "expected_count"),
    [(["a", "a"], 0), (["a", "", ""], 0), (["a", "b", "b"], 1), (["", "", "b", "b"], 2), (["a", "ab", "c", "c"], 2)],
)
def test_only_the_workers_up_to_the_last_sole_holder_are_added(tmp_path, files_by_index, expected_count):
    for index, names in enumerate(files_by_index):
        (directory := tmp_path / f"worker-site-{index}/files/query").mkdir(parents=True)
        for name in names:
            (directory / name).touch()
    configs = [
        SimpleNamespace(role=name.split("-")[0], name=name, site="site") for name in ("submaster-site", "worker-site-0")
    ]
    assert list_needed_workers(configs, tmp_path / "state", [str(tmp_path)]) == ["site"] * expected_count


def test_skim_on_omitted_workers_stays_readable(tmp_path):
    write_tree(tmp_path / "0.root", {"id": np.arange(10)})
    with livehist.LocalCluster({"site": tmp_path}, 3, state_directory=tmp_path / "state") as cluster:
        client = cluster.connect()
        client.drain_node("worker-site-0")
        client.drain_node("submaster-site")
        client.submit(lambda events: livehist.Snapshot({"id": events.id}, "skim"), "0.root").result(120)
    with livehist.LocalCluster({"site": tmp_path}, 1, 2, state_directory=tmp_path / "state") as cluster:
        (site,) = cluster.connect().get_cluster_status().sites
        assert site.slots_by_worker["worker-site-1"] == 1
        assert cluster.connect().submit(lambda events: int(sum(events.id)), "skim").result(120).outputs == 45
