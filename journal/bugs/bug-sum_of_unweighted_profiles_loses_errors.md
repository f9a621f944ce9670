# A sum of unweighted profiles had unknown errors

- **Found by:** the fixes of values and pages.
- **Symptom:** `electrons + muons` was exported with NaN errors.
- **Cause:** The fix for [weighted profiles](bug-weighted_mean_storage_errors_too_small.md) used boost-histogram's flag,
  which every addition clears.
- **Fix:** A weighted fill sets an attribute of its own, which additions pass on.
- **Cost:** Such sums that are already stored have only the old flag, so their errors count as unknown.
- **Test:** `test_sum_of_profiles_lacks_variances_only_if_one_has_weights`.
