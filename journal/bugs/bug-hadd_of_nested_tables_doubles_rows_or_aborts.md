# Nested tables doubled rows in `hadd`, or aborted it

- **Found by:** the fixes of values and pages.
- **Symptom:** A top-level table had each row twice if a nested one had its name. Two nested tables of one name aborted
  `hadd`, and so did the new [copy](bug-hadd_corrupts_nested_tables.md) of a table with a dot in an inner field.
- **Cause:** `hadd` takes an RNTuple in a subdirectory for the top directory's object of that name. The copy encoded
  only its outer field names.
- **Fix:** On a clash with a top-level output or directory, only the copy is a table. Field names are encoded at every
  depth. Otherwise the export adds a top-level placeholder of that name, so that `hadd` merges something valid. Without
  it, `hadd` wrote a corrupt object there, and failed on it at the next table of that name. An empty placeholder aborts
  ROOT 6.40, so it has one row, which says where the copies are. Removing the nested RNTuples was rejected: programs
  read them from single exports.
- **Cost:** One more top-level key for each name of such tables.
- **Test:** `test_nested_rntuples_do_not_affect_other_tables_in_hadd`,
  `test_tables_of_one_name_are_readable_in_each_export_and_survive_repeated_hadd`.
