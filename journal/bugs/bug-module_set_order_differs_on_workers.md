# A module's `list(set(...))` had another order on the workers

**Found by** an independent model that tested analyses.

**Symptom.** Each count in a returned array belonged to another name than in the client's list.

**Cause.** The reference import is a fork, so it has the client's hash seed and found no difference. Executors use the
seed 0.

**Fix.** [Each executor checks its own import](executor-import-check.md). If that differs, it is replaced by one with
[the client's hash secret](client-hash-secret.md).

**Test.** `test_order_of_a_set_and_the_command_line_are_those_of_the_client` in tests/unit/test_import_check.py.
