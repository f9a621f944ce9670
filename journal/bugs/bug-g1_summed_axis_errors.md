# Errors of estimates were too small after summing an axis

- **Found by:** an independent model that drove the pages in Chromium and compared them with the Python API.
- **Symptom:** With weights that differ between chunks, a plot that summed an axis, or selected a bin of a growing
  `Integer` axis, showed 636 where `scaled_outputs` gave 3,533. An `OutputSelection` had the same fault.
- **Cause:** The master summed the moments over the axis, but a sum of squares is not the square of the sum, so the
  variation between chunks came out negative and was dropped. Bins of the moments were matched by category, which an
  `Integer` axis does not describe.
- **Fix:** For a sum, the master sends the moments and the histogram with the summed axes kept. The client estimates
  each bin's variance as for the whole histogram, and adds them. Growing bins are matched on the nodes. Summing on the
  master was rejected: the estimate is clipped per bin and needs the plan, which the master does not keep for ended
  queries. The result equals a sum of `scaled_outputs`, so it omits correlations between bins, which would need a
  covariance matrix per chunk.
- **Also found:** A selected histogram of a list was not scaled unless the list's first item was selected too.
- **Cost:** A selection that sums an axis of a histogram with moments (up to 20,000 bins per chunk) also transfers the
  unsummed bins, twice.
- **Test:** `tests/cluster/web/test_plot_values.py`; `tests/unit/outputs/test_chunk_moments.py` compares random
  selections with the whole histogram.
