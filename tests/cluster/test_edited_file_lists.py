"""A refresh never repeats the lines of a file list that has been edited, unless it is told to."""

import json
import os
import warnings

import pytest

from livehist import LocalCluster, RegistrationError
from livehist.catalog.file_lists import parse_dataset, parse_fileset
from livehist.errors import AuthenticationError, InvalidRequestError
from tests.cluster.test_catalog import write_events


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("storage")
    for value, name in enumerate(["a.root", "b.root"]):
        write_events(directory / name, [value])
    with LocalCluster({"site": directory}, workers_per_site=1) as cluster:
        yield cluster


@pytest.fixture
def client(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "files.txt").write_text("a.root\n")
    with cluster.connect() as client, warnings.catch_warnings(action="error", category=RuntimeWarning):
        yield client


def check_refusal(client, list_name):
    with pytest.raises(RegistrationError, match=f"{list_name} has changed since data set 'dy' was registered"):
        client.refresh_dataset("dy")


def test_refresh_refuses_an_edited_text_list(cluster, client, tmp_path, monkeypatch):
    path = tmp_path / "files.txt"
    client.register_dataset("dy", "files.txt")
    monkeypatch.chdir("/")
    path.write_text("# A comment\r\na.root\r\n")
    assert client.refresh_dataset("dy").file_count == 1
    path.write_text("a.root\nb.root\n")
    cluster.restart_node("master-0")
    check_refusal(client, "files.txt")
    assert client.refresh_dataset("dy", ignore_file_lists=True).file_count == 1
    check_refusal(client, "files.txt")
    client.register_dataset("dy", path)
    assert client.refresh_dataset("dy").file_count == 2
    client.register_dataset("dy", "a.root")
    path.unlink()
    assert client.refresh_dataset("dy").file_count == 1


@pytest.mark.parametrize("parse", [str, lambda path: parse_fileset(path)["dy"]], ids=["api", "command_line"])
def test_refresh_compares_only_its_own_entry_of_a_fileset(client, tmp_path, parse):
    path, entry = tmp_path / "fileset.json", {"files": ["files.txt"], "metadata": {"xsec": 1}}
    path.write_text(json.dumps({"dy": entry}))
    assert client.register_dataset("dy", parse(path)).metadata == {"xsec": 1}
    path.write_text(json.dumps({"tt": ["b.root"], "dy": entry}, indent=2))
    assert client.refresh_dataset("dy").file_count == 1
    (tmp_path / "files.txt").write_text("b.root\n")
    check_refusal(client, "files.txt")
    (tmp_path / "files.txt").write_text("a.root\n")
    path.write_text(json.dumps({"dy": entry | {"metadata": {"xsec": 2}}}))
    check_refusal(client, "fileset.json")


def test_refresh_refuses_the_edited_list_of_a_friend(client, tmp_path):
    client.register_dataset("dy", "b.root", friends={"scores": "files.txt"})
    (tmp_path / "files.txt").write_text("b.root\n")
    check_refusal(client, "files.txt")


def test_list_is_found_after_the_working_directory_is_deleted(client, tmp_path, monkeypatch):
    (directory := tmp_path / os.fsdecode(b"[\xfc]") / "job").mkdir(parents=True)
    (path := directory.with_name("files.txt")).write_text("a.root\n")
    monkeypatch.chdir(directory)
    client.register_dataset("dy", "../files.txt")
    monkeypatch.chdir(tmp_path)
    directory.rmdir()
    path.write_text("b.root\n")
    check_refusal(client, "files.txt")


def test_refresh_without_the_list_repeats_its_patterns(client, tmp_path):
    client.register_dataset("dy", "files.txt")
    (tmp_path / "files.txt").unlink()
    with pytest.warns(RuntimeWarning, match="files.txt is not on this machine"):
        assert client.refresh_dataset("dy").file_count == 1


def test_another_user_does_not_receive_the_paths(cluster, client, tmp_path):
    client.register_dataset("dy", "files.txt")
    (tmp_path / "files.txt").write_text("b.root\n")
    with cluster.connect("other") as other_client, pytest.raises(AuthenticationError):
        other_client.refresh_dataset("dy")


def test_tree_key_that_equals_treename_is_accepted():
    entry = {"files": {"a.root": "Other", "b.root": None}, "treename": "Tree", "tree": "Tree"}
    assert [item.tree for item in parse_dataset("dy", entry).patterns] == ["Other", "Tree"]
    with pytest.raises(InvalidRequestError, match="belongs in 'treename'"):
        parse_dataset("dy", entry | {"tree": "Events"})
