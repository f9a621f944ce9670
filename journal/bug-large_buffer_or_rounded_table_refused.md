# A table of small arrays, and a large cached buffer, were refused

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** A large dict of `np.exp` arrays was refused beside an unrelated `list(set(...))`, and so was a cached
buffer that a trial call had used.

**Cause.** Summaries hashed small arrays exactly. A used buffer differs from a new one.

**Fix.** All arrays of one type are summarized together. The buffer is still refused, with the step `cache_clear()`,
since it cannot be told from a changed table. So is a large list of Python floats whose rounding differs.

**Test.** tests/unit/test_value_summaries.py; the open form is in tests/unit/test_open_analysis_bugs.py.
