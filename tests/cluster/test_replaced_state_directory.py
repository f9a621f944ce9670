"""Another disk appears at the state directory of a running master."""

import contextlib

import psutil
import pytest

import livehist
from tests.cluster.test_derived_data import wait_until


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def has_exited_after_commit(cluster):
    with (
        contextlib.suppress(livehist.LivehistError),
        livehist.connect(cluster.url, cluster.token, reconnect_timeout=2) as client,
    ):
        client.create_token("user")
    try:
        return psutil.Process(cluster.get_node("master-0").pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@pytest.mark.parametrize("master_count", [1, 3])
def test_master_exits_and_changes_nothing_there(tmp_path, require_program, master_count):
    if master_count > 1:
        require_program("etcd")
    (link := tmp_path / "state/masters/master-0").parent.mkdir(parents=True)
    (tmp_path / "first").mkdir()
    link.symlink_to(tmp_path / "first")
    (disk := tmp_path / "second").mkdir()
    (disk / "etcd").mkdir()
    (disk / "etcd/state.json").write_text("another cluster's")
    (tmp_path / "new_link").symlink_to(disk)
    expected = read_files(disk)
    with livehist.LocalCluster(
        {"site": None}, 0, state_directory=tmp_path / "state", master_count=master_count
    ) as cluster:
        (tmp_path / "new_link").replace(link)
        wait_until(lambda: has_exited_after_commit(cluster), timeout=120)
        assert "was mounted or replaced" in cluster.get_node("master-0").log_path.read_text()
    assert expected.items() <= read_files(disk).items()
