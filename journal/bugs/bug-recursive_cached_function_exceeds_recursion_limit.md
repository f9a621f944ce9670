# A recursive cached function exceeded the recursion limit

**Found by** an independent model that tested the fixes of analysis code.

**Symptom.** A depth of 200 raised `RecursionError` on the workers.

**Cause.** Each miss passes through several of the executor's own frames.

**Fix.** A miss raises the limit by that many frames while it runs.

**Test.** `test_recursive_cached_function_reaches_the_depth_of_a_plain_process` in tests/unit/test_function_caches.py.
