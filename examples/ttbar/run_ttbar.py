"""Generate four samples at two sites, run the ttbar analysis on a local cluster, and print its yields."""

import argparse
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

import ttbar_analysis
import ttbar_loop

import livehist
from livehist.testing.generator import write_file
from livehist.web.server import WebServer


class Sample(NamedTuple):
    cross_section_pb: float
    mean_jet_count: float


SITES = ("cern", "fnal")
# The generated samples differ only in jet multiplicity, and their cross sections are illustrative.
SAMPLES = {"single_top": Sample(290, 5.5), "ttbar": Sample(830, 8.0), "wjets": Sample(3000, 2.6)}


def generate_samples(directory, file_count, event_count):
    """Write the simulated samples, and pseudo-data with the expected yield of each. Return the storage roots."""
    roots = {site: directory / site for site in SITES}
    for seed, (name, sample) in enumerate(SAMPLES.items()):
        data_event_count = round(sample.cross_section_pb * ttbar_analysis.LUMINOSITY_PER_PB / file_count)
        for index in range(file_count):
            root = roots[SITES[index % len(SITES)]]
            options = {"file_index": index, "mean_jet_count": sample.mean_jet_count, "compression": "zstd-fast"}
            write_file(root / name / f"{index}.root", seed=seed, event_count=event_count, **options)
            write_file(root / "data" / f"{seed}_{index}.root", seed=100 + seed, event_count=data_event_count, **options)
    return roots


def submit_analysis(client, process):
    """Register the data sets, normalize the simulated ones with a first query, and start the analysis."""
    client.register_dataset("data", "data/*.root", metadata={"is_data": True})
    for name, sample in SAMPLES.items():
        client.register_dataset(name, f"{name}/*.root", metadata={"cross_section_pb": sample.cross_section_pb})
    weight_sums = client.submit(ttbar_analysis.sum_generator_weights, list(SAMPLES)).result().outputs
    datasets = {"data": {}} | {name: {"generator_weight_sum": weight_sums[name]} for name in SAMPLES}
    files = [ttbar_analysis.CORRECTIONS_PATH]
    return client.submit(process, datasets, name="ttbar lepton + jets", files=files)


def print_yields(outputs):
    print(f"{'variation':<12}" + "".join(f"{name:>12}" for name in SAMPLES))
    for variation in outputs["ttbar"]["ht"].axes["variation"]:
        yields = [outputs[name]["ht"][variation, sum].value for name in SAMPLES]
        print(f"{variation:<12}" + "".join(f"{value:12.1f}" for value in yields))
    print(f"Observed: {outputs['data']['ht']['nominal', sum].value:.0f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--file-count", type=int, default=20, help="files per simulated sample")
    parser.add_argument("--event-count", type=int, default=30_000, help="events per simulated file")
    parser.add_argument("--loop", action="store_true", help="run the analysis as a compiled loop")
    arguments = parser.parse_args()
    if arguments.file_count < len(SITES) or arguments.event_count < 1:
        parser.error(f"--file-count must be at least {len(SITES)}, and --event-count at least 1")
    with tempfile.TemporaryDirectory() as directory:
        roots = generate_samples(Path(directory), arguments.file_count, arguments.event_count)
        with livehist.LocalCluster(sites=roots) as cluster, cluster.connect() as client, WebServer(client) as server:
            query = submit_analysis(client, ttbar_loop.process if arguments.loop else ttbar_analysis.process)
            print(f"Live plots: {server.get_url(query.id)}", flush=True)
            print_yields(query.result().outputs)
            if sys.stdin.isatty():
                input("Press Enter to stop the cluster. ")


if __name__ == "__main__":
    main()
