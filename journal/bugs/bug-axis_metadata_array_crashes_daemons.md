# An array in an axis's metadata ended daemons

- **Found by:** an independent model that reviewed the design.
- **Symptom:** Merging two histograms with different axes ended the merging daemon, again after each restart.
- **Cause:** The error message compared the decoded metadata with `!=`, which raises for arrays. Merges caught only
  `OutputError`.
- **Fix:** The encoded metadata is compared. Any exception of a merge fails only its query.
- **Test:** `test_histograms_with_an_array_in_their_axis_metadata_differ_with_an_output_error`,
  `test_exception_fails_one_query`
