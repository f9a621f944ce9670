import awkward as ak
import pytest
import uproot
from coffea.nanoevents import NanoEventsFactory

from livehist.testing.nanoaod import BRANCH_COUNT, write_nanoaod


@pytest.mark.filterwarnings("ignore::RuntimeWarning:coffea")
def test_file_has_the_layout_of_nanoaod(tmp_path):
    path = tmp_path / "nano.root"
    write_nanoaod(path, seed=1, file_index=0, event_count=300, cluster_size=100)
    tree = uproot.open(path)["Events"]
    assert (len(tree.keys()), tree.num_entries, tree["Jet_pt"].num_baskets) == (BRANCH_COUNT, 300, 3)
    assert b"7zXZ" in path.read_bytes()  # LZMA's magic number
    events = NanoEventsFactory.from_root({path: "Events"}).events()
    assert ak.min(events.Muon.matched_jet.pt) >= 15
    assert ak.all(events.GenPart.genPartIdxMother < ak.local_index(events.GenPart.pt))
