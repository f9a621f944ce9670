# `savemetrics` made the errors of estimates too small

- **Found by:** the clients and connectors.
- **Symptom:** With `savemetrics=True`, `scaled_outputs` lacked the variation between chunks.
- **Cause:** The view's outputs were replaced by their item "output", but the moments kept that key.
- **Fix:** `View.transform_outputs` takes its estimates from the original outputs.
- **Test:** `tests/unit/test_scaled_outputs.py`.
