# Skims of NanoEvents lacked `nPSWeight`

- **Found by:** an independent model that tested derived data.
- **Symptom:** RNTuple and Parquet skims had the list, but not its counter.
- **Cause:** Counters were added only for collections with fields.
- **Fix:** A plain list of NanoEvents gets the counter that its source has.
- **Test:** `tests/unit/test_skim_schemas.py`.
