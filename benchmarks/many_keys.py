"""CPU seconds for outputs with many keys, beside plain Python. Run `python -m benchmarks.many_keys [KEY_COUNT]`."""

import operator
import sys
import time
from collections import Counter

import hist
import numpy as np
from pyroaring import BitMap

from livehist.outputs.partial import Partial, warm_up
from livehist.outputs.tree import Outputs

CHUNK_COUNT = 20


def create_histograms(keys):
    return {f"h{index}": hist.Hist.new.Reg(20, 0, 2**40).Weight().fill(keys[:9]) for index in range(2000)}


def add_histograms(total, histograms):
    for name, histogram in histograms.items():
        total[name] += histogram


CASES = {
    "counter": (Counter, Counter.update),
    "set": (set, operator.ior),
    "tuples": (lambda keys: {(300_000, key % 999, key) for key in keys}, operator.ior),
    "strings": (lambda keys: Counter(map(str, keys)), Counter.update),
    "histograms": (create_histograms, add_histograms),
}


def measure_case(create_value, add_value, key_count):
    seconds, generator = Counter(), np.random.default_rng(0)

    def time_call(role, function, *arguments):
        start = time.process_time()
        result = function(*arguments)
        seconds[role] += time.process_time() - start
        return result

    def encode_chunk(value, rank):
        return bytearray().join(Partial(BitMap([rank]), Outputs.from_user(value, rank)).encode(dense=True))

    total, expected = Partial(), None
    for rank in range(CHUNK_COUNT):
        value = time_call("create", create_value, generator.integers(2**40, size=key_count // CHUNK_COUNT).tolist())
        data = time_call("executor", encode_chunk, value, rank)
        time_call("daemon", total.merge, time_call("daemon", Partial.decode, data))
        if rank:
            time_call("Python's merge", add_value, expected, value)
        else:
            expected = value
    data = bytearray().join(time_call("daemon", total.encode))
    actual = time_call("client", lambda: Partial.decode(data).outputs.to_user())
    assert (dict(actual) if isinstance(actual, Counter) else actual) == expected
    return seconds


def main():
    warm_up()
    for name in sys.argv[2:] or CASES:
        seconds = measure_case(*CASES[name], int(sys.argv[1]) if sys.argv[1:] else 2_000_000)
        ratio = (seconds.total() - seconds["Python's merge"]) / (seconds["create"] + seconds["Python's merge"])
        print(f"{name}: {ratio:.1f}x;", ", ".join(f"{role} {value:.2f}" for role, value in seconds.items()), flush=True)


if __name__ == "__main__":
    main()
