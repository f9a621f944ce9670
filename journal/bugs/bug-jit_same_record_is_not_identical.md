# A record was not identical to itself through another argument

- **Found by:** an independent model that tested fast paths.
- **Symptom:** With the jets as both arguments, `item is not other` was always true.
- **Cause:** A record's type names its argument, and numba's `is` is false for different types.
- **Fix:** An array that is passed twice has one type. Between other arrays, such as `jets` and `jets[mask]`, the answer
  is unknown and `is` is refused. `event.Jet` and `event.Muon` remain comparable.
- **Cost:** A loop that applies `is` to records of two different arguments no longer compiles.
- **Test:** `tests/unit/test_compiled_semantics.py`.
