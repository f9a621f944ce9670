# An open file at a proxy hid a replacement of equal size

- **Found by:** an independent model that tested the fixes of inputs.
- **Symptom:** A query through a plain proxy was complete with the old values.
- **Cause:** The fix for caches exempted every proxy. XRootD 5.5 does not declare a cache, so the flag `kXR_attrCache`
  alone could not tell them apart.
- **Fix:** A plain proxy gives all files one ID, and a cache does not. At a proxy, equal IDs with different times mean a
  replacement.
- **Test:** `test_open_file_at_a_proxy_does_not_hide_its_replacement`
