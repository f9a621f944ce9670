"""Which earlier skims a query counts as omitted."""

import pytest

from livehist.catalog.empty_inputs import SkippedInputs
from livehist.model.derived import Target

NO_FIX = pytest.mark.xfail(strict=True, reason="journal/bug-old_skim_with_short_name_of_sample_kept.md")


@pytest.mark.parametrize("suffix", ["", pytest.param("_2018", marks=NO_FIX)])
def test_omitted_skim_of_a_sample_with_another_output_is_stale(suffix):
    dy, data = f"dy{suffix}", f"data{suffix}"
    targets = [Target("snapshot", "loose_dy", dy), Target("snapshot", "tight_data", data)]
    skipped = SkippedInputs([dy, data], targets)
    assert not skipped.is_stale("unrelated_dy", [dy], has_replaced_sibling=False)
    assert skipped.is_stale("tight_dy", [dy], has_replaced_sibling=True)
