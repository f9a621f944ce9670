# A background process of an analysis stayed a zombie

**Found by** an independent model that tested the fixes of isolation and provisioning.

**Symptom.** An analysis that polled the process of `tool &` never saw it end. This was a regression of the fix of
child_in_own_process_group_escapes_limits.

**Cause.** The executor adopted orphans, but cannot reap them without also taking the exit statuses of the analysis's
own children.

**Fix.** Only the template adopts orphans, and reaps them. An inherited mark tells whose they are. A process that
overwrites its mark is killed once it is an orphan.

**Test.** `test_background_process_is_reaped_while_its_analysis_runs` in `tests/cluster/test_executor_limits.py`.
