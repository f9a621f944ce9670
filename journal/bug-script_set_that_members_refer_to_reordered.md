# A script's set whose members refer to it has another order

**Found by** an independent model that tested the repairs of code shipping, sets and hash secrets.

**Symptom.** Weights belong to other members if a method of their class reads the set. Release 188a457 does the same.

**Cause.** The form that carries [the order](client-hash-secret.md) builds the set after its members, so it cannot close a cycle.

**Fix.** None yet. The set would have to be refilled after the whole pickle is loaded. Use a list.

**Test.** An expected failure in tests/unit/test_open_analysis_bugs.py.
