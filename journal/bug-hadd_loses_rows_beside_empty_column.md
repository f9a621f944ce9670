# `hadd` lost the rows of a column that one export had empty

- **Found by:** an independent model that tested the fixes of values and pages.
- **Symptom:** With a first job that selected nothing, `hadd` exited with 0 and the nested table had no rows.
- **Cause:** A column without a type was written as float64, and `hadd` skips trees whose types differ from the first's.
- **Fix:** A table without rows or type is omitted, which `hadd` tolerates.
- **Still open:** `np.array([])` is a float64 column, and `[[], []]` has rows, so neither can be omitted: an export does
  not know the types of the others. Omitting every empty table would break the readers of ordinary rare selections.
  For the same reason, `hadd` drops a field that its first input lacks, as it does for any RNTuple.
- **Cost:** A program finds no key for such a column.
- **Test:** `test_hadd_keeps_the_rows_beside_an_empty_column_without_a_type`; the open case is expected to fail.
