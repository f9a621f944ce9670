# A seed in a method of the script is ignored (open)

**Found by** an independent model that tested the latest changes to code shipping. Release 188a457 ignored every seed of a script.

**Symptom.** Toys are identical if only a method calls `np.random.seed`, as in `Toy(index).set_seed()`, unless its object is a global variable.

**Cause.** [A generator's state counts](bug-toys_with_other_global_seeds_are_identical.md) only if the script may call its `seed`. A call that
cannot be resolved is matched by name, but not among the methods of the script's classes that the analysis does not use.

**Fix.** None was tried. Matching those methods too is left to try. The same search decides which values count as settings rather than as
those of a trial call, so it needs the tests of both. Seed at the top level or in a function.

**Test.** An expected failure in tests/unit/test_script_state.py.
