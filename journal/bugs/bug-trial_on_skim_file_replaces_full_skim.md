# A trial on one of a skim's files replaced a full data set

- **Found by:** an independent model that tested derived data.
- **Symptom:** So did a query on the files of an unrelated skim, without a warning.
- **Cause:** A derived source was dropped from the comparison if a source of the same name was read whole. Every file
  list has the same name, and a subset of a skim's files carried its own event count.
- **Fix:** Each `Origin` records, for every skim among its sources, the registered files behind it and whether all
  stages read their input whole. Another version covers a skim only if it has the same name, is read whole, and has
  roots that cover the old ones. `run_local` stores the same in its manifest. Files are matched by content; a name alone
  matches only for friends. Before, `run_local` also matched other files with the same relative names.
- **Cost:** A data set that an earlier release made from a skim has no lineage, so its first replacement after a new
  version of that skim needs `replace=True`. So does a replacement after the source files were rewritten.
- **Test:** `tests/cluster/test_skim_replacement.py`.
