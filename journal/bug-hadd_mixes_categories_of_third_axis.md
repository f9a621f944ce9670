# `hadd` mixed the categories of a third axis

- **Found by:** the fixes of values and pages.
- **Symptom:** The data sets of a (pt, eta, data set) histogram ended in one bin without a label.
- **Cause:** ROOT 6.40's merge by label does not work on the z axis of a TH3.
- **Fix:** A third axis is never marked for that merge. If it grows, or follows another labelled axis, the histogram
  becomes a directory with one TH2 per category. **Still open:** a fixed third axis after two numeric ones is added by
  position, so its categories must be equal in all inputs.
- **Cost:** Programs read those histograms as `name/category`.
- **Test:** `test_hadd_adds_categories_by_label`, with four layouts of a third axis; the open case is expected to fail.
