# Invalid entries of a Snapshot with variations were ordinary values

- **Found by:** an independent model that tested public reports.
- **Symptom:** The sum of a column included entries that had failed its cut.
- **Cause:** The `R_rdf_mask_*` branches were ignored.
- **Fix:** The index reads the map from columns to mask bits, and each such column has an option type.
- **Test:** `tests/unit/events/test_class_members.py`.
