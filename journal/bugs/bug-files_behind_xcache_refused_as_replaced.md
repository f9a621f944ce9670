# Every file behind an XCache was refused as replaced

- **Found by:** an independent model that tested the fixes of inputs.
- **Symptom:** No file could be read through a caching proxy.
- **Cause:** The new check for replaced files compared the ID and time of the open file with those of its path. A cache
  answers one from its origin and the other from its copy.
- **Fix:** Different sizes still mean a replacement. With equal sizes, only different IDs do, and not at a proxy, which
  [has its own rule](bug-xrootd_proxy_hides_replaced_file.md).
- **Test:** `test_file_behind_a_cache_is_not_taken_for_replaced`
