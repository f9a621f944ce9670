# A master on an unmounted disk deleted every skim

- **Found by:** an independent model that tested operations.
- **Symptom:** Within seconds of one start with an empty state directory, no node had any derived file.
- **Cause:** The audit took the absence of a record for proof that a file was obsolete.
- **Fix:** A file's name has the tag of its job: a random token of the leader's term, and a counter. The metadata lists
  its terms, and only files of those jobs are deleted. Sub-masters also store a cluster ID, and a master that only
  foreign sites report to serves nobody. A cluster ID alone would not have covered a restored backup. Tombstones per
  query were rejected: they need a commit for every writer, can never be removed while an old disk may return, and miss
  jobs whose submission was never saved.
- **Cost:** One commit per term, and at most one per second while jobs start. Unreferenced files of release 188a457 stay
  on disk unless a leader has seen a reference to them during its term. A master without data sets or queries
  delays changes for up to 3 s, until its first site has reported.
- **Test:** `tests/cluster/test_derived_durability.py`, `tests/unit/test_derived_repair.py`.
