# A module's thread pool was always refused

**Found by** an independent model that tested the repairs of code shipping, sets and hash secrets.

**Symptom.** `POOL = ThreadPoolExecutor(2)` differed from every new import.

**Cause.** The names of its threads have a count of the process's pools.

**Fix.** A pool is compared by its size and initializer.

**Test.** `test_thread_pool_of_a_module_is_not_a_change` in tests/unit/test_client_state.py.
