# Templates of hash secrets exceeded the worker's memory limit

**Found by** an independent model that tested the hash secret, set and random number changes.

**Symptom.** After eight runs of a coffea script that iterates a set, an idle worker had 2,198 MiB with a limit of 1,400 MiB.

**Cause.** The budget counted an environment's base template, but not the library templates that are forked from it.

**Fix.** It counts both, and so evicts the unused ones.

**Test.** `test_library_template_counts_toward_the_memory_of_its_environment` in tests/unit/test_hash_secret.py.
