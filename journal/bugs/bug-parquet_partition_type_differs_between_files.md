# A partition column had different types within a data set

- **Found by:** an independent model that tested public reports.
- **Symptom:** With `era=2016` and `era=2016APV`, `np.isin` silently missed the first era.
- **Cause:** The type came from the name of each file alone.
- **Fix:** The chunk plan infers the types from all names of the data set, and each chunk carries them. With `entries=`,
  the files that determine a type stay in the manifest with an empty selection, so no stored format changes. A missing
  value makes the column optional in every file.
- **Cost:** A field in `Chunk`, and so in the wire protocol.
- **Test:** `test_partition_column_has_one_type_in_a_dataset`.
