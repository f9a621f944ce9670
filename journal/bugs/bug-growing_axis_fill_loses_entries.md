# A growing Regular or Variable axis did not grow in fast fills

- **Found by:** an independent model that tested fast paths.
- **Symptom:** Entries outside the initial range went to the flow bins.
- **Cause:** The fast path declined a growing axis only for an index outside its extent, and these axes have flow bins.
- **Fix:** It declines every continuous growing axis, for arrays and for scalars, so boost-histogram's own fill runs.
- **Test:** `test_continuous_axis_grows_in_fast_fills`.
