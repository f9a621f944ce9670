"""Stores a partial of version 4 that has nested bundles. Run it with version 0.1.0.

Usage: python tests/compatibility/create_bundled_partial.py tests/compatibility/bundled-partial-4.xz
"""

import lzma
import sys
from pathlib import Path

import hist
from pyroaring import BitMap

from livehist.outputs.partial import Partial
from livehist.outputs.tree import Outputs


def create_chunks():
    def fill_histogram(rank, index):
        histogram = hist.Hist.new.StrCat([], growth=True).Reg(3, 0, 40).Weight(label=f"chunk {rank}")
        return histogram.fill("abc"[(rank + index) % 3], [index], weight=0.1 * 1000**rank)

    return [
        {dataset: {f"h{index}": fill_histogram(rank, index) for index in range(40)} for dataset in datasets} | {"n": 1}
        for rank, datasets in enumerate(["b", "ab", "cab"])
    ]


if __name__ == "__main__":
    outputs = Outputs()
    for rank, chunk in list(enumerate(create_chunks()))[1:]:
        outputs.add_user(chunk, rank)
    Path(sys.argv[1]).write_bytes(lzma.compress(b"".join(Partial(BitMap([1, 2]), outputs).encode())))
