# Downloads mishandled hidden files and colliding paths

- **Found by:** an independent model that tested derived data.
- **Symptom:** A hidden file of the earlier version stayed, or was overwritten after an edit. A file with the name of
  another chunk's directory made the download fail.
- **Cause:** Only names without a leading dot were examined, and only whole paths were compared.
- **Fix:** Hidden files of this or the earlier download are treated like any other. A file is numbered if its path is a
  directory, and empty directories of the earlier version are removed.
- **Test:** `tests/cluster/test_derived_durability.py`.
