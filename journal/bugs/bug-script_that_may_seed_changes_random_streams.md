# A draw between two queries changed their random numbers

**Found by** an independent model that tested the fixes of script state.

**Symptom.** After `np.random.seed(1)`, `run_local` and `submit` differed if the script drew a number in between.

**Cause.** [The generator's current state](bug-toys_with_other_global_seeds_are_identical.md) stood for its seed, which it does not keep.

**Fix.** The state at the first submission stays in use while draws alone lead from it to the current one, for up to 26 million words. A
script whose call of `seed` does not run gets other numbers in each process, as in plain Python.

**Test.** `test_seed_of_a_global_generator_selects_the_streams` in tests/unit/test_script_state.py.
