# An omitted `Snapshot` of one region was hidden by that of another

- **Found by:** an independent model that tested the fixes of derived data.
- **Symptom:** With a skim per region and sample, one kept its old rows. With a skim per region, the rerun was refused.
- **Cause:** The [first fix](bug-early_return_keeps_old_skim_of_sample.md) knew only inputs that wrote nothing at all.
- **Fix:** The first case is [recognized by its name](bug-old_skim_of_sample_kept_beside_other_output.md). In the second,
  any earlier source that the query has processed counts as covered, whatever else it wrote.
- **Test:** `tests/cluster/test_skim_replacement.py`.
