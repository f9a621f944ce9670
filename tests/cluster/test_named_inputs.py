"""A data set has the trees and the files that its caller named."""

import subprocess
import sys

import awkward as ak
import numpy as np
import pytest
import uproot

import livehist


@pytest.fixture(scope="module")
def storage(tmp_path_factory):
    directory = tmp_path_factory.mktemp("storage")
    for name, branch in [("main.root", "x"), ("friend.root", "weight")]:
        with uproot.recreate(directory / name) as file:
            for value, tree in enumerate(["Events", "up"]):
                file.mktree(tree, {branch: "i8"}).extend({branch: np.array([value])})
    return directory


@pytest.fixture(scope="module")
def cluster(storage):
    with livehist.LocalCluster({"site": storage}, workers_per_site=1) as cluster:
        yield cluster


def test_tree_option_applies_to_friends(cluster, monkeypatch):
    monkeypatch.setenv("LIVEHIST_URL", cluster.url)
    monkeypatch.setenv("LIVEHIST_TOKEN", cluster.token)
    arguments = "dataset register dy main.root --tree up --friend weights=friend.root"
    subprocess.run([sys.executable, "-m", "livehist", *arguments.split()], check=True)
    assert cluster.connect().submit(lambda events: events.weight.tolist(), "dy").result(120).outputs == [1]


def test_tree_applies_to_a_json_fileset(cluster, tmp_path):
    (path := tmp_path / "fileset.json").write_text('{"dy": ["main.root"]}')
    assert cluster.connect().submit(lambda events: events.x.tolist(), {path: "up"}).result(120).outputs == [1]


def test_parquet_summary_file_is_refused(storage, cluster):
    (directory := storage / "parts").mkdir()
    for index in range(40):
        ak.to_parquet(ak.Array({"x": [index]}), directory / f"{index}.parquet")
    ak.to_parquet_dataset(directory)
    with pytest.raises(livehist.RegistrationError, match="_metadata is a summary of other files"):
        cluster.connect().register_dataset("parts", "parts/*")
