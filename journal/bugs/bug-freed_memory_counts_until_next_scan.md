# Freed memory counted until the next scan

**Found by** a model that read the fix for memory files.

**Symptom.** With an outdated figure above the limit, a chunk was split although its executor was within the limit.

**Cause.** Memory files and child processes are measured every 0.5 s, and the executor's own memory far more often. An
analysis that closed a large memory file, or ended a child, and then allocated as much itself was charged for both.

**Fix.** Both are measured again before an executor is ended as oversized.

**Test.** `test_memory_that_was_freed_after_the_last_scan_does_not_split_a_chunk`
