# A call of `seed()` anywhere made toys identical again

**Found by** an independent model that tested the fixes of script state.

**Symptom.** [The seeds](bug-toys_with_other_global_seeds_are_identical.md) had no effect.

**Cause.** Such a call may have left a random state, so no state counted.

**Fix.** A state counts unless it is known to come from entropy: every call of `seed` lacks arguments, or inverting the generator's
initialization shows 624 distinct words of seed. That classified 6,000 states from entropy and 1,500 from seeds correctly.

A first fix recognized only the state that `np.random.seed` of an integer had just produced. `random.seed`, or a draw before the submission,
still gave identical toys.

**Cost.** A script that has both kinds of call, and draws between a `seed()` and its next submission, gets other numbers in each run, as in
plain Python.

**Test.** `test_later_call_of_seed_without_an_argument_leaves_toys_distinct` and the next two tests in tests/unit/test_script_state.py.
