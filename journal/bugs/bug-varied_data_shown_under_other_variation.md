# Varied data were copied between variations in a sparse region

- **Found by:** an independent model that tested the fixes of values and pages.
- **Symptom:** Data that passed a tight region in one variation appeared under the others.
- **Cause:** The page judged from the selected region whether data fill only one category.
- **Fix:** It judges from the totals by sample and variation, which a second request fetches, and never copies from an up or
  down shift. That request may see a later view, so its bins are matched by label.
- **Rejected:** Transferring all regions, which had to stop at a million bins and left the fault beyond them.
- **Cost:** While a plot shows a variation in one region, the master sums that histogram for each view.
- **Test:** `test_varied_data_are_not_copied_in_a_sparse_region`, and `..._in_a_histogram_beyond_the_bin_limit`.
