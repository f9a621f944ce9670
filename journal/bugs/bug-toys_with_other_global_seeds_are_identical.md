# Toys with different global seeds were identical

**Found by** an independent model that tested analysis code.

**Symptom.** `np.random.seed(index)` before each submission had no effect, so the toys had no spread.

**Cause.** A chunk's seed came from its file and first entry alone.

**Fix.** If the script calls `random.seed` or `np.random.seed`, a digest of that generator's state enters its seed in each chunk. The state
of a generator that nothing seeds is random, and stays out, so that results remain reproducible.

A first version counted `seed()` without an argument too, which made such scripts irreproducible.

**Cost.** Such scripts get other numbers than with 188a457.

**Test.** `test_seed_of_a_global_generator_selects_the_streams` and the next test in tests/unit/test_script_state.py.
