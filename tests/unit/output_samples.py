"""Sample outputs and merge schedules for the tests of outputs."""

from collections import Counter

import hist
import numpy as np
from pyroaring import BitMap

from livehist import Column
from livehist.merging.handles import EncodedPartial, Part
from livehist.merging.part_stream import PartStream
from livehist.outputs.partial import Partial
from livehist.outputs.tree import Outputs


def create_partial(value, rank=0):
    return Partial(BitMap([rank]), Outputs.from_user(value, rank))


def build_encoded(*contents, handle=None):
    """Return an `EncodedPartial` with one part for each list of buffers."""
    parts = list(map(Part.from_content, contents))
    return EncodedPartial.from_parts(handle or Partial(), PartStream(len(parts), parts), parts[0].checksum)


encode_partial = EncodedPartial.from_partial


async def decode_encoded(encoded):
    return Partial.decode(*(b"".join(part.content) for part in await encoded.parts.list_parts()))


def transmit_partial(partial, **options):
    return Partial.decode(bytearray().join(partial.encode(**options)))


def merge_randomly(values, generator):
    """Merge the chunk outputs `values` along a random tree, through a random encoding at each step."""
    partials = [create_partial(value, rank) for rank, value in enumerate(values)]
    while len(partials) > 1:
        source = partials.pop(generator.randrange(len(partials)))
        generator.choice(partials).merge(transmit_partial(source, dense=generator.random() < 0.3))
    return transmit_partial(partials[0]).outputs


def create_mixed_output(seed):
    generator = np.random.default_rng(seed)
    x, weights = generator.random(40), generator.lognormal(0, 3, 40)
    growing = hist.Hist.new.StrCat([], growth=True, name="dataset").Reg(600, 0, 1, name="x").Weight()
    return {
        "growing": growing.fill(generator.choice(["dy", "tt", "ww"], 40), x, weight=weights),
        "profile": hist.Hist.new.Var([0, 0.3, 1]).Mean().fill(x, sample=weights),
        "nested": {"cutflow": Counter(all=40, passed=seed), "sum": weights.sum(), (1, "key"): None},
        "array": weights[:6].reshape(2, 3),
        "runs": {(1, seed), "text"},
        "seeds": [seed],
        "column": Column(x[:3]),
    }
