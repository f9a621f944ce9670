import random

import numpy as np
import pytest

from livehist.execution.global_generators import seed_global_generators


@pytest.mark.parametrize("seed", [bytes(16), b"\xff" * 16, random.Random(1).randbytes(16)], ids=bytes.hex)
@pytest.mark.parametrize("is_replaced", [False, True])
def test_stream_is_that_of_numpy_seeded_with_the_same_words(seed, is_replaced):
    np.random.normal()  # This leaves a cached value.
    if is_replaced:
        np.random.set_bit_generator(np.random.PCG64(1))
    seed_global_generators(seed)
    expected = np.random.RandomState(np.frombuffer(seed, np.uint32)).normal(size=1000)
    assert np.array_equal(np.random.normal(size=1000), expected)
