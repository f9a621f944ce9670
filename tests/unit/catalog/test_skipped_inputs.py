"""Which earlier skims a query counts as omitted."""

import pytest

from livehist.catalog.empty_inputs import SkippedInputs
from livehist.catalog.sibling_skims import Siblings, StoredDataset
from livehist.model.derived import Target

NO_FIX = pytest.mark.xfail(strict=True, reason="journal/bugs/bug-old_skim_with_short_name_of_sample_kept.md")
ALL_SKIMS = "tight_dy loose_dy tight_data loose_data"


def get_source(name, suffix):
    return name.partition("_")[2] + suffix


def build_datasets(queries, suffix="_2018"):
    """Each item of `queries` lists the skims that one query has written."""
    return [
        StoredDataset(name, frozenset([names]), [get_source(name, suffix)], is_skim=True)
        for names in queries
        for name in names.split()
    ]


def list_stale_names(queries, written_names, suffix="_2018"):
    """With an empty `suffix`, each skim's name contains that of its input."""
    input_names = [name + suffix for name in ("dy", "data", "tt")]
    datasets, names = build_datasets(queries, suffix), written_names.split()
    targets = [Target("snapshot", name, get_source(name, suffix)) for name in names]
    skipped = SkippedInputs(input_names, targets, Siblings(datasets, names, input_names))
    return [item.name for item in datasets if item.name not in names and skipped.is_stale(item.name, item.source_names)]


@pytest.mark.parametrize(
    ("queries", "written_names"),
    [
        ([ALL_SKIMS, "unrelated_dy"], "loose_dy tight_data loose_data"),
        (["tight_dy loose_dy tight_data"], "loose_dy tight_data loose_data"),
        (["tight_dy tight_data loose_data"], "tight_data"),
        pytest.param([ALL_SKIMS], "loose_dy loose_data", marks=NO_FIX),  # Also an ordinary rerun below.
        pytest.param([ALL_SKIMS], "loose_dy tight_data", marks=NO_FIX),
        pytest.param(["tight_dy loose_dy tight_data"], "loose_dy tight_data", marks=NO_FIX),
        pytest.param(["tight_dy", "tight_data"], "tight_data", marks=NO_FIX),
    ],
)
def test_omitted_skim_is_stale(queries, written_names):
    assert list_stale_names(queries, written_names)[:1] == ["tight_dy"]


@pytest.mark.parametrize(
    ("names", "written_names", "expected"),
    [
        ([ALL_SKIMS], "loose_dy tight_data", ["tight_dy", "loose_data"]),
        (["tight_dy loose_dy tight_data"], "loose_dy tight_data", ["tight_dy"]),
        (["tight_dy", "tight_data"], "tight_data", ["tight_dy"]),
    ],
)
def test_omitted_skim_is_recognized_by_the_name_of_its_input(names, written_names, expected):
    assert list_stale_names([*names, "unrelated_dy"], written_names, suffix="") == expected


@pytest.mark.parametrize(
    ("queries", "written_names"),
    [
        ([ALL_SKIMS, "unrelated_dy"], ALL_SKIMS),
        ([ALL_SKIMS], "loose_dy loose_data"),
        ([ALL_SKIMS], "loose_dy loose_data loose_tt"),
        ([ALL_SKIMS + " gen_dy"], "loose_dy loose_data gen_dy"),
        ([ALL_SKIMS + " tight_qcd loose_qcd"], ALL_SKIMS),
        (["tight_dy loose_dy", "loose_data"], "loose_dy loose_data"),
        ([ALL_SKIMS], "new_dy"),
        (["tight_dy loose_dy tight_data"], "tight_dy tight_data"),
    ],
)
def test_ordinary_rerun_has_no_stale_skim(queries, written_names):
    assert list_stale_names(queries, written_names) == []


def test_query_id_is_inherited_only_while_it_links_to_another_input():
    datasets = build_datasets([ALL_SKIMS])
    assert Siblings(datasets, ["tight_dy"], ["dy_2018"]).list_inherited_ids("tight_dy") == (ALL_SKIMS,)
    assert Siblings(datasets, ["tight_dy"], ["dy_2018", "data_2018"]).list_inherited_ids("tight_dy") == ()
