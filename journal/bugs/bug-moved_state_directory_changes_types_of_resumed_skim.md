# A skim that was resumed in a moved state directory got other types

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** A list of booleans that was empty in the saved chunks became float64. With strings, every `resume()` failed.
- **Cause:** Only a part's basket index said which columns have no type, or were omitted. That is a cache, by path.
- **Fix:** The part's record in the partial has both (version 4). For an earlier part, the executor compares its index
  with the recorded type key. If they differ, a float64 column without any value counts as untyped.
- **Cost:** About 30 bytes in each reference for every field that NanoEvents compute. Indexes need no fsync any more.
- **Limit:** For a part of ea5baec or bba71e8, only the index lists the omitted fields. They matter only if another
  chunk has assigned one.
- **Test:** `tests/unit/test_stored_parts.py`.
