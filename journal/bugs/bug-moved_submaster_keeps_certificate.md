# A moved sub-master's old certificate stayed valid

**Found by** an independent model that tested operations.

**Symptom.** After a site's sub-master moved to another host, the retired host still attached as a trusted node.

**Cause.** Revocation compared names, and a sub-master is named after its site.

**Fix.** It compares names and hosts.

**Test.** `test_certificate_of_a_moved_submaster_is_revoked` in `tests/unit/test_repeated_init.py`.
