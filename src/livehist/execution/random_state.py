"""A reproducible random stream per chunk, for the global generators and those that an analysis keeps."""

import gc
import hashlib
import random
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.random import mtrand

from livehist.model.chunks import Chunk

GENERATOR_TYPES = (random.Random, np.random.BitGenerator)
_GLOBAL_GENERATOR = mtrand.get_bit_generator()


def compute_seed(chunk: Chunk) -> bytes:
    return hashlib.blake2s(b"%b %d" % (chunk.file.fingerprint, chunk.start), digest_size=16).digest()


def seed_global_generators(seed: bytes) -> None:
    """Forked executors would otherwise repeat the template's stream."""
    random.seed(int.from_bytes(seed))
    mtrand.set_bit_generator(_GLOBAL_GENERATOR)  # An earlier chunk may have replaced it.
    np.random.seed(np.frombuffer(seed, np.uint32))


def find_generators() -> list[Any]:
    """Return the generators created since the fork: the template's objects are frozen, and so are not listed."""
    return [item for item in gc.get_objects() if issubclass(type(item), GENERATOR_TYPES)]


def mix_seed(generators: Iterable[Any], seed: int) -> None:
    """Mix `seed` into `generators`, whose initial state would give every chunk the same numbers."""
    for generator in generators:
        if isinstance(generator, random.Random):
            generator.seed(generator.getrandbits(128) ^ seed)
        else:
            generator.state = type(generator)([*generator.random_raw(4).tolist(), seed]).state
