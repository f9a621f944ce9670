"""A rerun omits skims whose names have nothing in common with their samples', on a cluster and in `run_local`."""

import functools

import pytest

import livehist
from livehist.errors import QueryFailedError
from tests.cluster.test_skim_replacement import EVENT_COUNT, cluster, data_directory  # noqa: F401

LABELS = {"0": "low", "1": "high"}
STALE_MESSAGE = "tight_high' would keep its earlier rows while others"


def write_regions(limits, omits_empty, events):
    label, regions = LABELS[events.metadata["dataset"]], {}
    for region, limit in limits.items():
        if len(ids := events.id[events.id < limit]) or not omits_empty:
            regions[region] = livehist.Snapshot({"id": ids}, f"{region}_{label}")
    return regions


@pytest.fixture(params=["cluster", "local"])
def run_regions(request, data_directory, tmp_path):  # noqa: F811
    """Return a function that skims `samples` once for each region in `limits`."""
    client = request.getfixturevalue("cluster").connect(tmp_path.name) if request.param == "cluster" else None

    def run_query(samples, omits_empty=True, **limits):
        analysis = functools.partial(write_regions, limits, omits_empty)
        if client:
            client.submit(analysis, {name: {"files": {f"{name}.root": "Events"}} for name in samples}).result(120)
        else:
            paths = {name: data_directory / f"{name}.root" for name in samples}
            livehist.run_local(analysis, paths, derived_directory=tmp_path)

    return run_query


def test_skim_beside_another_of_its_sample_is_not_kept_silently(run_regions):
    run_regions("01", tight=EVENT_COUNT, loose=EVENT_COUNT)
    with pytest.raises(QueryFailedError, match=STALE_MESSAGE):
        run_regions("01", tight=50, loose=EVENT_COUNT)
    run_regions("0", tight=50, loose=EVENT_COUNT)
    with pytest.raises(QueryFailedError, match=STALE_MESSAGE):
        run_regions("1", tight=50, loose=EVENT_COUNT)
    run_regions("1", omits_empty=False, tight=50, loose=EVENT_COUNT)


@pytest.mark.parametrize("samples", ["1", "01"])
def test_region_without_any_row_is_not_kept_silently(run_regions, samples):
    run_regions(samples, tight=EVENT_COUNT, loose=EVENT_COUNT)
    with pytest.raises(QueryFailedError, match="would keep its earlier rows while others that were written with it"):
        run_regions(samples, tight=0, loose=EVENT_COUNT)
    run_regions(samples, omits_empty=False, loose=EVENT_COUNT)


def test_skim_is_not_kept_silently_after_reruns_of_single_samples(run_regions):
    for samples in ("01", "0", "1", "0"):
        run_regions(samples, tight=EVENT_COUNT)
    with pytest.raises(QueryFailedError, match=STALE_MESSAGE):
        run_regions("01", tight=50)


def test_region_is_removed_for_all_samples_and_later_omitted_for_one(run_regions):
    run_regions("0", tight=EVENT_COUNT, loose=EVENT_COUNT)
    for regions in (["loose"], ["loose"], ["tight", "loose"], ["tight"], ["loose"]):
        run_regions("01", omits_empty=False, **dict.fromkeys(regions, EVENT_COUNT))
    with pytest.raises(QueryFailedError, match=STALE_MESSAGE):
        run_regions("01", tight=50, loose=EVENT_COUNT)
