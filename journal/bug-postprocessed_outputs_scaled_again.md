# Normalized outputs of `postprocess` were scaled again

- **Found by:** the clients and connectors.
- **Symptom:** A yield divided by its sum of weights was ten times too large in a 10% sample.
- **Cause:** The result of `postprocess` was scaled, although it need not be a sum.
- **Fix:** `postprocess` now runs on the scaled outputs.
- **Cost:** `postprocess` runs a second time for a partial view whose estimates are read.
- **Test:** `tests/unit/test_scaled_outputs.py`.
