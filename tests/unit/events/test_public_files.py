"""Every column of every public sample file, against uproot and pyarrow."""

import contextlib
import shutil
from pathlib import Path

import numpy as np
import pytest
import uproot

from livehist.errors import InvalidRequestError, ReadError
from livehist.events.files import describe_file
from livehist.events.index.schema import Layout
from livehist.events.lazy_events import build_events
from livehist.events.reader import EventReader
from livehist.events.sources import open_source
from tests.event_files import invert_byte
from tests.public_samples import RNTUPLE_NAME, TREE_BY_FILE, read_reference


@contextlib.contextmanager
def open_file(path, index_directory):
    record = describe_file(str(path), path.name, TREE_BY_FILE[path.name], str(index_directory))
    reader = EventReader()
    with contextlib.closing(open_source(str(path), record, str(index_directory))) as source:
        yield record, lambda start, stop: reader.open_chunk(source, record, start, stop)


def test_object_bits_agree_with_unique_identifiers(public_files, tmp_path):
    with open_file(public_files / "uproot-issue513.root", tmp_path) as (record, open_chunk):
        chunk = open_chunk(1, record.entry_count)
        for name in ("Particle", "EFlowNeutralHadron", "EFlowPhoton"):
            bits, identifiers = (chunk.read_column(f"{name}/{name}.{member}") for member in ("fBits", "fUniqueID"))
            assert (bits & 0x10 != 0).tolist() == (identifiers != 0).tolist()


def test_memberwise_links_point_to_consecutive_jets(public_files, tmp_path):
    with open_file(public_files / "PHYSLITE_example.root", tmp_path) as (record, open_chunk):
        chunk = open_chunk(1, record.entry_count)
        expected = [[*range(len(jets)), 2**32 - 1] for jets in chunk.read_column("AnalysisJetsAuxDyn.pt")]
        assert chunk.read_column("METAssoc_AnalysisMETAux.jetLink").m_persIndex.tolist() == expected


@pytest.mark.parametrize("file_name", TREE_BY_FILE)
def test_every_column_equals_the_reference(public_files, tmp_path, file_name):
    reference = read_reference(public_files / file_name, TREE_BY_FILE[file_name])
    with open_file(public_files / file_name, tmp_path) as (record, open_chunk):
        random_ranges = np.sort(np.random.default_rng(1).integers(0, record.entry_count + 1, (2, 2))).tolist()
        chunks = [open_chunk(start, stop) for start, stop in [(0, record.entry_count), *random_ranges]]
        for name, expected in reference.items():
            if expected is None:
                with pytest.raises(InvalidRequestError, match=f"{file_name} has an unsupported type"):
                    chunks[0].read_column(name)
                continue
            expected_entries = expected.tolist()
            for chunk in chunks:
                actual = chunk.read_column(name)
                assert actual.type.content == expected.type.content == chunk.get_form(name).type, name
                # repr() compares NaN as equal and distinguishes -0.0 from 0.0.
                assert repr(actual.tolist()) == repr(expected_entries[chunk.start : chunk.stop]), name
        assert all(chunk.read_error is None for chunk in chunks)


@pytest.mark.parametrize(
    ("file_name", "branch_name", "layout"),
    [
        ("PHYSLITE_example.root", "AnalysisJetsAuxDyn.pt", Layout.BASKET_LIST),
        ("nanoAOD_2015_CMS_Open_Data_ttbar.root", "Jet_pt", Layout.BASKET_LIST),
        ("uproot-issue513.root", "Particle.PT", Layout.BASKET_LIST),
        (RNTUPLE_NAME, "Muon_pt", Layout.PAGE_LIST),
        (RNTUPLE_NAME, "nMuon", Layout.PAGE_COUNTS),
    ],
)
def test_numeric_branches_are_read_without_uproot(public_files, tmp_path, monkeypatch, file_name, branch_name, layout):
    with open_file(public_files / file_name, tmp_path) as (_, open_chunk):
        monkeypatch.delattr(uproot, "ReadOnlyFile")
        chunk = open_chunk(2, 9)
        assert chunk.get_branch(branch_name).layout is layout
        assert len(build_events(chunk, {})[branch_name]) == 7


def test_only_the_highest_cycle_is_read_unless_one_is_named(public_files):
    path = str(public_files / "uproot-issue31.root")
    with uproot.open(path) as file:
        expected_counts = [file[tree].num_entries for tree in ("T;2", "T;1")]
    assert [describe_file(path, "a.root", tree, None).entry_count for tree in ("T", "T;1")] == expected_counts


@pytest.mark.parametrize("tree", ["Events", "pduneana", "pduneana/beamana/run"])
def test_missing_tree_error_lists_the_trees(public_files, tree):
    with pytest.raises(ReadError, match=r"pduneana\.root has no tree .*: pduneana/beamana"):
        describe_file(str(public_files / "pduneana.root"), "a.root", tree, None)


@pytest.mark.parametrize("name", ["Muon_pt", "_collection0"], ids=["indexed", "read by uproot"])
def test_rntuple_page_with_an_incorrect_checksum_is_a_read_error(public_files, tmp_path, name):
    path = Path(shutil.copyfile(public_files / RNTUPLE_NAME, tmp_path / RNTUPLE_NAME))
    with uproot.open(path) as file:
        locators = [page.locator for column in file["Events"].page_link_list[0][1:] for page in column.pages]
    for locator in locators:
        invert_byte(path, locator.offset + locator.num_bytes // 2)
    with open_file(path, tmp_path) as (record, open_chunk), pytest.raises(ReadError, match="incorrect checksum"):
        open_chunk(0, record.entry_count).read_layout(name)
