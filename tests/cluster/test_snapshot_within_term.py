"""The nodes store how far a term has got, so that a leader notices a snapshot that was taken during it."""

import numpy as np

import livehist
from livehist.control.cluster_identity import IdentityFile
from tests.cluster.test_derived_data import wait_until, write_tree


def test_nodes_store_a_new_token_after_a_skim(tmp_path):
    def read_tokens():
        return {IdentityFile(path).identity.term_token for path in (tmp_path / "state").glob("[sw]*s/*-site*")}

    write_tree(tmp_path / "0.root", {"id": np.arange(10)})
    with livehist.LocalCluster({"site": tmp_path}, 1, state_directory=tmp_path / "state") as cluster:
        wait_until(lambda: len(tokens := read_tokens()) == 1 and "" not in tokens)
        first_tokens = read_tokens()
        cluster.connect().submit(lambda events: livehist.Snapshot({"id": events.id}, "skim"), "0.root").result(120)
        wait_until(lambda: read_tokens().isdisjoint(first_tokens))
