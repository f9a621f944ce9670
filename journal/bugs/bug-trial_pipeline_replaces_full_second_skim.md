# A trial of a pipeline replaced the full result of its second stage

- **Found by:** an independent model that tested derived data.
- **Symptom:** 4,000 rows became 100, also when an old, stopped trial was resumed.
- **Cause:** Any version of a skim that was read whole counted as covering its predecessor.
- **Fix:** Each `Origin` records, for every skim among its sources, the registered files behind it and whether all
  stages read their input whole. Another version covers a skim only if it has the same name, is read whole, and has
  roots that cover the old ones. `run_local` stores the same in its manifest.
- **Cost:** The manifests of a skim's roots are kept for as long as a data set or resumable query descends from them.
- **Test:** `tests/cluster/test_skim_replacement.py`.
