# Deleting secrets/ and nodes/ renamed workers

**Found by** an independent model that tested the fixes of provisioning.

**Symptom.** With `nodes/` moved away and `secrets/` deleted, `init` renumbered a host's workers after an earlier
removal, and skims were unreadable. With only `secrets/` deleted, it reset an edited `submaster_addresses` or `[etcd]`.

**Cause.** The record of the nodes was under `secrets/`, which an operator deletes in order to replace leaked keys.

**Fix.** The record is in `generated/`, with only a hash of the admin token; `init` moves an existing one there. Without
a record, `[etcd]` and `[tls]` count as edited, since no topology can change them, and `init` prints every other value
that it replaces. Narrowing the manual's procedure to the key files came first, and left the trap in place.

**Limit.** With the whole output directory lost, `init` cannot tell a running cluster from a new one. No file is deleted
then, the status lists the previous names as lost workers, and the manual says how to get them back. A worker that
refuses to start beside another's unused store was rejected: after a boot, that is the state of every host with two workers.

**Test.** `test_nodes_keep_their_names_without_both_subdirectories` and the four after it in
`tests/unit/test_repeated_init.py`.
