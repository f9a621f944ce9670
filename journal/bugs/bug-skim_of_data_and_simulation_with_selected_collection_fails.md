# A skim of data and simulation failed if a record had other fields in each

- **Found by:** an independent model that tested the clients and connectors with ordinary analyses.
- **Symptom:** With `events["GoodMuon"] = events.Muon[mask]`, whose `genPartFlav` only simulation has, the publication failed. 188a457 accepted it.
- **Cause:** The [promotion of types](bug-skim_parts_have_different_schemas.md) joined each column with those of all other parts. Records with different fields give a union, which it refuses.
- **Fix:** Fields are treated as columns are: a part keeps its own, and each gets the common type of the parts that have it.
- **Test:** `test_records_keep_their_own_fields_and_share_the_types_of_the_others` and the two after it, in `tests/unit/test_skim_schemas.py`.
