# A `NamedHist` could not be exported as PNG

- **Found by:** an independent model that tested analyses.
- **Symptom:** `export_view` raised `TypeError`.
- **Cause:** The drawing slices by axis index, which that class refuses.
- **Fix:** It is drawn as a plain boost histogram.
- **Test:** `test_named_histogram_is_drawn`.
