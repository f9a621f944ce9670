"""The trees of the public sample files, and their contents according to uproot and pyarrow."""

import contextlib

import awkward as ak
import uproot

RNTUPLE_NAME = "Run2012BC_DoubleMuParked_Muons_1000evts_rntuple_v1-0-0-0.root"
MISREAD_SUFFIXES = (".fBits", ".jetLink")  # uproot returns wrong values; unit/events/test_public_files.py checks them.
TREE_BY_FILE = {
    "nano_dy.root": "Events",
    "nano_dimuon.root": "Events",
    "nanoAOD_2015_CMS_Open_Data_ttbar.root": "Events",
    "nano_dy_empty.root": "Events",
    "nano_dy.parquet": "Events",
    RNTUPLE_NAME: "Events",
    "PHYSLITE_example.root": "CollectionTree",
    "uproot-issue513.root": "Delphes",
    "pduneana.root": "pduneana/beamana",
    "uproot-HZZ-lz4.root": "events",
    "uproot-Zmumu-zstd.root": "events",
    "uproot-Zmumu-lzma.root": "events",
    "uproot-sample-5.26.00-uncompressed.root": "sample",
    "uproot-issue31.root": "T",
}


def read_reference(path, tree_name):
    """Return each branch's array, or None where uproot fails."""
    if path.suffix == ".parquet":
        table = ak.from_parquet(path)
        return {name: table[name] for name in table.fields}
    with uproot.open(path) as file:
        tree = file[tree_name]
        # The Delphes file has two branches named "Particle". Of equal paths, the first applies.
        branches = dict(reversed(tree.items(recursive=isinstance(tree, uproot.TTree))))
        branches = {name: branch for name, branch in branches.items() if not name.endswith(MISREAD_SUFFIXES)}
        arrays = dict.fromkeys(branches)
        for name, branch in branches.items():
            with contextlib.suppress(Exception):
                arrays[name] = branch.array()
        return arrays
