# -0.0 and 0.0 were two keys of a dict

- **Found by:** an independent model that tested fast paths.
- **Symptom:** Counts by `round(eta, 0)` lost the events of one sign.
- **Cause:** numba's dicts compare the bytes of numbers, and the conversion to a Python dict overwrote one key with the
  other.
- **Fix:** Every key that compiled code passes to a dict is normalized, also inside tuples. A returned dict that still
  has both, as from `dict(pairs)`, is an error.
- **Test:** `tests/unit/test_compiled_semantics.py`.
