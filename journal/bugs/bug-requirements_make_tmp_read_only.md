# `requirements=` made /tmp read-only

**Symptom.** A library that writes to `/tmp` failed in a query with requirements.

**Cause.** An executor cannot mount below an environment's confined template, and had no right to that template's private `/tmp`.

**Fix.** It has that right, as for `/dev/shm`. The executors of one user and environment therefore share it.

**Test.** tests/cluster/test_environments.py.
