# Equal base names overrode the order of two file lists

- **Found by:** an independent model that tested derived data.
- **Symptom:** Events got the rows of another friend file, although both lists gave the right order.
- **Cause:** The pairing by base names returned before the other rules were evaluated. The order itself was inferred
  from path suffixes, which two files can share.
- **Fix:** All rules must agree. The order comes from the scan's record of which pattern matched which file.
- **Test:** `test_ambiguous_pairs_are_refused`
