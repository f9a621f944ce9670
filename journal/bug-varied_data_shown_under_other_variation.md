# Varied data were copied between variations in a sparse region

- **Found by:** an independent model that tested the fixes of values and pages.
- **Symptom:** Data that passed a tight region in one variation appeared under the others.
- **Cause:** The page judged from the selected region whether data fill only one category.
- **Fix:** It judges from all regions, and never copies from an up or down shift.
- **Cost:** A plot of a variation transfers all regions. Beyond a million bins it does not, so there nominal data still
  appear under a shift that is empty in the region, with the caption "Not varied".
- **Test:** `test_varied_data_are_not_copied_in_a_sparse_region`.
