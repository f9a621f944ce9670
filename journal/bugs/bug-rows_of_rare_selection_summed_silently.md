# Rows of a rare selection were summed

- **Found by:** the fixes of values and pages.
- **Symptom:** Arrays of the shapes (0, 2) and (1, 2) were added, where the query used to fail.
- **Cause:** The rule for [empty selections](bug-chunk_without_selected_events_fails_query.md) counted numbers instead
  of rows.
- **Fix:** Only an array whose every dimension is 0 is ignored, and only beside more than one row.
- **Test:** `test_values_of_selected_events_are_not_summed`.
