# A change to a large cached table was dropped

**Found by** an independent model that tested the fixes of analysis code.

**Symptom.** After `get_table()[:] *= 2` on a cached array of 1.6 MB, workers used the original.

**Cause.** A result that is too large to send was compared without its floats.

**Fix.** A child of the client repeats the call. A result that it does not reproduce is shipped whole, for up to 64 MiB per query, which
also covers a library's object such as a model. Beyond that, a difference in floats or in the arrays, tables and histograms of the common
libraries is refused.

An exact digest refused `np.exp(...)`, whose last bits differ between a client with AVX-512 and an executor. Arrays are
therefore compared by position-weighted means of their logarithms, in up to 1,024 blocks, within a few units of rounding.

**Cost.** The first submission with a large cached result loads it once more, for at most 60 s, and each one pickles it.

**What remains.** A library's object that has no pickle, or one above the limit, is not compared. The first cannot be sent, and a refusal
would stop every model that sets a private attribute when it is first used.

**Test.** `test_change_to_a_large_cached_table_is_shipped_or_refused` and the next test in tests/unit/test_function_caches.py; the open
form is in tests/unit/test_open_analysis_bugs.py.
