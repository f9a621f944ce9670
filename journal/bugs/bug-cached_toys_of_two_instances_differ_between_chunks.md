# Cached random numbers depended on the order of calls

**Found by** an independent model that tested the fixes of analysis code.

**Symptom.** A cached method's toy parameter differed between chunks if only some had first called it on another object.

**Cause.** The seed omitted `self`, and closures of one factory have one name, so calls were numbered in each chunk's
order.

**Fix.** The seed has the index of each such object and function in the analysis's state.

**Test.** `test_cached_random_numbers_of_one_object_do_not_depend_on_the_calls_of_another` in
tests/unit/test_function_caches.py.
