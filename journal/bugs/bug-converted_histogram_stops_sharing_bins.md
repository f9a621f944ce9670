# `hist.Hist(h)` stopped sharing its bins after growth

- **Found by:** an independent model that read the fast fills.
- **Symptom:** After `g = hist.Hist(h)`, a fill with a new category reached only one of the two. With plain hist, both
  have all entries.
- **Cause:** A fast fill grows an axis by replacing the C++ histogram of the filled object.
- **Fix:** The constructor records a shared C++ histogram, and the library itself fills those that can grow.
  The library then leaves the other histogram's `axes` outdated, with which an output's bins were misread, also at
  188a457 for small histograms. So the conversion of an output regenerates growing axes.
- **Cost:** Such a fill has the library's speed.
- **Test:** `test_converted_histogram_shares_its_bins_after_growth`,
  `test_output_has_the_categories_that_a_histogram_with_its_bins_added`.
