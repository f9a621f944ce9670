# A site's outage made its saved chunks of a skim run again

- **Found by:** an independent model that tested derived data.
- **Symptom:** They were recomputed after `unavailable_timeout`.
- **Cause:** Both copies of their files were at that site.
- **Fix:** See bug-one_site_or_host_holds_both_copies.md.
- **Test:** `tests/cluster/test_derived_durability.py`.
