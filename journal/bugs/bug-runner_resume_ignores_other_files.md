# `Runner.resume` ignored added and removed files

**Symptom.** A resumed query silently kept its old files if it had skipped any file or had `max_events`, or if the new scan skipped any.

**Cause.** One skipped file excused every difference on that side.

**Fix.** Only a file that a scan's own message names is excused. A query whose scan ended early is compared with a scan that has the same limit, and by its count of unopened files.

**What remains.** A query stores 50 messages. If a skipped file beyond those has become readable, the resumption is refused.

**Test.** tests/cluster/iteration/test_code_replacement.py.
