# Nested cached functions lost events

**Found by** an independent model that tested analyses.

**Symptom.** A cached function added a histogram to the result of another. Only the first chunk of each executor
returned it: 100 to 200 of 4,000 events.

**Cause.** The test for side effects compared only the analysis's own state, not the saved results of other caches. That
result was restored, while the function that had changed it stayed cached.

**Fix.** The test covers all saved results. A cache is also reset whenever one that it can reach is, since its results
may be parts of that one's.

**Test.** `test_nested_cached_functions_count_every_event` in tests/unit/test_function_caches.py.
