# A glob omitted files that existed only under an HTTP root

- **Found by:** an independent model that tested the clients.
- **Symptom:** After a local replica was deleted, a refresh dropped the file although its HTTP replica was intact. A glob
  query was complete without a file that existed only there.
- **Cause:** HTTP has no listing, so an HTTP root was asked only for the names that other roots listed.
- **Fix:** A relative glob is refused beside a configured HTTP root. The operator can instead declare the root with
  `has_only_replicas`; a glob then also gets its registered matches. A first version accepted any root that had exactly the
  matches of the listed roots, until a second model noted that it may have further ones.
- **Still open:** A URL among the `sites` of a `LocalCluster`, which cannot carry the declaration, is still accepted on that
  condition by a registration, with a warning; a query on the glob is refused. 188a457 documents this use.
- **Tried:** Refusing that registration too, a change of one line. The script of this bug then failed in its control, and that of
  [a straggler](bug-straggler_not_duplicated_when_busy.md) in its setup. Both register a glob beside an exact HTTP mirror, which is a
  valid use with a right answer, and neither can declare the mirror. The change was undone.
- **Tried:** Asking such a server for a listing. `PROPFIND` and `OPTIONS` got 501, and `GET` of the directory and S3's `list-type=2` got 404.
- **Why no rule can do better there:** That server answers only requests for a named file. With and without a further file, it
  answers alike unless the name is guessed. So a rule either refuses the valid use, or accepts both. The script asks for
  "an error or a warning", and the warning is all that is compatible with its control.
- **Rejected:** Asking only for registered names, with a warning: a glob then returned a part of the files where it had
  failed before. WebDAV's `PROPFIND`: object stores and plain web servers lack it, so the refusal is needed anyway.
- **Cost:** Beside an undeclared HTTP root with other data, globs must be absolute.
- **Test:** `tests/cluster/test_complete_listings.py`; the open form is in `tests/cluster/test_input_limits.py`.
