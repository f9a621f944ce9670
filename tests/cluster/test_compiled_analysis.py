import os

import hist
from numba.core import event as numba_events

import livehist
from examples import adl_awkward, adl_compiled
from livehist.testing.generator import generate_dataset


def is_central(jet):
    return abs(jet.eta) < 1


def process_with_nested_loop(events):
    @livehist.jit
    def fill_central_jets(events, histogram):
        for event in events:
            for jet in event.Jet:
                if is_central(jet):
                    histogram.fill(jet.pt)

    with numba_events.install_recorder("numba:compile") as recorder:
        fill_central_jets(events, histogram := hist.Hist.new.Reg(128, 0, 256).Double())
    return {"jet_pt": histogram, "compilation_count": int(bool(recorder.buffer)), "pids": {os.getpid()}}


def test_slots_share_one_compilation_and_equal_the_sequential_result(tmp_path):
    paths = [tmp_path / name for name in generate_dataset({"a": tmp_path}, "dy", file_count=24, event_count=300)]
    with livehist.LocalCluster({"a": tmp_path}, workers_per_site=1, slots_per_worker=3) as cluster:
        client = cluster.connect()
        client.register_dataset("dy", "dy/*.root")
        outputs = client.submit(process_with_nested_loop, "dy").result(timeout=120).outputs
        trijet_outputs = client.submit(adl_compiled.process_q6, "dy").result(timeout=120).outputs
    assert len(outputs["pids"]) > outputs["compilation_count"] == 1
    assert outputs["jet_pt"] == livehist.run_local(adl_awkward.process_q3, paths).outputs["jet_pt"]
    assert trijet_outputs == livehist.run_local(adl_compiled.process_q6, paths).outputs
