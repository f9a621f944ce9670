# A child in its own process group escaped the limits

**Found by** an independent model that tested the system under stress.

**Symptom.** A command under `timeout`, or with `start_new_session=True`, exceeded the memory limit and outlived its
query.

**Cause.** Children were found only by their process group.

**Fix.** The executor and the template are child subreapers, so every descendant stays in their process tree. The
worker measures and signals that tree, and the template kills whatever an ended executor leaves to it. Making `setpgid`
a no-op was rejected: `timeout` would then signal the executor's own group.

**Test.** `tests/cluster/test_executor_limits.py`.
