# A module that logs with loguru failed from a notebook

**Found by** an independent model that tested analysis code: `IndexError` in each query, a regression from 188a457.

**Cause.** The search for the caches of the user followed the logger to `sys.stderr`, and from there to a cache of the kernel, which no worker has.

**Fix.** [A standard stream ends the search](bug-stderr_as_default_argument_fails_in_notebook.md).

**Test.** `test_analysis_can_refer_to_a_stream_of_a_kernel`.
