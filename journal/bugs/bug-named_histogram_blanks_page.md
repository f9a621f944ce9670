# One `NamedHist` stopped every plot of a page

- **Found by:** an independent model that tested the clients, connectors and pages.
- **Symptom:** A map with a data set axis, or a selected variation, raised `TypeError`.
- **Cause:** The page indexed the histogram by axis position, which that class refuses.
- **Fix:** It indexes a plain histogram with the same bins.
- **Test:** `test_named_histogram_is_sliced_like_any_other`.
