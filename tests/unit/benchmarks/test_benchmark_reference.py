import pytest
import uproot

from benchmarks.reference import check_outputs, compute_reference
from benchmarks.workloads import HeavyAnalysis, process_light, process_typical
from livehist import EventRange
from livehist.testing.generator import write_file


@pytest.fixture
def events(tmp_path):
    write_file(tmp_path / "events.root", seed=1, file_index=0, event_count=3_000)
    with uproot.open(tmp_path / "events.root") as file:
        return file["Events"].arrays()


@pytest.mark.parametrize("analysis", [process_light, process_typical, HeavyAnalysis(2, has_large_result=True)])
def test_reference_sums_exactly_the_listed_ranges(tmp_path, events, analysis):
    ranges = [EventRange("dy", "events.root", 100, 101), EventRange("dy", "events.root", 101, 2_500)]
    check_outputs(analysis(events[100:2_500]), compute_reference(analysis, [tmp_path / "absent", tmp_path], ranges, 2))


def test_comparison_detects_one_missing_event_in_a_weighted_histogram(events):
    with pytest.raises(AssertionError, match=r"\['variation_7'\].value: 1 values differ"):
        check_outputs(process_typical(events[1:])["variations"], process_typical(events)["variations"])


def test_typical_result_has_20_megabytes(events):
    assert sum(item.view(flow=True).nbytes for item in process_typical(events)["variations"].values()) == 20_000_000
