"""livehist against coffea on Dask, RDataFrame and an uproot process pool, on the same cores and files.

Engines take turns, one round after another. The page cache is warm unless a line says otherwise. Each run's outputs
are compared with a plain-uproot computation.
"""

import argparse
import json
import os
from pathlib import Path

from benchmarks import cold_read, latency, peer_comparison
from benchmarks.datasets import DEFAULT_DATA_DIRECTORY, prepare_dataset
from benchmarks.engines.launcher import ENGINES
from livehist.testing.generator import WIDE_FILLER_COUNT

SHAPES = {
    "wide": {"file_count": 128, "event_count": 40_000, "filler_count": WIDE_FILLER_COUNT},  # 9.3 GB
    "narrow": {"file_count": 64, "event_count": 500_000},  # 2.7 GB
    "small": {"file_count": 1600, "event_count": 40_000},  # 5.5 GB: wide files without their unused branches
}
# The function and the shapes of each section.
SECTIONS = {
    "adl": (peer_comparison.compare_adl_queries, ["wide", "narrow"]),
    "cold": (peer_comparison.compare_cold_start, ["wide", "narrow"]),
    "typical": (peer_comparison.compare_typical_query, ["wide"]),
    "memory": (peer_comparison.compare_memory, ["wide"]),
    "latency": (latency.measure_latency, ["wide"]),
    "read": (cold_read.measure_cold_read, ["wide", "narrow"]),
    "loop": (peer_comparison.compare_bare_loop, ["small"]),
}
QUERIES = [f"q{number}" for number in range(1, 9)]


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--root-python", help="an interpreter with ROOT, beside root-config; required for rdataframe")
    parser.add_argument("--data-directory", type=Path, default=DEFAULT_DATA_DIRECTORY, help="reused between runs")
    for shape, parameters in SHAPES.items():
        parser.add_argument(f"--{shape}-files", type=int, default=parameters["file_count"], help="files to generate")
    parser.add_argument("--file-limit", type=int, help="use only this many of the generated files")
    parser.add_argument("--seed", type=int, default=1, help="seed of the generated events")
    parser.add_argument("--core-count", type=int, default=16, help="every process of an engine is pinned to these")
    parser.add_argument("--rounds", type=int, default=3, help="times that each engine is started")
    parser.add_argument("--output", type=Path, help="JSON file for every measurement")
    for name, choices in (("sections", SECTIONS), ("shapes", SHAPES), ("engines", ENGINES), ("queries", QUERIES)):
        parser.add_argument(f"--{name}", nargs="+", choices=list(choices), default=list(choices), help="which to run")
    parser.set_defaults(sections=["adl", "typical", "latency", "read"])
    options = parser.parse_args()
    if "adl" in options.sections and "rdataframe" in options.engines and not options.root_python:
        parser.error("give --root-python, or --engines without rdataframe")
    available_cores = sorted(os.sched_getaffinity(0))
    if not 1 <= options.core_count <= len(available_cores):
        parser.error(f"--core-count must be between 1 and {len(available_cores)}, not {options.core_count}")
    options.cores = available_cores[-options.core_count :]
    return options


def main():
    options, measurements = parse_arguments(), {}
    for shape in options.shapes:
        if not (sections := [section for section in options.sections if shape in SECTIONS[section][1]]):
            continue
        parameters = SHAPES[shape] | {"file_count": getattr(options, f"{shape}_files"), "seed": options.seed}
        dataset = prepare_dataset(options.data_directory, shape, ("site",), **parameters)
        dataset = dataset._replace(ranges=dataset.ranges[: options.file_limit])
        for section in sections:
            print(
                f"\n## {section}: {len(dataset.ranges)} {shape} files, {options.core_count} cores, "
                f"load average {os.getloadavg()[0]:.1f}\n",
                flush=True,
            )
            measurements[f"{section} {shape}"] = SECTIONS[section][0](dataset, options)
            if options.output:
                options.output.write_text(json.dumps(measurements, indent=1))


if __name__ == "__main__":
    main()
