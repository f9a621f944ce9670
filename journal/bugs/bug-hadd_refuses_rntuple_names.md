# `hadd` failed for an RNTuple with a dot or space in a name

- **Found by:** a model, while it fixed [nested tables](bug-hadd_of_nested_tables_doubles_rows_or_aborts.md).
- **Symptom:** `hadd` exits with an error if a table of optional values or lists of records has a key such as
  `signal region`, or is in the top directory with a field such as `Muon.PT`. uproot reads each export.
- **Cause:** ROOT refuses these names in an RNTuple, and a TTree cannot hold these types. `RDataFrame` aborts on a single
  such export too, so the file was invalid.
- **Fix:** Those characters are percent-encoded, and the original key holds the table's name. A mergeable copy did not
  help, since `hadd` still visits the original.
- **Cost:** A program that reads such a table with uproot needs the encoded name.
- **Test:** `test_hadd_merges_an_rntuple_with_a_dot_or_space_in_a_name`.
