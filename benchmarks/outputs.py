"""Times the operations on outputs, on one core, and checks their results. Run: python benchmarks/outputs.py"""

import math
import statistics
import time

import hist
import numpy as np
from pyroaring import BitMap

from livehist.outputs.partial import Partial, warm_up
from livehist.outputs.tree import Outputs

CHUNK_COUNT = 33  # The files of one worker in the typical query.
EVENT_COUNT = 40_000
VARIATIONS = [f"variation_{index}" for index in range(50)]


def create_tiny_output(generator):
    histogram = hist.Hist.new.Reg(100, 0, 200).Weight()
    histogram.fill(generator.exponential(40, EVENT_COUNT), weight=generator.normal(1, 0.2, EVENT_COUNT))
    return {"histogram": histogram, "cutflow": {"all": EVENT_COUNT, "two muons": 9000, "mass window": 7000}}


def create_typical_output(generator, growth=False, weight_type=np.float64):
    builder = hist.Hist.new.StrCat(VARIATIONS, growth=growth)
    histogram = builder.Reg(248, 0, 250).Reg(98, -3, 3).Weight()
    x, y = generator.exponential(40, EVENT_COUNT), generator.normal(0, 1, EVENT_COUNT)
    weights = generator.lognormal(0, 0.5, EVENT_COUNT)
    for variation in VARIATIONS:
        histogram.fill(variation, x, y, weight=(weights * generator.normal(1, 0.1, EVENT_COUNT)).astype(weight_type))
    return {"histogram": histogram}


def print_duration(name, function, repeat_count, note=""):
    durations = []
    for _ in range(repeat_count):
        start = time.perf_counter()
        function()
        durations.append(1000 * (time.perf_counter() - start))
    print(f"  {name:18}{statistics.median(durations):9.3f} ms ({min(durations):.3f} to {max(durations):.3f}) {note}")


def measure_case(name, create_output, repeat_count):
    generator = np.random.default_rng(1)
    partial = Partial(BitMap(range(CHUNK_COUNT)), Outputs())
    samples = []
    for rank in range(CHUNK_COUNT):
        value = create_output(generator)
        samples.append(value["histogram"].variances().ravel()[::97].copy())
        partial.outputs.add_user(value, rank)
    expected = [math.fsum(addends) for addends in zip(*samples, strict=True)]
    print(f"{name}: {np.mean(partial.outputs.to_user()['histogram'].values() != 0):.0%} of bins filled")
    target = partial.outputs.copy()
    print_duration("from_user", lambda: Outputs.from_user(value, 0), repeat_count)
    print_duration("add_user", lambda: target.add_user(value, 0), repeat_count)
    print_duration("merge", lambda: target.merge(partial.outputs), repeat_count)
    print_duration("round", partial.outputs.round, repeat_count)
    rounded = Partial(partial.coverage, partial.outputs.round())
    print_duration("to_user", rounded.outputs.to_user, repeat_count)
    for label, encode in {
        "": partial.encode,
        "dense": lambda: partial.encode(dense=True),
        "rounded": rounded.encode,
    }.items():
        data = bytearray().join(encode())
        assert Partial.decode(data).outputs.to_user()["histogram"].variances().ravel()[::97].tolist() == expected
        print_duration(f"encode {label}", encode, repeat_count, f"{len(data):,} bytes")
        print_duration(f"decode {label}", lambda data=data: Partial.decode(data), repeat_count)


if __name__ == "__main__":
    print_duration("warm_up", warm_up, 1)
    measure_case("tiny", create_tiny_output, 2000)
    measure_case("typical", create_typical_output, 15)
    measure_case("typical, growing axis, float32 weights", lambda rng: create_typical_output(rng, True, np.float32), 15)
