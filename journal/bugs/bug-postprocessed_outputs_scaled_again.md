# Normalized outputs of `postprocess` were scaled again

- **Found by:** the clients and connectors.
- **Symptom:** A yield divided by its sum of weights was ten times too large in a 10% sample.
- **Cause:** The result of `postprocess` was scaled, although it need not be a sum.
- **Fix:** Only outputs that `postprocess` leaves unchanged have estimates; the others are listed in `unscaled_paths`. A
  float must be the same object, since a normalization can equal 1 by chance. Running `postprocess` on the estimates was
  tried first, and [raised](bug-efficiency_in_postprocess_breaks_scaled_outputs.md) or [mixed
  factors](bug-postprocess_divides_unscaled_by_scaled_output.md).
- **Cost:** An output that `postprocess` only renames or multiplies by a constant has no estimate.
- **Test:** `tests/unit/test_scaled_outputs.py`.
