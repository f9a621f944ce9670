# A sample without selected events still kept its old skim

- **Found by:** an independent model that tested the recent fixes of inputs and derived data.
- **Symptom:** The [first fix](bug-early_return_keeps_old_skim_of_sample.md) missed a sample that wrote a second skim,
  a query with `output_directory`, and skims that came from separate queries.
- **Cause:** It looked only for inputs without any target, and for data sets of the query that was being replaced.
- **Fix:** A skim also counts as omitted if it was made from one input of the query, and its name differs from a new
  skim's only in the input's name. An output directory no longer counts as rows of an input.
- **Limit:** With names that do not contain the input's, [a further rule](bug-old_skim_with_short_name_of_sample_kept.md) applies.
- **Test:** `tests/cluster/test_skim_replacement.py`.
