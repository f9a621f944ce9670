# numba functions and loggers kept state between chunks

**Found by** an independent model that tested analyses, by reading the code. The frozen global was found while fixing
[the keys of compiled code](bug-jit_helper_keeps_earlier_global.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A counter that was an attribute of a logger or numba function grew from chunk to chunk. | Both types were skipped as stateless. | The public attributes beside their own are restored. |
| An `njit` function read a global that each chunk sets, and kept the value of its executor's first chunk. | numba compiles globals in, and the machine code outlasts the chunk. | If a chunk leaves such a global with another value than the chunk that compiled it, that chunk is repeated, and the modules are imported again for each chunk from then on. |
| With `cache=True`, a query got the global of an earlier one. | numba's own key lacks the globals. | The user's functions always use livehist's cache. |
| A script's `vectorize` function never saw an assignment to a global. | numba pickled it by itself, with a copy of its globals. | It is pickled with the rest of the analysis. |
| `random.seed` did not compile in an executor. | livehist replaces that function, and numba knew only the original. | The replacement has an overload. |
| An edited signature ran on the workers without a reload. | Digests lacked the signatures. | They have them. |

A single process keeps the global of its first call in such a function. No worker knows which chunk that would be, so each chunk is a
first call here too, and compiles with its own value. Keeping an executor's first value, as 188a457 did, makes the result depend on the
schedule, and so would a refusal, which needs an executor to see two values. Only a global that really varies costs compilations.

**Test.** The tests of numba functions in tests/unit/test_state_between_chunks.py, tests/unit/test_import_check.py and
tests/unit/test_compiled_constants.py.
