# A full sub-master held chunks of other sites' files

- **Found by:** an independent model that tested the core.
- **Symptom:** Queries stayed `running` while the disk of a site without any data was full.
- **Cause:** Stalled outputs were recomputed only by one site that stored all their files, only with `speculation`, and
  only once.
- **Fix:** Any idle site recomputes them, reading remotely if necessary, and again if that copy is lost. Without
  `speculation` it does so after `unavailable_timeout`.
- **Deadline:** If every site with workers is full, the query ends `incomplete` after at least 60 s.
- **Test:** `test_query_ends_if_the_disk_of_every_submaster_stays_full`,
  `test_outputs_behind_a_full_disk_are_recomputed_although_no_single_site_stores_their_files`
