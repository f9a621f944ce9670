# `hadd` moved an unbounded bin to the overflow

- **Found by:** the fixes of values and pages.
- **Symptom:** Beside a growing category axis, the contents of [100, inf) ended in the overflow bin.
- **Cause:** ROOT's merge by label finds a numeric bin from its center, which was infinite.
- **Fix:** Beside a labelled axis, an infinite edge is written as ±1e300.
- **Test:** `test_hadd_adds_categories_by_label`.
