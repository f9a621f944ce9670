# Other forms of a first call's seed still repeated

**Found by** an independent model that tested the fixes of analysis code.

**Symptom.** `setdefault(name, default_rng(1))`, numba's `seed` in the first call, and a cached Python generator gave
all chunks one stream.

**Cause.** The check required that a second call omits the seed, saw no seeds of compiled code, and emptied the caches
before that call.

**Fix.** It compares the generators' states. One that a second call continues, and that ends the same under another
chunk's seed, would repeat.

numpy has no hook for the key or counter of `Philox`, so executors replace that name with a class that records them.

**Test.** `test_seed_that_depends_on_earlier_calls_is_refused` in tests/unit/test_state_between_chunks.py, and
`test_philox_stream_from_a_count_of_calls_is_refused` in tests/unit/test_client_state.py.
