# A split collection of pointers was called corrupt

- **Found by:** an independent model that tested public reports.
- **Symptom:** An intact `vector<T*>` at split level 199 gave missing ranges with "invalid key".
- **Cause:** The members of a `TBranchSTL` have one entry per object, but were indexed by event.
- **Fix:** Such branches are refused by name, as an unsupported type.
- **Test:** `test_split_collection_of_pointers_is_refused`.
