"""The chunks that run again for a lost part."""

import itertools
from collections import Counter

from livehist.master.derived.lost_parts import list_lost_chunks
from livehist.model.chunks import Chunk
from livehist.model.derived import DerivedPart, Target
from livehist.model.files import FileRecord

SOURCE = FileRecord("source.root", "Events", 1, 50, b"", (0, 50), ("disk",))
CHUNKS = [Chunk(index, index, "data", SOURCE, 10 * index, 10 * index + 10) for index in range(5)]
FRIEND, OTHER_FRIEND, SKIM = (
    Target("friend", "a", "data"),
    Target("friend", "b", "data"),
    Target("snapshot", "c", "data"),
)


def build_parts(target, *boundaries):
    files = [
        (start, FileRecord(f"{target.name}{start}", "Events", 1, stop - start, b"", (), ()))
        for start, stop in itertools.pairwise(boundaries)
    ]
    return {target: tuple(DerivedPart(file, start // 10, start, b"") for start, file in files)}


def list_row_counts(parts, lost_name):
    return {chunk.rank: row_counts for chunk, row_counts in list_lost_chunks(parts, CHUNKS, {lost_name})}


def test_all_chunks_of_a_combined_friend_run_again():
    counts = list_row_counts(build_parts(FRIEND, 0, 10, 40, 50), "a10")
    assert counts == {rank: Counter({FRIEND: 10}) for rank in (1, 2, 3)}


def test_chunks_that_share_another_file_with_a_lost_one_run_again():
    parts = build_parts(FRIEND, 0, 15, 30, 40, 50) | build_parts(OTHER_FRIEND, 0, 20, 40, 50)
    assert list_row_counts(parts, "a0") == {rank: Counter({FRIEND: 10, OTHER_FRIEND: 10}) for rank in range(4)}


def test_skim_with_more_rows_than_events_belongs_to_one_chunk():
    assert list_row_counts(build_parts(SKIM, 10, 45), "c10") == {1: Counter({SKIM: 35})}
