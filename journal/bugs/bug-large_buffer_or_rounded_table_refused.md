# A table of small arrays, and a large cached buffer, were refused

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** A large dict of `np.exp` arrays was refused beside an unrelated `list(set(...))`, and so was a cached
buffer that a trial call had used.

**Cause.** Summaries hashed small arrays exactly. A used buffer differs from a new one.

**Fix.** All arrays of one type are summarized together, and the order of a set no longer causes a replacement. A used buffer
[is shipped](bug-change_to_large_cached_table_dropped.md), like any large result that a new call does not reproduce.

**Test.** `test_trial_call_may_have_filled_a_large_cached_buffer` in tests/unit/test_function_caches.py.
