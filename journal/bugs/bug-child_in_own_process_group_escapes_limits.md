# A child in its own process group escaped the limits

**Found by** an independent model that tested the system under stress.

**Symptom.** A command under `timeout`, or with `start_new_session=True`, exceeded the memory limit and outlived its
query.

**Cause.** Children were found only by their process group.

**Fix.** The template is a child subreaper, and each executor marks its descendants through a resource limit that Linux
does not enforce. The worker measures and signals them, and the template kills those of an ended executor. Making `setpgid`
a no-op was rejected: `timeout` would then signal the executor's own group.

**Test.** `tests/cluster/test_executor_limits.py`.
