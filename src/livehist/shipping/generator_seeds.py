"""The seeds that a script gives to the global generators of `random` and numpy, which select each chunk's streams."""

import hashlib
import random
import threading
from collections.abc import Sequence
from typing import Any, cast

import numpy as np

from livehist.shipping.explicit_settings import ScriptCalls

_BLOCK_WORD_COUNT, _MAX_BLOCK_COUNT = 1 << 18, 100
_COMPARED_WORD_COUNT = 8
_MAX_SEED_WORD_COUNT = 600  # Entropy has 624.

# By generator, its state at the first submission since it was last seeded: 624 words and a position.
_first_states: dict[str, Sequence[int]] = {}
_lock = threading.Lock()


def _create_generator(state: Sequence[int]) -> np.random.MT19937:
    generator = np.random.MT19937(0)
    generator.state = {"bit_generator": "MT19937", "state": {"key": np.array(state[:-1], np.uint32), "pos": state[-1]}}
    return generator


def _is_continuation(first_state: Sequence[int], state: Sequence[int]) -> bool:
    """Return whether draws alone lead from `first_state` to `state`."""
    generator, expected = _create_generator(first_state), _create_generator(state).random_raw(_COMPARED_WORD_COUNT)
    words = generator.random_raw(_COMPARED_WORD_COUNT)
    for _ in range(_MAX_BLOCK_COUNT):
        words = np.concatenate([words[-_COMPARED_WORD_COUNT:], generator.random_raw(_BLOCK_WORD_COUNT)])
        starts = np.flatnonzero(words == expected[0])
        if any(np.array_equal(words[start : start + _COMPARED_WORD_COUNT], expected) for start in starts):
            return True
    return False


def _has_entropy_seed(state: Sequence[int]) -> bool:
    """Return whether `state` is that of a `seed()` without an argument, before any draw.

    It inverts the Mersenne Twister's `init_by_array`, which repeats the few words of a seed to fill the state.
    """

    def scramble_words(words: Any, factor: int) -> Any:
        return (words[:-1] ^ (words[:-1] >> 30)) * np.uint32(factor)

    words, initial_state = np.array(state[2:-1], np.uint32), cast(Any, np.random.RandomState(19650218).get_state())
    words = (words[1:] + np.arange(3, 624, dtype=np.uint32)) ^ scramble_words(words, 1566083941)
    seed_words = words[1:] - (initial_state[1][4:] ^ scramble_words(words, 1664525))
    return state[0] == 1 << 31 and len(np.unique(seed_words)) > _MAX_SEED_WORD_COUNT


def compute_generator_digests(calls: ScriptCalls) -> dict[str, bytes]:
    """Return a digest for each global generator that the script seeds. The state of another is random in every run.

    A generator does not keep its seed. Its digest stays while the script only draws, so that two queries agree.
    """
    states: dict[str, Sequence[int]] = {}
    if calls.has_call(random, "seed"):
        states["random"] = random.getstate()[1]
    generator = np.random.mtrand.get_bit_generator()
    if type(generator) is np.random.MT19937 and generator.seed_seq is None and calls.has_call(np.random, "seed"):
        states["numpy"] = [*generator.state["state"]["key"].tolist(), generator.state["state"]["pos"]]
    with _lock:
        for name, state in states.items():
            if name not in _first_states or not _is_continuation(_first_states[name], state):
                _first_states[name] = state
        names = [name for name in states if not _has_entropy_seed(_first_states[name])]
        return {name: hashlib.sha256(repr(_first_states[name]).encode()).digest()[:16] for name in names}
