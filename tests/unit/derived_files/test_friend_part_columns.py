"""A column that only some parts of a friend have is never replaced by a default where it exists."""

import pytest

import livehist
from tests.cluster.test_catalog import write_events


@pytest.mark.parametrize("written_value", [1, 2])
def test_column_of_only_some_parts_of_a_chunk_is_refused(tmp_path, monkeypatch, written_value):
    def write_friend(events):
        columns = {"score": events.x} | ({"factor": events.x} if events.x[0] == written_value else {})
        return livehist.Friend(columns, "scores")

    monkeypatch.chdir(tmp_path)
    livehist.run_local(write_friend, path := write_events(tmp_path / "a.root", [1, 2]), chunk_size=1)
    assert livehist.run_local(lambda events: events.score.tolist(), path, friends=["scores"]).outputs == [1, 2]
    with pytest.raises(livehist.LivehistError, match=r"'factor' .* only a part of its friend"):
        livehist.run_local(lambda events: len(getattr(events, "factor", ())), path, friends=["scores"])
