"""A `ChunkedHist` merges as hist adds it, without its empty combinations of categories."""

import functools
import operator
import random

import hist
import pytest
from hist.chunked import ChunkedHist

from livehist.errors import OutputError
from livehist.model.client_messages import OutputSelection
from tests.unit.output_samples import merge_randomly

AXES = [
    hist.axis.StrCategory([], growth=True, name="process", label="Process"),
    hist.axis.IntCategory([7], growth=True, name="run"),
    hist.axis.StrCategory(["a", "b"], name="region"),
    hist.axis.IntCategory([1, 2, 3], name="flavor", flow=False),
    hist.axis.Regular(3, 0, 1, name="x"),
    hist.axis.Variable([0, 0.1, 1], name="y", flow=False),
]
VALUES = {"process": "pqr", "run": [5, 6, 8], "region": "ab", "flavor": [1, 2, 3], "x": [[0.2], [2]], "y": [[0], [0.5]]}


@pytest.mark.parametrize("seed", range(40))
def test_sum_equals_that_of_hist(seed):
    generator = random.Random(seed)
    axes = generator.sample(AXES, generator.randint(1, len(AXES)))
    axes += [] if {"x", "y"} & {axis.name for axis in axes} else [AXES[4]]
    storage = generator.choice([hist.storage.Double, hist.storage.Weight, hist.storage.Int64])
    chunks = [ChunkedHist(*axes, storage=storage(), name="n", label="l") for _ in range(4)]
    for chunk in generator.choices(chunks, k=generator.choice([0, 3, 12])):
        chunk.fill(**{axis.name: generator.choice(VALUES[axis.name]) for axis in axes})
    expected = functools.reduce(operator.add, chunks)
    actual = merge_randomly(chunks, generator).to_user()
    assert type(actual) is ChunkedHist
    assert actual.to_hist() == expected.to_hist()
    assert actual.chunks.keys() == expected.chunks.keys()
    assert (actual.name, actual.label) == ("n", "l")


def test_size_limit_counts_filled_combinations():
    axes = [hist.axis.IntCategory([], growth=True, name=name) for name in "abc"]
    chunks = [ChunkedHist(*axes, hist.axis.Regular(100, 0, 1, name="x")) for _ in range(2)]
    for index in range(600):
        chunks[index % 2].fill(a=index, b=index, c=index, x=[0.5])
    outputs = merge_randomly(chunks, random.Random(0))
    assert outputs.root.get_size() == 600 * 102 * 8
    assert sum(block.sum() for block in outputs.to_user().chunks.values()) == 600
    assert outputs.select([OutputSelection((), ("sum", "sum", "keep", "keep"))]).to_user().sum() == 600
    with pytest.raises(OutputError, match="the limit is"):
        outputs.select([OutputSelection((), ("keep",) * 4)]).to_user()
