"""Parts whose stored index is lost, and parts that an earlier release has saved."""

import shutil

import awkward as ak
import numpy as np
import pytest
import uproot
from coffea.nanoevents import NanoAODSchema
from msgspec.structs import replace

import livehist
from livehist.coffea import ProcessorAnalysis
from livehist.local import run
from livehist.migrations.catalog.parts import list_outdated_parts
from livehist.model.derived import OUTDATED_PART_ERROR

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


@pytest.fixture
def run_skim(tmp_path, monkeypatch):
    """Return a function that publishes two chunks without their indexes, after `edit_part` of the first."""

    def run_analysis(analysis, edit_part):
        def export_datasets(job, sources, parts_by_target, combine_group, root, directory):
            ((target, saved_parts),) = parts_by_target.items()
            first, second = sorted(saved_parts, key=lambda part: part.start)
            parts.extend([edit_part(first), second])
            shutil.rmtree(root.index_directory)
            original_export(job, sources, {target: tuple(parts)}, combine_group, root, directory)

        original_export, parts = run.export_datasets, []
        monkeypatch.setattr(run, "export_datasets", export_datasets)
        livehist.run_local(analysis, tmp_path / "0.root", chunk_size=2, derived_directory=tmp_path)
        return parts, [uproot.open(path)["Events"].arrays() for path in (tmp_path / "skim").glob("*.root")]

    numbers, lists = np.arange(4, dtype="u4"), ak.singletons(np.ones(4, "f4"))
    columns = dict.fromkeys(["run", "luminosityBlock", "event"], numbers)
    columns |= {"PSWeight": lists, "Photon": ak.zip(dict.fromkeys(["pt", "eta", "phi"], lists))}
    with uproot.recreate(tmp_path / "0.root") as file:
        file.mktree("Events", {name: ak.Array(item).type.content for name, item in columns.items()}).extend(columns)
    return run_analysis


def downgrade_part(part):
    return replace(part, type_key=part.type_key[:16], notes=None)


def list_types(arrays):
    return list({str(array.type.content) for array in arrays})


def write_tags(events):
    tags = ak.Array([[True] * (event > 1) for event in events.event.tolist()])
    return livehist.Snapshot({"weight": events.event * 0.5, "tags": tags}, "skim")


def write_masses(events):
    if events.event[0]:
        events["Photon"] = ak.with_field(events.Photon, events.Photon.mass + 1, "mass")
    return {"rows": livehist.Snapshot(events[["Photon"]], "skim")}


@pytest.mark.parametrize("edit_part", [replace, downgrade_part])
def test_empty_lists_get_the_type_of_other_parts(run_skim, edit_part):
    assert list_types(run_skim(write_tags, edit_part)[1]) == ["{weight: float64, tags: var * bool}"]


def test_omitted_field_gets_its_default(run_skim):
    parts, arrays = run_skim(ProcessorAnalysis(write_masses, NanoAODSchema), replace)
    assert sorted(ak.flatten(ak.concatenate(arrays).Photon_mass)) == [0, 0, 1, 1]
    assert [part.start for part in list_outdated_parts([downgrade_part(parts[0]), parts[1]])] == [0]


def test_part_of_188a457_gets_its_counters_without_a_recomputation(run_skim):
    def write_weights(events):
        weights = events.PSWeight if events.event[0] else ak.without_parameters(events.PSWeight)
        return {"rows": livehist.Snapshot({"PSWeight": weights}, "skim")}

    parts, arrays = run_skim(ProcessorAnalysis(write_weights, NanoAODSchema), downgrade_part)
    assert (parts[0].type_key[:8] != parts[1].type_key[:8], list_outdated_parts(parts)) == (True, [])
    assert (len(list_types(arrays)), ak.concatenate(arrays).nPSWeight.tolist()) == (1, [1] * 4)


def test_part_of_an_even_earlier_release_is_not_combined(run_skim):
    with pytest.raises(livehist.QueryFailedError, match=OUTDATED_PART_ERROR):
        run_skim(write_tags, lambda part: replace(part, type_key=bytes(16), notes=None))
