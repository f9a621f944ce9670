# Nested tables doubled rows in `hadd`, or aborted it

- **Found by:** the fixes of values and pages.
- **Symptom:** A top-level table had each row twice if a nested one had its name. Two nested tables of one name aborted
  `hadd`, and so did the new [copy](bug-hadd_corrupts_nested_tables.md) of a table with a dot in an inner field.
- **Cause:** `hadd` takes an RNTuple in a subdirectory for the top directory's object of that name. The copy encoded
  only its outer field names.
- **Fix:** On a clash with a top-level output, only the copy is a table. Field names are encoded at every depth. **Still
  open:** `hadd` exits with an error for two nested tables of one name. Only removing every nested RNTuple would prevent
  that, which would break each program that reads one from a single export.
- **Test:** `test_nested_rntuples_do_not_affect_other_tables_in_hadd`; the open case is expected to fail.
