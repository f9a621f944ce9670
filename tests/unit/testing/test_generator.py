import os
import subprocess
import sys
from collections import Counter

import awkward as ak
import numpy as np
import pytest
import uproot

from livehist.errors import InvalidRequestError
from livehist.testing.generator import generate_dataset, plan_files, write_file


def read_events(path):
    with uproot.open(path) as file:
        return file["Events"].arrays()


def read_files(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_dimuon_spectrum_peaks_at_the_z_mass(tmp_path):
    write_file(tmp_path / "events.root", seed=1, file_index=0, event_count=20_000)
    events = read_events(tmp_path / "events.root")
    assert len(events.fields) == 24
    for name in ("Muon_pt", "Electron_pt", "Jet_pt"):
        assert ak.all(events[name][:, :-1] >= events[name][:, 1:])
    pt, eta, phi = (events[f"Muon_{name}"][events.nMuon >= 2] for name in ("pt", "eta", "phi"))
    mass = np.sqrt(2 * pt[:, 0] * pt[:, 1] * (np.cosh(eta[:, 0] - eta[:, 1]) - np.cos(phi[:, 0] - phi[:, 1])))
    assert np.histogram(mass.to_numpy(), 200, (0.5, 200.5))[0].argmax() + 1 == 91


@pytest.mark.parametrize("compression", ["zstd", "zstd-fast", "zlib", "lzma", "lz4", "none"])
def test_fillers_and_compression_do_not_change_the_other_branches(tmp_path, compression):
    options = {"seed": 3, "file_index": 2, "event_count": 1_250, "cluster_size": 100}
    write_file(tmp_path / "narrow.root", **options)
    write_file(tmp_path / "wide.root", **options, filler_count=45, compression=compression)
    narrow, wide = read_events(tmp_path / "narrow.root"), read_events(tmp_path / "wide.root")
    assert len(wide.fields) == 24 + 45
    assert ak.array_equal(wide[narrow.fields], narrow)
    assert ak.array_equal(ak.num(wide.Jet_filler38), wide.nJet, dtype_exact=False)


def test_bytes_do_not_depend_on_the_path_clock_or_instruction_set(tmp_path):
    options = {"seed": 5, "file_index": 7, "event_count": 20_000, "filler_count": 12}
    write_file(tmp_path / "first.root", **options)
    program = f"from livehist.testing.generator import write_file; write_file('second.root', **{options})"
    environment = os.environ | {
        "TZ": "UTC-11",
        "NPY_DISABLE_CPU_FEATURES": " ".join(np._core._multiarray_umath.__cpu_dispatch__),
    }
    subprocess.run([sys.executable, "-c", program], cwd=tmp_path, env=environment, check=True)
    assert (tmp_path / "first.root").read_bytes() == (tmp_path / "second.root").read_bytes()


def test_shards_of_single_sites_add_up_to_the_dataset(tmp_path):
    options = {"file_count": 8, "event_count": 500, "size_spread": 0.5, "jet_spread": 0.8, "replica_fraction": 0.5}
    names = generate_dataset({site: tmp_path / "whole" / site for site in "abc"}, "dy", **options, process_count=2)
    for site in "abc":
        for index in range(2):
            roots = dict.fromkeys("cba") | {site: tmp_path / "shards" / site}
            generate_dataset(roots, "dy", **options, shard=(index, 2))
    contents = read_files(tmp_path / "whole")
    assert contents == read_files(tmp_path / "shards")
    assert len(contents) > len(set(contents.values())) == len(names) == 8
    files = [read_events(next((tmp_path / "whole").glob(f"*/{name}"))) for name in names]
    assert len({len(events) for events in files}) > 4
    assert len(np.unique(ak.concatenate([events.event for events in files]))) == sum(map(len, files))
    assert max(ak.mean(events.nJet) for events in files) > 2 * min(ak.mean(events.nJet) for events in files)


def test_placement_follows_the_skew():
    plans = plan_files("abc", "dy", file_count=110, event_count=1, placement_skew=1)
    assert Counter(plan.sites[0] for plan in plans) == {"a": 60, "b": 30, "c": 20}


@pytest.mark.parametrize(
    ("name", "value"), [("file_count", 0), ("size_spread", 2), ("seed", -1), ("compression", "rar"), ("shard", (2, 2))]
)
def test_invalid_options_are_named(tmp_path, name, value):
    with pytest.raises(InvalidRequestError, match=name):
        generate_dataset({"a": tmp_path}, "dy", **{"file_count": 1, "event_count": 1, name: value})
    assert not read_files(tmp_path)
