"""CPU time per chunk of 100 weight variations: creating the histogram, filling it and adding it to the packet's sum.

Run `python -m benchmarks.fills`. Each case runs in a process with an executor's allocator settings.
"""

import argparse
import itertools
import multiprocessing
import os
import statistics
import time

import hist
import numpy as np
import xxhash

from livehist import fill_variations
from livehist.executor.spawn import ALLOCATOR_TUNABLES
from livehist.outputs.accumulator import OutputAccumulator
from livehist.outputs.fills.patches import install_fast_fills

LABELS = [f"variation_{index}" for index in range(100)]
CHUNK_COUNT = 8


def measure_case(megabytes, layout, method, event_count):
    """Return the median milliseconds per chunk, and a digest of the sum."""
    if method != "stock":
        install_fast_fills()
    size = round((megabytes * 1e6 / 16 / len(LABELS)) ** 0.5) - 2
    axes = [hist.axis.Regular(size, 0, 500, name="x"), hist.axis.Regular(size, -3, 3, name="y")]
    growth = layout == "growing"
    variation_axis = hist.axis.StrCategory([] if growth else LABELS, growth=growth, name="variation")
    axes.insert(0 if layout == "first" else 2, variation_axis)
    accumulator, generator, durations = OutputAccumulator(), np.random.default_rng(0), []
    for rank in range(CHUNK_COUNT):
        values = {"x": generator.exponential(100, event_count), "y": generator.normal(0, 1.2, event_count)}
        weights = {label: generator.uniform(0.8, 1.2, event_count) for label in LABELS}
        start = time.process_time()
        histogram = hist.Hist(*axes, storage=hist.storage.Weight())
        if method == "fill_variations":
            fill_variations(histogram, weights, **values)
        else:
            for label, weight in weights.items():
                histogram.fill(variation=label, weight=weight, **values)
        accumulator.add_user(histogram, rank)
        del histogram
        durations.append(1e3 * (time.process_time() - start))
    bins = accumulator.finish_outputs().to_user().view(flow=True)
    return statistics.median(durations), xxhash.xxh3_64_hexdigest(np.asarray(bins).tobytes("F"))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events", type=int, default=40_000)
    parser.add_argument("--megabytes", type=int, nargs="+", default=[20, 200])
    parser.add_argument("--methods", nargs="+", default=["stock", "fill", "fill_variations"])
    options = parser.parse_args()
    os.environ["GLIBC_TUNABLES"] = ":".join(f"glibc.malloc.{key}={value}" for key, value in ALLOCATOR_TUNABLES.items())
    with multiprocessing.get_context("forkserver").Pool(1, maxtasksperchild=1) as pool:
        for case in itertools.product(options.megabytes, ["first", "last", "growing"]):
            results = {method: pool.apply(measure_case, (*case, method, options.events)) for method in options.methods}
            assert len({digest for _, digest in results.values()}) == 1, "the sums differ"
            times = ", ".join(f"{method} {milliseconds:.1f} ms" for method, (milliseconds, _) in results.items())
            print("{} MB, variation axis {}:".format(*case), times, flush=True)


if __name__ == "__main__":
    main()
