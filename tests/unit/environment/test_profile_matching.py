"""Which workers may run a query, and which profile a new query gets."""

import pytest

from livehist.environment.profile import choose_query_profile, describe_mismatch, encode_profile

BASE = {"livehist": "0.2.0", "numpy": "2.1", "libc": "glibc 2.36"}


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"livehist": "0.10.0"}, ""),
        ({"livehist": "0.1.9"}, "livehist 0.1.9 (expected 0.2.0)"),
        ({"livehist": "0.3.0", "libc": "glibc 2.41"}, "libc glibc 2.41 (expected glibc 2.36)"),
        ({"coffea": "2026"}, ""),
    ],
)
def test_worker_needs_equal_libraries_and_at_least_the_release(changes, expected):
    assert describe_mismatch(encode_profile(BASE | changes), encode_profile(BASE)) == expected


@pytest.mark.parametrize(
    ("workers", "expected_changes"),
    [
        ([], {}),
        ([({}, 2), ({"numpy": "2.2"}, 2)], {}),
        ([({}, 2), ({"numpy": "2.2"}, 3)], {"numpy": "2.2"}),
        ([({}, 3), ({"numpy": "2.2"}, 2), ({"numpy": "2.2", "livehist": "0.3"}, 2)], {"numpy": "2.2"}),
        ([({"numpy": "2.2", "livehist": "0.1"}, 9), ({}, 1)], {}),
        ([({"coffea": "1"}, 1), ({"coffea": "2"}, 2)], {"coffea": "2"}),
    ],
)
def test_new_query_gets_the_profile_of_most_slots(workers, expected_changes):
    slots_by_profile = {encode_profile(BASE | changes): slot_count for changes, slot_count in workers}
    assert choose_query_profile(slots_by_profile, BASE) == BASE | expected_changes
