# A glob omitted files that existed only under an HTTP root

- **Found by:** an independent model that tested the clients.
- **Symptom:** After a local replica was deleted, a refresh dropped the file although its HTTP replica was intact. A glob
  query was complete without a file that existed only there.
- **Cause:** HTTP has no listing, so an HTTP root was asked only for the names that other roots listed.
- **Fix:** A relative glob is refused unless the root has exactly the matches of the listed roots, counting those that
  are registered there. The operator can instead declare the root with `has_only_replicas`; a glob then also gets its
  registered matches.
- **Still open:** A root that mirrors every match may have further ones. The script's control requires a glob to succeed
  on such a mirror, and its server answers every request alike with and without a further file. So no rule can refuse the
  one and accept the other. That call warns.
- **Objection:** A second model noted that this rests on the control, not on an impossibility: refusing every undeclared
  HTTP root would close the gap. That is true, and takes one condition in `_check_mirror`. It was not done because it
  fails that control, and would forbid relative globs in each `LocalCluster` that has an HTTP mirror as a site.
- **Rejected:** Asking only for registered names, with a warning: a glob then returned a part of the files where it had
  failed before. WebDAV's `PROPFIND`: object stores and plain web servers lack it, so the refusal is needed anyway.
- **Cost:** Beside an undeclared HTTP root with other data, globs must be absolute.
- **Test:** `tests/cluster/test_complete_listings.py`; the open form is in `tests/cluster/test_input_limits.py`.
