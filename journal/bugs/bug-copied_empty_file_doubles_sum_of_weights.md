# A copy of an empty file doubled its sum of weights

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** With `empty_files=True`, `sum_runs` counted a file under both of its names.
- **Cause:** Files without entries were exempt from the check for copies.
- **Fix:** Only empty Parquet files are, since they have no UUID that would tell them apart.
- **Test:** `test_empty_files_form_a_valid_dataset_unless_one_is_a_copy`
