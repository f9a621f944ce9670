"""A reproducible random stream per chunk, for the process's global generators and for generators without a seed."""

import ctypes
import functools
import gc
import hashlib
import operator
import random
import secrets
import sys
import traceback
from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from types import SimpleNamespace
from typing import Any

import numpy as np
from numba._helperlib import rnd_get_np_state_ptr, rnd_get_py_state_ptr, rnd_get_state, rnd_seed, rnd_set_state  # type: ignore[attr-defined]
from numba.extending import overload
from numpy.random import _mt19937, _philox, bit_generator, mtrand

from livehist.environment.library_patches import replace_attributes
from livehist.model.chunks import Chunk


class _NumpyState(ctypes.Structure):
    _fields_ = (("words", ctypes.c_uint32 * 624), ("position", ctypes.c_int))


class _NumbaState(ctypes.Structure):
    _fields_ = _NumpyState._fields_[::-1]


_GLOBAL_GENERATOR = mtrand.get_bit_generator()
_GLOBAL_STATE = _NumpyState.from_address(_GLOBAL_GENERATOR.ctypes.state_address)
_seed_python_generator = random.Random.seed
_convert_entropy = bit_generator._coerce_to_uint32_array  # type: ignore[attr-defined]
_explicit_seeds: set[int] = set()
_seeded_numba_states: list[tuple[int, int]] = []
_client_digests: dict[str, bytes] = {}  # Of the global generators that the client has seeded.


def _derive_seed(seed: bytes, label: str, byte_count: int = 16) -> bytes:
    return hashlib.shake_128(seed + label.encode()).digest(byte_count)


def _list_callers() -> list[tuple[str, str]]:
    """Return the package and function name of each frame of the analysis on the stack, innermost first."""
    callers = []
    for frame, _ in traceback.walk_stack(sys._getframe()):
        module_name = str(frame.f_globals.get("__name__"))
        if module_name in (__name__, "random"):
            continue
        if module_name.startswith((f"{__package__}.", "livehist.cached_steps.", "livehist.executor.")):
            break
        callers.append((module_name.partition(".")[0], frame.f_code.co_qualname))
    return callers


