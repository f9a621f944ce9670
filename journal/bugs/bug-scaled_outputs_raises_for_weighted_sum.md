# A `WeightedSum` made `scaled_outputs` raise

- **Found by:** an independent model that tested analyses.
- **Symptom:** No output of such a partial view had an estimate.
- **Cause:** The class has no multiplication.
- **Fix:** Its value and variance are scaled separately. `Sum` is scaled too.
- **Test:** `tests/unit/test_scaled_outputs.py`.
