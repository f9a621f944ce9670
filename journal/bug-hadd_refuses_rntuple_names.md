# `hadd` fails for an RNTuple with a dot or space in a name (open)

- **Found by:** a model, while it fixed [nested tables](bug-hadd_of_nested_tables_doubles_rows_or_aborts.md).
- **Symptom:** `hadd` exits with an error if a table of optional values or lists of records has a key such as
  `signal region`, or is in the top directory with a field such as `Muon.PT`. uproot reads each export.
- **Cause:** ROOT refuses these names in an RNTuple, and a TTree cannot hold these types.
- **Tried:** A mergeable copy does not help, since `hadd` still visits the original, also in a subdirectory. Only
  renaming the original would, and that breaks every program that reads it by its documented name. The failure is loud,
  and the user can choose another name.
- **Test:** `test_hadd_merges_an_rntuple_with_a_dot_or_space_in_a_name`, expected to fail.
