# Arrays of size 0 made a skim unreadable

- **Found by:** an independent model that tested the system against public reports.
- **Symptom:** ROOT formats were reported as corrupt, and Parquet killed the executor with SIGFPE.
- **Cause:** uproot and pyarrow cannot store the fixed size 0.
- **Fix:** Such arrays are stored as lists.
- **Test:** `tests/unit/test_skim_schemas.py`.
