# A table of small arrays, and a large cached buffer, were refused

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** A large dict of `np.exp` arrays was refused beside an unrelated `list(set(...))`, and so was a cached
buffer that a trial call had used.

**Cause.** Summaries hashed small arrays exactly. A used buffer differs from a new one.

**Fix.** All arrays of one type are summarized together, and the order of a set no longer causes a replacement. A large cached array
is sent if it compresses to 1 MiB, as a partly used buffer does. One with more content is still refused, with the step
`cache_clear()`: it cannot be told from a changed table, and sending every large table would slow each submission.

**Test.** `test_large_cached_buffer_may_have_been_used_on_the_client` in tests/unit/test_client_state.py; the open form is in
tests/unit/test_open_analysis_bugs.py.
