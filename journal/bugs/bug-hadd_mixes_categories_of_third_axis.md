# `hadd` mixed the categories of a third axis

- **Found by:** the fixes of values and pages.
- **Symptom:** The data sets of a (pt, eta, data set) histogram ended in one bin without a label.
- **Cause:** ROOT 6.40's merge by label does not work on the z axis of a TH3.
- **Fix:** A histogram whose third axis has categories becomes a directory with one TH2 per category. A first fix kept
  a fixed axis after two numeric ones, which `hadd` added by position; but `StrCategory(list(fileset))` is fixed and
  differs between exports. A boolean axis there stays, since its bins never differ. Marking the z axis for the merge by
  label gave wrong sums, and a second, mergeable copy would leave the TH3 silently wrong.
- **Cost:** Programs read those histograms as `name/category`.
- **Test:** `test_hadd_adds_categories_by_label`, with four layouts of a third axis, and
  `test_hadd_adds_a_fixed_third_axis_by_label`.
