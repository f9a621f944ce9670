"""The derived data that release 0b0f531 stored, as `create_derived_archive.py` archived it."""

import shutil
from pathlib import Path

import pytest

import livehist
from tests.cluster.test_derived_data import read_rows
from tests.compatibility.stored_values import replace_library_versions


def test_stored_skims_stay_public_and_a_resumed_one_is_private(tmp_path):
    def read_column(client, dataset, name="x", **options):
        return client.submit(lambda events: events[name].tolist(), dataset, **options).result(120).outputs

    def write_skim(events):
        return livehist.Snapshot({"y": events.x}, "skim")

    shutil.unpack_archive(Path(__file__).with_name("derived-0b0f531.tar.xz"), tmp_path, filter="data")
    replace_library_versions(tmp_path / "state/masters/master-0/metadata.sqlite")
    with livehist.LocalCluster({"cern": tmp_path / "data"}, 1, 1, tmp_path / "state") as cluster:
        owner, other = cluster.connect("user_a"), cluster.connect("user_b")
        (stopped_query,) = [owner.get_query(info.id) for info in owner.list_queries() if info.status == "stopped"]
        expected = read_column(owner, "dy")
        assert read_column(other, "skim") == expected
        assert read_rows(other.download_dataset("skim", tmp_path / "download")).x.tolist() == expected
        assert read_column(owner, "dy", "doubled", friends="friend") == [2 * value for value in expected]

        with pytest.raises(livehist.QueryFailedError, match="replace=True"):
            owner.submit(write_skim, "dy", max_events=10).result(120)
        owner.submit(write_skim, "dy").result(120)
        assert read_column(other, "skim", "y") == expected

        stopped_query.resume()
        stopped_query.result(120)
        assert read_column(owner, "stopped") == expected
        assert [info.name for info in other.list_datasets()] == ["dy", "dy+user_a+friend", "skim"]
