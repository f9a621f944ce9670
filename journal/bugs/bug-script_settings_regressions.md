# Millions of draws between two queries change their streams (open)

**Found by** an independent model that tested the repairs of script state. Release 188a457 ignored a script's seeds, which made toys identical.

**Symptom.** After `np.random.seed(1)`, 13 million draws between two queries give them different streams. Both are valid, and equal in every
run of the script. In plain Python a single draw has that effect. Seed again before each query.

**Cause.** A generator does not keep its seed, and [the search for its earlier state](bug-script_that_may_seed_changes_random_streams.md) is
bounded. The Mersenne Twister has one cycle, so every state follows from every other, and only a bound separates draws from a new seed.

**Attempt.** A submission can leave a marker in the `seed_seq` of numpy's generator, which survives draws and which `np.random.seed` removes.
It also survives `np.random.set_state`, so toys from saved states would be identical again, and `random` has no such field. Wrapping the
`seed` functions misses those that were imported earlier. Both would trade a harmless difference for a wrong answer.

**Test.** An expected failure in tests/unit/test_script_state.py. The same model found that
[a script's error modes override a module's](bug-settings_of_guarded_import_leak_into_later_chunks.md).
