"""A reproducible random stream per chunk, for the generators that an analysis keeps."""

import random
from collections.abc import Iterable
from typing import Any

import numpy as np

GENERATOR_TYPES = (random.Random, np.random.BitGenerator, np.random.RandomState, np.random.SeedSequence)


def mix_seed(generators: Iterable[Any], seed: int) -> None:
    """Mix `seed` into `generators`, whose initial state would give every chunk the same numbers."""
    for generator in generators:
        if isinstance(generator, random.Random):
            generator.seed(generator.getrandbits(128) ^ seed)
        elif isinstance(generator, np.random.BitGenerator):
            generator.state = type(generator)([*generator.random_raw(4).tolist(), seed]).state
        elif isinstance(generator, np.random.RandomState):  # It caches the second of each pair of normal variates.
            generator.set_state(generator.get_state(legacy=False) | {"has_gauss": 0})
        else:  # `spawn` derives children from a generator's `SeedSequence`, not from its state.
            generator.__init__(**generator.state | {"spawn_key": (*generator.spawn_key, seed)})
