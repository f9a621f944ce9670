# A seed in a method of the script was ignored

**Found by** an independent model that tested the latest changes to code shipping. Release 188a457 ignored every seed of a script.

**Symptom.** Toys are identical if only a method calls `np.random.seed`, as in `Toy(index).set_seed()`, unless its object is a global variable.

**Cause.** [A generator's state counts](bug-toys_with_other_global_seeds_are_identical.md) only if the script may call its `seed`. A call that
cannot be resolved is matched by name, but not among the methods of the script's classes that the analysis does not use.

**Fix.** The methods of the script's classes are matched too.

**Test.** `test_seed_in_a_method_of_the_script_selects_the_streams` in tests/unit/shipping/test_script_state.py.
