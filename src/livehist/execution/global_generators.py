"""A reproducible random stream per chunk, for the global generators of `random` and `numpy.random`."""

import ctypes
import hashlib
import random
import struct

import numba
import numpy as np
from numpy.random import mtrand
from numpy.typing import NDArray

from livehist.events.kernels import can_cache_kernels
from livehist.model.chunks import Chunk

_KEY_LENGTH = 624  # Of a Mersenne Twister, in 32-bit words.
_ARRAY_SEEDING_CONSTANT = 19650218
_GLOBAL_GENERATOR = mtrand.get_bit_generator()
_GLOBAL_KEY = np.ctypeslib.as_array(
    (ctypes.c_uint32 * _KEY_LENGTH).from_address(_GLOBAL_GENERATOR.ctypes.state_address)
)


@numba.njit("void(uint32[::1], uint32, uint32, uint32, uint32)", cache=can_cache_kernels())
def _mix_words(key: NDArray[np.uint32], first: int, second: int, third: int, fourth: int) -> None:
    """Complete the Mersenne Twister's `init_by_array`, for a `key` that was seeded with `_ARRAY_SEEDING_CONSTANT`."""
    words, index, previous = (first, second, third, fourth), 1, key[0]
    for step in range(2 * _KEY_LENGTH - 1):
        mixed = previous ^ (previous >> 30)
        if step < _KEY_LENGTH:
            previous = np.uint32((key[index] ^ (mixed * 1664525)) + words[step % 4] + step % 4)
        else:
            previous = np.uint32((key[index] ^ (mixed * 1566083941)) - index)
        key[index] = previous
        index = index + 1 if index + 1 < _KEY_LENGTH else 1
    key[0] = 1 << 31


def compute_seed(chunk: Chunk) -> bytes:
    return hashlib.blake2s(b"%b %d" % (chunk.file.fingerprint, chunk.start), digest_size=16).digest()


def seed_global_generators(seed: bytes) -> None:
    """Forked executors would otherwise repeat the template's stream."""
    random.seed(int.from_bytes(seed))
    mtrand.set_bit_generator(_GLOBAL_GENERATOR)  # An earlier chunk may have replaced it.
    # This equals `np.random.seed(words)`, whose validation of an array takes a twentieth of a short chunk's time.
    np.random.seed(_ARRAY_SEEDING_CONSTANT)
    _mix_words(_GLOBAL_KEY, *struct.unpack("4I", seed))
