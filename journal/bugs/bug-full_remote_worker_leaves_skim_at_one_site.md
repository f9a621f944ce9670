# One full disk at the other site left a skim at one site

- **Found by:** an independent model that tested the fixes of derived data.
- **Symptom:** The other site's only worker was full, and its sub-master had space. The skim completed with 48 of 80 files
  only at the writers' site.
- **Cause:** Writers were offered no sub-master of a site with workers. Audits forgot a failed node while copies remained,
  and the publication took one node's failure for that of its site.
- **Fix:** Sub-masters fill up the writer's three candidates. Failed nodes are forgotten only once every planned copy exists.
  A publication gives up on a site after a failed read, which suggests a cut link, or once each of its nodes has failed.
- **Test:** The last tests of `tests/unit/test_publication.py`.
