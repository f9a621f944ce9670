# A call of `seed()` anywhere made toys identical again

**Found by** an independent model that tested the fixes of script state.

**Symptom.** [The seeds](bug-toys_with_other_global_seeds_are_identical.md) had no effect.

**Cause.** Such a call may have left a random state, so no state counted.

**Fix.** A state that `np.random.seed` of an integer has just produced is recognized, and counts. Beside such a call, `random.seed` and a
draw before the first submission still hide the seed.

**Test.** `test_later_call_of_seed_without_an_argument_leaves_toys_distinct` in tests/unit/test_script_state.py.
