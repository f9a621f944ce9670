# NanoEvents garbled Parquet strings

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** `["ee", "mumu"]` arrived as `["", "ee"]`.
- **Cause:** The form had 32-bit offsets and the column 64-bit ones, whose bytes were reinterpreted.
- **Fix:** NanoEvents gets 64-bit offsets in both.
- **Test:** `test_parquet_strings_keep_their_values`
