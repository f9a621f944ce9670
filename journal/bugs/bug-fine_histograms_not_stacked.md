# Histograms of over 10,000 bins were not stacked

- **Found by:** an independent model that tested the clients, connectors and pages.
- **Symptom:** Each data set had a plot of its own, without a ratio.
- **Cause:** The description of such an axis omits its edges, so equal binnings could not be recognized.
- **Fix:** It has a digest of the binning instead.
- **Test:** `test_histograms_with_undescribed_edges_share_a_plot_if_those_are_equal`.
