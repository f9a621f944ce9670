# Random numbers per chunk

Only the global generators and the bit streams of generator objects were seeded per chunk. numba's generators and `default_rng()`
differed in every run. `spawn` and a `RandomState`'s cached normal variate repeated in every chunk, since neither reads the bit stream.

| Option for generators without a seed | Result |
| --- | --- |
| Refuse them | Not built: it is the form that numpy recommends, and libraries use it internally. |
| Replace `os.urandom` | Not built: keys and nonces would repeat, and `random.Random()` does not call it. |
| One sequence of seeds per chunk | Not built: a library that creates a generator at its first use would shift the seeds in an executor's first chunk only. |
| One sequence per chunk and call stack | Chosen. The stack is identified by function names, so paths and line numbers do not matter. |

All of numpy's unseeded constructors get their entropy from `numpy.random.bit_generator.randbits`, so one hook covers them.
`tempfile` keeps the operating system's entropy, since two attempts of a chunk may run at once.

Seeding takes 29 to 40 µs per chunk. It took 13 µs with a numba kernel in place of `np.random.seed` (2d79583), which left numba's two
generators unseeded.
