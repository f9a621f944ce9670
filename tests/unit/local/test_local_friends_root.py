"""Friends in existing files, whose names are relative to the `root` of `run_local`."""

import numpy as np
import uproot

import livehist


def test_friend_is_read_under_the_root(tmp_path):
    for name, branch in [("main.root", "x"), ("friend.root", "y")]:
        with uproot.recreate(tmp_path / name) as file:
            file.mktree("Events", {branch: "i8"}).extend({branch: np.arange(3)})
    view = livehist.run_local(
        lambda events: events.y.tolist(), "main.root", root=tmp_path, friends={"f": "friend.root"}
    )
    assert view.outputs == [0, 1, 2]
