# A repeated init reset the operator's settings

**Found by** an independent model that tested operations.

**Symptom.** Renewing certificates silently dropped `hidden_paths` and `derived_directory`, which exposed a credential
and made skims unreadable.

**Cause.** `init` overwrote every node.toml.

**Fix.** `init` records what it generated under `secrets/`, and merges three ways by key. A key that both the
operator and the topology have changed is refused before anything is written. Directories of 188a457 have no such
record, so there any difference in a key that a topology can set is refused.

**Test.** `tests/unit/test_repeated_init.py`.
