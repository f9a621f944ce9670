"""Seeds in which every job is confined to one site at a time, and in which sites' chunk caches are tiny."""

from livehist.control import chunk_cache
from livehist.scheduling import site_rotation
from livehist.scheduling.site_rotation import SiteRotation
from tests.simulation.runner import run_seed

SEED_COUNT = 30


def test_confined_jobs_keep_every_promise(monkeypatch):
    select_sites, site_counts = SiteRotation.select_sites, []

    def record_selection(*arguments):
        site_counts.append(len(names := select_sites(*arguments)))
        return names

    monkeypatch.setattr(SiteRotation, "select_sites", record_selection)
    monkeypatch.setattr(SiteRotation, "is_confined", lambda *_: True)
    monkeypatch.setattr(SiteRotation, "is_full", lambda *_: True)
    monkeypatch.setattr(site_rotation, "TURN_TIMEOUT_SECONDS", 3.0)
    assert [outcome.error for outcome in map(run_seed, range(SEED_COUNT)) if outcome.error] == []
    assert max(site_counts) == 1


def test_sites_that_lack_granted_chunks_keep_every_promise(monkeypatch):
    resolve_references, results = chunk_cache.ChunkCache.resolve_references, []

    def forget_chunks_at_times(cache, grant):
        if len(results) % 5 == 4:
            cache._entries.clear()
        results.append(resolve_references(cache, grant))
        return results[-1]

    monkeypatch.setattr(chunk_cache.ChunkCache, "resolve_references", forget_chunks_at_times)
    assert [outcome.error for outcome in map(run_seed, range(SEED_COUNT)) if outcome.error] == []
    assert not all(results)
