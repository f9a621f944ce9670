# Some credential files were readable by analyses

**Found by** an independent model that tested the system under stress.

**Symptom.** An analysis read a bearer token that was created after its executor had started, and Kerberos files named
with `DIR::` or `WRFILE:`.

**Cause.** Rules for absent paths were dropped, and only two of Kerberos's prefixes were removed.

**Fix.** The paths that credential variables name, and the defaults in /tmp, keep their Landlock rule while they are
absent. This was not extended to every absent hidden path: Landlock can only grant, so it would deny each later entry
of the path's ancestors, such as a replaced /etc/resolv.conf or a new data directory. A mount namespace alone cannot
hide a path that does not exist yet.

**Test.** `test_credential_that_is_created_later_is_hidden` and `test_kerberos_names_are_resolved_to_paths` in
`tests/unit/test_isolation.py`.
