# A sample without selected events kept its old skim

- **Found by:** an independent model that tested the clients, connectors and derived data.
- **Symptom:** The analysis returned before its `Snapshot` if no event passed. With a tighter cut and a skim per sample,
  the rerun was complete, and one skim had the rows of the earlier cut. With one skim for all, it was refused.
- **Cause:** Only an input for which a chunk had returned the `Snapshot` counted as a source.
- **Fix:** An input that the query has processed stays a source of a data set that it was a source of before.
  If the run that is being replaced had made another data set from inputs that now wrote nothing, the query fails and names it.
  It had [further forms](bug-old_skim_of_sample_kept_beside_other_output.md).
- **Rejected:** Emptying that data set, since nothing shows that the analysis still means to write it.
- **Limit:** A query that returns no `Snapshot` at all is like any query of histograms, and changes no data set.
- **Test:** `tests/cluster/test_skim_replacement.py`.
