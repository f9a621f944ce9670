"""A `jitclass` that no module defines."""

import pytest
import uproot
from numba.experimental import jitclass

import livehist
from livehist.errors import QueryFailedError


@pytest.mark.xfail(strict=True, raises=QueryFailedError, reason="cloudpickle cannot rebuild numba's metaclass")
def test_analysis_can_use_a_jitclass_that_is_shipped_by_value(tmp_path):
    @jitclass
    class Counter:
        count: int

        def __init__(self):
            self.count = 3

    with uproot.recreate(tmp_path / "a.root") as file:
        file.mktree("Events", {"x": "f8"}).extend({"x": [1.0]})
    assert livehist.run_local(lambda _: Counter().count, tmp_path / "a.root").outputs == 3
