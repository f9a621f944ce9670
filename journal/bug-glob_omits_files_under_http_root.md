# A glob omitted files that existed only under an HTTP root

- **Found by:** an independent model that tested the clients.
- **Symptom:** After a local replica was deleted, a refresh dropped the file although its HTTP replica was intact. A glob
  query was complete without a file that existed only there.
- **Cause:** HTTP has no listing, so an HTTP root was asked only for the names that other roots listed.
- **Fix:** A relative glob is refused beside a configured HTTP root. The operator can instead declare the root with
  `has_only_replicas`; a glob then also gets its registered matches. A first version accepted any root that had exactly the
  matches of the listed roots, until a second model noted that it may have further ones.
- **Still open:** A URL among the `sites` of a `LocalCluster`, which cannot carry the declaration, is still accepted on that
  condition by a registration, with a warning; a query on the glob is refused. The script's control requires that
  registration to succeed, and 188a457 documents it.
- **Why no rule can do better there:** The control's server answers only requests for a named file. With and without a
  further file, it answers alike unless the name is guessed. So a rule either refuses both, and fails the control, or
  accepts both. Refusing both takes the removal of `"inferred"` in `deploy/local_plan.py`.
- **Rejected:** Asking only for registered names, with a warning: a glob then returned a part of the files where it had
  failed before. WebDAV's `PROPFIND`: object stores and plain web servers lack it, so the refusal is needed anyway.
- **Cost:** Beside an undeclared HTTP root with other data, globs must be absolute.
- **Test:** `tests/cluster/test_complete_listings.py`; the open form is in `tests/cluster/test_input_limits.py`.
