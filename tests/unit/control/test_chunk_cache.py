"""A site gets each chunk's record once, and recovers when its cache differs from the leader's mirror."""

from msgspec.structs import replace
from pyroaring import BitMap

from livehist.control import chunk_cache
from livehist.control.chunk_cache import ChunkCache, ChunkCacheMirror
from livehist.model.codec import decode, encode
from livehist.model.job_directives import Assignment
from tests.unit.scheduling_fakes import build_job

MAX_BYTES = 10**6


def send_grant(mirror, cache, plan, indexes, max_bytes=MAX_BYTES):
    """Return the grant as the site resolves it, whether that was complete, and its size on the wire."""
    content = encode(Assignment([], references=mirror.build_references(plan, BitMap(indexes), max_bytes)))
    cache.add_chunks([grant := decode(content, Assignment)])
    return grant, cache.resolve_references(grant), len(content)


def list_expected_chunks(plan, indexes):
    chunks = plan.build_chunks(BitMap(indexes))
    return [replace(chunk, file=replace(chunk.file, cluster_boundaries=())) for chunk in chunks]


def test_repeated_grant_has_the_same_chunks_and_no_records():
    mirror, cache, (_, plan) = ChunkCacheMirror("a"), ChunkCache(), build_job(["ab"] * 1000)
    _, _, first_byte_count = send_grant(mirror, cache, plan, range(900))
    grant, is_complete, byte_count = send_grant(mirror, cache, plan, range(100, 901))
    assert is_complete and grant.chunks == list_expected_chunks(plan, range(100, 901))
    assert byte_count < 150 < first_byte_count / 100


def test_grant_ends_before_the_first_record_that_exceeds_the_budget():
    mirror, cache, (_, plan) = ChunkCacheMirror("a"), ChunkCache(), build_job(["a"] * 100)
    send_grant(mirror, cache, plan, range(0, 100, 2))
    grant, is_complete, _ = send_grant(mirror, cache, plan, range(100), max_bytes=2.5 * plan.mean_record_bytes)
    assert is_complete and grant.chunks == list_expected_chunks(plan, range(5))


def test_site_omits_the_chunks_of_a_lost_grant_and_never_uses_those_of_another_plan():
    cache, (_, plan), (_, other_plan) = ChunkCache(), build_job(["a"] * 4), build_job(["b"] * 4)
    send_grant(ChunkCacheMirror("earlier leader"), cache, other_plan, range(4))
    (mirror := ChunkCacheMirror("leader")).build_references(plan, BitMap([0, 1]), MAX_BYTES)
    grant, is_complete, _ = send_grant(mirror, cache, plan, range(3))
    assert not is_complete and grant.chunks == list_expected_chunks(plan, [2])


def test_mirror_forgets_a_plan_before_the_site_does(monkeypatch):
    monkeypatch.setattr(chunk_cache, "MAX_CACHED_CHUNKS", 300)
    monkeypatch.setattr(chunk_cache, "MAX_ENTRY_CHUNKS", 50)
    mirror, cache, plans = ChunkCacheMirror("a"), ChunkCache(), [build_job([root] * 120)[1] for root in "abcde"]
    for step in range(200):
        plan, indexes = plans[step * step % 11 % 5], range(step * 7 % 90, step * 7 % 90 + 30)
        grant, is_complete, _ = send_grant(mirror, cache, plan, indexes)
        assert is_complete and grant.chunks == list_expected_chunks(plan, indexes)
