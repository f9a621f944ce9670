# Sites ignored a restored master

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** After the documented restore, every site stayed unreachable.
- **Cause:** A leader's incarnation was its address and term, which a restored master repeats, so its directives seemed
  old.
- **Fix:** The incarnation has a random part. Sites also follow flush orders whose numbers have fallen.
- **Test:** `test_site_attaches_to_a_restored_master_that_repeats_a_term`