class _EntropySource:
    """Replaces the operating system's entropy for generators that are created or reseeded without a seed.

    Each call stack has its own sequence. A library that creates a generator once per process, at its import or first
    use, therefore does not shift the seeds of the analysis's generators in the chunk that happens to run first.
    """

    def set_seed(self, seed: bytes) -> None:
        self._seed = seed
        self.call_counts: Counter[str] = Counter()
        self.last_bits = -1

    def draw_bits(self, bit_count: int) -> int:
        callers = _list_callers()
        if callers and callers[0][0] == "tempfile":  # Two attempts of one chunk need distinct file names.
            return secrets.randbits(bit_count)
        label = repr([caller for caller in callers if caller[0] not in sys.stdlib_module_names])
        self.call_counts[label] += 1
        self.last_bits = int.from_bytes(_derive_seed(self._seed, f"{label} {self.call_counts[label]}", bit_count // 8))
        return self.last_bits


_ENTROPY_SOURCE = _EntropySource()


@functools.wraps(_seed_python_generator)
def _seed_from_entropy_source(generator: random.Random, a: Any = None, version: int = 2) -> None:
    _explicit_seeds.update([] if a is None else [hash(repr(a))])
    _seed_python_generator(generator, _ENTROPY_SOURCE.draw_bits(128) if a is None else a, version)


def _record_entropy(entropy: Any) -> Any:
    """A `SeedSequence` calls this for its entropy and for its spawn key."""
    words = _convert_entropy(entropy)
    if len(words) and entropy is not _ENTROPY_SOURCE.last_bits:
        _explicit_seeds.add(hash(words.tobytes()))
    return words


def _record_legacy_seed(seed: Any) -> int:
    """`np.random.seed` and `RandomState` call this instead of `operator.index`."""
    _explicit_seeds.add(hash(np.asarray(seed).tobytes()))
    return operator.index(seed)


class _PhiloxType(type(np.random.Philox)):  # type: ignore[misc]
    def __instancecheck__(cls, value: object) -> bool:
        return isinstance(value, _philox.Philox)


class Philox(_philox.Philox, metaclass=_PhiloxType):
    """Stands for numpy's class, whose `key` and `counter` bypass the `SeedSequence`. Instances are of numpy's."""

    def __new__(cls, seed: Any = None, counter: Any = None, key: Any = None) -> Any:
        _explicit_seeds.update([] if counter is None and key is None else [hash(repr((counter, key)))])
        return _philox.Philox(seed, counter, key) if cls is Philox else super().__new__(cls)


def _record_jumps(generator_class: type, name: str) -> None:
    """A jump selects a stream as a seed does. The class is an extension type, which refuses `setattr`."""
    original = vars(generator_class)[name]

    @functools.wraps(original)
    def jump_stream(generator: Any, *arguments: Any, **keywords: Any) -> Any:
        _explicit_seeds.add(hash(repr((name, arguments, keywords))))
        return original(generator, *arguments, **keywords)

    gc.get_referents(vars(generator_class))[0][name] = jump_stream
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(generator_class))


def take_explicit_seeds() -> set[int]:
    """Return a hash of each seed that was given to a generator of Python or numpy since the last call."""
    seeds = _explicit_seeds.copy()
    _explicit_seeds.clear()
    return seeds


def install_entropy_source() -> None:
    _ENTROPY_SOURCE.set_seed(secrets.token_bytes(16))
    replace_attributes({(bit_generator, "_coerce_to_uint32_array"): _record_entropy})
    replace_attributes({(_mt19937, "operator"): SimpleNamespace(index=_record_legacy_seed)})
    replace_attributes({(np.random, "Philox"): Philox})
    for generator_class in (np.random.MT19937, np.random.PCG64, np.random.PCG64DXSM, _philox.Philox):
        for name in {"advance", "jumped"} & vars(generator_class).keys():
            _record_jumps(generator_class, name)
    original_seed = random.seed
    replace_attributes({(random.Random, "seed"): _seed_from_entropy_source})
    replace_attributes({(random, "seed"): random._inst.seed, (bit_generator, "randbits"): _ENTROPY_SOURCE.draw_bits})
    overload(random.seed)(lambda seed: lambda seed: original_seed(seed))  # numba implements only the original.
    np.random.seed(0)  # Discards the generator's `SeedSequence`, which holds the operating system's entropy.


def verify_entropy_source() -> bool:
    def draw_numbers() -> list[float]:
        seed_global_generators(bytes(16))
        return [random.Random().random(), np.random.default_rng().random(), np.random.random()]

    is_reproducible = draw_numbers() == [*draw_numbers()[:2], np.random.RandomState([0] * 4).random()]
    take_explicit_seeds()
    np.random.default_rng(1), np.random.RandomState(2)
    return is_reproducible and len(take_explicit_seeds()) == 2


def get_global_state() -> list[Any]:
    """Return a value that changes when the analysis draws from a global generator or creates one without a seed."""
    numba_states = map(rnd_get_state, (rnd_get_py_state_ptr(), rnd_get_np_state_ptr()))
    return [random.getstate(), np.random.get_state(legacy=False), *numba_states, _ENTROPY_SOURCE.call_counts.total()]


def compute_seed(chunk: Chunk) -> bytes:
    return hashlib.blake2s(b"%b %d" % (chunk.file.fingerprint, chunk.start), digest_size=16).digest()


def _seed_numpy_generator(seed: bytes) -> None:
    """Equals `np.random.seed` of the words of `seed`, whose validation takes longer than the rest of a state reset.

    It overwrites the state of numba's generator, which has the same algorithm.
    """
    mtrand.set_bit_generator(_GLOBAL_GENERATOR)  # An earlier chunk may have replaced it, or left a cached variate.
    rnd_seed(address := rnd_get_np_state_ptr(), seed)
    source = _NumbaState.from_address(address)
    _GLOBAL_STATE.words, _GLOBAL_STATE.position = source.words, source.position


def set_client_digests(digests: Mapping[str, bytes]) -> None:
    """`digests` is from `compute_generator_digests`."""
    _client_digests.update(digests)


def _mix_client_seed(seed: bytes, name: str) -> bytes:
    return _derive_seed(seed + _client_digests[name], name) if name in _client_digests else seed


def seed_global_generators(seed: bytes) -> None:
    """Derive a distinct stream from the 16 bytes of `seed` for each source of random numbers that is not an object."""
    _ENTROPY_SOURCE.set_seed(seed)
    random.seed(int.from_bytes(_mix_client_seed(seed, "random")))
    _seed_numpy_generator(_mix_client_seed(seed, "numpy"))
    # numba's public `seed` takes 32 bits, which would give two of 100,000 chunks the same stream.
    rnd_seed(rnd_get_py_state_ptr(), _derive_seed(seed, "numba random"))
    rnd_seed(rnd_get_np_state_ptr(), _derive_seed(seed, "numba numpy.random"))
    _seeded_numba_states[:] = _sample_numba_states()


def _sample_numba_states() -> list[tuple[int, int]]:
    states = map(_NumbaState.from_address, (rnd_get_py_state_ptr(), rnd_get_np_state_ptr()))
    return [(state.position, state.words[1]) for state in states]


def has_used_numba_generators() -> bool:
    """Compiled code seeds them unobserved."""
    return _seeded_numba_states != _sample_numba_states()


@contextmanager
def replace_global_streams(seed: bytes) -> Iterator[None]:
    """Use the streams of `seed` in the block, and continue the current ones afterwards."""
    python_state, numpy_state, *numba_states, _ = get_global_state()
    numpy_generator, source_state = mtrand.get_bit_generator(), vars(_ENTROPY_SOURCE).copy()
    seeds, seeded_states = take_explicit_seeds(), _seeded_numba_states.copy()
    seed_global_generators(seed)
    take_explicit_seeds()
    try:
        yield
    finally:
        random.setstate(python_state)
        mtrand.set_bit_generator(numpy_generator)
        np.random.set_state(numpy_state)
        for address, state in zip((rnd_get_py_state_ptr(), rnd_get_np_state_ptr()), numba_states, strict=True):
            rnd_set_state(address, state)
        vars(_ENTROPY_SOURCE).update(source_state)
        _seeded_numba_states[:] = seeded_states
        _explicit_seeds.update(seeds)
