# An intact copy without its index was reported as changed

- **Found by:** an independent model that tested the fixes of derived data, as a lead.
- **Symptom:** `verify_dataset` reported a derived file whose cached index was lost or outdated.
- **Cause:** The scan needs an entry count, and only executors may parse a derived file.
- **Fix:** The request has the file's record, from which the scan takes that count. The hash alone decides.
- **Test:** `test_verification_of_a_copy_without_its_index_depends_only_on_its_content` in
  `tests/cluster/test_derived_durability.py`.
