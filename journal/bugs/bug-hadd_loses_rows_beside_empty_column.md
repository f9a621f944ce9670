# `hadd` lost the rows of a column that one export had empty

- **Found by:** an independent model that tested the fixes of values and pages.
- **Symptom:** With a first job that selected nothing, `hadd` exited with 0 and the nested table had no rows.
- **Cause:** A column without a type was written as float64, and `hadd` skips trees whose types differ from the first's.
  It does so for ROOT's own trees too, and also ignores the fields that its first input lacks.
- **Fix:** A table without rows or type is omitted, which `hadd` tolerates. For any other difference, `hadd` now fails: it
  refuses an RNTuple that lacks a field of the first input, so each affected table gets a guard whose field name is its type.
- **Rejected:** Merging such inputs, since an export cannot know the others' types. Omitting each empty table, which breaks
  the readers of rare selections. A histogram as the guard: `hadd` prints an error and exits with 0. Guards without rows:
  ROOT 6.40 aborts when it merges the sum of empty RNTuples again. One guard alone, which refused an `np.array([])` after
  the first input, where it is harmless; the second guard fails only if it comes first.
- **Cost:** A program finds no key for an omitted column. A TTree or a table of records adds one or two keys: with 300
  nested columns, 3.0 instead of 0.6 CPU seconds and 2.3 instead of 0.4 MB; `hadd` of three took 6.3 instead of 1.5 CPU seconds.
- **Test:** `test_hadd_keeps_the_rows_beside_an_empty_column_without_a_type`,
  `test_hadd_fails_instead_of_dropping_data_of_another_type`, `test_hadd_merges_columns_whose_types_are_compatible`.
