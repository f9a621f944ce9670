# Empty `.root.parquet` files were refused as copies

- **Found by:** an independent model that tested the fixes of inputs.
- **Symptom:** Two Parquet files without rows failed a scan.
- **Cause:** The new check for copies of empty ROOT files looked for `.root` anywhere in the base name.
- **Fix:** It must be the suffix.
- **Test:** `test_equal_parquet_files_without_rows_are_no_copies`
