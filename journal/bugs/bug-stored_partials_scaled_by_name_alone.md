# Stored partials of versions 1 and 2 were scaled by name alone

- **Found by:** an independent model that listed what the journal admits (W14).
- **Symptom:** If the data set `data` filled the key `fakes`, which is also a data set, `scaled_outputs` of such a
  stored query applied the factor of `fakes`.
- **Cause:** Those versions did not record which data set filled an output, and the migration read that as "none is
  mixed". The search for mixed outputs also ended after 10,000 items of a dict, with the same effect on new queries.
- **Fix:** The migration records the empty path, which means that any output may be mixed, and survives a resume. At
  unequal coverage such a view lists every output in `unscaled_paths`. The record cannot be rebuilt without rerunning the
  analysis. The search has no limit.
- **Cost:** These stored queries lose their estimates if they cover several data sets unequally, also the right ones.
  Complete results, single data sets, `sample` and `fraction` keep them. A chunk of a query over several data sets
  visits every item of a large dict once more.
- **Test:** `tests/unit/test_scaled_outputs.py`.
