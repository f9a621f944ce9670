# A documented edit of the records stopped the cluster at its next failover

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** The operator deleted a record and then `election/checksum`. After the next failover, every master took its
  database for corrupt.
- **Cause:** The running leader wrote the checksum again from its memory, which still had the record.
- **Fix:** Each transaction also requires the previous checksum. Its deletion ends the term at the next commit, and the next
  term loads the edited records.
- **Test:** `test_records_that_are_edited_during_a_term_are_loaded_by_the_next`
